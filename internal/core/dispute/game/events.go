package game

import "github.com/tidewell/quayside/internal/core/merkle"

// Effects is what a transaction or the end of a block did, in order.
type Effects struct {
	Transfers []Transfer
	Events    []Event
}

// Transfer is money for the ledger to move, in the bond asset.
type Transfer struct {
	Kind   TransferKind
	Key    Key // unused for Burn
	Amount uint64
}

// TransferKind says which way a Transfer goes.
type TransferKind uint8

// The kinds of Transfer.
const (
	Lock TransferKind = iota + 1 // from Key to the bonds held
	Pay                          // from the bonds held to Key
	Burn                         // from the bonds held to nobody
)

// Event is one of the types below. Together they tell a dispute's whole story,
// so a viewer needs no state of its own. Their slices must not be changed.
type Event interface{ event() }

// Locked reports a new stake.
type Locked struct{ Stake Stake }

// Backed reports a new backing.
type Backed struct {
	Backing
	Owner Key
}

// Dealt reports a new round in one fork. The duels that it
// starts come next. Duels also counts those that go on from the last round. A deal in rows has no Tables.
type Dealt struct {
	Batch                        uint64
	Parent                       merkle.Hash
	Stakes, Roots, Tables, Duels int
}

// DuelStarted reports a new duel. The ledger starts them; nobody asks for one.
type DuelStarted struct{ Duel Duel }

// Split reports a move that picked part Pick of the last split and split it.
// Duel is the duel after that move, so Duel.Splitter made it.
type Split struct {
	Duel   Duel
	Pick   int
	Waited uint64 // blocks since the mover's turn began
}

// Stepped reports a duel's last move. The ledger ran the step at Position from
// Pre, and got Post where the splitter had Claimed. Duel is the duel before
// that move, so Duel.Mover made it.
type Stepped struct {
	Duel               Duel
	Pick               int
	Waited             uint64
	Position           uint64
	Pre, Post, Claimed merkle.Hash
	Proof              []byte
}

// DuelEnded reports the end of a duel; every duel gets exactly one. Reason is
// ByProof or ByClock if the duel itself put Loser out. Otherwise it is NotOut:
// the duel was dropped, because Loser went out elsewhere or, if Loser is 0,
// because the two no longer meet or their round is over.
type DuelEnded struct {
	Duel   Duel
	Reason Reason
	Loser  StakeID
}

// Out reports that a stake is out of every batch and duel. Stake.Out says why.
type Out struct {
	Stake Stake
	Duel  DuelID // the duel that it lost, for ByProof and ByClock
}

// Forfeited reports that a stake was lost. What is not Burned is Held until it is [Rewarded].
// Before edition 2 nothing was held, and that Reward went To a key at once.
type Forfeited struct {
	Stake        Stake
	Burned, Held uint64
	To           Key
	Reward       uint64
}

// Finalized reports a batch's final root. The removals that follow from it come next.
type Finalized struct {
	Entry
	Earlier uint64  // the period's batches before Batch, which are final with it
	Opened  uint64  // when its fork's window last opened
	Stake   StakeID // its oldest live backer
	ByRank  bool    // in the ranked game: rival roots still had backers
}

// Removed reports a backing thrown out by a decision: of its own batch, or of
// an earlier batch if FalseParent is set.
type Removed struct {
	Backing
	Owner       Key
	FalseParent bool
}

// Released reports a stake returned to its owner, less a Fine that was burned, which includes its debt.
type Released struct {
	Stake Stake
	Fine  uint64
}

func (Locked) event()      {}
func (Backed) event()      {}
func (Dealt) event()       {}
func (DuelStarted) event() {}
func (Split) event()       {}
func (Stepped) event()     {}
func (DuelEnded) event()   {}
func (Out) event()         {}
func (Forfeited) event()   {}
func (Finalized) event()   {}
func (Removed) event()     {}
func (Released) event()    {}
