package genesis

import (
	"cmp"

	"github.com/tidewell/quayside/internal/core/exchange"
)

// FeesUnder returns the chain's fees while t is in force.
func (g *Genesis) FeesUnder(t Terms) Fees { return cmp.Or(t.Fees, g.Fees) }

// RoomUnder returns the exchange's room while t is in force.
func (g *Genesis) RoomUnder(t Terms) exchange.Room {
	return cmp.Or(t.Room, g.Room, exchange.DefaultRoom())
}

// These decide which decrees are valid, so a release cannot change them for blocks that exist.
const (
	// cellBytes is what a verifier holds for each cell of a large state during a dispute: see docs/contributors/replay.md.
	cellBytes = 232
	// LeastMemoryGB is the memory of a verifier of the stated size.
	LeastMemoryGB = 16
	gigabyte      = 1_000_000_000
)

// WorstCells returns the most cells that the exchange's state can have with that room, whatever anyone posts,
// apart from refunds and forced withdrawals that pass a full outbox.
func (g *Genesis) WorstCells(room exchange.Room) uint64 {
	keyrings, notes := g.Opening.Accounts+uint64(room.NewKeys), exchange.MostKeys(g.Opening.Accounts, room)
	// An added key brings at most two cells of spending controls: its own, and that of its account's first key. Each new key of the table
	// is counted as a whole account, which takes more, and then as a key again. That cell is left for what edition 4 adds.
	ofEdition4, left := 2*(notes-keyrings)+keyrings/exchange.CancelsPerCell+exchange.EarmarkHeadCells, uint64(room.NewKeys)
	return g.decreeCells(room) + (keyrings+notes)/2 + exchange.RecentCells + max(ofEdition4, left) - left
}

// decreeCells is the worst state of edition 2. The ledger judges decrees by it, so it must not change.
func (g *Genesis) decreeCells(room exchange.Room) uint64 {
	const (
		orderCells  = 4      // with its price level and its owner's index
		marketCells = 16_385 // its head, and the top of its books
		ringCells   = 3      // a reference, and room for two aliases
	)
	keys := exchange.MostKeys(g.Opening.Accounts, room)
	accounts := g.Opening.Accounts + uint64(room.NewKeys)
	// In quarters of a cell: the account, its opening key and that key's index take 4 each, its presence 2, and its annex and sweep 1 each.
	quarters := 16 + 4*uint64((len(g.Assets)+3)/4)
	return accounts*quarters/4 + keys - g.Opening.Accounts + orderCells*uint64(room.Orders) + marketCells*uint64(len(g.Markets)) +
		uint64(room.Outbox) + ringCells*uint64(g.Setup().ReferenceRoom) + exchange.ListedCells(room)
}

// WorstMemoryGB returns the memory in which a verifier can defend the worst state of that room.
func (g *Genesis) WorstMemoryGB(room exchange.Room) uint64 {
	return memoryGB(g.WorstCells(room))
}

// DecreeMemoryGB returns the least that the ledger lets a decree of that room state.
func (g *Genesis) DecreeMemoryGB(room exchange.Room) uint64 { return memoryGB(g.decreeCells(room)) }

func memoryGB(cells uint64) uint64 { return (cells*cellBytes + gigabyte - 1) / gigabyte }

// MemoryUnder returns the memory that verifiers are told to have while t is in force, in GB.
func (g *Genesis) MemoryUnder(t Terms) uint64 {
	return cmp.Or(t.MemoryGB, max(LeastMemoryGB, g.DecreeMemoryGB(g.RoomUnder(Terms{}))))
}

// ChangesExchange reports whether the terms have parts that came with edition 2.
func (t Terms) ChangesExchange() bool { return t != Terms{Limits: t.Limits, Game: t.Game} }

func (f Fees) check(p *problems) {
	p.need(max(f.Ledger, f.InboxItem, f.OpenAccount, f.AddKey, f.Withdrawal) <= maxFee, "a fee may be at most 2^40")
	p.need(f.Ledger >= 1 && f.InboxItem >= 1, "the ledger and inbox_item fees must be at least 1, or blocks could be filled for nothing")
	p.need(f.Withdrawal >= 1, "the withdrawal fee must be at least 1, or ledger accounts could be added for nothing")
}

func (g *Genesis) checkFeesAndRoom(p *problems, from, to Terms) {
	if !from.ChangesExchange() && !to.ChangesExchange() {
		return
	}
	oldFees, fees, old, room := g.FeesUnder(from), g.FeesUnder(to), g.RoomUnder(from), g.RoomUnder(to)
	fees.check(p)
	p.need((to.Fees != Fees{} || from.Fees == Fees{}) && (to.Room != exchange.Room{} || from.Room == exchange.Room{}),
		"the fees and rooms have been amended, so new terms must state them")
	p.need((fees.OpenAccount > 0 || oldFees.OpenAccount == 0) && (fees.AddKey > 0 || oldFees.AddKey == 0) && (room.CrowdFee > 0 || old.CrowdFee == 0),
		"a fee cannot fall to 0, or the room that it guards could be filled for nothing")
	p.need(room.NewKeys >= old.NewKeys && room.Orders >= old.Orders && room.Outbox >= old.Outbox,
		"room can only rise, from %d new keys, %d orders and %d withdrawals, since it may be in use", old.NewKeys, old.Orders, old.Outbox)
	setup := g.Setup()
	setup.Room = room
	p.add(setup.Validate())
	stated, worst := g.MemoryUnder(to), g.DecreeMemoryGB(room)
	p.need(worst <= stated, "with all that room in use a verifier needs %d GB, and memory_gb is %d; raise that once every verifier has so much", worst, stated)
}
