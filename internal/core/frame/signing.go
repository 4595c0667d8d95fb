package frame

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// What is signed names a signing id. That is the chain's id until a restore loses blocks, and then
//
//	4 bytes of the chain's id ‖ u48 number of the restore, big-endian ‖ 10 bytes of its hash
//
// so that nothing signed in the lost blocks counts again. A client that takes the id on one node's word
// can tell from it alone that it is not signing for another chain, and which of two ids is the later.
const (
	chainPart  = 4
	numberPart = 6
)

// Restored returns the chain's signing id after the restore with that number and hash. Numbers are below 2^48.
func (c ChainID) Restored(number uint64, hash merkle.Hash) ChainID {
	copy(c[chainPart:], binary.BigEndian.AppendUint64(nil, number)[8-numberPart:])
	copy(c[chainPart+numberPart:], hash[:])
	return c
}

// Of reports whether the signing id can be one of that chain's.
func (c ChainID) Of(chain ChainID) bool { return bytes.Equal(c[:chainPart], chain[:chainPart]) }

// Follows reports whether the signing id replaced another of the same chain, at once or after more restores.
func (c ChainID) Follows(earlier, chain ChainID) bool {
	if c == chain || !c.Of(chain) {
		return false
	}
	return earlier == chain || bytes.Compare(c[chainPart:][:numberPart], earlier[chainPart:][:numberPart]) > 0
}

// ReadSigningID reads the signing id that a node of the chain has told. One of an earlier release tells none, which means the chain's id.
func ReadSigningID(told []byte, chain ChainID) (ChainID, error) {
	if len(told) == 0 {
		return chain, nil
	}
	if len(told) != len(chain) || !ChainID(told).Of(chain) {
		return chain, fmt.Errorf("%.24x is no signing id of chain %s", told, chain)
	}
	return ChainID(told), nil
}
