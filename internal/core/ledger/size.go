package ledger

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// A stranger's state can be compared with a signed hash only once all of it has been fetched and decoded. So from edition 2
// the hash also covers a bound on the state's length, and the state begins with the proof of that:
//
//	head = u8 3 ‖ chain id ‖ hash ‖ u64 height ‖ u64 bound ‖ hash of the core ‖ two hashes of the path

// HeadSize is the length of that head. Every marshalled state is longer.
const HeadSize = 1 + len(frame.ChainID{}) + 32 + 8 + 8 + 32 + pathLength*32

const pathLength = 2 // of a leaf among wallet.StateLeaves

// Head is what a marshalled state says of itself.
type Head struct {
	Height uint64
	Hash   merkle.Hash
	// MaxSize bounds the length of the state that has Hash. It is 0 unless the head proves it.
	MaxSize uint64
}

// HeadOf reads the start of what [State.Marshal] wrote. Only a signed header can vouch for its height and hash.
func HeadOf(data []byte) Head {
	r := &reader{rest: data}
	version := r.u8()
	r.take(len(frame.ChainID{}))
	h := Head{Hash: r.hash(), Height: r.u64()}
	size, core, path := r.u64(), r.hash(), []merkle.Hash{r.hash(), r.hash()}
	if version == sizedVersion && merkle.Verify(h.Hash, sizedLeaf(core, size), coreLeaf, wallet.StateLeaves, path) {
		h.MaxSize = size
	}
	return h
}

func sizedLeaf(core merkle.Hash, size uint64) merkle.Hash {
	return merkle.Leaf(core[:], appendU64(nil, size))
}

// sizing is the part of a state's head that follows its height.
type sizing struct {
	max  uint64
	core merkle.Hash
}

// appendHead appends all that comes before the core.
func (s *State) appendHead(b []byte) []byte {
	hash := s.Hash()
	b = append(append(append(b, s.version()), s.id[:]...), hash[:]...)
	if !s.sized {
		return b
	}
	b = append(appendU64(b, s.height, s.sizing.max), s.sizing.core[:]...)
	for _, sibling := range s.tree.Prove(coreLeaf) {
		b = append(b, sibling[:]...)
	}
	return b
}

// maxSize returns a bound on the length of [State.Marshal], whose core has that many bytes.
func (s *State) maxSize(core int) uint64 {
	size := HeadSize + core + 3*lengthSize + len(s.bank.index)*holdingSize + s.sold.size() + s.actsSize + s.listed.size + s.game.MaxSize()
	for _, item := range s.inbox.waiting {
		size += itemHeadSize + len(item.Bytes)
	}
	return uint64(size)
}
