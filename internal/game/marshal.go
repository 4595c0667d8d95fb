package game

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/merkle"
)

const formatVersion = 1

// ErrDamaged means that Unmarshal was not given what Marshal wrote.
var ErrDamaged = errors.New("damaged game state")

func (s *State) appendHeader(b []byte) []byte {
	b = appendInts(b, formatVersion, s.height, s.final.Batch, s.final.Height, s.sealed, uint64(s.lastStake), uint64(s.lastDuel))
	return appendHashes(b, s.final.Root)
}

func (k *stake) append(b []byte) []byte {
	b = appendInts(b, uint64(k.ID), uint64(k.Tag), k.Amount, bit(k.Chartered), k.LockedAt, uint64(k.Out), bit(k.Forfeited))
	return appendHashes(b, merkle.Hash(k.Owner), merkle.Hash(k.BeatenBy))
}

func (b *backing) append(to []byte) []byte {
	return appendHashes(appendInts(to, uint64(b.stake.ID), b.at, b.opened), b.claim.fork.parent, b.claim.root)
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
		b = appendHashes(b, page.hash())
	}
	var scratch []byte
	for _, in := range s.batches {
		for ; in.hashed < len(in.log); in.hashed++ {
			scratch = in.log[in.hashed].append(appendHashes(scratch[:0], in.digest))
			in.digest = sha256.Sum256(scratch)
		}
		b = appendHashes(b, in.digest)
	}
	for _, d := range s.duels {
		if !d.hashed {
			scratch = d.append(scratch[:0])
			d.digest, d.hashed = sha256.Sum256(scratch), true
		}
		b = appendHashes(b, d.digest)
	}
	return sha256.Sum256(b)
}

// Marshal encodes the game between two blocks. Its checksum is Hash, which the
// ledger's own hash covers.
func (s *State) Marshal() []byte {
	b := appendInts(s.appendHeader(nil), uint64(s.stakes.count))
	for k := range s.stakes.all() {
		b = k.append(b)
	}
	for _, in := range s.batches {
		b = appendInts(b, uint64(len(in.log)))
		for _, backing := range in.log {
			b = backing.append(b)
		}
	}
	b = appendInts(b, uint64(len(s.duels)))
	for _, d := range s.duels {
		b = d.append(b)
	}
	return b
}

// Unmarshal reads what Marshal wrote. If the bytes came from a stranger, compare
// the result's Hash with a trusted one before using it.
func Unmarshal(cfg Config, b []byte) (*State, error) {
	r := &reader{rest: b}
	if version := r.uint(); version != formatVersion {
		return nil, fmt.Errorf("%w: format %d, and this release reads format %d", ErrDamaged, version, formatVersion)
	}
	s := New(cfg)
	s.height, s.final.Batch, s.final.Height, s.sealed = r.uint(), r.uint(), r.uint(), r.uint()
	s.lastStake, s.lastDuel, s.final.Root = StakeID(r.uint()), DuelID(r.uint()), r.hash()
	if s.sealed < s.final.Batch {
		r.fail()
	}
	s.openBatches()
	s.readStakes(r)
	for i := range s.batches {
		s.readBackings(r, s.final.Batch+1+uint64(i))
	}
	s.readDuels(r)
	if !r.done() {
		return nil, ErrDamaged
	}
	return s, nil
}

func (s *State) readStakes(r *reader) {
	var last StakeID
	for range r.count() {
		k := &stake{Stake: Stake{
			ID: StakeID(r.upTo(uint64(s.lastStake))), Tag: uint32(r.upTo(math.MaxUint32)), Amount: r.uint(),
			Chartered: r.bool(), LockedAt: r.uint(), Out: Reason(r.upTo(uint64(ByParent))), Forfeited: r.bool(),
			Owner: Key(r.hash()), BeatenBy: Key(r.hash()),
		}}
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
	for range r.count() {
		b := Backing{Stake: StakeID(r.uint()), At: r.uint(), Opened: r.uint(), Entry: Entry{Batch: n, Parent: r.hash(), Root: r.hash()}}
		k := s.stakes.get(b.Stake)
		if r.failed || k == nil || k.claimIn(n) != nil {
			r.fail()
			return
		}
		s.insert(k, b)
	}
}

func (s *State) readDuels(r *reader) {
	for range r.upTo(uint64(s.params.MaxDuels())) {
		d := &duel{Duel: Duel{
			ID: DuelID(r.uint()), Batch: r.uint(), Started: r.uint(), Depth: int(r.upTo(uint64(s.params.Splits))),
			Since: r.uint(), Start: r.uint(), Span: r.uint(),
		}}
		for i := range d.Sides {
			k, used := s.stakes.get(StakeID(r.uint())), r.uint()
			if r.failed || k == nil || k.claimIn(d.Batch) == nil {
				r.fail()
				return
			}
			c := k.claimIn(d.Batch)
			d.stakes[i], d.Parent, d.Sides[i] = k, c.fork.parent, Side{Stake: k.ID, Owner: k.Owner, Root: c.root, Used: used}
		}
		d.Cuts = r.hashes(s.params.Parts + 1)
		s.duels = append(s.duels, d)
	}
}
