package main

// Fast withdrawals. The auditor says who bought each, and the ledger's balances must bear that out.

import "slices"

// Provider is a key that buys withdrawals. Its funds are all that it was ever sent.
type Provider struct {
	Address string  `json:"address"`
	Funds   Amounts `json:"funds"`
	Limits  Amounts `json:"limits"`
}

// Selling is a withdrawal that its payee tried to sell, known by its amount. The payee has no other money on the ledger.
type Selling struct {
	Payout
	MaxFee Num `json:"maxFee"`
	Exit   int `json:"exit"` // as from `withdraw --fast`
}

const exitUnsold = 12

func (j *Judge) judgeSales() {
	sales, sellers, providers := map[Num]Sale{}, map[string]bool{}, map[string]*Provider{}
	for _, e := range j.events {
		switch {
		case e.Provider != nil:
			providers[e.Provider.Address] = e.Provider
		case e.Selling != nil:
			sellers[e.Selling.To] = true
		case e.Read != nil && e.Read.Reader == auditor && e.Read.Answer.Sale.Height > 0:
			sales[e.Read.Query.Number] = e.Read.Answer.Sale
		}
	}
	cursors := j.cursors()
	for _, e := range j.events {
		switch {
		case e.Failure != nil:
		case e.Selling != nil:
			j.judgeSelling(e.Selling, sales)
		case e.Read != nil && e.Read.Method == "GetWithdrawal" && !e.Read.Answer.SaleUnknown:
			want := sales[e.Read.Query.Number]
			if want.Height > e.Read.Answer.Position.Height {
				want = Sale{}
			}
			j.check("SALE-6", e.Read.Answer.Sale == want, "%s showed %s, and the sale is %+v", e.when(), lazy{e.Read}, want)
		case e.Ledger != nil && (sellers[e.Ledger.Address] || providers[e.Ledger.Address] != nil):
			height := e.Ledger.Answer.Height
			before, after := firstFrom(cursors, height+1)-1, firstFrom(cursors, height)
			if before >= 0 && after < len(cursors) {
				j.judgeParty(e, providers[e.Ledger.Address], sales, cursors[before].PaidWithdrawals, cursors[after].PaidWithdrawals)
			}
		}
	}
}

// judgeSelling holds a command to "If nobody buys" in docs/users/fast-withdrawals.md.
func (j *Judge) judgeSelling(s *Selling, sales map[Num]Sale) {
	made := slices.DeleteFunc(slices.Clone(j.outbox), func(w withdrawal) bool { return w.To != s.To || w.Asset != s.Asset || w.Amount != s.Amount })
	var sale Sale
	if len(made) > 0 {
		sale = sales[made[0].Number]
	}
	held := len(made) <= 1
	switch s.Exit {
	case 0, exitUnsold:
		held = len(made) == 1 && (sale.Height > 0) == (s.Exit == 0)
	case 1, 2, 3, 5, 8, 11, 130:
		held = len(made) == 0
	}
	j.check("SALE-6", held, "%+v made the withdrawals %+v, with the sale %+v", *s, made, sale)
	if sale.Height > 0 {
		j.check("SALE-4", sale.Price <= s.Amount && s.Amount-sale.Price <= s.MaxFee, "%+v was sold as %+v", *s, sale)
	}
}

// judgeParty checks a seller's or a provider's balances, in a block by which from least to most withdrawals were paid.
func (j *Judge) judgeParty(e Event, provider *Provider, sales map[Num]Sale, least, most Num) {
	owner, height := e.Ledger.Address, e.Ledger.Answer.Height
	var has, doubtful, advanced, unsold Amounts
	copy(has[:], e.Ledger.Answer.Balances)
	sure := zeroIfNil(provider).Funds
	for _, w := range j.outbox {
		payee, sale := w.To, sales[w.Number]
		if sale.Height > 0 && sale.Height <= height {
			payee = sale.Buyer
			if w.To == owner {
				sure[w.Asset] += sale.Price
			} else if payee == owner {
				sure[w.Asset] -= sale.Price
			}
		}
		switch {
		case payee != owner:
		case w.Number < least:
			sure[w.Asset] += w.Amount
			unsold[w.Asset] += w.Amount
		case w.Number < most:
			doubtful[w.Asset] += w.Amount
		default:
			advanced[w.Asset] += sale.Price
		}
	}
	for asset := range has {
		promise, low, high := "SALE-1", sure[asset], sure[asset]+doubtful[asset]
		if provider != nil {
			promise = "SALE-2"
			j.check("SALE-5", advanced[asset] <= provider.Limits[asset], "%s had advanced %v by block %d, past its limits of %v", owner, advanced, height, provider.Limits)
			if asset == 0 { // which also pays the ledger's fees
				low = 0
			}
		} else if unsold[asset] > 0 {
			promise = "SALE-3"
		}
		if high+has[asset] > 0 {
			j.check(promise, low <= has[asset] && has[asset] <= high, "%s: %s holds %d of asset %d at block %d; sales and payouts come to between %d and %d", e.when(), owner, has[asset], asset, height, low, high)
		}
	}
}
