package forward

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

// The peer protocols by which followers and gateways pass jobs to the leader. They differ only in the [Screen].
const (
	Protocol        peer.Protocol = "relay"
	GatewayProtocol peer.Protocol = "gateway"
)

const (
	// maxJobs may be unanswered on a link. The gate admits fewer.
	maxJobs = 1 << 17
	// linkSilence is how long a leader may answer none of the jobs that it has.
	linkSilence = 5 * time.Second
)

// Serve passes a follower's jobs to the local leader, until ctx ends, which
// must happen when the leader's term does. Hanging up is the only way to say that jobs were lost.
func Serve(ctx context.Context, conn net.Conn, leader job.Orderer, inspect Inspector) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := conn.Write([]byte{takesVouchers}); err != nil {
		return
	}
	replies := make(chan message, maxJobs)
	go func() {
		defer hangUp()
		writeMessages(conn, replies, ctx.Done(), func(dst []byte, m message) []byte { return appendReply(dst, m.id, m.job) })
	}()
	for r := bufio.NewReaderSize(conn, bufferSize); ; {
		id, body, err := readMessage(r)
		if err != nil {
			return
		}
		j, err := decodeMessage(id, body, inspect)
		if err != nil {
			return
		}
		j.Done = func(settled bool) {
			if !settled {
				hangUp()
				return
			}
			j.Txs, j.Voucher = nil, nil
			select {
			case replies <- message{id: id, job: j}:
			default:
				hangUp()
			}
		}
		if !leader.Order(j) {
			return
		}
	}
}

// link is a follower's connection to the leader.
type link struct {
	conn     net.Conn
	queue    chan message
	vouchers bool // the leader takes them

	mu      sync.Mutex
	pending map[uint64]*job.Job // nil once the link is down
	lastID  uint64
	heard   time.Time // when the leader last answered, or had nothing to answer
}

// Order implements [job.Orderer].
func (l *link) Order(j *job.Job) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil || len(l.pending) == maxJobs {
		return false
	}
	if len(l.pending) == 0 {
		l.heard = time.Now()
	}
	l.lastID++
	id := l.lastID | spareBits(j.Txs)
	if l.vouchers { // a leader of release 0.4.0 has none
		id |= readsForesight
	}
	if j.First {
		id |= firstAttempt
	}
	var voucher []byte
	if j.Voucher != nil && l.vouchers {
		id, voucher = id|hasVoucher, j.Voucher
	}
	l.pending[id] = j
	l.queue <- message{id: id, txs: j.Txs, voucher: voucher}
	return true
}

// runLink calls ready once the leader is, and ends when ctx or the connection does.
func runLink(ctx context.Context, conn net.Conn, ready func(job.Orderer)) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(linkSilence))
	var greeting [1]byte
	if _, err := io.ReadFull(conn, greeting[:]); err != nil {
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	l := &link{conn: conn, queue: make(chan message, maxJobs), pending: map[uint64]*job.Job{}, vouchers: greeting[0] >= takesVouchers}
	var helpers sync.WaitGroup
	helpers.Go(func() {
		defer hangUp()
		writeMessages(conn, l.queue, ctx.Done(), func(dst []byte, m message) []byte { return AppendJob(append(dst, m.voucher...), m.txs) })
	})
	helpers.Go(func() {
		defer hangUp()
		l.awaitSilence(ctx)
	})
	ready(l)
	l.readReplies()
	hangUp()
	helpers.Wait()

	l.mu.Lock()
	lost := l.pending
	l.pending = nil
	l.mu.Unlock()
	for _, j := range lost {
		j.Done(false)
	}
}

func (l *link) readReplies() {
	for r := bufio.NewReaderSize(l.conn, bufferSize); ; {
		id, body, err := readMessage(r)
		if err != nil {
			return
		}
		l.mu.Lock()
		j := l.pending[id]
		if j == nil || decodeReply(body, j) != nil {
			l.mu.Unlock()
			return
		}
		delete(l.pending, id)
		l.heard = time.Now()
		l.mu.Unlock()
		j.Done(true)
	}
}

func (l *link) awaitSilence(ctx context.Context) {
	for tick, silent := time.Tick(linkSilence/10), false; !silent; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		l.mu.Lock()
		silent = len(l.pending) > 0 && time.Since(l.heard) > linkSilence
		l.mu.Unlock()
	}
}
