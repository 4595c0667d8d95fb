package game

import (
	"bytes"
	"fmt"
	"math"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Key is a ledger address: an Ed25519 public key.
type Key [32]byte

// String returns the key in hex.
func (k Key) String() string { return merkle.Hash(k).String() }

// MarshalText returns the key in hex.
func (k Key) MarshalText() ([]byte, error) { return merkle.Hash(k).MarshalText() }

// UnmarshalText reads a key in hex.
func (k *Key) UnmarshalText(text []byte) error { return (*merkle.Hash)(k).UnmarshalText(text) }

// StakeID numbers stakes from 1 in the order of locking. None is used twice.
type StakeID uint64

// DuelID numbers duels from 1 in the order of starting. None is used twice.
type DuelID uint64

// Tx is a *Back, a *Move, a *Release or a *Brake. The ledger signs its encoding together
// with the chain's id. None needs a sequence number: each names what it
// changes, and is refused once it has.
type Tx interface {
	// Append adds the transaction's one encoding to b.
	Append(b []byte) []byte
}

const (
	kindBack = iota + 1
	kindMove
	kindRelease
	kindOpenBack
	kindBrake
)

// Bounds on encodings.
const (
	MaxTxSize   = 64 + max(MaxProof, MaxParts*32)
	MaxBackSize = 32 + MaxEntries*(10+64+len(Basis{}))
	BrakeSize   = 1 + 10 + 5        // without Most, for which one backing's bound has the slack
	moveHead    = 17 + len(Basis{}) // all of a Move but its hashes and its proof
)

// LoadSize bounds the encoding of a valid Move, with envelope bytes around it, for each unit of its load.
func (p Params) LoadSize(envelope int) int {
	return max(envelope+moveHead+32*p.Parts, ceilDiv(envelope+moveHead+MaxProof, ProofLoad))
}

// Entry claims that running the period that ends with Batch from the root Parent gives Root.
type Entry struct {
	Batch  uint64      `json:"batch"`
	Parent merkle.Hash `json:"parent"`
	Root   merkle.Hash `json:"root"`
}

// Basis is a hash of what an entry or a move was worked out from. It is optional, and the ledger checks it.
type Basis [16]byte

// Back backs roots with the signer's stake Tag. If the signer has no such
// stake, it locks Amount as one; otherwise Amount must be the stake's.
type Back struct {
	Tag     uint32 // the owner's own name for the stake
	Amount  uint64
	Entries []Entry // 1 to MaxEntries, by rising batch; in the open game, with no gap
	Until   uint64  // the last block that may take it; 0 in the ranked game
	Bases   []Basis // none, or in the open game one for each entry
}

// Move answers the last split of a duel. It picks a part, and either splits
// that part or, when it is one step, proves it.
type Move struct {
	Duel   DuelID
	Depth  int           // moves made before this one
	Pick   int           // the first part whose start the mover accepts and whose end it does not
	Hashes []merkle.Hash // the mover's hash at the end of each new part
	Proof  []byte
	Basis  *Basis
}

// Release returns a stake to its owner.
type Release struct{ Stake StakeID }

// Append implements Tx.
func (t *Back) Append(b []byte) []byte {
	if t.Until == 0 {
		b = appendInts(b, kindBack)
	} else {
		b = appendInts(b, kindOpenBack, t.Until)
	}
	b = appendInts(b, uint64(t.Tag), t.Amount, uint64(len(t.Entries)))
	for _, e := range t.Entries {
		b = appendHashes(appendInts(b, e.Batch), e.Parent, e.Root)
	}
	for _, basis := range t.Bases {
		b = append(b, basis[:]...)
	}
	return b
}

// Append implements Tx.
func (t *Move) Append(b []byte) []byte {
	b = appendInts(b, kindMove, uint64(t.Duel), uint64(t.Depth), uint64(t.Pick), uint64(len(t.Hashes)))
	b = appendInts(appendHashes(b, t.Hashes...), uint64(len(t.Proof)))
	if b = append(b, t.Proof...); t.Basis != nil {
		b = append(b, t.Basis[:]...)
	}
	return b
}

// Append implements Tx.
func (t *Release) Append(b []byte) []byte { return appendInts(b, kindRelease, uint64(t.Stake)) }

func readBack(r *reader, until uint64) *Back {
	back := &Back{Until: until, Tag: uint32(r.upTo(math.MaxUint32)), Amount: r.uint()}
	for range r.upTo(MaxEntries) {
		back.Entries = append(back.Entries, Entry{Batch: r.uint(), Parent: r.hash(), Root: r.hash()})
	}
	if until != 0 && len(r.rest) > 0 {
		for range back.Entries {
			back.Bases = append(back.Bases, r.basis())
		}
	}
	return back
}

// Decode reads exactly what Append wrote. The result shares no memory with b.
func Decode(b []byte) (Tx, error) {
	if len(b) > MaxTxSize {
		return nil, fmt.Errorf("%w: %d bytes, over the limit of %d", ErrMalformed, len(b), MaxTxSize)
	}
	r := &reader{rest: b}
	var tx Tx
	switch kind := r.uint(); kind {
	case kindBack:
		tx = readBack(r, 0)
	case kindOpenBack:
		until := r.uint()
		if until == 0 {
			r.fail()
		}
		tx = readBack(r, until)
	case kindMove:
		move := &Move{Duel: DuelID(r.uint()), Depth: int(r.upTo(64)), Pick: int(r.upTo(MaxParts)), Hashes: r.hashes(MaxParts)}
		if n := r.upTo(MaxProof); n > 0 {
			move.Proof = bytes.Clone(r.bytes(int(n)))
		}
		if len(r.rest) > 0 {
			move.Basis = new(r.basis())
		}
		tx = move
	case kindRelease:
		tx = &Release{Stake: StakeID(r.uint())}
	case kindBrake:
		tx = readBrake(r)
	default:
		return nil, fmt.Errorf("%w: unknown kind %d", ErrMalformed, kind)
	}
	if !r.done() {
		return nil, fmt.Errorf("%w: cut short, padded, or past %d entries, %d hashes or a proof of %d bytes",
			ErrMalformed, MaxEntries, MaxParts, MaxProof)
	}
	return tx, nil
}
