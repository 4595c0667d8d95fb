package preview

import (
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/replay"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sequencer/posted"
)

// run is the posted state at some block, plus the steps that followed it in the log.
type run struct {
	chain    frame.ChainID
	host     *rules.Host
	logID    uint64
	position uint64   // of the next step
	height   uint64   // blocks through this one went as foreseen
	prints   []uint64 // of the frames run that no block has confirmed yet
	stale    bool     // a block went otherwise

	inboxPlaced uint64
	inbox       []chain.InboxItem // some of those that follow inboxPlaced
}

// step runs the next step. It returns false, having changed nothing, for a
// marker whose items are not in hand.
func (r *run) step(step backlog.Step, head *posted.Head) (*Record, bool) {
	var record *Record
	if step.Frame != nil {
		r.place(frame.Sequenced, step.Frame, true, head)
		record = newRecord(step.Ticket, r.host.Recorder)
	} else if !r.placeInbox(step.Inbox, head) {
		return nil, false
	}
	r.position++
	return record, true
}

// place treats every frame as the first of a block, since it cannot know where
// blocks will end. Most clients name a new account only once it is posted.
func (r *run) place(kind frame.Kind, data []byte, authentic bool, head *posted.Head) {
	r.host.Recorder.Reset()
	r.host.Apply(frame.Placed{Kind: kind, First: true, Paid: head.Paid, Bytes: data}, authentic)
	r.prints = append(r.prints, posted.Fingerprint(data, r.host.Recorder))
}

func (r *run) placeInbox(through uint64, head *posted.Head) bool {
	if through <= r.inboxPlaced {
		return true
	}
	if head.InboxPlaced <= r.inboxPlaced && through <= head.InboxPlaced+uint64(len(head.Inbox)) {
		r.inbox = head.Inbox[r.inboxPlaced-head.InboxPlaced:]
	}
	count := through - r.inboxPlaced
	if count > uint64(len(r.inbox)) {
		return false
	}
	frames := make([]frame.Placed, count)
	for i := range frames {
		frames[i] = frame.Placed{Kind: r.inbox[i].Kind, Bytes: r.inbox[i].Bytes}
	}
	for i, authentic := range replay.Authenticate(r.chain, r.host.State, frames) {
		r.place(frames[i].Kind, frames[i].Bytes, authentic, head)
	}
	r.inboxPlaced, r.inbox = through, r.inbox[count:]
	return true
}

// confirm compares the blocks through ran with what was foreseen.
func (r *run) confirm(blocks []posted.Block, ran uint64) {
	for _, block := range blocks {
		if block.Height != r.height+1 || block.Height > ran {
			continue
		}
		for i, actual := range block.Frames {
			if i >= len(r.prints) || r.prints[i] != actual {
				r.stale = true
				return
			}
		}
		r.height, r.prints = block.Height, r.prints[len(block.Frames):]
	}
	r.stale = r.stale || r.height < ran
}
