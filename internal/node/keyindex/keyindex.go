// Package keyindex finds entries of the key table by their public key, for verifiers and sequencers.
package keyindex

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
)

const (
	// pageKeys is the most that one answer lists for one public key. Each further key adds one.
	pageKeys = 100
	// maxAsked is how many public keys one request can name.
	maxAsked = 512
	// keysPerVisit bounds how long indexing keeps the next block waiting.
	keysPerVisit = 16 << 10
	// maxNewerKeys is the most that are sorted while the next block waits.
	maxNewerKeys = 64 << 10
)

// keySeed is secret, so that nobody can choose keys that collide.
var keySeed = maphash.MakeSeed()

// Index is ready for use, by any goroutines. The table only grows, so
// the index catches up when it is asked, and costs replay nothing.
type Index struct {
	mu sync.Mutex
	// Each entry is 32 bits of a public key's hash, and then its index.
	entries []uint64
	older   int // so many are sorted as one run, and the newer ones as another
}

func keyEntry(public *[32]byte, index uint64) uint64 {
	return maphash.Bytes(keySeed, public[:])<<32 | index
}

// Describe returns an entry as the API gives it.
func Describe(k exchange.Key) *api.Key {
	return &api.Key{
		Index: k.Index, PublicKey: hex.EncodeToString(k.PublicKey[:]), Account: k.Account, Paying: k.Paying, Owner: k.Owner,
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

// ParseAll is Parse for several, and drops repeats.
func ParseAll(texts []string) (publics [][32]byte, _ error) {
	if len(texts) > maxAsked {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%d public keys are named, and the most is %d", len(texts), maxAsked))
	}
	for _, text := range texts {
		public, err := Parse(text)
		if err != nil {
			return nil, err
		} else if !slices.Contains(publics, public) {
			publics = append(publics, public)
		}
	}
	return publics, nil
}

// Page returns the first entries that hold any of some distinct public keys, from an index on. They are from the last state that read passed on.
func (x *Index) Page(read func(func(exchange.View)), from uint64, publics ...[32]byte) (keys []*api.Key, more bool) {
	size := pageKeys + len(publics) - 1
	found := x.find(read, publics, from, size+1)
	for _, key := range found[:min(len(found), size)] {
		keys = append(keys, Describe(key))
	}
	return keys, len(found) > size
}

func (x *Index) find(read func(func(exchange.View)), publics [][32]byte, from uint64, limit int) (keys []exchange.Key) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for found := false; !found; {
		var current bool
		read(func(v exchange.View) {
			if uint64(len(x.entries)) > v.KeyCount() { // the node has gone back to an earlier state
				x.entries, x.older = nil, 0
			}
			first := uint64(len(x.entries))
			for index := first; index < min(v.KeyCount(), first+keysPerVisit); index++ {
				x.entries = append(x.entries, keyEntry(v.PublicKey(index), index))
			}
			if first < uint64(len(x.entries)) && len(x.entries)-x.older <= maxNewerKeys {
				slices.Sort(x.entries[x.older:])
			}
			current = uint64(len(x.entries)) == v.KeyCount()
			found = current && len(x.entries)-x.older <= maxNewerKeys
			if found {
				keys = x.search(v, publics, min(from, exchange.MaxKeys), limit)
			}
		})
		if current && !found {
			slices.Sort(x.entries)
			x.older = len(x.entries)
		}
	}
	return keys
}

func (x *Index) search(v exchange.View, publics [][32]byte, from uint64, limit int) (keys []exchange.Key) {
	below := uint64(math.MaxUint32)
	for _, public := range publics {
		least, full := keyEntry(&public, from), len(keys)+limit
		for _, run := range [][]uint64{x.entries[:x.older], x.entries[x.older:]} {
			i, _ := slices.BinarySearch(run, least)
			for ; i < len(run) && run[i] < least-from+below && len(keys) < full; i++ {
				if key, ok := v.Key(uint64(uint32(run[i]))); ok && key.PublicKey == public {
					keys = append(keys, key)
				}
			}
		}
		if len(keys) > 2*limit {
			keys = oldest(keys, limit)
			below = keys[limit-1].Index
		}
	}
	return oldest(keys, limit)
}

func oldest(keys []exchange.Key, limit int) []exchange.Key {
	slices.SortFunc(keys, func(a, b exchange.Key) int { return cmp.Compare(a.Index, b.Index) })
	return keys[:min(limit, len(keys))]
}
