package game

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A format is the first number of a marshalled game. The open game's has a few more fields.
type format uint64

const (
	rankedFormat format = 1
	openFormat   format = 2
	// rewardsFormat is the open one, and then the rewards. It is used only while there are any.
	rewardsFormat format = 3
)

func (s *State) format() format {
	if s.params.Ranked() {
		return rankedFormat
	}
	return openFormat
}

// ErrDamaged means that Unmarshal was not given what Marshal wrote.
var ErrDamaged = errors.New("damaged game state")

func (s *State) appendHeader(b []byte) []byte {
	version := s.format()
	if len(s.rewards.byLoser) > 0 {
		version = rewardsFormat
	}
	b = appendInts(b, uint64(version), s.height, s.final.Batch, s.final.Height, s.sealed, uint64(s.lastStake), uint64(s.lastDuel))
	if s.format() == openFormat {
		b = appendInts(b, s.crowdedAt, s.calmAt, s.brakedThrough, s.restarts)
	}
	return appendInts(appendHashes(b, s.final.Root), s.ends...)
}

func (k *stake) append(b []byte, f format) []byte {
	b = appendInts(b, uint64(k.ID), uint64(k.Tag), k.Amount, bit(k.Chartered), k.LockedAt, uint64(k.Out), bit(k.Forfeited))
	if f == openFormat {
		b = appendInts(b, k.BackedAt, k.Debt, k.BarredFrom)
	}
	return appendHashes(b, merkle.Hash(k.Owner), merkle.Hash(k.BeatenBy))
}

// A backing has at most one of these marks.
const (
	markLate    = 1
	markUnheard = 2
)

func (b *backing) append(to []byte, p *Params) []byte {
	to = appendInts(to, uint64(b.stake.ID), b.at, b.opened)
	if !p.Ranked() {
		to = appendInts(to, markLate*bit(b.late)+markUnheard*bit(b.unheard))
	}
	to = appendHashes(to, b.claim.fork.parent, b.claim.root)
	if p.IsLong() {
		to = appendInts(to, b.allowance)
	}
	return to
}

func (d *duel) append(b []byte) []byte {
	b = appendInts(b, uint64(d.ID), d.Batch, d.Started, uint64(d.Depth), d.Since, d.Start, d.Span)
	for _, side := range d.Sides {
		b = appendInts(b, uint64(side.Stake), side.Used)
	}
	return appendHashes(appendInts(b, uint64(len(d.Cuts))), d.Cuts...)
}

// Hash commits to all that Marshal writes. It hashes only what has changed
// since the last call, and a digest for each duel and each page of stakes.
func (s *State) Hash() merkle.Hash {
	b := make([]byte, 0, 128+32*(len(s.stakes.pages)+len(s.batches)+len(s.duels)))
	b = appendInts(s.appendHeader(b), uint64(len(s.stakes.pages)), uint64(len(s.duels)))
	for _, page := range s.stakes.pages {
		b = appendHashes(b, page.hash(s.format()))
	}
	var scratch []byte
	for _, in := range s.batches {
		for ; in.hashed < len(in.log); in.hashed++ {
			scratch = in.log[in.hashed].append(appendHashes(scratch[:0], in.digest), &s.params)
			in.digest = sha256.Sum256(scratch)
		}
		if b = appendHashes(b, in.digest); s.format() == openFormat {
			b = in.appendRestarts(b)
		}
	}
	for _, d := range s.duels {
		if !d.hashed {
			scratch = d.append(scratch[:0])
			d.digest, d.hashed = sha256.Sum256(scratch), true
		}
		b = appendHashes(b, d.digest)
	}
	if len(s.rewards.byLoser) > 0 {
		b = appendHashes(b, s.rewards.hash())
	}
	return sha256.Sum256(b)
}

// Marshal encodes the game between two blocks. Its checksum is Hash, which the
// ledger's own hash covers.
func (s *State) Marshal() []byte { return s.Append(nil) }

// Append appends what Marshal returns.
func (s *State) Append(b []byte) []byte {
	b = appendInts(s.appendHeader(b), uint64(s.stakes.count))
	for k := range s.stakes.all() {
		b = k.append(b, s.format())
	}
	for _, in := range s.batches {
		b = appendInts(b, uint64(len(in.log)))
		for _, backing := range in.log {
			b = backing.append(b, &s.params)
		}
		if s.format() == openFormat {
			b = in.appendRestarts(b)
		}
	}
	b = appendInts(b, uint64(len(s.duels)))
	for _, d := range s.duels {
		b = d.append(b)
	}
	if len(s.rewards.byLoser) > 0 {
		b = s.rewards.append(b)
	}
	return b
}

// Unmarshal reads what Marshal wrote. If the bytes came from a stranger, compare
// the result's Hash with a trusted one before using it.
func Unmarshal(cfg Config, b []byte) (*State, error) {
	r := &reader{rest: b}
	s := New(cfg)
	version := format(r.uint())
	if version != s.format() && (version != rewardsFormat || s.params.Ranked()) {
		return nil, fmt.Errorf("%w: format %d, and this game has format %d", ErrDamaged, version, s.format())
	}
	s.height, s.final.Batch, s.final.Height, s.sealed = r.uint(), r.uint(), r.uint(), r.uint()
	s.lastStake, s.lastDuel = StakeID(r.uint()), DuelID(r.uint())
	if s.format() == openFormat {
		s.crowdedAt, s.calmAt, s.brakedThrough, s.restarts = r.uint(), r.uint(), r.uint(), r.upTo(s.MaxRestarts())
	}
	s.final.Root = r.hash()
	if s.sealed < s.final.Batch {
		r.fail()
	}
	if s.params.IsLong() {
		s.readEnds(r)
	}
	s.openBatches()
	s.readStakes(r)
	for _, in := range s.batches {
		if s.readBackings(r, in.Last); s.format() == openFormat {
			in.readRestarts(r)
		}
	}
	for k := range s.stakes.all() {
		if k.inPlay() {
			s.ranking = append(s.ranking, k)
		}
	}
	slices.SortFunc(s.ranking, byRank) // once, since a stranger chooses their order
	s.readDuels(r)
	if version == rewardsFormat {
		s.readRewards(r)
	}
	if !r.done() {
		return nil, ErrDamaged
	}
	if s.format() == openFormat {
		for _, d := range s.duels {
			d.fork.duels = append(d.fork.duels, d)
		}
		for _, room := range s.rooms() {
			room.fork.room = room.load
		}
	}
	return s, nil
}

func (s *State) readStakes(r *reader) {
	var last StakeID
	for range r.count() {
		k := &stake{
			ID: StakeID(r.upTo(uint64(s.lastStake))), Tag: uint32(r.upTo(math.MaxUint32)), Amount: r.uint(),
			Chartered: r.bool(), LockedAt: r.uint(), Out: Reason(r.upTo(uint64(Retired))), Forfeited: r.bool()}
		if s.format() == openFormat {
			k.BackedAt, k.Debt, k.BarredFrom = r.uint(), r.upTo(k.MaxDebt()), r.uint()
		}
		k.Owner, k.BeatenBy = Key(r.hash()), Key(r.hash())
		if r.failed || k.ID <= last || s.stakes.byOwner[k.Owner][k.Tag] != nil {
			r.fail()
			return
		}
		last = k.ID
		s.stakes.add(k)
		if !k.Forfeited {
			s.held += k.Amount
		}
		if k.Chartered && k.Out == NotOut {
			s.chartered[k.Owner] = true
		}
	}
}

func (s *State) readBackings(r *reader, n uint64) {
	lastMark := max(markLate, markUnheard*bit(s.renewed()))
	for range r.count() {
		b, mark := Backing{Stake: StakeID(r.uint()), At: r.uint(), Opened: r.uint(), Batch: n}, uint64(0)
		if s.format() == openFormat {
			mark = r.upTo(lastMark)
		}
		b.Late, b.Parent, b.Root = mark == markLate, r.hash(), r.hash()
		if s.params.IsLong() {
			b.Allowance = r.upTo(s.params.Long.Allowance)
		}
		k := s.stakes.get(b.Stake)
		if r.failed || k == nil || !s.canFile(k, b) {
			r.fail()
			return
		}
		s.insert(k, b)
		if mark == markUnheard {
			filed := k.backingOf(n)
			filed.unheard, filed.claim.unheard = true, true
		}
	}
}

// canFile reports whether a saved backing fits those of its stake that came before it.
func (s *State) canFile(k *stake, b Backing) bool {
	if own := k.backingOf(b.Batch); own != nil {
		return own.late && !b.Late && own.claim.entry() == b.Entry
	}
	if s.params.Ranked() {
		return true
	}
	parent, f, linked := s.follow(k, b.Batch)
	return linked && parent == b.Parent && (f != nil || !b.Late)
}

func (s *State) readDuels(r *reader) {
	for range r.upTo(uint64(s.params.MaxDuels())) {
		d := &duel{
			ID: DuelID(r.uint()), Batch: r.uint(), Started: r.uint(), Depth: int(r.upTo(uint64(s.params.Splits))),
			Since: r.uint(), Start: r.uint(), Span: r.uint()}
		for i := range d.Sides {
			k, used := s.stakes.get(StakeID(r.uint())), r.uint()
			if r.failed || k == nil || k.claimIn(d.Batch) == nil {
				r.fail()
				return
			}
			d.seat(i, k.backingOf(d.Batch))
			d.Sides[i].Used = used
		}
		d.Cuts = r.hashes(s.params.Parts + 1)
		s.duels = append(s.duels, d)
	}
}
