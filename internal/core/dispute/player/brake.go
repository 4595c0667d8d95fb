package player

import (
	"math"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// A player's arrears are the blocks that wait for its replay, each counted
// as the blocks at the floor that it could be cut into, and as one at least. It replays any
// block at the floor within a block time. So whatever they hold, it is through with them
// in that many blocks, and bounding the arrears bounds the lag.

const (
	// A brake lasts for brakeSpan blocks or a little more: it ends on a multiple of brakeStep, so that it is renewed only so often.
	brakeSpan, brakeStep = 20, 5
	// inStep is the lag of a player that keeps pace.
	inStep = 2
	// absence is how many blocks can pass between two looks. After more, the player has been paused or cut off.
	absence = 5
	// blocksPerGain is how many blocks a player that relies on a standby may take to work off each block of its arrears.
	blocksPerGain = 4
)

// MaxArrears is the most that a player lets wait without braking: 80 blocks, with a window of 300.
func MaxArrears(p game.Params) uint64 { return p.PaceWindow() * 4 / 15 }

// MaxSlip is how far it lets them grow from their least. One that loses that much is not catching up.
func MaxSlip(p game.Params) uint64 { return MaxArrears(p) / 2 }

// caughtUp is the arrears at which it stops renewing a brake.
func caughtUp(p game.Params) uint64 { return MaxArrears(p) / 4 }

// HeartbeatLife is how many blocks a standby's word is good for.
func HeartbeatLife(p game.Params) uint64 { return max(p.PaceWindow()/30, game.Reaction) }

// Pace is how far a player's replay is behind the ledger. It needs no game state, so that
// a player can brake before it has caught up with the game, or has loaded it.
type Pace struct {
	Tip, Replayed uint64 // heights
	// Excess is what all blocks up to Tip held above the floor, in [game.FloorBlock]s, and ExcessReplayed is that up to Replayed.
	Excess, ExcessReplayed uint64
	BrakedThrough          uint64
	Bond                   uint64 // at Tip, or 0 if that is not known
	// Sure says that faulty validators cannot have made up Excess and BrakedThrough.
	Sure bool
	// Standby is the last block at which another machine, with this player's key and duties, said that it keeps up, or 0.
	Standby uint64
}

// Lag returns the blocks that wait for replay.
func (p Pace) Lag() uint64 { return p.Tip - min(p.Tip, p.Replayed) }

// InStep reports whether a player keeps pace, so that it need not ask what the blocks hold.
func (p Pace) InStep() bool { return p.Lag() <= inStep }

// Arrears returns what they come to, in blocks at the floor.
func (p Pace) Arrears() uint64 {
	excess := (p.Excess - min(p.Excess, p.ExcessReplayed)) / game.FloorBlock
	return p.Lag() + min(excess, p.Lag()*(game.MaxOverFloor-1))
}

// KeepsUp reports whether the other machines with this player's key can rely on it.
func (p Pace) KeepsUp(params game.Params) bool { return p.Arrears() < MaxSlip(params) }

// Braker decides when to brake (R13). The zero value is that of a player that has just started.
type Braker struct {
	Braking    bool
	looked     bool
	lastTip    uint64
	lastExcess uint64
	least      uint64 // of the arrears, since it started or was last absent
	// due is the block by which it must have worked off the arrears that it started with, if it relies on a standby.
	due uint64
}

// Step returns the brake to send in this block, or nil. It begins once the arrears are too large or have
// grown too much, if high blocks are still coming: old ones on a chain that is quiet now cost nothing.
// It then renews until it has nearly caught up.
func (b *Braker) Step(p game.Params, pace Pace) *game.Brake {
	if pace.InStep() {
		*b = Braker{looked: true, lastTip: pace.Tip, lastExcess: math.MaxUint64}
		return nil
	}
	arrears := pace.Arrears()
	if !b.looked {
		b.due = pace.Tip + (arrears+MaxSlip(p))*blocksPerGain
	}
	if !b.looked || arrears < b.least || pace.Tip > b.lastTip+absence {
		b.least = arrears
	}
	braked := pace.BrakedThrough > pace.Tip // perhaps by this player, before a restart
	pressing := !pace.Sure || b.looked && pace.Excess > b.lastExcess
	high := pace.Excess > pace.ExcessReplayed // some block that waits is
	wanted := b.Braking || high && (pressing && arrears >= b.limit(p, pace) || braked && pace.Sure && !pace.KeepsUp(p))
	b.Braking = wanted && arrears > caughtUp(p)
	b.looked, b.lastTip, b.lastExcess = true, pace.Tip, pace.Excess
	if !b.Braking {
		return nil
	}
	through := pace.Tip + brakeSpan + brakeStep - 1
	return &game.Brake{Through: min(through-through%brakeStep, pace.Tip+p.PaceWindow())}
}

// limit returns the arrears at which to begin. A standby excuses those of an outage, while they are being
// worked off. It does not excuse slipping, or this player could not take over when the standby fails.
func (b *Braker) limit(p game.Params, pace Pace) uint64 {
	most := MaxArrears(p)
	if pace.Standby != 0 && pace.Standby+HeartbeatLife(p) >= pace.Tip {
		most = max(most, (b.due-min(b.due, pace.Tip))/blocksPerGain)
	}
	return min(b.least+MaxSlip(p), most)
}
