package replay

import "cmp"

// stride is how a cursor crosses journals.
type stride struct {
	// files are read ahead, and so open, at most.
	files int
	// pileBytes of journal change most pages of a busy state many times, so that they share the cost of reaching one.
	pileBytes int
	uncached  bool
}

// deepBytes of journals are more than a page cache holds, and several times what a short window can have.
const deepBytes = 256 << 30

// stride is longer among deep journals, whose sweeps need all of a large machine's disks and cores. That takes 1.5 GB more memory.
func (e *Engine) stride() stride {
	if e.catalog.cost() < cmp.Or(e.disk.deepBytes, deepBytes) {
		return stride{files: 12, pileBytes: 64 << 20}
	}
	return stride{files: 32, pileBytes: 384 << 20, uncached: true}
}
