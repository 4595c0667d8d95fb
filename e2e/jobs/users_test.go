package jobs

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewell/quayside/client"
)

func (w *world) carrier(t *testing.T) {
	timedRun := func(line string, wants ...string) {
		defer timed(t, line)()
		w.run(t, 0, line, wants...)
	}
	timedRun("key new new.key")
	w.run(t, 8, "balance --key new.key", "open one with a deposit")
	timedRun("deposit --key new.key --from .quayside/faucet.key 1 USD", fmt.Sprint("account ", w.accounts))
	timedRun(fmt.Sprintf("transfer --key 3.key --to %d 40 L0", w.accounts))
	w.run(t, 0, "order place --key 2.key buy 40 l0-usd --price 1,250.50")
	timedRun("order place --key new.key sell 40 L0-USD --price 1,250", "traded 40 L0 at 1,250.50 USD")
	w.syncVerifiers(t)
	timedRun("balance --key new.key", "50,021.00 USD")
	w.run(t, 5, "withdraw --key new.key 50,021.00 USD", "insufficient_fee", "a fee of 0.10 USD")
	w.run(t, 2, "withdraw --key new.key 1.250 USD", "ambiguous")
	timedRun("withdraw --key new.key 50,000 USD", "Withdrawal 0")
	timedRun("withdrawal 0", "50,000.00 USD")
}

func (w *world) accountant(t *testing.T) {
	id := w.json(t, "transfer --key 3.key --to 4 12.50 USD")["id"].(string)
	done := timed(t, "tx")
	w.run(t, 0, "tx "+strings.ToUpper(id), "transfer of 12.50 USD to account 4F: ok", "left until it is final")
	done()
	w.run(t, 8, "tx "+strings.Repeat("0", 64), "no such transaction is posted as of block")

	w.syncVerifiers(t)
	done = timed(t, "statement of the clearing house")
	w.run(t, 0, "statement --key 3.key --out statement.csv", "adds up")
	done()
	sum, closing, entries := new(big.Rat), "", 0
	cell := func(text string) *big.Rat {
		value, _ := new(big.Rat).SetString("0" + text)
		return value
	}
	for _, row := range must(csv.NewReader(strings.NewReader(w.read(t, "statement.csv"))).ReadAll())(t) {
		switch reason, asset := row[4], row[6]; {
		case asset != "USD":
		case reason == "opening balance":
			sum.Add(sum, cell(row[9]))
		case reason == "closing balance":
			closing = row[9]
		default:
			sum.Add(sum, cell(row[7])).Sub(sum, cell(row[8]))
			entries++
		}
	}
	w.sync(t)
	balance := big.NewRat(int64(w.balance(t, house)), 100).FloatString(2)
	if sum.FloatString(2) != balance || closing != balance || entries != payees()+1 {
		t.Errorf("%d entries add up to %s and close at %s; the balance is %s", entries, sum.FloatString(2), closing, balance)
	}
}

func (w *world) auditor(t *testing.T) {
	last := w.accounts - 1
	done := timed(t, "proof get")
	w.run(t, 0, fmt.Sprintf("proof get --account %d --out proof.json", last), "1,250.50 USD")
	done()
	// The auditor's folder has the genesis, and no address of any node.
	offline := &world{dir: t.TempDir()}
	genesis, proof := w.read(t, ".quayside/genesis.json"), w.read(t, "proof.json")
	offline.write(t, "genesis.json", genesis)
	offline.write(t, "proof.json", "\ufeff"+strings.ReplaceAll(proof, "\n", "\r\n"))
	offline.run(t, 0, "proof check proof.json --network "+filepath.Join(w.dir, ".quayside"), "1,250.50 USD")
	done = timed(t, "proof check")
	offline.run(t, 0, "proof check proof.json --genesis genesis.json", "1,250.50 USD")
	done()

	flip := func(pattern string) string {
		at := regexp.MustCompile(pattern).FindStringIndex(proof)[1]
		return proof[:at] + map[bool]string{true: "2", false: "1"}[proof[at] == '1'] + proof[at+1:]
	}
	for name, forged := range map[string]string{
		"another account":  strings.Replace(proof, fmt.Sprint(`"account": `, last), fmt.Sprint(`"account": `, last-1), 1),
		"an alias":         strings.Replace(proof, fmt.Sprint(`"account": `, last), fmt.Sprint(`"account": `, 1<<37+last), 1),
		"a stated balance": strings.Replace(proof, "{", `{"balance": 9,`, 1),
		"a cell":           flip(`"cell": "`), "a root": flip(`"root": "`), "a height": flip(`"sealed_at": `),
		"a header": flip(`"signed_header": ".{200}`), "a chain": flip(`"chain_id": "`),
	} {
		t.Log(name)
		offline.write(t, "forged.json", forged)
		offline.run(t, 9, "proof check forged.json --genesis genesis.json")
	}
	check(t, os.Remove(filepath.Join(w.dir, "proof.json")))
}

// manyKeys checks that a key finds the account that it opened, and no other, after years of adding keys.
func (w *world) manyKeys(t *testing.T) {
	var ops []client.Op
	for i := range 100 {
		ops = append(ops, client.AddKey(client.AddressOf(keyOf(-1-i)), true))
	}
	must(w.signer(t, maker).Do(w.ctx, ops...))(t)
	if own := must(w.OwnKey(w.ctx, client.AddressOf(keyOf(maker))))(t); own.Account != maker {
		t.Errorf("the maker's key opened account %d", own.Account)
	}
	if own, err := w.OwnKey(w.ctx, client.AddressOf(keyOf(-1))); !errors.Is(err, client.ErrNoAccount) {
		t.Errorf("an added key gave %v, %v", own, err)
	}
}
