package edition2

import "github.com/tidewell/quayside/internal/core/exchange/opening"

// Accounts are numbered in the order of their making. After blocks have been lost, the ledger has the rules skip
// to a number that follows from the date, so that no payee's number comes round to a new owner. A skipped
// number's cell stays empty, and such an account does not exist. From then on the count must not overtake
// the clock, so open_account succeeds once for each second's blocks. The ledger does the same for deposits.
//
// Keys are not skipped. A key's number is of no use without its private half, and only its own account can name it.

const daySeconds = 86_400

func (a *accountCell) exists() bool { return a.newestKey != 0 }

// hasAccount reports whether this block may name an account.
func (x *exchange) hasAccount(number uint64) bool {
	has := number < uint64(x.counters.usableAccounts) && get[accountCell](x.host, accountRegion|number).exists()
	x.host.Commit()
	return has
}

// hasKey reports whether this block may name a key.
func (x *exchange) hasKey(index uint64) bool { return index < uint64(x.counters.usableKeys) }

// roomForAccount bounds how many exist by the keys too, since the count of accounts includes skipped ones.
func (x *exchange) roomForAccount() bool {
	c := &x.counters
	return c.keys < x.params.room.NewKeys && min(c.accounts, c.keys) < MaxAccounts && c.accounts < MaxAccountNumber
}

func (x *exchange) skipTo(number uint64) {
	next := uint32(min(number, MaxAccountNumber))
	if next <= x.counters.accounts {
		return
	}
	x.counters.accounts = next
	t := edit[terms](x.host, termsIndex)
	t.skips++
	t.opened = x.height * daySeconds
	x.host.Commit()
}

// tooSoon reports whether open_account has used up every second since the last skip.
func (x *exchange) tooSoon() bool {
	t := get[terms](x.host, termsIndex)
	soon := t.skips != 0 && t.opened+uint64(t.dayBlocks) > x.height*daySeconds
	x.host.Commit()
	return soon
}

func (x *exchange) useSecond() {
	if t := edit[terms](x.host, termsIndex); t.skips != 0 {
		t.opened += uint64(t.dayBlocks)
	}
	x.host.Commit()
}

// MostKeys returns how many keys a chain with that room can have, with the opening and the spare ones.
func MostKeys(openingAccounts uint64, room opening.Room) uint64 {
	table := openingAccounts + uint64(room.NewKeys)
	return table + table/perKeys*spareKeys*feeDoublings
}
