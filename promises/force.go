package main

// Transactions that a program forces through the ledger's inbox, by docs/contributors/ledger-rules.md.

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"time"
)

// force returns once the inbox has the transactions. The payer is a key that the scenario has funded.
func (r *Run) force(payer any, transactions ...Signed) (attempts []*attempt) {
	secret := deriveKey(r.seed, payer)
	sequence := r.ledger("GetAccount", address(secret)).NextSequence
	body := binary.LittleEndian.AppendUint64(append([]byte{inboxKind}, secret[32:]...), uint64(sequence))
	body = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(body, 0), uint32(len(transactions))) // no deposits
	for _, s := range transactions {
		a := &attempt{Signed: s}
		a.bytes, a.ID = s.signFor('F', deriveKey(r.seed, int(s.Key)), r.chainID)
		body, attempts = append(binary.LittleEndian.AppendUint32(body, uint32(len(a.bytes))), a.bytes...), append(attempts, a)
	}
	request := map[string][][]byte{"transactions": {append(body, ed25519.Sign(secret, slices.Concat([]byte{'L'}, r.chainID, body))...)}}
	var answer any
	if !until(rejoinLimit, func() bool {
		failure := r.api.call(r.ledgers()[0], "LedgerService/Submit", time.Second, request, &answer)
		return failure == nil && r.ledger("GetAccount", address(secret)).NextSequence > sequence
	}) {
		abort("the inbox did not take what %v forced: %s", payer, clip(fmt.Sprint(answer)))
	}
	return attempts
}
