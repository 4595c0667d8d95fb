package model

import (
	"bytes"
	"encoding/hex"
	"go/build"
	"slices"
	"strings"
	"testing"
)

func TestItImportsOnlyTheStandardLibrary(t *testing.T) {
	p, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range p.Imports {
		if strings.Contains(path, ".") {
			t.Errorf("the model imports %s, and must share no code with what it checks", path)
		}
	}
}

func signed(body string) []byte {
	data, _ := hex.DecodeString(strings.ReplaceAll(body, " ", ""))
	return append(data, make([]byte, 64)...)
}

// The market is the example of docs/users/exchange.md.
func TestATradeWorkedByHand(t *testing.T) {
	x := New(Terms{Assets: 2, Room: Room{Orders: 100}, Markets: []Market{{Base: 1, Lot: 100, Tick: 1}}})
	x.Fund(x.Open([32]byte{}), 0, 5000)
	x.Fund(x.Open([32]byte{}), 1, 500)
	x.BeginBlock(1, 0)
	for _, step := range []struct{ body, want string }{
		{"01 00 12 00 01 e209 05", "ok"},                 // sell 5 at 1,250
		{"00 00 42 00 01 e209 01", "would_cross"},        // buy 1, post only
		{"00 01 02 00 01 e309 04", "insufficient_funds"}, // 4 at 1,251
		{"00 02 22 00 01 e309 03", "ok"},                 // 3 at 1,251, which trade at 1,250
		{"00 02 01 00 01 01", ""},                        // a used number
	} {
		x.Run(DecodeSingle(signed(step.body)), false, func(_ *Tx, r Result) {
			if got := strings.Join(r.Outcomes, ","); got != step.want {
				t.Errorf("%s gave %q, want %q", step.body, got, step.want)
			}
		})
	}
	buyer, seller := x.Account(0).Balances, x.Account(1).Balances
	if !slices.Equal(buyer, []Balance{{0, 1250, 0}, {1, 300, 0}}) || !slices.Equal(seller, []Balance{{1, 0, 200}, {0, 3750, 0}}) {
		t.Errorf("the buyer has %v and the seller %v", buyer, seller)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(signed("07 02 01 00 ac02 e209"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if txs := DecodeSingle(data).Txs; len(txs) > 0 && !bytes.Equal(txs[0].Body, data[:len(data)-64]) {
			t.Errorf("the body of %x is %x", data, txs[0].Body)
		}
		if frame := DecodeSequenced(data); frame.Txs != nil && len(frame.Txs) != frame.Count {
			t.Errorf("%x declares %d transactions and has %d", data, frame.Count, len(frame.Txs))
		}
	})
}
