package state

// prefetch asks for cells to be brought into the cache. Unlike a load, it does not wait for them.
//
//go:noescape
func prefetch(cells []*Cell)
