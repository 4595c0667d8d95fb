package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// The first byte of a marshalled state.
const (
	firstVersion = 1
	annexVersion = 2 // it has an annex, or its game is not the ranked one
	sizedVersion = 3 // its head proves its size
	stateVersion = sizedVersion
)

// The flags that end the core.
const (
	hasUpgrade = 1 << iota
	hasAnnex
)

// ErrDamaged means that bytes are not what [State.Marshal] wrote for this chain.
var ErrDamaged = errors.New("damaged ledger state")

// Marshal encodes the state. Its checksum is the state's own hash.
func (s *State) Marshal() []byte {
	b := s.appendListed(s.appendCore(s.appendHead(make([]byte, 0, s.sizing.max))))

	b = appendCount(b, len(s.inbox.waiting))
	for _, item := range s.inbox.waiting {
		b = appendBytes(append(appendU64(b, item.Due), byte(item.Kind)), item.Bytes)
	}
	b = appendCount(b, len(s.bank.index))
	for i := range state.Index(len(s.bank.index)) {
		b = append(b, s.bank.cells.Get(i)[:holdingSize]...)
	}
	b = s.appendDeeds(b)
	if s.Era().Number > 0 {
		b = appendBytes(b, era.Encode(s.acts))
	}
	return s.game.Append(b)
}

func (s *State) version() uint8 {
	switch {
	case s.sized:
		return sizedVersion
	case s.game.Params().Ranked() && s.encodeAnnex() == nil:
		return firstVersion
	}
	return annexVersion
}

// appendCore encodes all that is small enough to hash afresh in every block.
func (s *State) appendCore(b []byte) []byte {
	b = appendU64(b, s.height, s.burned, s.paid, s.chunks, s.posted, s.rotations, s.decrees, s.inbox.placed, s.inbox.marked)
	for _, field := range [][32]byte{s.lastChunk, s.inbox.placedDigest, s.operator, s.image} {
		b = append(b, field[:]...)
	}
	for _, e := range s.escrow[:len(s.genesis.Assets)] {
		b = appendU64(b, e.Held, e.Deposited, e.Paid)
	}
	b = appendHashes(appendCount(b, s.open.Count), s.open.Peaks)
	b = appendCount(s.finalBatch.appendTo(b), len(s.sealed))
	for _, batch := range s.sealed {
		b = batch.appendTo(b)
	}
	flags := len(b)
	b = append(b, 0)
	if s.upgrade != nil {
		b[flags] |= hasUpgrade
		b = appendU64(append(b, s.upgrade.Image[:]...), s.upgrade.Height)
	}
	if annex := s.encodeAnnex(); annex != nil {
		b[flags] |= hasAnnex
		b = append(b, annex...)
	}
	return b
}

func (s *State) readCore(r *reader) {
	for _, field := range []*uint64{&s.height, &s.burned, &s.paid, &s.chunks, &s.posted, &s.rotations, &s.decrees, &s.inbox.placed, &s.inbox.marked} {
		*field = r.u64()
	}
	s.lastChunk, s.inbox.placedDigest, s.operator, s.image = r.hash(), r.hash(), r.address(), r.hash()
	for i := range s.genesis.Assets {
		s.escrow[i] = Escrow{r.u64(), r.u64(), r.u64()}
	}
	s.open.Count, s.open.Peaks = int(r.uint(4)), r.hashes()
	s.finalBatch = readBatch(r)
	for range r.count(batchSize) {
		s.sealed = append(s.sealed, readBatch(r))
	}
	flags := r.u8()
	if flags&hasUpgrade != 0 {
		s.upgrade = &Upgrade{Image: r.hash(), Height: r.u64()}
	}
	var a annex
	if flags&hasAnnex != 0 {
		a = s.readAnnex(r)
	}
	s.completeRecords(a.Signings)
	r.short = r.short || flags > hasUpgrade|hasAnnex
}

const (
	batchSize    = 32 + 4 + 3*8
	itemHeadSize = 8 + 1 + lengthSize
)

func (b Batch) appendTo(dst []byte) []byte {
	return appendU64(le.AppendUint32(append(dst, b.Frames[:]...), b.Count), b.Number, b.Height, b.Posted)
}

func readBatch(r *reader) Batch {
	return Batch{Frames: r.hash(), Count: uint32(r.uint(4)), Number: r.u64(), Height: r.u64(), Posted: r.u64()}
}

// Unmarshal reads what [State.Marshal] wrote, with the [BuiltIn] machines. It
// computes the hash from the whole content, so a stranger's state can be
// trusted once its [State.Hash] matches one that validators signed.
func Unmarshal(g *genesis.Genesis, data []byte) (*State, error) { return BuiltIn().Unmarshal(g, data) }

// Unmarshal is like the function [Unmarshal], judging disputes by these machines.
func (m Machines) Unmarshal(g *genesis.Genesis, data []byte) (*State, error) {
	s, r := m.blank(g), &reader{rest: data}
	version := r.u8()
	if version > stateVersion {
		return nil, fmt.Errorf("the ledger state has version %d, and this build reads up to %d: upgrade quayside", version, stateVersion)
	} else if version < firstVersion {
		return nil, fmt.Errorf("%w: it has no version", ErrDamaged)
	}
	var id frame.ChainID
	if r.read(id[:]); id != s.id {
		return nil, fmt.Errorf("%w: it is of chain %s, and the genesis is of %s", ErrDamaged, id, s.id)
	}
	want := r.hash()
	if version == sizedVersion {
		r.take(HeadSize - (len(data) - len(r.rest)))
	}
	s.readCore(r)
	r.short = !s.readListed(r) || r.short
	// The shortest item is an upgrade's image. Empty ones would take many times their size.
	items := r.count(itemHeadSize + len(s.image))
	s.inbox.waiting = make([]InboxItem, 0, items)
	for range items {
		s.inbox.add(r.u64(), frame.Kind(r.u8()), bytes.Clone(r.bytes()))
	}
	sound := s.readBank(r) && s.readDeeds(r) && s.readActs(r) && len(s.open.Peaks) == bits.OnesCount(uint(s.open.Count))
	if r.short || !sound {
		return nil, fmt.Errorf("%w: it is cut short or inconsistent", ErrDamaged)
	}
	var err error
	if s.game, err = game.Unmarshal(s.gameConfig(), r.rest); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if s.rehash(); s.Hash() != want {
		return nil, fmt.Errorf("%w: it hashes to %s, and not to %s", ErrDamaged, s.Hash().Short(), want.Short())
	}
	if version != s.version() {
		return nil, fmt.Errorf("%w: it says version %d, and is of version %d", ErrDamaged, version, s.version())
	}
	if !bytes.HasPrefix(data, s.appendListed(s.appendCore(s.appendHead(nil)))) { // the hashes in these were computed afresh
		return nil, fmt.Errorf("%w: its head is not that of its content", ErrDamaged)
	}
	if err := s.CheckMoney(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	s.mendSwitch()
	return s, nil
}

func (s *State) readActs(r *reader) (sound bool) {
	if s.Era().Number == 0 {
		return true
	}
	encoded := r.bytes()
	acts, err := era.Decode(encoded)
	s.acts, s.actsHash, s.actsSize = acts, merkle.Leaf(encoded), len(encoded)
	return err == nil
}

func (s *State) readBank(r *reader) (sound bool) {
	for i := range state.Index(r.count(holdingSize)) {
		var cell state.Cell
		r.read(cell[:holdingSize])
		h := holding{Address(cell[:]), assetOf(&cell)}
		if _, twice := s.bank.index[h]; twice || int(h.asset) >= len(s.escrow) && h.asset != reservedAsset {
			return false
		}
		s.bank.index[h] = i
		s.bank.cells.Set(i, &cell)
	}
	return true
}
