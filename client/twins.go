package client

import (
	"crypto/ed25519"
	"slices"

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

// repeatable reports whether the next payment that is owed could be just the same. If this one is never posted, that
// one gets its number, and only a salt keeps it from getting its id too.
func repeatable(ops []Op) bool {
	return slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == frame.Withdraw || op.Kind == frame.Transfer && !op.HasReference() })
}

// salted returns the body of a transaction. All of one signer's have the same salt, so that [Signer.IDAt] can know it.
func (s *Signer) salted(sequence, lastBlock uint64, ops []Op) []byte {
	const saltTag = 0x8a
	body := frame.AppendExpiringBody(nil, s.Key, sequence, lastBlock, ops)
	if s.toldEdition == 0 || !repeatable(ops) {
		return body
	}
	head := len(frame.AppendExpiringBody(nil, s.Key, sequence, lastBlock, nil))
	return slices.Concat(body[:head], []byte{saltTag}, s.salt[:], body[head:])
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
