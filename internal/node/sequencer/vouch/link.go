package vouch

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// An idle link carries an empty batch this often, which shows how far and how busy its notary is.
	probeEvery = 100 * time.Millisecond
	// linkSilence is how long a sequencer may answer nothing before it is dialled again.
	linkSilence = 5 * time.Second
)

// question is a batch on its way to a notary.
type question struct {
	message   []byte
	jobs, txs int
	answer    chan<- []byte // has room; a lost link answers [behind]
	asked     time.Time
}

// link is a gateway's connection to one notary.
type link struct {
	name string

	mu         sync.Mutex
	unsent     chan []byte // nil while there is no connection
	unanswered []question
	txs        int // in those
	// The least that an answer has taken, and about what the last few did.
	distance, delay time.Duration
	declined        bool // the last
}

// outlook is what a batch could expect of a link.
type outlook struct{ distance, wait time.Duration }

func (l *link) outlook(now time.Time) (o outlook, usable bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var oldest time.Duration
	if len(l.unanswered) > 0 {
		oldest = now.Sub(l.unanswered[0].asked)
	}
	o = outlook{l.distance, max(l.delay, oldest) + signatureTime/2*time.Duration(l.txs)}
	return o, l.unsent != nil && !l.declined && l.distance <= farthest && oldest < longestWait
}

func (l *link) send(q question) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unsent == nil || len(l.unanswered) == maxUnanswered {
		q.answer <- []byte{behind}
		return
	}
	l.unsent <- q.message
	q.message, q.asked = nil, time.Now()
	l.unanswered, l.txs = append(l.unanswered, q), l.txs+q.txs
}

// run ends when ctx or the connection does.
func (l *link) run(ctx context.Context, conn net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	unsent := make(chan []byte, maxUnanswered)
	l.mu.Lock()
	l.unsent, l.distance, l.delay = unsent, linkSilence, 0
	l.mu.Unlock()
	var helpers sync.WaitGroup
	helpers.Go(func() { l.probe(ctx) })
	helpers.Go(func() {
		defer hangUp()
		for message := range unsent {
			if _, err := conn.Write(message); err != nil {
				return
			}
		}
	})
	for r := bufio.NewReader(conn); conn.SetReadDeadline(time.Now().Add(linkSilence)) == nil && l.hear(r); {
		continue
	}
	hangUp()
	l.mu.Lock()
	for _, q := range l.unanswered {
		q.answer <- []byte{behind}
	}
	l.unsent, l.unanswered, l.txs = nil, nil, 0
	l.mu.Unlock()
	close(unsent)
	helpers.Wait()
}

func (l *link) probe(ctx context.Context) {
	empty, _, _ := encodeBatch(nil, nil)
	for answer := make(chan []byte, 1); ctx.Err() == nil; {
		l.mu.Lock()
		idle := len(l.unanswered) == 0
		l.mu.Unlock()
		if idle {
			l.send(question{message: empty, answer: answer})
			<-answer
		}
		clock.Sleep(ctx, probeEvery)
	}
}

// hear passes on the next answer, unless the link fails.
func (l *link) hear(r *bufio.Reader) bool {
	verdict, err := r.ReadByte()
	l.mu.Lock()
	unanswered := l.unanswered
	l.mu.Unlock()
	if err != nil || verdict > behind || len(unanswered) == 0 {
		return false
	}
	q, answer := unanswered[0], []byte{verdict}
	if verdict == held {
		answer = append(answer, make([]byte, q.jobs*forward.VoucherSize)...)
		if _, err := io.ReadFull(r, answer[1:]); err != nil {
			return false
		}
	}
	took := min(time.Since(q.asked), longestWait)
	l.mu.Lock()
	l.unanswered, l.txs, l.declined = l.unanswered[1:], l.txs-q.txs, verdict == behind
	l.distance, l.delay = min(l.distance, took), l.delay+(took-l.delay)/4
	l.mu.Unlock()
	q.answer <- answer
	return true
}
