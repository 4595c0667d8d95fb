package rules

import (
	"unsafe"

	"github.com/tidewell/quayside/internal/core/exchange/opening"
)

// Accounts and keys are numbered in the order of their making. After blocks have been lost, the ledger has
// the rules skip every number that those may have given out, so that none comes round to a new owner.
// A skipped number's cell stays empty, and such an account or key does not exist.

func (a *accountCell) exists() bool { return a.newestKey != 0 }

// exists guards against an empty cell, which reads as a key of account 0 for which anybody can sign.
func (k *keyCell) exists() bool {
	words := (*[4]uint64)(unsafe.Pointer(&k.public))
	return words[0]|words[1]|words[2]|words[3]|uint64(k.account) != 0
}

// hasAccount reports whether this block may name an account.
func (x *exchange) hasAccount(number uint64) bool {
	has := number < uint64(x.counters.usableAccounts) && get[accountCell](x.host, accountRegion|number).exists()
	x.host.Commit()
	return has
}

// hasKey reports whether this block may name a key.
func (x *exchange) hasKey(index uint64) bool {
	has := index < uint64(x.counters.usableKeys) && (x.host.skippedKeys() == 0 || get[keyCell](x.host, keyRegion|index).exists())
	x.host.Commit()
	return has
}

func (h *Host) skippedKeys() uint32 {
	skipped := get[terms](h, termsIndex).skippedKeys
	h.Commit()
	return skipped
}

// keysInUse is what counts against the room, so a skip takes none.
func (x *exchange) keysInUse() uint32 { return x.counters.keys - x.host.skippedKeys() }

func (x *exchange) skipTo(number uint64) {
	next := uint32(min(number, MaxAccounts))
	x.counters.accounts = max(x.counters.accounts, next)
	if next > x.counters.keys {
		edit[terms](x.host, termsIndex).skippedKeys += next - x.counters.keys
		x.host.Commit()
		x.counters.keys = next
	}
}

// NumberPast returns a number that no account or key of a chain can have reached. Last is the highest that it
// may have skipped to, or 0, and room the largest that it may have had.
func NumberPast(last, openingAccounts uint64, room opening.Room) uint64 {
	spare := (openingAccounts + uint64(room.NewKeys)) / perKeys * spareKeys * feeDoublings
	return max(last, openingAccounts) + uint64(room.NewKeys) + spare
}
