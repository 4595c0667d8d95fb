// Package keyindex finds entries of the key table by their public key, for verifiers and sequencers.
package keyindex

import (
	"encoding/hex"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
)

const (
	// pageKeys is the most that one answer lists.
	pageKeys = 100
	// keysPerVisit bounds how long indexing keeps the next block waiting.
	keysPerVisit = 16 << 10
	// maxUnsortedKeys is the most that a search scans.
	maxUnsortedKeys = 64 << 10
)

// keySeed is secret, so that nobody can choose keys that collide.
var keySeed = maphash.MakeSeed()

// Index is ready for use, by any goroutines. The table only grows, so
// the index catches up when it is asked, and costs replay nothing.
type Index struct {
	mu sync.Mutex
	// Each entry is 32 bits of a public key's hash, and then its index.
	entries []uint64
	sorted  int
}

func keyEntry(public *[32]byte, index uint64) uint64 {
	return maphash.Bytes(keySeed, public[:])<<32 | index
}

// Describe returns an entry as the API gives it.
func Describe(k exchange.Key) *api.Key {
	return &api.Key{
		Index: k.Index, PublicKey: hex.EncodeToString(k.PublicKey[:]), Account: k.Account,
		OpenedAccount: k.First, TradeOnly: k.TradeOnly, Limited: k.Limited, Revoked: k.Revoked, NextSequence: k.NextSequence, NextForcedSequence: k.NextForced,
	}
}

// Parse reads a request's public key. Its error is the request's answer.
func Parse(text string) ([32]byte, error) {
	public, err := genesis.ParseAddress(text)
	if err != nil {
		return public, connect.NewError(connect.CodeInvalidArgument, errors.New("public_key is not 64 hex digits"))
	}
	return public, nil
}

// Page returns the first entries that hold public, from an index on. They are from the last state that read passed on.
func (x *Index) Page(read func(func(exchange.View)), public [32]byte, from uint64) (keys []*api.Key, more bool) {
	found := x.find(read, public, from, pageKeys+1)
	for _, key := range found[:min(len(found), pageKeys)] {
		keys = append(keys, Describe(key))
	}
	return keys, len(found) > pageKeys
}

func (x *Index) find(read func(func(exchange.View)), public [32]byte, from uint64, limit int) (keys []exchange.Key) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for found := false; !found; {
		var current bool
		read(func(v exchange.View) {
			if uint64(len(x.entries)) > v.KeyCount() { // the node has gone back to an earlier state
				x.entries, x.sorted = nil, 0
			}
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
	return keys
}

func (x *Index) search(v exchange.View, public [32]byte, from uint64, limit int) (keys []exchange.Key) {
	least := keyEntry(&public, from)
	take := func(entry uint64) bool {
		if entry < least || entry>>32 != least>>32 || len(keys) == limit {
			return false
		}
		if key, ok := v.Key(uint64(uint32(entry))); ok && key.PublicKey == public {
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
