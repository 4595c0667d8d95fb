package model

// skip says that the accounts from a place in [Exchange.Accounts] on are numbered from first.
type skip struct {
	first, place uint64
	height       uint64
	opened       uint64 // by open_account
}

// lastSkip returns the last one at or below a number, and the place at which its accounts end.
func (x *Exchange) lastSkip(number uint64) (last skip, end uint64) {
	for _, s := range x.skips {
		if s.first > number {
			return last, s.place
		}
		last = s
	}
	return last, uint64(len(x.Accounts))
}

// Account returns the account with a number, or nil. The pointer is good until another is opened.
func (x *Exchange) Account(number uint64) *Account {
	s, end := x.lastSkip(number)
	if number-s.first >= end-s.place {
		return nil
	}
	return &x.Accounts[s.place+number-s.first]
}

// HasAccount reports whether an account exists.
func (x *Exchange) HasAccount(number uint64) bool { return x.Account(number) != nil }

// HasKey reports whether a key exists.
func (x *Exchange) HasKey(index uint64) bool { return index < uint64(len(x.Keys)) }

func (x *Exchange) nextAccount() uint64 {
	s, end := x.lastSkip(^uint64(0))
	return s.first + end - s.place
}

func (x *Exchange) skipTo(next uint64) {
	if next > x.nextAccount() {
		x.skips = append(x.skips, skip{first: next, place: uint64(len(x.Accounts)), height: x.height})
	}
}

// onPace reports whether a second has passed since the last skip for each open_account, and for one more.
func (x *Exchange) onPace() bool {
	s, _ := x.lastSkip(^uint64(0))
	return s.first == 0 || s.opened < (x.height-s.height)*86_400/x.terms.DayBlocks
}

func (x *Exchange) countOpening() {
	if n := len(x.skips); n > 0 {
		x.skips[n-1].opened++
	}
}
