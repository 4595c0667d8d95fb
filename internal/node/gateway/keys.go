package gateway

import (
	"cmp"
	"slices"
)

const keySize = 32

// keyTable holds the public keys by index. Its slices are only appended to, so a copy stays good.
// Each restore of the ledger skips millions of indexes, and those take no room.
type keyTable struct {
	count uint64 // the first index of which nothing is known
	keys  [][keySize]byte
	runs  []keyRun // one after each skip
}

// keyRun says that the key with the index first is at a place in the table, and those after it follow.
type keyRun struct{ first, place uint64 }

// add takes keys from the index first on, after some indexes that have none. Another link may have brought some of them meanwhile.
func (t *keyTable) add(first, skipped uint64, keys []byte) {
	if first > t.count {
		return
	}
	if first += skipped; first > t.count {
		t.count, t.runs = first, append(t.runs, keyRun{first, uint64(len(t.keys))})
	}
	for key := range slices.Chunk(keys, keySize) {
		if first == t.count && len(key) == keySize {
			t.count, t.keys = first+1, append(t.keys, [keySize]byte(key))
		}
		first++
	}
}

// key returns zeros for an index that was skipped, or is not known.
func (t *keyTable) key(index uint64) (key [keySize]byte) {
	run, end := keyRun{}, uint64(len(t.keys))
	next, starts := slices.BinarySearchFunc(t.runs, index, func(r keyRun, index uint64) int { return cmp.Compare(r.first, index) })
	if starts {
		next++
	}
	if next > 0 {
		run = t.runs[next-1]
	}
	if next < len(t.runs) {
		end = t.runs[next].place
	}
	if index-run.first < end-run.place {
		key = t.keys[run.place+index-run.first]
	}
	return key
}
