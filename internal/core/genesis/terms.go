package genesis

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
)

const (
	// playEnvelope is what the ledger adds to a game transaction: a kind, a signer,
	// a signature, and in a bundle its length and a share of the bundle's own kind.
	playEnvelope = 1 + 32 + 64 + 4 + 1
	// openLaneBytes holds a block's backings and moves in the open game.
	openLaneBytes = 6 << 20
)

// Terms are the parts of a genesis that a decree can amend. The ledger's state
// has those in force. A chain's hashes cover their JSON, so a new field must be
// left out of it while it is zero.
type Terms struct {
	Limits Limits      `json:"limits"`
	Game   game.Params `json:"game"`

	// While one of these is zero it is as the genesis has it: see [Genesis.FeesUnder], [Genesis.RoomUnder] and
	// [Genesis.MemoryUnder]. The room for references is not among them, since a reference's cell depends on it.
	Fees     Fees          `json:"fees,omitzero"`
	Room     exchange.Room `json:"room,omitzero"`
	MemoryGB uint64        `json:"memory_gb,omitzero"`
}

// Reserve is money of the bond asset that is set aside. It cannot be spent or
// staked until a decree gives it back, so the bond need not cover it.
type Reserve struct {
	Address Address `json:"address"`
	Amount  uint64  `json:"amount"`
}

// Terms returns the terms that the chain began with.
func (g *Genesis) Terms() Terms { return Terms{Limits: g.Limits, Game: g.Game} }

// Ledger returns what the game needs to know of a ledger under these terms, with that many validators.
func (t Terms) Ledger(validators int) game.Ledger {
	return game.Ledger{Slots: t.Limits.GameLane.Slots, Validators: validators, BatchBlocks: t.Limits.BatchBlocks}
}

// PeriodBlocks returns how often a period ends. Unless the window is long, each batch is one.
func (t Terms) PeriodBlocks() uint64 { return max(t.Game.Long.Period, t.Limits.BatchBlocks) }

// CheckValidators says why the game would not keep its promises with that many validators.
func (t Terms) CheckValidators(count int) error { return t.Game.Validate(t.Ledger(count)) }

// Ledger returns what the game needs to know of the ledger that g founds.
func (g *Genesis) Ledger() game.Ledger { return g.Terms().Ledger(len(g.Validators)) }

// UseOpenGame gives t the open game for that many validators, with the window that it has. The
// game's lane grows at the cost of the data lane's sure share. Tie the bond afterwards.
func (t *Terms) UseOpenGame(validators int) {
	l := &t.Limits
	grown := max(l.GameLane.Bytes, openLaneBytes)
	l.GameLane.Bytes = grown
	l.DataLane.Bytes = min(l.DataLane.Bytes, l.BlockBytes-grown-l.OrdinaryLane.Bytes)

	p, on := game.DefaultParams(), t.Ledger(max(validators, 1))
	p.MinBond = t.Game.MinBond
	t.Game = p.Tolerating(on.Validators).Shortened(t.Game.Window, on)
}

// UseOpenGame is [Terms.UseOpenGame] for a chain that is yet to be founded.
func (g *Genesis) UseOpenGame() {
	t := g.Terms()
	t.UseOpenGame(len(g.Validators))
	g.Limits, g.Game, g.Charters = t.Limits, t.Game, nil
}

// UseRankedGame gives g the game and the block size of the first releases. It is
// for testing the chains that those founded.
func (g *Genesis) UseRankedGame() {
	g.Game, g.Limits.BlockBytes, g.Limits.GameLane.Bytes = game.RankedParams(), 28<<20, 2<<20
	g.Limits.ChunkBytes, g.Limits.DataLane.Bytes, g.Limits.Floor = 0, 24<<20, Floor{}
	g.Limits.BlockSignatures, g.Limits.BlockWork = 420_000, 2_800_000
}

// InUse returns the units of the bond asset that a new chain has in accounts and in escrow.
func (g *Genesis) InUse() (units uint64) {
	if len(g.Opening.Totals) > BondAsset {
		units = g.Opening.Totals[BondAsset]
	}
	for _, balance := range g.Balances {
		if balance.Asset == BondAsset {
			units += balance.Amount
		}
	}
	return units
}

// TieBond raises the open game's bond, if it must, to cover the money in use.
func (g *Genesis) TieBond() {
	if !g.Game.Ranked() {
		g.Game.MinBond = max(g.Game.MinBond, g.Game.BondFor(g.InUse(), 0))
	}
}

// CheckTerms says why g's chain cannot go from one set of terms to another, while
// it has that many units of the bond asset in use, and that many validators.
func (g *Genesis) CheckTerms(from, to Terms, inUse uint64, validators int) error {
	var p problems
	fixed := to.Limits
	fixed.GameLane, fixed.DataLane, fixed.OrdinaryLane = from.Limits.GameLane, from.Limits.DataLane, from.Limits.OrdinaryLane
	fixed.ChunkBytes, fixed.BlockBytes = from.Limits.ChunkBytes, from.Limits.BlockBytes
	fixed.BlockSignatures, fixed.BlockWork, fixed.Floor = from.Limits.BlockSignatures, from.Limits.BlockWork, from.Limits.Floor
	fixed.InboxWork, fixed.Width = from.Limits.InboxWork, from.Limits.Width
	p.need(max(to.Limits.Width, 1) >= from.Limits.Width && to.Limits.Width <= exchange.MaxWidth,
		"width can only rise, up to %d, since sequencers may hold frames that need it; from edition 4 it can also be set to 0", exchange.MaxWidth)
	p.need(to.Limits.ChunkBytes >= from.Limits.ChunkBytes, "chunk_bytes can only rise, since sequencers may hold chunks of that size")
	p.need(fixed == from.Limits, "of the limits, only the lanes, chunk_bytes, block_bytes, block_signatures, block_work, width, inbox_work and the floor can be amended")
	was, next := from.Limits.AtFloor(), to.Limits.AtCaps()
	p.need(to.Limits.HasFloor() || next.Signatures <= was.Signatures && next.Work <= was.Work,
		"without a floor no verifier can brake, so block_signatures and block_work cannot pass %d and %d", was.Signatures, was.Work)
	p.need(to.Game == from.Game || !to.Game.Ranked(), "the game can be amended only to the open game")
	p.need(to.Limits.BlockBytes <= g.ConsensusBytes() || to.Limits.References(),
		"block_bytes can pass %d only with chunk_bytes, since the chain's blocks carry no more than that", g.ConsensusBytes())
	g.checkCarried(&p, to.Limits)
	g.checkFeesAndRoom(&p, from, to)
	if len(p) == 0 {
		to.Limits.check(&p)
	}
	if len(p) == 0 {
		g.checkGame(&p, to, inUse, validators)
	}
	return errors.Join(p...)
}

func (g *Genesis) checkGame(p *problems, t Terms, inUse uint64, validators int) {
	l, params := t.Limits, t.Game
	p.need(params.Steps() == traceSteps, "the game's parts and splits give a batch a trace of %d steps, and the machine's has 2^42", params.Steps())
	p.need(l.InboxBlocks < params.Window, "inbox_blocks must be less than the window, or users could not leave before an upgrade")
	if err := t.CheckValidators(validators); err != nil {
		p.add(err)
		return
	}
	g.checkWindow(p, params)
	// The game's bounds count slots and load, so bytes must not run out first.
	if params.Ranked() {
		p.need(!l.HasFloor(), "only the open game has a brake, so the ranked game can have no floor")
		p.need(l.GameLane.Slots <= l.GameLane.Bytes/maxGameTxBytes,
			"the game's lane needs %d bytes for each of its %d slots", maxGameTxBytes, l.GameLane.Slots)
		return
	}
	tables := params.Tables
	moves := tables.Moves * params.LoadSize(playEnvelope)
	need := Lane{
		Slots: tables.Backings + moves/max(l.TxBytes-maxGameTxBytes, 1) + 1,
		Bytes: tables.Backings*(game.MaxBackSize+playEnvelope) + moves,
	}
	if l.HasFloor() {
		need.Slots, need.Bytes = need.Slots+1, need.Bytes+game.BrakeSize+playEnvelope
	}
	p.need(need.Slots <= l.GameLane.Slots && need.Bytes <= l.GameLane.Bytes,
		"the game's lane needs %d slots and %d bytes for its backings and moves, and has %d and %d",
		need.Slots, need.Bytes, l.GameLane.Slots, l.GameLane.Bytes)
	if least := params.BondFor(inUse, 0); params.MinBond < least {
		p.add(fmt.Errorf("%w: it is %d, and must be at least %d, since %d units are in use and at most %d stakes may exist; "+
			"raise it, or reserve idle money", ErrBondTooSmall, params.MinBond, least, inUse, tables.Stakes))
	}
}

// ErrBondTooSmall means that the chain's money would buy enough stakes to keep a verifier's backing out.
var ErrBondTooSmall = errors.New("the bond is too small for the supply")
