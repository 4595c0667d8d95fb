package frozen

import (
	"cmp"
	"errors"
	"iter"

	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/state"
)

// Open writes the opening state into an empty store. The setup must be valid. It
// does not check their keys, which [opening.Write] does once for every reader.
// After an error the store is of no use.
func Open(store *state.Store, setup opening.Setup, accounts iter.Seq[opening.Account]) (opening.Summary, error) {
	var x exchange
	x.begin(NewHost(host.On(store, nil)), false)
	if x.params.version != 0 {
		return opening.Summary{}, errors.New("the store already holds an exchange")
	}
	x.params = params{assets: uint64(setup.Assets), markets: uint64(len(setup.Markets)), fees: setup.Fees, version: sharedBooks, edition: setup.Edition}
	x.params.room = cmp.Or(setup.Room, opening.DefaultRoom())
	if setup.Edition >= 1 {
		x.params.version = ownBooks
	}
	for number, m := range setup.Markets {
		founded := marketCell{base: uint8(m.Base), quote: uint8(m.Quote), lot: m.Lot, tick: m.Tick}
		if x.params.version == ownBooks {
			founded.room = x.params.marketRoom()
		}
		x.host.Store(marketsStart+uint64(number), raw(&founded))
	}

	summary := opening.Summary{Totals: make([]uint64, setup.Assets)}
	for account := range accounts {
		if err := summary.Add(account); err != nil {
			return opening.Summary{}, err
		}
		number := x.newAccount(&account.PublicKey)
		for _, h := range account.Holdings {
			if h.Amount != 0 {
				x.adjust(number, uint8(h.Asset), h.Amount, 0)
			}
		}
	}
	for asset, total := range summary.Totals {
		x.addToTotal(uint8(asset), total)
	}
	x.params.room.NewKeys += x.counters.keys
	x.host.Store(paramsIndex, raw(&x.params))
	if setup.Edition >= 1 {
		t := terms{dayBlocks: cmp.Or(setup.DayBlocks, opening.DefaultDayBlocks), referenceRoom: cmp.Or(setup.ReferenceRoom, opening.DefaultReferenceRoom)}
		t.oldKeys = x.counters.keys
		x.host.Store(termsIndex, raw(&t))
	}
	x.counters.usableAccounts, x.counters.usableKeys = x.counters.accounts, x.counters.keys
	x.end()
	return summary, nil
}
