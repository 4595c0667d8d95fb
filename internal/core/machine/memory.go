package machine

import (
	"crypto/sha256"
	"sync"
	"unsafe"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// RAM is a fixed-depth tree over pages. A page and its path take 544 bytes of a proof.
const (
	pageSize = 256
	ramDepth = 9
	ramPages = 1 << ramDepth

	wordSize = 8
)

// memory is RAM with its Merkle tree. A checker's holds only the pages that
// the step touches and the nodes beside their paths, which is all that root reads.
type memory struct {
	bytes [abi.RAMSize]byte
	tree  [2 * ramPages]merkle.Hash // in heap order: the root is 1, and page n is ramPages+n
	dirty [2 * ramPages]bool        // the nodes that are out of date

	// open, if set, is called before each page's first use.
	open   func(page int)
	opened [ramPages]bool
	// sum is the value of 32 bytes, if they are out of date.
	sum         pendingSum
	knownPoints [][pointSize]byte // see knowsPoint
	// A word that starts in the guardSize bytes from guard may overlap the sum, or need a page opened.
	guard, guardSize uint64
}

// onOpen sets open.
func (m *memory) onOpen(open func(page int)) {
	m.open = open
	m.placeGuard()
}

func (m *memory) placeGuard() {
	switch {
	case m.open != nil:
		m.guard, m.guardSize = 0, abi.RAMSize
	case m.sum.isPending():
		m.guard, m.guardSize = m.sum.offset-(wordSize-1), wordSize-1+pointSize
	default:
		m.guardSize = 0
	}
}

// isPlain reports whether word and editWord may be used at an offset into RAM.
func (m *memory) isPlain(offset uint64) bool {
	return offset <= abi.RAMSize-wordSize && offset-m.guard >= m.guardSize
}

func (m *memory) word(offset uint64) *[wordSize]byte {
	return (*[wordSize]byte)(unsafe.Add(unsafe.Pointer(&m.bytes), offset)) // isPlain has checked the bounds
}

func (m *memory) editWord(offset uint64) *[wordSize]byte {
	m.dirty[ramPages+offset/pageSize%ramPages], m.dirty[ramPages+(offset+wordSize-1)/pageSize%ramPages] = true, true
	return m.word(offset)
}

var zeroMemory = sync.OnceValue(func() *memory {
	m := new(memory)
	for page := range ramPages {
		m.dirty[ramPages+page] = true
	}
	m.root()
	return m
})

// read returns size bytes at address, or nil if they are not all in RAM.
func (m *memory) read(address, size uint64) []byte {
	offset := address - abi.RAMBase
	if offset > abi.RAMSize-size {
		return nil
	}
	if m.open != nil {
		m.openPages(offset, size)
	}
	if m.sum.overlaps(offset, size) {
		m.settle()
	}
	return m.bytes[offset : offset+size]
}

func (m *memory) openPages(offset, size uint64) {
	for page := offset / pageSize; page*pageSize < offset+size; page++ {
		if !m.opened[page] {
			m.opened[page] = true
			m.open(int(page))
		}
	}
}

// edit is read, for bytes that the caller may change.
func (m *memory) edit(address, size uint64) []byte {
	bytes := m.read(address, size)
	if bytes != nil {
		offset := address - abi.RAMBase
		for page := offset / pageSize; page*pageSize < offset+size; page++ {
			m.dirty[ramPages+page] = true
		}
	}
	return bytes
}

func (m *memory) page(n int) []byte { return m.bytes[n*pageSize : (n+1)*pageSize] }

// root brings the tree up to date.
func (m *memory) root() merkle.Hash {
	m.settle()
	for n := len(m.tree) - 1; n >= 1; n-- {
		if !m.dirty[n] {
			continue
		}
		if n >= ramPages {
			m.tree[n] = sha256.Sum256(m.page(n - ramPages))
		} else {
			m.tree[n] = merkle.Pair(m.tree[2*n], m.tree[2*n+1])
		}
		m.dirty[n], m.dirty[n/2] = false, true
	}
	return m.tree[1]
}

// path returns a page's siblings, lowest first, as of the last call to root.
func (m *memory) path(page int) []merkle.Hash {
	path := make([]merkle.Hash, ramDepth)
	for level := range path {
		path[level] = m.tree[(ramPages+page)>>level^1]
	}
	return path
}

// install fills in a page and its path, and reports whether they match the root.
func (m *memory) install(page int, bytes []byte, path []merkle.Hash) bool {
	copy(m.page(page), bytes)
	for level, sibling := range path {
		m.tree[(ramPages+page)>>level^1] = sibling
	}
	return merkle.Fold(sha256.Sum256(bytes), uint64(page), path) == m.tree[1]
}
