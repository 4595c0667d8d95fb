package gamesim

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// Toy is a machine whose whole state is its hash. Each of a batch's first Real
// steps adds a number to it, and the rest are padding. Any step of any trace
// can be reached at once, so a toy trace can be as long as a real one. Every
// hash is a machine, so a liar can prove a step even from a false one, which is
// more than a real liar can do.
type Toy struct{ Real uint64 }

const stride = 0x9e3779b97f4a7c15 // makes batches differ

var errToyProof = errors.New("proof is not of that machine")

// sum returns what the steps of a batch before position have added.
func (t Toy) sum(batch, position uint64) uint64 {
	n := min(position, t.Real)
	return n * (n + stride*batch)
}

func add(h merkle.Hash, n uint64) merkle.Hash {
	binary.LittleEndian.PutUint64(h[:], binary.LittleEndian.Uint64(h[:])+n)
	return h
}

// Root returns the true root after a batch.
func (t Toy) Root(batch uint64) merkle.Hash {
	return add(merkle.Hash{31: 1}, t.Real*(t.Real*batch+stride*(batch*(batch+1)/2)))
}

// Hashes implements player.Trace.
func (t Toy) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	parent := t.Root(batch - 1)
	hashes := make([]merkle.Hash, len(positions))
	for i, position := range positions {
		hashes[i] = add(parent, t.sum(batch, position))
	}
	return hashes, nil
}

// Prove implements player.Trace. A proof is the machine itself.
func (t Toy) Prove(batch, position uint64) ([]byte, error) {
	pre := add(t.Root(batch-1), t.sum(batch, position))
	return pre[:], nil
}

// Step is the toy's game.Env.Step.
func (t Toy) Step(batch, position uint64, pre merkle.Hash, proof []byte) (merkle.Hash, error) {
	if !bytes.Equal(proof, pre[:]) {
		return merkle.Hash{}, errToyProof
	}
	return add(pre, t.sum(batch, position+1)-t.sum(batch, position)), nil
}
