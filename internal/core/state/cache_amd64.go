package state

import "unsafe"

// prefetch asks for some memory to be brought into the cache. Unlike a load, it does not wait for it.
func prefetch[T any](pointers []*T) {
	prefetchAll(unsafe.Pointer(unsafe.SliceData(pointers)), len(pointers))
}

//go:noescape
func prefetchAll(pointers unsafe.Pointer, count int)

// Prefetch asks for those of some cells that it has to be brought into the cache, and does not wait for them.
func (d Directory) Prefetch(indexes []uint64) {
	prefetchListed(d.table, unsafe.SliceData(indexes), len(indexes))
}

//go:noescape
func prefetchListed(table unsafe.Pointer, indexes *uint64, count int)

// fold is the loop of [Writer.compare], up to the first cell that the directory lacks. It returns how many it has done.
// Its results pass the cache, since another core will read them, and must be followed by [settleStores].
func (d Directory) fold(kept []keptCell, indexes []Index, cells []Cell) int {
	return foldListed(d.table, &kept[0], len(kept), &indexes[:len(kept)][0], &cells[:len(kept)][0])
}

//go:noescape
func foldListed(table unsafe.Pointer, kept *keptCell, count int, indexes *Index, cells *Cell) int

func settleStores()

// prefetchEntries asks for the cell of each of a journal's entries that starts before limit, which must be positive.
// It returns their bytes, and needs the instructions of the kernel that reads entries.
//
//go:noescape
func prefetchEntries(pages *[chunkPages]*page, entries *byte, limit int) int
