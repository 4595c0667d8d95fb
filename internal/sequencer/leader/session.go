package leader

import (
	"context"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/posted"
	"github.com/tidewell/quayside/internal/sequencer/preview"
)

const (
	// A batch starts at most once a batchInterval, unless batchTxs are waiting.
	// Each ends a frame, so this bounds the frames in a block and their overhead.
	batchInterval = time.Millisecond
	batchTxs      = 1024
	// maxQueued transactions may wait to be ordered: over a second of them.
	maxQueued = 1 << 18
	// maxInFlight entries may wait to commit.
	maxInFlight = 96
)

// session is the leader's state beyond the committed log.
type session struct {
	Options
	logID     uint64
	builder   *builder
	sequences *sequences
	parking   parking
	head      *posted.Head // the last that was acted on
	refusal   job.Verdict  // for this batch's new transactions
	decided   []*job.Job   // to be answered once the entry in progress commits
	flights   chan flight

	mu      sync.Mutex
	queue   []*job.Job
	queued  int // transactions
	over    bool
	arrived chan struct{}
}

// flight is an entry that has not committed yet, and the jobs that wait for it.
type flight struct {
	result <-chan error
	jobs   []*job.Job
}

func newSession(options Options, w *writer, pen *preview.Pen) *session {
	log := options.Replica.Log()
	s := &session{Options: options, logID: log.ID, sequences: newSequences(log),
		flights: make(chan flight, maxInFlight), arrived: make(chan struct{}, 1)}
	s.builder = newBuilder(options.Genesis, log, w, pen, s.launch)
	return s
}

// Order implements [job.Orderer].
func (s *session) Order(j *job.Job) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.over {
		return false
	}
	if s.queued >= maxQueued {
		j.Fill(job.Overloaded)
		j.Done(true)
		return true
	}
	s.queue, s.queued = append(s.queue, j), s.queued+len(j.Txs)
	s.nudge()
	return true
}

func (s *session) nudge() {
	select {
	case s.arrived <- struct{}{}:
	default:
	}
}

// take removes a batch from the queue, and reports whether it is a full one.
func (s *session) take() (batch []*job.Job, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count, txs := 0, 0
	for ; count < len(s.queue) && txs < batchTxs; count++ {
		txs += len(s.queue[count].Txs)
	}
	batch, s.queue, s.queued = s.queue[:count:count], s.queue[count:], s.queued-txs
	if len(s.queue) > 0 {
		s.nudge()
	}
	return batch, txs >= batchTxs
}

func (s *session) run(ctx context.Context, end context.CancelCauseFunc) {
	var answering sync.WaitGroup
	answering.Go(func() { s.answer(ctx, end) })
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		began, block := time.Now(), s.View.Advanced.Next()
		batch, full := s.take()
		if err := s.turn(batch, began); err != nil {
			end(err)
		}
		clear(batch)
		select {
		case <-s.arrived:
		case <-block:
		case <-sleepUntil(timer, s.parking.deadline(), s.builder.cutDue(s.Replica.Log())):
		case <-ctx.Done():
		}
		if !full {
			time.Sleep(batchInterval - time.Since(began))
		}
	}
	close(s.flights)
	answering.Wait()

	s.mu.Lock()
	s.over = true
	s.mu.Unlock()
	for _, j := range append(s.queue, s.parking.jobs()...) {
		j.Done(false)
	}
}

// turn writes one batch, with whatever else is due.
func (s *session) turn(batch []*job.Job, now time.Time) error {
	log := s.Replica.Log()
	if s.sequences.lacks(batch) {
		s.View.Read(func(keys rules.View) { s.sequences.learn(batch, keys) })
	}
	s.builder.pen.Begin()
	defer s.builder.pen.End()
	err := s.follow(log)
	s.refusal = s.Closed()
	for _, j := range batch {
		s.order(j, now)
	}
	s.expire(now)
	s.builder.finish(log, now, len(s.decided) > 0)
	return err
}

// follow acts on a new ledger block.
func (s *session) follow(log *backlog.Log) error {
	head := s.View.Head()
	if head == s.head {
		return nil
	}
	var recorded uint64
	if s.head != nil {
		recorded = s.head.Chunk.Number
	}
	s.head = head
	if !recordPosted(&s.builder.entry, log, head, recorded) {
		return errForeign
	}
	if len(head.Inbox) > 0 && !head.Pausing {
		s.builder.mark(head.Inbox[len(head.Inbox)-1].Number)
	}
	s.sequences.forget(log.Posted().Ticket)
	return nil
}

// launch has the jobs decided so far answered once an entry commits. The
// builder calls it only between frames, so they rest on no later entry.
func (s *session) launch(result <-chan error) {
	s.flights <- flight{result, s.decided}
	s.decided = nil
}

func (s *session) answer(ctx context.Context, end context.CancelCauseFunc) {
	var err error
	for f := range s.flights {
		if err == nil {
			if err = await(ctx, f.result); err != nil {
				end(err)
			}
		}
		for _, j := range f.jobs {
			j.LogID = s.logID
			j.Done(err == nil)
		}
	}
}
