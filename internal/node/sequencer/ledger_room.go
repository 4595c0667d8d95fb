package sequencer

import (
	"math"

	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// The ledger's own limits can call for a shorter backlog than [backlog.MaxBlocks].

// lateInboxParts makes the longest backlog half a block.
const lateInboxParts = 2 * backlog.MaxBlocks

// backlogUnit returns what counts as one block of backlog.
//
// The leader asks for at most two blocks' intake of the inbox, and for more only once those are placed. Behind a long backlog a full
// inbox would so fall due, and overtake what is accepted. So the backlog is kept short once an item that was asked for has
// used a third of its time. One that a hold keeps back has not been asked for, and costs the hold's cancels no room.
func (n *node) backlogUnit() backlog.Size {
	head := n.view.Head()
	if head == nil || len(head.Inbox) == 0 || n.replica.Log().Inbox <= head.InboxPlaced || head.Inbox[0].Due > head.Height+head.Limits.InboxBlocks*2/3 {
		return n.view.Room().Block
	}
	return head.Room.Block.Part(lateInboxParts)
}

// mayStrand reports whether the ledger could stop for its undecided data before it has taken one more transaction.
// That would wait for a batch to be decided, which can take hours. The last blocks before a stop are at the floor, and so is Room by then.
// One block is kept for the next batch, so the last two are filled one batch at a time.
func (n *node) mayStrand() bool {
	head := n.view.Head()
	unposted := n.replica.Log().Size.Per(head.Room.Block)
	return unposted > 0 && math.Ceil(unposted)+1 >= float64(head.BlocksLeft)
}
