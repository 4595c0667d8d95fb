// Package leader is what a sequencer does while it leads: it gives each
// transaction its ticket, builds frames, cuts chunks, and writes down what the
// ledger has taken.
//
// One goroutine does all that, a batch of jobs at a time, and never waits for
// the disk. Each batch becomes an entry of the Raft log, and its jobs are
// answered when that commits. That holds for answers that add nothing, such as
// "used", too, so a deposed leader cannot give any (fault S5).
//
// What the leader knows beyond the committed log belongs to a session. At the
// first entry that fails, the session is thrown away whole, and the next is
// built from the log and the posted state.
package leader

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/job"
	"github.com/tidewell/quayside/internal/sequencer/posted"
	"github.com/tidewell/quayside/internal/sequencer/preview"
)

var (
	errSuperseded = errors.New("another session has written to the log")
	errForeign    = errors.New("the ledger holds a chunk that is not the log's")
)

// Options is what a leader works with.
type Options struct {
	Genesis *genesis.Genesis
	Raft    *raft.Raft
	Replica *backlog.Replica
	View    *posted.View
	Preview *preview.Preview
	// Closed returns why new transactions are refused now, or job.Unknown.
	Closed func() job.Verdict
	// Ready is called once the session takes jobs. It ends when session does.
	Ready func(session context.Context, orderer job.Orderer)
	Log   *slog.Logger
}

// Lead runs one session, and returns why it ended.
func Lead(ctx context.Context, options Options) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	w := &writer{raft: options.Raft, session: randomID()}
	pen, err := options.takeOver(ctx, w)
	if err != nil {
		return err
	}
	defer pen.Resign()
	s := newSession(options, w, pen)
	options.Ready(ctx, s)
	s.run(ctx, end)
	return context.Cause(ctx)
}

func randomID() uint64 { return rand.Uint64() | 1 }

// takeOver waits until the log, the posted state and the preview agree on the
// ledger's last chunk, and mends the log where they cannot (fault S4).
func (o *Options) takeOver(ctx context.Context, w *writer) (*preview.Pen, error) {
	// Once this commits, the replica holds every earlier entry, and takes no
	// more from earlier sessions.
	entry := w.begin()
	entry.Cut()
	if err := await(ctx, w.send(entry)); err != nil {
		return nil, err
	}
	for {
		moved := o.Preview.Moved.Next()
		if o.View.Synced() {
			log, head, entry := o.Replica.Log(), o.View.Head(), w.begin()
			if !recordPosted(&entry, log, head, 0) {
				o.Log.Warn("the ledger's last chunk is not in this log: the log was lost, or someone else has the posting key; "+
					"going on from that chunk", "chunk", head.Chunk.Number, "unposted_chunks", len(log.Chunks))
				entry.Adopt(head.Chunk, randomID())
			}
			if !entry.Empty() {
				if err := await(ctx, w.send(entry)); err != nil {
					return nil, err
				}
				continue
			}
			if o.View.Ran().Chunk.Number >= log.Head.Number {
				if pen := o.Preview.Lead(log); pen != nil {
					return pen, nil
				}
			}
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// recordPosted adds a record for each block that took chunks of log above the
// number after. It reports whether the ledger has taken none but the log's.
func recordPosted(entry *backlog.Entry, log *backlog.Log, head *posted.Head, after uint64) bool {
	var last *posted.Taken
	for i := range head.Taken {
		taken := &head.Taken[i]
		if taken.Number <= max(after, log.Head.Number) {
			continue
		}
		if _, own := log.After(taken.Link); !own {
			break
		}
		if last != nil && last.Height != taken.Height {
			entry.Posted(last.Link, last.Height)
		}
		last = taken
	}
	if last != nil {
		entry.Posted(last.Link, last.Height)
	}
	_, own := log.After(head.Chunk)
	return own || head.Chunk.Number < log.Head.Number
}

// writer numbers a session's entries and hands them to Raft.
type writer struct {
	raft            *raft.Raft
	session, serial uint64
	buffer          []byte
}

// begin starts the next entry. It is good until begin is called again.
func (w *writer) begin() backlog.Entry { return backlog.NewEntry(w.buffer, w.session, w.serial) }

// send starts to commit an entry, and returns where the result will arrive.
func (w *writer) send(entry backlog.Entry) <-chan error {
	future := w.raft.Apply(append([]byte(nil), entry...), 0)
	w.serial, w.buffer = w.serial+1, entry
	result := make(chan error, 1)
	go func() { // a future cannot be waited for in a select, and Raft leaves some open when it shuts down
		err := future.Error()
		if err == nil && future.Response() != true {
			err = errSuperseded
		}
		result <- err
	}()
	return result
}

func await(ctx context.Context, result <-chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sleepUntil is a timer's channel for the earliest of the times that are not zero.
func sleepUntil(timer *time.Timer, times ...time.Time) <-chan time.Time {
	var first time.Time
	for _, t := range times {
		if !t.IsZero() && (first.IsZero() || t.Before(first)) {
			first = t
		}
	}
	if first.IsZero() {
		return nil
	}
	timer.Reset(time.Until(first))
	return timer.C
}
