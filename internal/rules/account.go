package rules

// checkNewKey says whether a public key can join the key table.
func (x *exchange) checkNewKey(public *[32]byte, opensAccount bool) Outcome {
	switch {
	case x.counters.keys >= x.params.room.NewKeys || opensAccount && x.counters.accounts >= MaxAccounts:
		return StateFull
	case !x.host.UsableKey(public):
		return BadKey
	}
	return OK
}

func (x *exchange) openAccount(public *[32]byte) Outcome {
	if outcome := x.checkNewKey(public, true); outcome != OK {
		return outcome
	}
	if !x.payFee(x.params.fees.OpenAccount) {
		return InsufficientFunds
	}
	x.newAccount(public)
	return OK
}

func (x *exchange) addKey(public *[32]byte, tradeOnly bool) Outcome {
	if outcome := x.checkNewKey(public, false); outcome != OK {
		return outcome
	}
	if !x.payFee(x.params.fees.AddKey) {
		return InsufficientFunds
	}
	x.appendKey(x.account, public, tradeOnly)
	return OK
}

func (x *exchange) newAccount(public *[32]byte) uint32 {
	account := x.counters.accounts
	x.counters.accounts++
	x.appendKey(account, public, false)
	return account
}

func (x *exchange) appendKey(account uint32, public *[32]byte, tradeOnly bool) {
	index := x.counters.keys
	x.counters.keys++

	var owner accountCell
	x.host.Load(accountRegion|uint64(account), raw(&owner))
	var key keyCell
	key.public, key.account, key.tradeOnly = *public, account, tradeOnly
	key.older, owner.newestKey = owner.newestKey, index+1
	x.host.Store(accountRegion|uint64(account), raw(&owner))
	x.host.Store(keyRegion|uint64(index), raw(&key))
	x.host.recordKey(uint64(index), &key)
}

// revokeKey marks a key and keeps its bytes, so frames that it signed stay authentic.
func (x *exchange) revokeKey(index uint64) Outcome {
	if index >= uint64(x.counters.usableKeys) {
		return NoSuchKey
	}
	var key keyCell
	x.host.Load(keyRegion|index, raw(&key))
	switch {
	case key.account != x.account || key.revoked:
		return NoSuchKey
	case index == x.signer:
		return OwnKey
	}
	key.revoked = true
	x.host.Store(keyRegion|index, raw(&key))
	x.host.recordKey(index, &key)
	return OK
}
