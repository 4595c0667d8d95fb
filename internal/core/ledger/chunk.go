package ledger

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Chunk is a run of the operator's frames. It has no fee and no sequence number,
// so nothing but its own order can hold up a transaction that was accepted.
type Chunk struct {
	Number uint64      // from 1
	Prev   merkle.Hash // the hash of the chunk before; zero for the first
	// Inbox asks the ledger to place inbox items through this number ahead of
	// Frames. Any value is valid: it counts only for items of earlier blocks.
	// From edition 4 it may also hold a [Stamp].
	Inbox  uint64
	Frames [][]byte // whole sequenced frames, headers included; there may be none
}

// ChunkOverhead is the size of a signed chunk apart from its frames.
const ChunkOverhead = TxOverhead + 8 + len(merkle.Hash{}) + 8

// Kind implements [Body].
func (*Chunk) Kind() Kind { return KindChunk }

// Hash returns the hash that the next chunk names. It does not depend on who
// signs, so a change of the operator's key breaks no link.
func (c *Chunk) Hash() merkle.Hash { return c.digest().hash }

func (c *Chunk) appendHead(dst []byte) []byte {
	return appendU64(append(appendU64(dst, c.Number), c.Prev[:]...), c.Inbox)
}

func (c *Chunk) appendTo(dst []byte) []byte {
	size := ChunkOverhead
	for _, data := range c.Frames {
		size += len(data)
	}
	dst = c.appendHead(slices.Grow(dst, size))
	for _, data := range c.Frames {
		dst = append(dst, data...)
	}
	return dst
}

func decodeChunk(r *reader, limits genesis.Limits) (Body, error) {
	c := &Chunk{Number: r.u64(), Prev: r.hash(), Inbox: r.u64()}
	return c, c.readFrames(r, ChunkLimit(limits))
}

// readFrames takes the rest of r as the chunk's frames.
func (c *Chunk) readFrames(r *reader, limit Load) error {
	var load Load
	for len(r.rest) > 0 && !r.short {
		header, ok := frame.ReadHeader(r.rest)
		if !ok || !header.InBounds() || header.Size() > len(r.rest) {
			return fmt.Errorf("%w: frame %d of chunk %d is cut short, or its header passes the limits of a frame",
				ErrMalformed, len(c.Frames), c.Number)
		}
		data := r.take(header.Size())
		if load = load.Plus(LoadOf(frame.Sequenced, data)); !load.Within(limit) {
			return fmt.Errorf("%w: chunk %d passes the limit of %v", ErrTooLarge, c.Number, limit)
		}
		c.Frames = append(c.Frames, data)
	}
	return r.done()
}

// chunkDigest is all that the ledger computes from a chunk's bytes.
type chunkDigest struct {
	hash  merkle.Hash
	load  Load
	pages [][]merkle.Hash // of each frame
}

func (c *Chunk) digest() *chunkDigest {
	count := 0
	for _, data := range c.Frames {
		count += (len(data) + frame.PageSize - 1) / frame.PageSize
	}
	pages, all := make([][]merkle.Hash, len(c.Frames)), make([]merkle.Hash, 0, count)
	for i, data := range c.Frames {
		start := len(all)
		all = frame.AppendPageHashes(all, data)
		pages[i] = all[start:]
	}
	return c.digestOf(pages)
}

func (c *Chunk) digestOf(pages [][]merkle.Hash) *chunkDigest {
	d, digest := &chunkDigest{pages: pages}, sha256.New()
	buffer := c.appendHead(nil)
	digest.Write(buffer)
	for i, data := range c.Frames {
		d.load = d.load.Plus(LoadOf(frame.Sequenced, data))
		buffer = appendHashes(buffer[:0], d.pages[i])
		digest.Write(buffer)
	}
	digest.Sum(d.hash[:0])
	return d
}

// Load is what frames cost those who replay them.
type Load struct {
	Frames, Signatures int
	Work               uint64
}

// LoadOf returns what the ledger charges for one frame.
func LoadOf(kind frame.Kind, data []byte) Load {
	signatures, work := frame.Cost(kind, data)
	return Load{Frames: 1, Signatures: int(signatures), Work: uint64(work)}
}

// Plus returns the sum of two loads.
func (l Load) Plus(m Load) Load {
	return Load{l.Frames + m.Frames, l.Signatures + m.Signatures, l.Work + m.Work}
}

func (l Load) minus(m Load) Load {
	return Load{l.Frames - m.Frames, l.Signatures - m.Signatures, l.Work - m.Work}
}

// Within reports whether no part of l passes limit.
func (l Load) Within(limit Load) bool {
	return l.Frames <= limit.Frames && l.Signatures <= limit.Signatures && l.Work <= limit.Work
}

func (l Load) String() string {
	return fmt.Sprintf("%d frames, %d signatures and %d work", l.Frames, l.Signatures, l.Work)
}
