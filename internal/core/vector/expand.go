package vector

// EntryReach is how far from its start a journal's entry may be read.
const EntryReach = 3 + 8 + 64

// Expands reports whether [Kernels.XOREntries] may be called. k may be nil.
func (k *Kernels) Expands() bool { return k != nil && k.xorEntries != nil }

// XOREntries applies a journal's entries to pages of 256 cells of 64 bytes, and marks each group of 8 cells that it changes. An entry is
//
//	u8 cell | u8 page | mask of words | each one's mask of bytes | all those bytes
//
// It stops at one whose page is absent, or that starts within [EntryReach] of the
// capacity's end. It returns how many bytes it has used, which is too many if the last entry is cut short.
func (k *Kernels) XOREntries(pages *[256]*byte, absent *byte, marks *[256]uint64, entries []byte) int {
	limit := min(len(entries), cap(entries)-EntryReach)
	if limit <= 0 {
		return 0
	}
	return k.xorEntries(pages, absent, marks, &entries[0], limit)
}
