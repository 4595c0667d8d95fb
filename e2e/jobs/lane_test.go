package jobs

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// lane is Tidewell's job for a month's contracts. The Go client was opened before any was listed.
func (w *world) lane(t *testing.T) {
	const admin, lanes, quotes = " --key .quayside/faucet.key", 300, 700
	file := "Name;Decimals;Supply;Base;Quote;Lot;Tick\r\n"
	for n := range lanes {
		file += fmt.Sprintf("N%d-USD;;;N%[1]d;USD;1;0,01\r\nN%[1]d;0;;;;;\r\n", n)
	}
	w.write(t, "lanes.csv", file+"USD;2;5;;;;\r\n")
	w.run(t, 2, "market import lanes.csv"+admin, "row 602", "no name is used twice")
	w.write(t, "lanes.csv", file)
	w.run(t, 0, "market import lanes.csv"+admin, "300 new assets and 300 new markets")
	w.run(t, 0, "market import lanes.csv"+admin, "listed already")

	issuer := client.AddressOf(keyOf(maker)).Checksummed()
	w.run(t, 3, "asset add MAR27 --key 1.key", "is not the admin's")
	w.run(t, 0, "asset add MAR27 --decimals 1 --supply 9000 --issuer "+issuer+admin)
	w.run(t, 2, "asset add MAR-27"+admin, "could be taken for")
	w.run(t, 0, "market add MAR27-USD --base MAR27 --quote USD --tick 0.01"+admin)
	w.run(t, 0, "market fees MAR27-USD --maker 0 --taker 0.5% --account 0"+admin)
	w.run(t, 0, "send 5 USD --to "+issuer+admin)
	w.run(t, 3, "asset issue 9001 MAR27 --key 1.key", "only 9,000.0 MAR27")
	w.run(t, 0, "asset issue 5000 MAR27 --key 1.key", "Outstanding: 5,000.0 MAR27")
	w.run(t, 0, "deposit 4000 MAR27 --key 1.key")

	market, seller := must(w.Market("mar27-usd"))(t), w.signer(t, maker)
	for first := uint32(0); first < quotes; first += 100 {
		var ops []client.Op
		for id := range uint32(100) {
			ops = append(ops, client.Place(client.Order{Market: market, ID: first + id, Side: client.Sell, Price: 2550, Lots: 1}))
		}
		must(seller.Do(w.ctx, ops...))(t)
	}
	w.run(t, 0, "order place buy 40 MAR27-USD --price 25.50 --key 2.key", "traded 1 MAR27 at 25.50 USD, for a fee of 0.13 USD")
	w.run(t, 0, "market halt MAR27-USD"+admin)
	w.run(t, 5, "order place buy 1 MAR27-USD --price 25.50 --key 2.key", "market_halted")
	must(seller.Do(w.ctx, client.Cancel(market, quotes-1)))(t)
	w.syncVerifiers(t)
	w.run(t, 0, "book MAR27-USD", "MAR27-USD (halted)")
	w.run(t, 0, "market reopen MAR27-USD"+admin)
	w.run(t, 0, "market close MAR27-USD N0-USD"+admin)
	w.run(t, 3, "market reopen MAR27-USD"+admin, "never opens again")
	w.syncVerifiers(t)
	require.Empty(t, must(w.Book(w.ctx, market, 1))(t).Asks)
	require.True(t, strings.HasSuffix(w.run(t, 0, "balance --key 1.key"), "3,960.0 MAR27"))
	w.run(t, 0, "balance --key 1.key --ledger", "1,000.0 MAR27")
	w.requireOnlyFirstAssets(t, maker)
	w.run(t, 0, "statement --key 2.key", "closing balance,,MAR27,,,40.0")

	w.usualReads(t, market)
	w.run(t, 0, "withdraw 40 MAR27 --key 2.key --to "+issuer)
	w.run(t, 3, "asset redeem 1001 MAR27 --key 1.key", "insufficient funds")
	w.run(t, 0, "asset redeem 1000 MAR27 --key 1.key", "Outstanding: 4,000.0 MAR27")
}

// requireOnlyFirstAssets reads balances as release 0.2 does, which crashes on an asset that its genesis lacks (CL91).
func (w *world) requireOnlyFirstAssets(t *testing.T, account int) {
	known, address := len(w.Genesis().Assets), client.AddressOf(keyOf(account))
	for _, balance := range must(w.verifier().GetAccount(w.ctx, &api.GetAccountRequest{Account: uint64(account)}))(t).Balances {
		require.Less(t, int(balance.Asset), known)
	}
	ledger := apiconnect.NewLedgerServiceClient(call.NewClient(), call.URL(w.cluster.Ledger[0]))
	require.Len(t, must(ledger.GetAccount(w.ctx, &api.LedgerGetAccountRequest{Address: address[:]}))(t).Balances, known)
}
