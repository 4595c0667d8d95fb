package jobs

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestAFullRoomOfReferencesPaysNobodyTwice(t *testing.T) {
	t.Parallel()
	const room, rows = 32, 40
	w := chainWith(t, 1, 1000, func(o *devnet.Options) { o.Genesis.ReferenceRoom = room })
	since, text, owed := w.now(t), heading, map[uint64]uint64{}
	for row := range uint64(rows) {
		text += fmt.Sprintf("%d,1,USD,INV-%d\n", firstPayee+row, row)
		if row < room {
			owed[firstPayee+row] = 100
		}
	}
	w.payFile(t, 5, "march.csv", text, "32 of 40 rows are paid.")
	w.run(t, 5, "pay --key 3.key march.csv", "32 of them before")
	w.payFile(t, 5, "copy.csv", text, "32 of them before")
	for _, results := range []string{"march.results.csv", "copy.results.csv"} {
		require.Equal(t, rows-room, strings.Count(w.read(t, results), "failed,state_full"), results)
	}
	w.payFile(t, 5, "bare.csv", bare+"100,1,USD\n", "0 of 1 rows are paid")
	w.run(t, 5, "transfer --key 3.key --to 100 1 USD --reference INV-100", "state_full")
	w.run(t, 5, fmt.Sprintf("transfer --key 3.key --to %d 1 USD --reference INV-0", firstPayee), "duplicate_reference")
	w.run(t, 0, "statement --account 3 --out statement.csv", "adds up") // with the references' fees
	w.wantPaidOnce(t, since, owed)
}

func TestCommandsSayWhatAReferenceCosts(t *testing.T) {
	t.Parallel()
	const room = 32
	w := chainWith(t, 1, 1000, func(o *devnet.Options) { o.Verifiers, o.Genesis.ReferenceRoom = 1, room })
	text := heading
	for row := range room / 2 {
		text += fmt.Sprintf("%d,1,USD,INV-%d\n", firstPayee+row, row)
	}
	w.write(t, "free.csv", text)
	require.NotContains(t, w.run(t, 0, "pay --key 3.key free.csv"), "now costs")
	w.run(t, 0, "transfer --key 3.key --to 100 1 USD --reference INV-100", "now costs 0.01 USD more")
	w.payFile(t, 0, "dear.csv", heading+"101,1,USD,INV-101\n", "now costs 0.02 USD more")
	w.wantBalance(t, 3, riches-(room/2+2)*100-1-2)
}

func TestPaySaysWhatReferencesWillCostWhenTheirFeeStartsInMidRun(t *testing.T) {
	t.Parallel()
	const room, rows, fees = 32, 20, 1 + 2 + 4 + 8
	w := chainWith(t, 1, 1000, func(o *devnet.Options) { o.Genesis.ReferenceRoom = room })
	text := heading
	for row := range rows {
		text += fmt.Sprintf("%d,1,USD,INV-%d\n", firstPayee+row, row)
	}
	w.run(t, 0, "transfer --key 3.key --to 4 20.14 USD")
	w.write(t, "march.csv", text)
	w.run(t, 2, "pay --key 4.key march.csv", "come to 20.15 USD, with the fee")
	require.NotContains(t, w.run(t, 0, "pay --key 3.key march.csv", "will cost up to 0.15 USD in all"), "Other payers")
	w.sync(t)
	w.wantBalance(t, house, riches-2014-rows*100-fees)

	link, network := w.detour(t)
	w.write(t, "april.csv", heading+"100,1,USD,INV-100\n")
	var output bytes.Buffer
	run := w.command("pay --key 3.key april.csv" + network)
	run.Stderr = &output
	check(t, run.Start())
	select {
	case <-link.held:
	case <-w.ctx.Done():
	}
	must(w.signer(t, maker).Do(w.ctx, client.Pay(house, usd, 1, "first")))(t)
	close(link.open)
	check(t, run.Wait())
	require.Contains(t, output.String(), "may have cost up to 0.32 USD in all")
}

func TestNoPayerPaysMoreForAReferenceThanItHasRead(t *testing.T) { // RU105
	t.Parallel()
	w := chainWith(t, exchange.Edition, 200, func(o *devnet.Options) { o.Genesis.ReferenceRoom = 8 })
	other := w.signer(t, maker)
	use := func(reference string) {
		must(other.Do(w.ctx, client.CapFee(client.Pay(taker, usd, 1, reference), 100)))(t)
	}
	for _, reference := range []string{"a", "b", "c"} {
		use(reference)
	}
	require.Zero(t, must(w.References(w.ctx, maker, nil))(t).Fee)
	w.write(t, "april.csv", heading+"100,1,USD,INV-100\n")
	for _, line := range []string{"pay --key 3.key april.csv", "transfer --key 3.key --to 20 1 USD --reference INV-1"} {
		link, network := w.detour(t)
		run := w.command(line + network)
		check(t, run.Start())
		select {
		case <-link.held:
		case <-w.ctx.Done():
		}
		use(line)
		close(link.open)
		_ = run.Wait() // its code tells
		require.Equal(t, 5, run.ProcessState.ExitCode(), line)
	}
	w.wantBalance(t, house, riches)
	w.run(t, 0, "pay --key 3.key april.csv", "up to 0.16 USD each")

	// A program that names no fee is told once that it has risen.
	plain := client.Pay(taker, usd, 1, "d")
	_, err := other.Do(w.ctx, plain)
	require.ErrorContains(t, err, "state_full", "it has paid a fee that rose")
	id := other.IDAt(other.Next(), plain)
	require.Equal(t, id, must(other.Do(w.ctx, plain))(t).Id)
}

func TestPaymentsInAListedAssetNameTheCrowdFee(t *testing.T) { // AP3
	t.Parallel()
	const orders, fee = 24, 100
	const free = 4*orders/2 + 1 // balances, of which the payer's is one
	w := chainWith(t, 2, 1000, func(o *devnet.Options) { o.Genesis.Room.Orders, o.Genesis.Room.CrowdFee = orders, fee })
	const admin = " --key .quayside/faucet.key"
	w.run(t, 0, "asset add MAR27 --issuer "+w.run(t, 0, "key show .quayside/faucet.key")+admin)
	w.run(t, 0, "asset issue 500 MAR27"+admin)
	w.run(t, 0, "deposit 500 MAR27 --account 3"+admin)
	text := heading
	for row := range free + 1 {
		text += fmt.Sprintf("%d,1,MAR27,INV-%d\n", firstPayee+row, row)
	}
	w.payFile(t, 0, "march.csv", text, "costs you 1.00 USD more: up to 50.00 USD in all")
	w.run(t, 0, "transfer --key 3.key --to 4 2 MAR27", "costs you 1.00 USD more")
	require.NotContains(t, w.run(t, 0, "transfer --key 3.key --to 4 2 MAR27"), "costs you")
	require.NotContains(t, w.run(t, 0, "transfer --key 3.key --to 5 1 USD"), "costs you")
	w.wantBalance(t, 3, riches-100-3*fee)
}
