package oldblocks

import (
	"cmp"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// pageBlocks are listed in one file of the catalog: 23 days, in 500 KB at 40,000 transactions a second.
	pageBlocks  = 10 * dirBlocks
	cachedPages = 2
	entryBytes  = 136
)

var pageFormat = disk.Format{Name: "ledgervols", Version: 1}

// Entry says which volume has a run of blocks. The volume's other blocks may be of a history that was given up.
type Entry struct {
	From, Through uint64
	End           Link // the block at Through
	Volume
}

// page is a file of the catalog: encoded entries, in order, that do not overlap.
type page []byte

func (p page) len() int { return len(p) / entryBytes }

func (p page) at(i int) (e Entry) {
	_, _ = binary.Decode(p[i*entryBytes:], le, &e) // it has room for one
	return e
}

// from and through read those fields alone, for a walk over many entries.
func (p page) from(i int) uint64    { return le.Uint64(p[i*entryBytes:]) }
func (p page) through(i int) uint64 { return le.Uint64(p[i*entryBytes+8:]) }

// search returns the place of the first entry that reaches a height.
func (p page) search(height uint64) int {
	return sort.Search(p.len(), func(i int) bool { return p.through(i) >= height })
}

// searchChunk returns the last entry whose chunks begin by a number.
func (p page) searchChunk(number uint64) (Entry, bool) {
	withChunks := func(i int) (e Entry) { // the nearest at or before i
		for ; i >= 0 && e.FirstChunk == 0; i-- {
			e = p.at(i)
		}
		return e
	}
	e := withChunks(sort.Search(p.len(), func(i int) bool { return withChunks(i).FirstChunk > number }) - 1)
	return e, e.FirstChunk != 0
}

// with returns the page with a run of entries, which follow each other, in place of whatever it lists for those blocks.
func (p page) with(run ...Entry) page {
	from, through := run[0].From, run[len(run)-1].Through
	first, end, entries := p.search(from), p.search(through+1), slices.Clone(run)
	if first < p.len() && p.from(first) < from {
		before := p.at(first)
		before.Through, before.End = from-1, unknown
		entries = slices.Insert(entries, 0, before)
	}
	if end < p.len() && p.from(end) <= through {
		after := p.at(end)
		after.From = through + 1
		entries = append(entries, after)
		end++
	}
	encoded, _ := binary.Append(nil, le, entries) // they have a fixed size
	return slices.Concat(p[:first*entryBytes], encoded, p[end*entryBytes:])
}

// catalog is on the disk, so that a node's memory and start do not grow with it.
type catalog struct {
	dir   string
	top   atomic.Uint64
	mu    sync.Mutex
	pages *lru.Cache[uint64, page]
}

func openCatalog(dir string) (*catalog, error) {
	c := &catalog{dir: dir}
	c.pages, _ = lru.New[uint64, page](cachedPages) // it fails only for no size
	files, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return c, nil
	}
	var numbers []uint64
	for _, file := range files {
		if number, notPage := strconv.ParseUint(file.Name(), 10, 64); notPage == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range slices.Backward(numbers) {
		p, readErr := c.page(number)
		err = cmp.Or(err, readErr)
		if p.len() > 0 {
			c.top.Store(p.at(p.len() - 1).Through)
			break
		}
	}
	return c, err
}

func (c *catalog) path(number uint64) string {
	return filepath.Join(c.dir, strconv.FormatUint(number, 10))
}

func (c *catalog) page(number uint64) (page, error) {
	if p, cached := c.pages.Get(number); cached {
		return p, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.load(number)
}

// load takes a damaged page for an empty one, whose volumes are then found again by their names.
func (c *catalog) load(number uint64) (page, error) {
	p, err := pageFormat.ReadBytes(c.path(number))
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, disk.ErrDamaged) {
		return nil, err
	}
	c.pages.Add(number, p)
	return p, nil
}

// Top returns the highest block that is listed, or 0.
func (c *catalog) Top() uint64 { return c.top.Load() }

// Find returns the entry that has a block.
func (c *catalog) Find(height uint64) (_ Entry, found bool, _ error) {
	if height > c.Top() {
		return Entry{}, false, nil
	}
	p, err := c.page(height / pageBlocks)
	if i := p.search(height); i < p.len() && p.at(i).From <= height {
		return p.at(i), true, nil
	}
	return Entry{}, false, err
}

// FindChunk returns the entry that may have a chunk.
func (c *catalog) FindChunk(number uint64) (_ Entry, found bool, _ error) {
	for pages := c.Top()/pageBlocks + 1; pages > 0; pages-- {
		p, err := c.page(pages - 1)
		if e, found := p.searchChunk(number); found || err != nil {
			return e, found && number <= e.LastChunk, err
		}
	}
	return Entry{}, false, nil
}

// RunBelow returns where the unbroken run of listed blocks before a height begins, or that height if there is none.
func (c *catalog) RunBelow(height uint64) (uint64, error) {
	for before := uint64(0); height > 1 && height != before; {
		before = height
		p, err := c.page((height - 1) / pageBlocks)
		if err != nil {
			return 0, err
		}
		for i := p.search(height - 1); 0 <= i && i < p.len() && p.from(i) < height && height <= p.through(i)+1; i-- {
			height = p.from(i)
		}
	}
	return height, nil
}

// Below returns the highest listed block under one that is not listed, or 0.
func (c *catalog) Below(height uint64) (uint64, error) {
	for pages := height/pageBlocks + 1; pages > 0; pages-- {
		p, err := c.page(pages - 1)
		if err != nil {
			return 0, err
		}
		if i := p.search(height); i > 0 {
			return p.at(i - 1).Through, nil
		}
	}
	return 0, nil
}

// Enter lists the entries of an unbroken run of blocks within one page, and returns once that would survive a power loss.
func (c *catalog) Enter(run ...Entry) error {
	if len(run) == 0 {
		return nil
	}
	run = slices.SortedFunc(slices.Values(run), func(a, b Entry) int { return cmp.Compare(a.From, b.From) })
	number := run[0].From / pageBlocks
	c.mu.Lock()
	defer c.mu.Unlock()
	p, err := c.load(number)
	if err := cmp.Or(err, disk.MkdirAll(c.dir)); err != nil {
		return err
	}
	p = p.with(run...)
	if err := pageFormat.WriteBytes(c.path(number), p); err != nil {
		return err
	}
	c.pages.Add(number, p)
	c.top.Store(max(c.Top(), run[len(run)-1].Through))
	return nil
}
