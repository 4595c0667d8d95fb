package intake

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sig"
)

const (
	// A batch starts at most once a batchInterval, unless batchSize signatures
	// are waiting. Beyond that size, a larger batch saves little and delays all.
	batchInterval = time.Millisecond
	batchSize     = 512
	// suspectRest is how many times as long as it worked the suspects' lane rests.
	suspectRest = 3
)

// lane checks the signatures of one class of connections.
type lane struct {
	gate    *Gate
	prefix  []byte
	limit   int64
	workers int
	held    atomic.Int64 // the weight of the unanswered requests
	queue   chan *Request

	turn     sync.Mutex // held by the worker who is gathering a batch
	gathered time.Time
	passed   chan struct{} // closed once the last batch gathered has been passed on
}

func newLane(gate *Gate, prefix []byte, limit int64, workers int) *lane {
	l := &lane{gate: gate, prefix: prefix, limit: limit, workers: workers,
		queue: make(chan *Request, limit/requestWeight), passed: make(chan struct{})}
	close(l.passed)
	return l
}

func (l *lane) enqueue(r *Request) bool {
	select {
	case l.queue <- r:
		return true
	default:
		return false
	}
}

// work checks batches beside the other workers, and passes them on in the
// order that they were gathered, so that a key's transactions stay in sequence.
func (l *lane) work(ctx context.Context) {
	var checker sig.Checker
	var batch []*Request
	for ctx.Err() == nil {
		mine := make(chan struct{})
		l.turn.Lock()
		batch = l.gather(ctx, batch[:0])
		earlier := l.passed
		l.passed = mine
		l.turn.Unlock()

		began := time.Now()
		l.check(&checker, batch)
		<-earlier
		for _, r := range batch {
			l.gate.pass(r)
		}
		clear(batch)
		close(mine)
		if l == l.gate.suspect {
			time.Sleep(suspectRest * time.Since(began))
		}
	}
}

func (l *lane) gather(ctx context.Context, batch []*Request) []*Request {
	select {
	case r := <-l.queue:
		batch = append(batch, r)
	case <-ctx.Done():
		return batch
	}
	size := len(batch[0].job.Txs)
	for paced := false; size < batchSize; {
		if len(l.queue) > 0 {
			r := <-l.queue
			batch, size = append(batch, r), size+len(r.job.Txs)
			continue
		}
		if paced {
			break
		}
		time.Sleep(batchInterval - time.Since(l.gathered))
		paced = true
	}
	l.gathered = time.Now()
	return batch
}

func (l *lane) check(checker *sig.Checker, batch []*Request) {
	checker.Reset()
	for _, r := range batch {
		if l != l.gate.suspect && r.source.suspect() { // it fell under suspicion while this request waited
			r.sift(func(int) job.Verdict { return job.Throttled })
		}
		for i := range r.job.Txs {
			data, body := r.job.Txs[i].Bytes, r.job.Txs[i].Body()
			checker.AddSingle(&r.signers[i].Key, (*[frame.SignatureSize]byte)(data[len(body):]), l.prefix, body)
		}
	}
	valid, first := checker.Check(), 0
	l.gate.checked.Add(uint64(len(valid)))
	for _, r := range batch {
		count := len(r.job.Txs)
		r.sift(func(i int) job.Verdict {
			if !valid[first+i] {
				return job.BadSignature
			}
			r.job.Txs[i].Challenge = checker.Challenge(first + i)
			return job.NoRefusal
		})
		r.source.record(len(r.job.Txs), count-len(r.job.Txs))
		first += count
	}
}
