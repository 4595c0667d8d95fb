package provider

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const usd, lax = 0, 300

var payee = ed25519.NewKeyFromSeed(make([]byte, 32))

func plenty() (Policy, *outlook) {
	return Policy{Rate: 10_000, Limit: map[uint16]uint64{usd: 1e9, lax: 1e9}}, &outlook{
		height: 10, signingID: frame.ChainID{1}, ledgerFee: 10, maxSales: 20, unsold: map[uint64]frame.Withdrawal{},
		balance: map[uint16]uint64{usd: 1e9, lax: 1e9}, advanced: map[uint16]uint64{},
	}
}

// post makes a withdrawal of 1,000 units, and returns its payee's offer after the edits.
func (o *outlook) post(asset uint16, price uint64, edits ...func(*ledger.Sale)) ledger.Sale {
	sale := ledger.Sale{Number: uint64(len(o.unsold)), To: keyfile.Public(payee), Asset: asset, Amount: 1000, Price: price, LastBlock: 12}
	o.unsold[sale.Number] = sale.Withdrawal
	for _, edit := range edits {
		edit(&sale)
	}
	sale.Sign(payee, o.signingID)
	return sale
}

func TestItBuysOnlyWhatItsOwnReplayShowsAtItsOwnPrice(t *testing.T) {
	p, o := plenty()
	good := []ledger.Sale{o.post(lax, 990), o.post(usd, 970)}
	forged, ofLostEra := good[0], o.post(lax, 990)
	forged.Signature[0]++
	ofLostEra.Sign(payee, frame.ChainID{2})
	offers := []ledger.Sale{
		forged, good[1], good[0], good[0], ofLostEra, o.post(lax, 991), o.post(usd, 971), o.post(7, 1),
		o.post(lax, 990, func(s *ledger.Sale) { s.Number = 500 }),
		o.post(lax, 1980, func(s *ledger.Sale) { s.Amount = 2000 }),
		o.post(lax, 900, func(s *ledger.Sale) { s.Asset = usd }),
		o.post(lax, 990, func(s *ledger.Sale) { s.LastBlock = 11 }),
	}
	require.Equal(t, good, p.choose(o, offers).Sales)
}

func TestItKeepsToItsLimitsAndFunds(t *testing.T) {
	for name, c := range map[string]struct {
		asset uint16
		edit  func(*Policy, *outlook)
		want  int
	}{
		"a limit just reached":     {lax, func(_ *Policy, o *outlook) { o.advanced[lax] = 1e9 - 1800 }, 2},
		"a limit one short":        {lax, func(_ *Policy, o *outlook) { o.advanced[lax] = 1e9 - 1799 }, 1},
		"a limit that was lowered": {lax, func(_ *Policy, o *outlook) { o.advanced[lax] = 2e9 }, 0},
		"the largest":              {lax, func(p *Policy, _ *outlook) { p.Largest = map[uint16]uint64{lax: 899} }, 0},
		"funds":                    {lax, func(_ *Policy, o *outlook) { o.balance[lax] = 2699 }, 2},
		"funds for fees":           {lax, func(_ *Policy, o *outlook) { o.balance[usd] = 39 }, 2},
		"funds for pledges":        {lax, func(_ *Policy, o *outlook) { o.balance[usd], o.pledge = 339, 100 }, 2},
		"funds for both":           {usd, func(_ *Policy, o *outlook) { o.balance[usd] = 1829 }, 1},
	} {
		p, o := plenty()
		c.edit(&p, o)
		offers := []ledger.Sale{o.post(c.asset, 900), o.post(c.asset, 900), o.post(c.asset, 900)}
		require.Len(t, p.choose(o, offers).Sales, c.want, name)
	}
}

func TestAPurchaseIsNeverTooLong(t *testing.T) {
	p, o := plenty()
	var offers []ledger.Sale
	for range o.maxSales + 1 {
		offers = append(offers, o.post(lax, 900))
	}
	require.Len(t, p.choose(o, offers).Sales, o.maxSales)
}

func TestTheDefaultFlatFeeCoversTheTip(t *testing.T) { // LV115
	p, o := plenty()
	o.tip = 100
	covered := o.post(usd, 870)
	require.Equal(t, []ledger.Sale{covered}, p.choose(o, []ledger.Sale{covered, o.post(usd, 871)}).Sales)
}
