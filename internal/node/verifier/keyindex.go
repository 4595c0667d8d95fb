package verifier

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
)

const (
	// keysPerVisit bounds how long indexing keeps the next block waiting.
	keysPerVisit = 16 << 10
	// maxUnsortedKeys is the most that a search scans.
	maxUnsortedKeys = 64 << 10
)

// keySeed is secret, so that nobody can choose keys that collide.
var keySeed = maphash.MakeSeed()

// keyIndex finds entries of the key table by their public key. The table only
// grows, so the index catches up when it is asked, and costs replay nothing.
type keyIndex struct {
	mu sync.Mutex
	// Each entry is 32 bits of a public key's hash, and then its index.
	entries []uint64
	sorted  int
}

func keyEntry(public *[32]byte, index uint64) uint64 {
	return maphash.Bytes(keySeed, public[:])<<32 | index
}

// find returns up to limit entries that hold public, from an index on.
func (x *keyIndex) find(readHead func(func(exchange.View)) *head, public [32]byte, from uint64, limit int) (keys []exchange.Key, h *head) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for found := false; !found; {
		var current bool
		h = readHead(func(v exchange.View) {
			first := uint64(len(x.entries))
			for index := first; index < min(v.KeyCount(), first+keysPerVisit); index++ {
				x.entries = append(x.entries, keyEntry(v.PublicKey(index), index))
			}
			current = uint64(len(x.entries)) == v.KeyCount()
			found = current && len(x.entries)-x.sorted <= maxUnsortedKeys
			if found {
				keys = x.search(v, public, min(from, exchange.MaxKeys), limit)
			}
		})
		if current && !found {
			slices.Sort(x.entries)
			x.sorted = len(x.entries)
		}
	}
	return keys, h
}

func (x *keyIndex) search(v exchange.View, public [32]byte, from uint64, limit int) (keys []exchange.Key) {
	least := keyEntry(&public, from)
	take := func(entry uint64) bool {
		if entry < least || entry>>32 != least>>32 || len(keys) == limit {
			return false
		}
		if key, _ := v.Key(uint64(uint32(entry))); key.PublicKey == public {
			keys = append(keys, key)
		}
		return true
	}
	i, _ := slices.BinarySearch(x.entries[:x.sorted], least)
	for i < x.sorted && take(x.entries[i]) {
		i++
	}
	for _, entry := range x.entries[x.sorted:] {
		take(entry)
	}
	return keys
}
