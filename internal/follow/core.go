// Package follow is how a node keeps up with the ledger. Sequencers, verifiers
// and the refill of history all use it.
//
// A follower needs a state to start from, and then every later block. It takes
// the first of these that it can get:
//
//	its own checkpoint   the quickest, unless it is missing or damaged
//	a snapshot           anyone's, checked against a root that the ledger has made final
//	the opening state    checked against the genesis
//
// If the ledger has pruned the next block, it looks for a later snapshot, last among the ledger nodes' [Anchors]. If
// there is none, it waits and asks again, since a node that has the block may
// only be away. So nothing that others do or lose makes it give up. [Run] also
// looks while it fetches, if the few nodes that have the block are too slow with it.
//
// [Core] decides all this, and has no clock, socket or file. [Run] does what the
// core asks, through three seams: [Data] gives blocks, a [Source] gives a
// snapshot, and the node's [Machine] runs frames and keeps checkpoints.
package follow

import (
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// Block is a signed block that has been applied to the ledger's state.
type Block struct {
	ledgerclient.Block
	Effects *ledger.Effects
	// State is the ledger's after the block. The next block changes it.
	State        *ledger.State
	PostedBefore uint64
	// Save says that a checkpoint is due after this block.
	Save bool
}

// Saves says when a checkpoint is due. A zero field asks for none.
type Saves struct {
	// Transactions and Blocks count from the last checkpoint.
	Transactions, Blocks uint64
	// AtSeals asks for one whenever a batch is sealed, and for none while a batch has frames and is open.
	AtSeals bool
}

// Event is the result of the last [Action].
type Event interface{ event() }

type (
	// Started says that the machine now stands at Ledger, which the core takes over.
	Started struct{ Ledger *ledger.State }
	// Missed says that a checkpoint, a snapshot or the opening state could not be had.
	Missed struct{}
	// Fetched brings the next block.
	Fetched struct{ Block ledgerclient.Block }
	// Pruned says that no ledger node that answers has the next block.
	Pruned struct{}
	// Done follows a [Wait] or an [Execute].
	Done struct{}
)

// Action is what the core wants done next.
type Action interface{ action() }

type (
	// Resume asks for the machine's own checkpoint.
	Resume struct{}
	// Download asks a source for a snapshot from after a block.
	Download struct {
		Source int
		After  uint64
	}
	// Open asks for the opening state.
	Open struct{}
	// Fetch asks for a block.
	Fetch struct{ Height uint64 }
	// Execute asks the machine to run a block.
	Execute struct{ Block *Block }
	// Wait asks for a pause, because nothing that was tried could be had.
	Wait struct{}
	// Halt says that a signed block does not apply: the chain needs another build, or the ledger has forked.
	Halt struct{ Err error }
)

func (Started) event() {}
func (Missed) event()  {}
func (Fetched) event() {}
func (Pruned) event()  {}
func (Done) event()    {}

func (Resume) action()   {}
func (Download) action() {}
func (Open) action()     {}
func (Fetch) action()    {}
func (Execute) action()  {}
func (Wait) action()     {}
func (Halt) action()     {}

// Core is a follower's decisions.
type Core struct {
	sources int
	saves   Saves

	last   Action
	ledger *ledger.State // nil until there is a state to go on from

	savedAt, savedPosted uint64
}

// NewCore returns a core with that many sources of snapshots, and its first action.
func NewCore(sources int, saves Saves) (*Core, Action) {
	return &Core{sources: sources, saves: saves, last: Resume{}}, Resume{}
}

// Step takes the result of the last action, and returns the next.
func (c *Core) Step(event Event) Action {
	c.last = c.decide(event)
	return c.last
}

func (c *Core) decide(event Event) Action {
	switch e := event.(type) {
	case Started:
		c.ledger = e.Ledger
		c.savedAt, c.savedPosted = e.Ledger.Height(), e.Ledger.Posted()
	case Fetched:
		return c.apply(e.Block)
	case Pruned:
		return c.seek(0)
	case Missed:
		switch last := c.last.(type) {
		case Download:
			return c.seek(last.Source + 1)
		case Open:
			return Wait{}
		}
	}
	if c.ledger == nil {
		return c.seek(0)
	}
	return Fetch{Height: c.ledger.Height() + 1}
}

// seek looks for a state, from that source on.
func (c *Core) seek(source int) Action {
	switch {
	case source < c.sources && c.ledger == nil:
		return Download{Source: source}
	case source < c.sources:
		return Download{Source: source, After: c.ledger.Height()}
	case c.ledger == nil:
		return Open{}
	}
	return Wait{}
}

func (c *Core) apply(signed ledgerclient.Block) Action {
	b := &Block{Block: signed, State: c.ledger, PostedBefore: c.ledger.Posted()}
	var err error
	if b.Effects, err = signed.Apply(c.ledger); err == nil {
		err = c.ledger.CheckNext()
	}
	if err != nil {
		return Halt{Err: err}
	}
	b.Save = c.saveIsDue(b) && c.ledger.CheckImage() == nil // or the next release might not go on from it
	if b.Save {
		c.savedAt, c.savedPosted = b.Height, c.ledger.Posted()
	}
	return Execute{Block: b}
}

func (c *Core) saveIsDue(b *Block) bool {
	if c.saves.AtSeals && (b.Effects.Sealed != nil || c.ledger.OpenFrames() > 0) {
		return b.Effects.Sealed != nil
	}
	blocks := min(c.saves.Blocks, c.ledger.Terms().Game.Window) // a ledger that prunes keeps little more
	return blocks > 0 && b.Height-c.savedAt >= blocks ||
		c.saves.Transactions > 0 && c.ledger.Posted()-c.savedPosted >= c.saves.Transactions
}
