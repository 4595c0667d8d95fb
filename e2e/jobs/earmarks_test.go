package jobs

import (
	"encoding/csv"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const shipperKey = " --key shipper.key"

func shippers(t *testing.T) *world {
	w := chainWith(t, frame.EarmarksEdition, 100, func(*devnet.Options) {})
	for name, account := range map[string]int{"shipper": house, "carrier": maker, "arbiter": taker} {
		check(t, keyfile.Write(filepath.Join(w.dir, name+".key"), keyOf(account)))
	}
	return w
}

func TestAShipperPaysOnDelivery(t *testing.T) {
	t.Parallel()
	w, transcript := shippers(t), ""
	for line := range strings.Lines(strings.Join(blocks(t, "users/earmarks.md"), "")) {
		w.syncVerifiers(t)
		transcript += "$ " + line + w.shell(t, 0, line)
	}
	t.Log(transcript)
	for _, want := range []string{"900.00 USD set aside until block", "600.00 USD released; 300.00 USD returned", "with arbiter 2"} {
		require.Contains(t, transcript, want)
	}
	t.Run("every command again", w.earmarksAgain)
	t.Run("statements", w.earmarkStatements)
	t.Run("invoices", w.earmarkedInvoices)
	t.Run("mistakes", w.earmarkMistakes)
	t.Run("forced", w.forcedEarmarks)
	t.Run("plans", w.earmarkPlans)
	t.Run("many", w.manyEarmarks)
}

func (w *world) earmarksAgain(t *testing.T) {
	w.run(t, 2, "earmark new --to 1 900 USD --reference LOAD-7"+shipperKey, "already paid")
	w.run(t, 0, "earmark release LOAD-7"+shipperKey, "Released already")
	w.run(t, 0, "earmark return --key carrier.key --payer 3 LOAD-8", "Returned already")
	w.run(t, 2, "earmark release --key arbiter.key --payer 3 LOAD-9 600 USD --return-rest", "none of it remains")
	w.wantBalance(t, house, riches-210_000)

	w.run(t, 0, "earmark new --to 20 900 USD --reference PARTS"+shipperKey)
	w.run(t, 2, "earmark new --to 20 900 USD --reference parts"+shipperKey, `"PARTS" has earmarked 900.00 USD`)
	w.run(t, 0, "earmark release PARTS 100 USD"+shipperKey)
	w.run(t, 2, "earmark release PARTS 100 USD"+shipperKey, "--of '800.00 USD'")
	w.shell(t, 0, "quayside earmark release PARTS 100 USD --of '800 USD'"+shipperKey)
	w.shell(t, 2, "quayside earmark release PARTS 100 USD --of '800 USD'"+shipperKey)
	w.wantGains(t, map[int]uint64{20: 20_000})
	w.syncVerifiers(t)
	w.run(t, 0, "balance"+shipperKey, "and 700.00 USD held for earmarks")

	payer, seen := w.signer(t, house), must(w.Earmark(w.ctx, house, "PARTS"))(t).Earmark
	must(payer.Do(w.ctx, client.ReleaseEarmark(seen, 1)))(t)
	_, err := payer.Do(w.ctx, client.ReleaseEarmark(seen, 1))
	require.ErrorIs(t, err, client.ErrEarmarkChanged)
	_, err = payer.Do(w.ctx, client.Pay(20, usd, 90_000, "PARTS"))
	require.ErrorIs(t, err, client.ErrEarmarked)
}

func (w *world) earmarkStatements(t *testing.T) {
	w.run(t, 0, "statement --account 1 --out s.csv", "adds up")
	var steps []string
	for _, row := range must(csv.NewReader(strings.NewReader(w.read(t, "s.csv"))).ReadAll())(t) {
		if row[19] == "LOAD-8" {
			steps = append(steps, strings.Join([]string{row[4], row[7], row[8], row[11], row[20], row[21], row[22], row[23]}, ","))
			w.run(t, 0, "tx "+row[2], `"LOAD-8"`, ".00 USD")
		}
	}
	require.Equal(t, []string{
		"earmark,,,,3,1,900.00,900.00", "transfer,300.00,,LOAD-8,3,1,300.00,600.00", "transfer,300.00,,LOAD-8,3,1,300.00,300.00", "return,,,,3,1,300.00,0.00",
	}, steps)
}

func (w *world) earmarkedInvoices(t *testing.T) {
	w.run(t, 0, "earmark new --to 21 50 USD --reference INV-2027-07"+shipperKey)
	pay := func(code int, row string, wants ...string) {
		t.Helper()
		name := fmt.Sprintf("%x.csv", row)
		w.write(t, name, heading+row+"\n")
		w.run(t, code, "pay "+name+shipperKey, wants...)
	}
	pay(0, "1,900.00,USD,LOAD-7", "1 of them before")
	pay(2, "1,900.00,USD,LOAD-8", "it is not paid", `"LOAD-8 @1/2"`)
	pay(2, "1,600.00,USD,load-8", "it is not paid")
	pay(2, "1,600.00,USD,load 8", "or rather earmarked")
	pay(2, "1,900.00,USD,load 8", "or rather earmarked")
	pay(2, "21,50.00,USD,INV-2027-07", "it is not paid", "earmark release")
	pay(2, "21,50.00,USD,inv 2027/7", `earmarked, under "INV-2027-07"`)
	pay(2, "21,50.00,USD,", "or rather earmarked")
	pay(0, "22,70.00,USD,INV-2027-07", "1 of 1 rows are paid")
	w.run(t, 2, "transfer --to 21 50 USD --reference INV-2027-07"+shipperKey, "has earmarked 50.00 USD")
	w.run(t, 2, "transfer --to 21 50 USD --reference inv2027/7"+shipperKey, "or rather earmarked")

	w.sync(t)
	must(w.signer(t, 21).Do(w.ctx, client.ReturnEarmark(must(w.Earmark(w.ctx, house, "INV-2027-07"))(t).Earmark)))(t)
	pay(2, "21,50,USD,INV-2027-07", "50.00 USD returned", `"INV-2027-07 @21/2"`)
	w.shell(t, 0, "quayside transfer --to 21 50 USD --reference 'INV-2027-07 @21/2'"+shipperKey)
	w.wantGains(t, map[int]uint64{21: 5000, 22: 7000})
}

func (w *world) earmarkMistakes(t *testing.T) {
	w.run(t, 0, "earmark new --to 1 10 USD --reference 1001"+shipperKey)
	w.run(t, 5, "earmark new --to 24 11 USD --reference 1001"+shipperKey, "earmarked", "1001 @42")
	w.shell(t, 0, "quayside earmark new --to 24 11 USD --reference '1001 @24'"+shipperKey)
	for line, want := range map[string]string{
		"new --to 3 1 USD --reference X":              "different accounts",
		"new --to 1 --arbiter 1 1 USD --reference X":  "different accounts",
		"new --to 1 1 USD --reference X --for 91d":    "at most 90d",
		"new --to 1 1 USD --reference X --for 1ms":    "run out at once",
		"new --to 1 1 USD --reference X --for always": "such as 36h",
		"release 1001":                            "add --to 1",
		"release 1001 --to 24":                    "its payee is not",
		"release 1001 11 USD --to 1":              "only 10.00 USD",
		"release 1001 1 LAX --to 1":               "not in LAX",
		"release 1001 1 USD --to 1 --return-rest": "only its payee or its arbiter",
		"return 1001 --to 1":                      "only its payee or its arbiter",
	} {
		w.run(t, 2, "earmark "+line+shipperKey, want)
	}
	w.run(t, 8, "earmark new --to 1 --arbiter 999 1 USD --reference X"+shipperKey, "999")
	w.run(t, 8, "earmark show --key carrier.key 1001", `There is "1001" with --payer 3`)
	w.run(t, 0, "earmark show --account 24 --payer 3 1001", "NOT for account 24")
	w.run(t, 2, "earmark release --key carrier.key --payer 3 1001", "only its payer or its arbiter")
	require.Equal(t, "1000", w.json(t, "earmark show --payer 3 1001")["earmark"].(map[string]any)["remaining"])

	w.run(t, 0, "earmark new --to 28 10 USD --reference 2002"+shipperKey)
	w.run(t, 0, "earmark release 2002"+shipperKey)
	w.shell(t, 0, "quayside earmark new --to 29 12 USD --reference '2002 @29'"+shipperKey)
	w.run(t, 2, "earmark release 2002"+shipperKey, `as "2002 @29"`) // which is not released already
	w.run(t, 0, "earmark release 2002 --to 28"+shipperKey, "Released already")
	w.shell(t, 0, "quayside earmark release '2002 @29'"+shipperKey)
}

func (w *world) forcedEarmarks(t *testing.T) {
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+w.public(t, "shipper"))
	w.run(t, 0, "earmark new --to 25 5 USD --reference März --for 90d --force"+shipperKey, "sha256:")
	w.run(t, 0, "earmark release März --force"+shipperKey, "5.00 USD released")
	w.wantGains(t, map[int]uint64{25: 500})
}

func (w *world) earmarkPlans(t *testing.T) {
	w.run(t, 0, "key add --full-rights "+w.run(t, 0, "key new bob.key")+shipperKey)
	w.run(t, 0, "earmark new --to 26 40 USD --arbiter 2 --reference PLAN-1 --propose a.plan"+shipperKey, "earmark 40.00 USD for account 26", "can release it alone")
	w.approve(t, "--key bob.key a.plan")
	w.run(t, 0, "submit a.plan"+shipperKey, "All of the plan has run")
	w.run(t, 0, "earmark release PLAN-1 15 USD --propose b.plan"+shipperKey, `release 15.00 USD of the earmark "PLAN-1" from account 3`, "to account 26")
	w.approve(t, "--key bob.key b.plan")
	w.run(t, 0, "submit b.plan"+shipperKey, "All of the plan has run")
	w.wantGains(t, map[int]uint64{26: 1500})

	seen, key := must(w.Earmark(w.ctx, house, "PLAN-1"))(t).Earmark, keyOf(house)
	propose := func(ops ...client.Op) {
		w.write(t, "c.plan", string(must(w.Propose(w.ctx, key, must(w.OwnKey(w.ctx, client.AddressOf(key)))(t), nil, ops...))(t).Bytes()))
	}
	propose(append(client.SplitEarmark(seen, 2000), client.Transfer(26, usd, 1), client.Earmark(26, usd, 700, "PLAN-2", client.EarmarkTerms{LastBlock: seen.LastBlock}))...)
	w.run(t, 0, "approve --key bob.key c.plan", "which pay 0.01 USD, and earmark 7.00 USD, and release to payees 20.00 USD, and return to payers 5.00 USD in all")
	require.Equal(t, []any{"0.01 USD", "7.00 USD earmarked", "20.00 USD released", "5.00 USD returned"}, w.json(t, "approve --key bob.key c.plan")["totals"])
	seen.Reference = "NOT-YET"
	propose(client.ReleaseEarmark(seen, 1))
	w.run(t, 2, "approve --key bob.key c.plan", "names what does not exist")
}

func (w *world) manyEarmarks(t *testing.T) {
	payer, made := w.signer(t, 31), 0
	terms := client.EarmarkTerms{LastBlock: must(w.Position(w.ctx))(t).Height + 1_000_000}
	for _, count := range []int{10, sized(1010, 100_010)} {
		var sent *client.Sent
		for ; made < count; made += 10 {
			var ops []client.Op
			for n := made; n < made+10; n++ {
				ops = append(ops, client.Earmark(30, usd, 1, fmt.Sprint("M", n), terms))
			}
			sent = must(payer.Send(w.ctx, ops...))(t)
		}
		must(sent.Outcome(w.ctx))(t)
		w.syncVerifiers(t)
		done := timed(t, fmt.Sprint("earmark list of ", count))
		listed := w.run(t, 0, "earmark list --account 30")
		done()
		require.Equal(t, count, strings.Count(listed, "0.01 USD set aside"))
		done = timed(t, fmt.Sprint("balance with ", count, " earmarks"))
		w.run(t, 0, "balance --account 31", w.FormatAmount(usd, uint64(count))+" held for earmarks")
		done()
	}
}

func TestLeavingGoesRoundAnOpenEarmark(t *testing.T) {
	t.Parallel()
	w := shippers(t)
	w.run(t, 0, "earmark new --to 1 900 USD --reference LOAD-7"+shipperKey)
	w.run(t, 0, "leave --from .quayside/faucet.key"+shipperKey, `900.00 USD is earmarked for account 1`, "and 900.00 USD is left in it")
}
