// Package devkeys keeps keys whose secret half is public off every chain but a devnet.
//
// It knows the keys that this repository and its documents give away. A load's
// population has a key for any seed, so only the first accounts of small seeds
// are listed; the load itself refuses a real chain.
package devkeys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

const (
	listedSeeds, listedAccounts = 256, 4
	// vectorSeed is that of RFC 8032's first test, which the signing vectors use.
	vectorSeed = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"
)

// ErrPublic means that anyone can sign for a key.
var ErrPublic = errors.New("it is a development key, which anyone can derive, so it works only on a devnet")

var known = sync.OnceValue(func() map[genesis.Address]bool {
	keys := make(map[genesis.Address]bool)
	add := func(seed []byte) { keys[keyfile.Public(ed25519.NewKeyFromSeed(seed))] = true }
	seed, _ := hex.DecodeString(vectorSeed)
	add(seed)
	for b := range 256 {
		add(bytes.Repeat([]byte{byte(b)}, ed25519.SeedSize))
	}
	for seed := range uint64(listedSeeds) {
		for account := range uint64(listedAccounts) {
			keys[keyfile.Public(seeded.PrivateKey(seed, account))] = true
		}
	}
	return keys
})

// Check refuses a development key, unless g is a devnet's.
func Check(g *genesis.Genesis, key genesis.Address) error {
	if !g.Devnet && known()[key] {
		return fmt.Errorf("key %s: %w", key, ErrPublic)
	}
	return nil
}
