package model

import "slices"

// What edition 4 adds for earmarks. These kinds are 0x80 + their tags.
const (
	earmark = 0x9a + 0x10*iota
	releaseEarmark
	returnEarmark

	earmarkKind  = 0x0a
	earmarkWork  = 32
	outcomeStale = "earmark_changed"
)

// Earmark is money that was set aside.
type Earmark struct {
	Payer, Payee        uint64
	Arbiter             uint64 // 1 + the account, or 0
	Asset               uint16
	Remaining, Released uint64
	LastBlock           uint64
}

// Earmarks returns those that are remembered, oldest first.
func (x *Exchange) Earmarks() []*Earmark { return x.earmarked }

// earmark leaves in the flags those that a transfer with the same reference would have.
func (r *reader) earmark(o *op) {
	form := r.take(1)[0]
	o.kind, o.flags = 0x80+earmarkKind+o.flags, form<<4
	switch o.kind {
	case earmark:
		o.asset, o.target, o.amount = r.number(o), r.varint(), r.varint()
		r.reference(o)
		o.until, o.owner = r.block(), r.varint()
	case releaseEarmark, returnEarmark:
		o.target = r.varint()
		r.reference(o)
		if o.price = r.varint(); o.kind == releaseEarmark {
			o.amount = r.varint()
		}
		r.bad = r.bad || o.capped || len(o.aliases) > 0
	}
	r.bad = r.bad || o.reference == "" || !slices.Contains([]byte{1, 2, 5, 6}, form)
}

func (x *Exchange) earmark(payer uint64, o *op) string {
	exists := func(account uint64) bool { return account < x.usableAccounts && x.HasAccount(account) }
	switch {
	case int(o.asset) >= x.foundingAssets:
		return "no_such_asset"
	case !exists(o.target) || o.owner != 0 && !exists(o.owner-1):
		return "no_such_account"
	case o.amount == 0:
		return "zero_amount"
	case o.target == payer || o.owner == payer+1 || o.owner == o.target+1:
		return "bad_party"
	case o.until < x.height:
		return outcomeExpired
	case o.until > x.height+referenceDays*x.terms.DayBlocks:
		return "too_long"
	}
	return x.referencedTransfer(payer, o)
}

func (x *Exchange) keepEarmark(name referenceName, o *op) {
	x.earmarks[name] = &Earmark{Payer: name.account, Payee: o.target, Arbiter: o.owner, Asset: o.asset, Remaining: o.amount, LastBlock: o.until}
	x.earmarked = append(x.earmarked, x.earmarks[name])
	x.hold(x.earmarks[name], o.amount)
	x.remembered = append(x.remembered, usedReference{}) // its second place
	x.aliases.payments++
}

// hold takes a negative amount to give it back.
func (x *Exchange) hold(e *Earmark, amount uint64) {
	b := x.balance(e.Payer, e.Asset)
	b.Available, b.Held = b.Available-amount, b.Held+amount
	x.changed(e.Payer)
	if x.changed(e.Payee); e.Arbiter != 0 {
		x.changed(e.Arbiter - 1)
	}
}

func (x *Exchange) releaseEarmark(signer uint64, o *op) string {
	e, key := x.earmarks[referenceName{o.target, o.flags, o.reference}], x.Keys[signer]
	switch {
	case e == nil:
		return "no_such_earmark"
	case key.Account != e.Payer && key.Account+1 != e.Arbiter:
		return outcomeBarred
	case o.price != e.Remaining:
		return outcomeStale
	case o.amount == 0:
		return "zero_amount"
	case o.amount > e.Remaining:
		return outcomeFunds
	}
	if a := key.Allowance; a != nil {
		spent, fees := x.Spent(a, x.height)
		if a.Asset != e.Asset || o.amount > a.Amount-spent {
			return "over_limit"
		}
		a.spent[x.height/x.terms.DayBlocks] = [2]uint64{spent + o.amount, fees}
	}
	x.hold(e, -o.amount)
	x.move(e.Payer, e.Payee, e.Asset, o.amount)
	e.Remaining, e.Released = e.Remaining-o.amount, e.Released+o.amount
	return outcomeOK
}

func (x *Exchange) returnEarmark(signer uint64, o *op) string {
	e := x.earmarks[referenceName{o.target, o.flags, o.reference}]
	if e == nil {
		return "no_such_earmark"
	}
	runOut := x.height > e.LastBlock && x.height >= x.tradesFrom
	if !runOut {
		if signer == OperatorKey || !x.Keys[signer].isFull() {
			return outcomeBarred
		}
		if key := x.Keys[signer]; key.Account != e.Payee && key.Account+1 != e.Arbiter {
			return outcomeBarred
		} else if key.Owner && !x.standing.approved {
			return outcomeUnheard
		}
	}
	if o.price != e.Remaining && (!runOut || e.Remaining == 0) {
		return outcomeStale
	} else if e.Remaining == 0 {
		return "zero_amount"
	}
	x.hold(e, -e.Remaining)
	e.Remaining = 0
	return outcomeOK
}
