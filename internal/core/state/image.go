package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// ErrImage means that some bytes are not an image.
var ErrImage = errors.New("malformed state image")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Image is a store's cells and hashes, ready to be written. Each chunk has its own checksum,
// so any core can load any of them, and those that a store has already need not be read.
//
//	image   the chunks, rising | an [imageEntry] for each | u32 their count | CRC-32C of those two
//	chunk   for each page that holds anything: the page as in a snapshot | its hashes
type Image struct {
	store  *Store
	chunks []*chunk
	copies []packedChunk // in place of those, once it is detached
}

type imageEntry struct {
	First      Index
	Top        merkle.Hash
	Bytes, Sum uint32
}

type packedChunk struct {
	imageEntry
	data []byte
}

const (
	treeBytes          = int(unsafe.Sizeof(pageTree{}))
	maxImageChunkBytes = chunkPages * (maxPageBytes + treeBytes)
)

func (t *pageTree) bytes() []byte { return (*[treeBytes]byte)(unsafe.Pointer(t))[:] }

var chunkBuffers = sync.Pool{New: func() any { return new([maxImageChunkBytes]byte) }}

// Image counts as a read, which lasts until the image has been detached or drained.
func (s *Store) Image() *Image {
	s.Root()
	return &Image{store: s, chunks: slices.DeleteFunc(s.sortedChunks(), func(c *chunk) bool { return c.top() == empty[chunkLevel] })}
}

// Detach copies the store, on all cores, and returns m.
func (m *Image) Detach() *Image {
	m.copies = make([]packedChunk, len(m.chunks))
	m.store.spread(len(m.chunks), func(i int) {
		buffer := chunkBuffers.Get().(*[maxImageChunkBytes]byte)
		defer chunkBuffers.Put(buffer)
		packed := m.chunks[i].pack(buffer[:])
		m.copies[i] = packedChunk{packed.imageEntry, slices.Clone(packed.data)}
	})
	m.store, m.chunks = nil, nil
	return m
}

// drain frees each chunk's copy once it has been used.
func (m *Image) drain(use func(packedChunk) error) (err error) {
	const atOnce = 8 // the store's writer is waiting
	packed := make([]packedChunk, min(len(m.chunks), atOnce))
	for i := range packed {
		buffer := chunkBuffers.Get().(*[maxImageChunkBytes]byte)
		defer chunkBuffers.Put(buffer)
		packed[i].data = buffer[:]
	}
	for some := range slices.Chunk(m.chunks, atOnce) {
		m.store.spread(len(some), func(i int) { packed[i] = some[i].pack(packed[i].data[:maxImageChunkBytes]) })
		for i := range some {
			if err := use(packed[i]); err != nil {
				return err
			}
		}
	}
	for i := 0; i < len(m.copies) && err == nil; i++ {
		err = use(m.copies[i])
		m.copies[i].data = nil
	}
	return err
}

// top is the chunk's hash as of the last Root.
func (c *chunk) top() merkle.Hash {
	if c.nodes == nil {
		return empty[chunkLevel]
	}
	return c.nodes[1]
}

func (c *chunk) pack(out []byte) packedChunk {
	size := 0
	for p, tree := range &c.trees {
		if tree != nil {
			binary.LittleEndian.PutUint64(out[size:], uint64(c.first)+uint64(p)<<pageLevel)
			size += c.pages[p].pack(out[size:])
			size += copy(out[size:], tree.bytes())
		}
	}
	return packedChunk{imageEntry{c.first, c.top(), uint32(size), crc32.Checksum(out[:size], castagnoli)}, out[:size]}
}

// Drain writes the image, which cannot be used again.
func (m *Image) Drain(w io.Writer) error {
	var table []imageEntry
	err := m.drain(func(c packedChunk) error {
		table = append(table, c.imageEntry)
		_, err := w.Write(c.data)
		return err
	})
	if err != nil {
		return err
	}
	tail, _ := binary.Append(nil, binary.LittleEndian, table) // its size is fixed
	tail = binary.LittleEndian.AppendUint32(tail, uint32(len(table)))
	_, err = w.Write(binary.LittleEndian.AppendUint32(tail, crc32.Checksum(tail, castagnoli)))
	return err
}

// DrainSnapshot is [Image.Drain], but writes what [Store.WriteSnapshot] would have.
func (m *Image) DrainSnapshot(w io.Writer) error {
	err := m.drain(func(c packedChunk) (err error) {
		for rest := c.data; len(rest) > 0 && err == nil; {
			size := packedPageBytes(rest)
			_, err = w.Write(rest[:size])
			rest = rest[size+treeBytes:]
		}
		return err
	})
	if err != nil {
		return err
	}
	return New().WriteSnapshot(w)
}

// packedPageBytes returns the size of the page whose header starts packed.
func packedPageBytes(packed []byte) int {
	size := pageHeaderBytes
	for at := 8; at < pageHeaderBytes; at += 8 {
		size += 8 * bits.OnesCount64(binary.LittleEndian.Uint64(packed[at:]))
	}
	return size
}

// LoadImage makes the store equal to an image, in the memory that it has, on all cores. It hashes no
// cell, so the image must be the caller's own. After an error the store is good only for another load.
// It must have no lanes.
func (s *Store) LoadImage(image *io.SectionReader) error {
	table, err := readImageTable(image)
	if err != nil {
		return err
	}
	entries, offsets := make(map[Index]imageEntry, len(table)), make(map[Index]int64, len(table))
	var start int64
	for _, entry := range table {
		entries[entry.First], offsets[entry.First] = entry, start
		start += int64(entry.Bytes)
		if s.chunkAt(entry.First) == nil {
			s.addChunk(entry.First)
		}
	}
	errs := make([]error, len(s.chunks))
	s.spread(len(s.chunks), func(i int) {
		c := s.chunks[i]
		entry := cmp.Or(entries[c.first], imageEntry{Top: empty[chunkLevel]})
		if c.changed || c.top() != entry.Top {
			errs[i] = c.load(io.NewSectionReader(image, offsets[c.first], int64(entry.Bytes)), entry, s.isLarge())
		}
	})
	clear(s.upper)
	tops := make([]node, len(table))
	for i, entry := range table {
		tops[i] = nodeAbove(entry.First, chunkLevel)
		s.setUpper(tops[i], entry.Top)
	}
	rehashAbove(tops, s.hashOf, s.upper)
	return cmp.Or(errs...)
}

func readImageTable(image *io.SectionReader) ([]imageEntry, error) {
	var last [8]byte
	if image.Size() < int64(len(last)) {
		return nil, fmt.Errorf("%w: it is cut short", ErrImage)
	} else if _, err := image.ReadAt(last[:], image.Size()-int64(len(last))); err != nil {
		return nil, err
	}
	chunks := int64(binary.LittleEndian.Uint32(last[:]))
	size := chunks*int64(binary.Size(imageEntry{})) + int64(len(last))
	if size+chunks*int64(treeBytes) > image.Size() {
		return nil, fmt.Errorf("%w: it is too short for its table", ErrImage)
	}
	tail, table := make([]byte, size), make([]imageEntry, chunks)
	if _, err := image.ReadAt(tail, image.Size()-size); err != nil {
		return nil, err
	}
	_, _ = binary.Decode(tail, binary.LittleEndian, table) // it has the size
	sound, next := binary.LittleEndian.Uint32(last[4:]) == crc32.Checksum(tail[:size-4], castagnoli), Index(0)
	for _, entry := range table {
		sound = sound && entry.First >= next && entry.First < Cells && entry.First%chunkCells == 0 && int(entry.Bytes) <= maxImageChunkBytes
		next, size = entry.First+chunkCells, size+int64(entry.Bytes)
	}
	if !sound || size != image.Size() {
		return nil, fmt.Errorf("%w: its table does not fit it", ErrImage)
	}
	return table, nil
}

func (c *chunk) load(from io.ReaderAt, entry imageEntry, large bool) error {
	buffer := chunkBuffers.Get().(*[maxImageChunkBytes]byte)
	defer chunkBuffers.Put(buffer)
	packed := buffer[:entry.Bytes]
	if n, err := from.ReadAt(packed, 0); n < len(packed) {
		return err
	}
	pages, used, ok := cutPages(packed, c.first)
	if !ok || crc32.Checksum(packed, castagnoli) != entry.Sum {
		return fmt.Errorf("%w: the checksum of the cells from %#x does not match", ErrImage, uint64(c.first))
	}
	c.makeRoomFor(len(used), large)
	c.nodes = cmp.Or(c.nodes, new([2 * chunkPages]merkle.Hash))
	fillEmpty(c.nodes[:], chunkLevel)
	for p, packed := range &pages {
		c.loadPage(p, packed)
	}
	clear(c.dirty[:])
	clear(c.stale[:])
	c.changed, c.soiled = false, false
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	if c.rehashAbove(h, used); c.top() != entry.Top {
		return fmt.Errorf("%w: the cells from %#x have the wrong hash", ErrImage, uint64(c.first))
	}
	return nil
}

// cutPages returns each page's part of a chunk of an image, and which pages have one.
func cutPages(packed []byte, first Index) (pages [chunkPages][]byte, used []int, ok bool) {
	for next := first; len(packed) >= pageHeaderBytes; {
		at, size := Index(binary.LittleEndian.Uint64(packed)), packedPageBytes(packed)+treeBytes
		if at < next || at >= first+chunkCells || at%pageCells != 0 || size > len(packed) {
			break
		}
		p := int(at-first) / pageCells
		pages[p], used = packed[:size], append(used, p)
		packed, next = packed[size:], at+pageCells
	}
	return pages, used, len(packed) == 0
}

// makeRoomFor is for a chunk whose cells are all about to be replaced, by that many pages.
func (c *chunk) makeRoomFor(pages int, large bool) {
	if c.cloned {
		for p, sharers := range &c.sharers {
			if sharers != nil {
				sharers.Add(-1)
			}
			c.pages[p], c.trees[p], c.sharers[p] = &zeroPage, nil, nil
		}
		c.slab, c.cloned = nil, false
	}
	if c.slab == nil && pages == chunkPages && c.first < Outbox {
		c.slab = newSlab(large)
		for p := range c.slab {
			c.pages[p] = &c.slab[p]
		}
	}
}

func (c *chunk) loadPage(p int, packed []byte) {
	switch {
	case packed == nil && c.slab != nil && c.first < Outbox:
		*c.pages[p], c.trees[p] = zeroPage, nil
	case packed == nil:
		c.slab, c.pages[p], c.trees[p] = nil, &zeroPage, nil
	default:
		if c.pages[p] == &zeroPage {
			c.pages[p] = new(page)
		}
		if c.trees[p] == nil {
			c.trees[p] = new(pageTree)
		}
		c.pages[p].unpack(packed)
		copy(c.trees[p].bytes(), packed[len(packed)-treeBytes:])
	}
}

// unpack undoes [page.pack]. It reads up to a cell past the page's end.
func (p *page) unpack(packed []byte) {
	at := pageHeaderBytes
	for i, mask := range packed[8:pageHeaderBytes] {
		words, to, next := (*Cell)(packed[at:]), p.at(uint8(i)), uint64(0)
		for w := range cellWords {
			used := uint64(mask >> w & 1)
			binary.LittleEndian.PutUint64(to[8*w:], binary.LittleEndian.Uint64(words[next%cellWords*8:])&-used)
			next += used
		}
		at += 8 * int(next)
	}
}
