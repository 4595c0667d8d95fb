package client

import (
	"crypto/ed25519"

	hedged "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tidewell/quayside/internal/core/frame"
)

// Two programs with one key can sign the same operations under one number. Such
// twins have one id, and only one of them runs. So every signature here has
// randomness in its R, whose start a verifier gives back, and that tells whose it was.

// signAfresh returns a valid Ed25519 signature that no other call returns.
func signAfresh(key ed25519.PrivateKey, message []byte) []byte {
	signature, err := hedged.PrivateKey(key).Sign(nil, message, &hedged.Options{AddedRandomness: true})
	if err != nil {
		panic(err) // the key has the wrong length, at which crypto/ed25519 panics too
	}
	return signature
}

// signTx returns body ‖ R ‖ s.
func signTx(key ed25519.PrivateKey, id frame.ChainID, domain frame.Domain, index, sequence, lastBlock uint64, ops []Op) []byte {
	message := frame.AppendExpiringBody(frame.AppendMessage(nil, id, domain, nil), index, sequence, lastBlock, ops)
	return append(message, signAfresh(key, message)...)[frame.PrefixSize:]
}

// ledgerBody is what a ledger transaction asks for.
type ledgerBody interface{ Append(dst []byte) []byte }

// signLedgerTx returns kind ‖ signer ‖ body ‖ signature.
func signLedgerTx(key ed25519.PrivateKey, id frame.ChainID, kind byte, body ledgerBody) []byte {
	signer := AddressOf(key)
	signed := body.Append(append([]byte{kind}, signer[:]...))
	return append(signed, signAfresh(key, frame.AppendMessage(nil, id, frame.DomainLedger, signed))...)
}
