package game

// ProofLoad is the load of a move that proves a step. One that splits has a load of 1.
const ProofLoad = 4

const (
	maxStakes = 1 << 20
	maxSeats  = 1 << 10
	maxMoves  = 1 << 16
)

// Tables are the constants that only the open game has.
type Tables struct {
	Stakes    int    `json:"stakes"`     // S: the money in use may come to this many bonds
	Seats     int    `json:"seats"`      // the large room holds every pair of this many stakes
	Duels     int    `json:"duels"`      // the most that one stake has in the large room
	SideDuels int    `json:"side_duels"` // each other room holds this many
	Moves     int    `json:"moves"`      // the load of moves that a block takes
	Backings  int    `json:"backings"`   // B: a block is sure to take this many, and is then crowded
	Calm      uint64 `json:"calm"`       // blocks in a row that must not be crowded, for a window to close
}

// DefaultParams returns the open game for a trace of 2^42 steps and up to 9
// validators. Its bond must still be tied to the chain's money: see [Params.BondFor].
func DefaultParams() Params {
	return Params{
		Window: 300, Clock: 159, Parts: 64, Splits: 7, Open: 64, MinBond: 100_000,
		Tables: Tables{Stakes: 20_480, Seats: 211, Duels: 900, SideDuels: 5, Moves: 2432, Backings: 160, Calm: 3},
	}
}

// roomFor returns the most duels that n stakes can have within a load. Every
// duel may have a split waiting. It may have a proof instead, but each proof
// that lands puts a stake out, so there are at most n of those.
func roomFor(n, load int) int { return max(load/ProofLoad, load-(ProofLoad-1)*n) }

func pairsOf(n int) int { return n * (n - 1) / 2 }

// mostDuels returns the most that any number of stakes can have within a load.
func mostDuels(load int) (most int) {
	for n := 2; pairsOf(n-1) < roomFor(n-1, load); n++ {
		most = max(most, min(pairsOf(n), roomFor(n, load)))
	}
	return most
}

func (t Tables) largeRoom() int { return pairsOf(t.Seats) + (ProofLoad-1)*t.Seats }

func (t Tables) sideRoom() int { return ProofLoad * t.SideDuels }

// maxLoad returns the load of all rooms together.
func (p Params) maxLoad() int {
	if p.IsLong() {
		return p.MaxDuels() + (ProofLoad-1)*p.Tables.Stakes
	}
	return p.Tables.largeRoom() + (p.Open-1)*p.Tables.sideRoom()
}

// MaxOwnDuels returns the most duels that one stake has at once.
func (p Params) MaxOwnDuels() int {
	if p.IsLong() { // two chains part only once
		return p.Tables.Stakes - 1
	}
	return p.Tables.Duels + (p.Open-1)*p.Tables.SideDuels
}

// Queue returns the most blocks that a backing waits in the pools (GAME-1).
// Each bond can go ahead of it once, and before edition 2 half of each that is forfeited can be
// locked again, which makes twice the stakes. Faulty proposers have under a third of the turns.
func (p Params) Queue() uint64 {
	sound := uint64(ceilDiv(2*p.Tables.Stakes, p.Tables.Backings))
	return sound + sound/2 + p.Tables.Calm
}

// Life returns how long an honest player's backing stays valid. One that is waiting must
// outlast any outage that the clock allows for, which is longest when no validator is faulty.
func (p Params) Life() uint64 {
	return p.Clock - min(p.Clock, p.ClockNeeded(Ledger{Validators: 1})) + Reaction + p.Tables.Calm
}

// LongestWindow returns how long a crowd can hold a window open (R3).
func (p Params) LongestWindow() uint64 { return p.Window + p.Life() + p.Queue() }

// Rounds returns the most rounds that a batch takes once its window has closed
// and its parent is final (GAME-5). With n live backers, m of them not on the
// largest root, a round puts out half of a small room or shrinks n×m by a quarter.
func (p Params) Rounds() uint64 {
	stakes, room := uint64(p.Tables.Stakes), uint64(min(p.Tables.largeRoom()/ProofLoad, p.Tables.Duels))
	rounds := 2*stakes/room + 2 // and the one under way, and the last
	for product := stakes * stakes; product > room; product = product * 3 / 4 {
		rounds++
	}
	return rounds
}

// BondFor returns the least bond for a chain whose money in use is that many
// whole bonds and other units besides (R1). There must be fewer than Tables.Stakes bonds.
func (p Params) BondFor(other uint64, bonds int) uint64 {
	left := uint64(p.Tables.Stakes - bonds)
	return max((other+left-1)/left, leastBond)
}

// Tolerating returns p with enough calm blocks for a ledger of that many validators.
func (p Params) Tolerating(validators int) Params {
	p.Tables.Calm = max(p.Tables.Calm, uint64(Ledger{Validators: validators}.faulty())+1)
	return p
}

// Shortened returns the open game p with another window. A shorter one gets a
// shorter clock, and then as few seats less as it takes to stay valid.
func (p Params) Shortened(window uint64, l Ledger) Params {
	p.Clock, p.Window = p.Clock*min(window, p.Window)/p.Window, window
	if span := uint64(p.Open) * l.BatchBlocks; span > window+2 { // the open batches must outlast the window and a duel
		p.Clock = min(p.Clock, (span-window-3)/2)
	}
	for p.ClockNeeded(l) > p.Clock && p.maxLoad() > p.Tables.Moves-ProofLoad && p.Tables.Seats > 2 {
		p.Tables.Seats--
	}
	p.Tables.SideDuels = min(p.Tables.SideDuels, p.Tables.largeRoom()/ProofLoad)
	p.Clock = max(p.Clock, p.ClockNeeded(l))
	return p
}

func (p Params) validateTables(l Ledger) error {
	switch t := p.Tables; {
	case p.Cover != 0 || p.Heard != 0:
		return refuse("cover and heard belong to the ranked game, and tables to the open one; give only one")
	case t.Stakes < 2 || t.Stakes > maxStakes:
		return refuse("%d stakes; want 2 to %d", t.Stakes, maxStakes)
	case t.Seats < 2 || t.Seats > maxSeats:
		return refuse("%d seats; want 2 to %d", t.Seats, maxSeats)
	case t.Duels < max(2, t.Seats-1) || t.Duels > maxStakes || t.SideDuels < 1 || t.SideDuels > t.largeRoom()/ProofLoad:
		return refuse("%d duels for a stake and %d in a side room; want %d to %d, and 1 to %d",
			t.Duels, t.SideDuels, max(2, t.Seats-1), maxStakes, t.largeRoom()/ProofLoad)
	case t.Moves < ProofLoad || t.Moves > maxMoves:
		return refuse("a load of %d moves in a block; want %d to %d", t.Moves, ProofLoad, maxMoves)
	case t.Backings < 1:
		return refuse("a block must be sure to take a backing")
	case t.Backings >= l.Slots:
		return refuse("backings can take %d of the lane's %d slots, leaving none for moves", t.Backings, l.Slots)
	case t.Calm <= uint64(l.faulty()) || t.Calm > p.Window:
		return refuse("%d calm blocks close a window of %d, and %d proposers in a row may be faulty", t.Calm, p.Window, l.faulty())
	}
	return nil
}
