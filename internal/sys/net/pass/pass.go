// Package pass lets a client show a node which key it holds, to be given that key's room.
//
// A pass is a signature on the chain's id and on the host that the client dialled. It grants
// nothing but room, so it needs no clock or challenge. A node that is shown one can show it
// to others, but only with its own host in it, and each host has a share of its own.
package pass

import (
	"crypto/ed25519"
	"encoding/base64"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Header carries a pass: the public key and the signature, in unpadded URL-safe base64.
const Header = "Quayside-Pass"

// Sequencers stands for the host in a pass for sequencers and gateways. They are all one operator's, and a proxy
// before them may change the host. No host has this name, so such a pass is of no use at a ledger node.
const Sequencers = "the sequencers"

func message(chain frame.ChainID, host string) []byte {
	return slices.Concat([]byte("quayside pass 1\x00"), chain[:], []byte(host))
}

// Sign returns key's pass for requests to host.
func Sign(key ed25519.PrivateKey, chain frame.ChainID, host string) string {
	return base64.RawURLEncoding.EncodeToString(slices.Concat(key.Public().(ed25519.PublicKey), ed25519.Sign(key, message(chain, host))))
}

// Check returns the key that a pass proves.
func Check(pass string, chain frame.ChainID, host string) (key [ed25519.PublicKeySize]byte, valid bool) {
	raw, err := base64.RawURLEncoding.DecodeString(pass)
	if err != nil || len(raw) != len(key)+ed25519.SignatureSize {
		return key, false
	}
	copy(key[:], raw)
	return key, ed25519.Verify(key[:], message(chain, host), raw[len(key):])
}
