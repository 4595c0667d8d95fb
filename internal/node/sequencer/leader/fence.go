package leader

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

// A log that may have lost its end cannot know which nonces that end used, and the ledger's nodes may still hold its chunks.
// So its leader posts a fence, which is an empty chunk, and accepts nothing until a block has that. Each chunk names the hash
// of the one before, so the lost ones have by then landed, and been run, or never can.
//
// A fence has no frame, so it changes no state and begins no batch. Two logs can therefore make the same one. That is harmless,
// since a fence is written behind all that the ledger has taken: a log with the same fence has not seen it land, and has nothing after it.

var errOutranked = errors.New("the fence has landed, and the log goes on in a later term")

// open commits the session's first entry. The replica then holds every earlier one, and takes no more from earlier sessions.
func (o *Options) open(ctx context.Context, w *writer) error {
	entry := w.begin()
	entry.Cut()
	if !o.Unbroken {
		if err := o.fenceOff(ctx, &entry); err != nil {
			return err
		}
	}
	if err := await(ctx, w.send(entry)); err != nil {
		return err
	}
	return o.awaitFence(ctx, w)
}

// fenceOff must fill the term's first entry, since all nodes take the log for unbroken from that entry on.
//
// The log would give its lost tickets again, and their marks would vouch for transactions that are gone. So it also takes a new id.
func (o *Options) fenceOff(ctx context.Context, entry *backlog.Entry) error {
	if err := await(ctx, resultOf(o.Raft.Barrier(0).Error)); err != nil {
		return err
	}
	if err := o.View.AwaitPresent(ctx); err != nil {
		return err
	}
	log := o.Replica.Log()
	if log.ID != 0 {
		o.Log.Warn("most sequencers have restarted together, and cannot tell whether their disks went back; "+
			"the log gets a new id, so that clients send again what is not posted", "ticket", log.Tickets)
		entry.Rename(log.Head, randomID())
	}
	o.align(entry, log)
	entry.Fence()
	return nil
}

// awaitFence returns once the log has no unposted fence, whichever leader wrote it.
func (o *Options) awaitFence(ctx context.Context, w *writer) error {
	for {
		moved, log, entry := o.Preview.Moved.Next(), o.Replica.Log(), w.begin()
		fence, stands := log.Fence()
		if !stands {
			return nil
		}
		if o.View.Synced() {
			o.align(&entry, log)
			// The term comes first, or a leader that took over after this entry would not know to raise it.
			taken := o.View.Head().Taken
			if i := slices.IndexFunc(taken, func(t posted.Taken) bool { return t.Link == fence }); i >= 0 && o.Outrank(taken[i].Height) {
				return errOutranked
			}
		}
		if !entry.Empty() {
			if err := await(ctx, w.send(entry)); err != nil {
				return err
			}
			continue
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
