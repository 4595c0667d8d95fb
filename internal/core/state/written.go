package state

import "iter"

// Written yields the cells of an extent that are not empty, in order. The store must not be written meanwhile.
// It passes over the pages that were never written.
func (s *Store) Written(e Extent) iter.Seq2[Index, *Cell] {
	return func(yield func(Index, *Cell) bool) {
		for i := e.First; i < e.End; {
			c := s.chunkAt(i)
			if c == nil {
				i += chunkCells - i%chunkCells
				continue
			}
			p := c.pages[uint16(i)>>pageLevel]
			cells := p[i%pageCells:][:min(pageCells-i%pageCells, e.End-i)]
			if p != &zeroPage {
				for n := range cells {
					if cells[n] != (Cell{}) && !yield(i+Index(n), &cells[n]) {
						return
					}
				}
			}
			i += Index(len(cells))
		}
	}
}
