package jobs

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// valve holds up what passes through it while it is locked.
type valve struct{ sync.Mutex }

func (v *valve) Write(p []byte) (int, error) {
	v.Lock()
	defer v.Unlock()
	return len(p), nil
}

// before returns an address that leads to another, whose answers pass through the valve.
func (v *valve) before(t *testing.T, address string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	context.AfterFunc(t.Context(), func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() {
			defer far.Close()
			_, _ = io.Copy(far, near)
		}()
		_, _ = io.Copy(near, io.TeeReader(far, v))
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go relay(near)
		}
	}()
	return listener.Addr().String()
}

func TestALaggingVerifierIsNotBelievedThatNothingWasPaid(t *testing.T) {
	t.Parallel()
	var blocks valve
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) {
		o.Via = func(from, to, address string) string {
			if strings.HasPrefix(from, "verifier") && strings.HasPrefix(to, "ledger") {
				return blocks.before(t, address)
			}
			return address
		}
	})
	second := client.AddressOf(keyOf(taker)).String()
	w.run(t, 0, "key add --key 1.key --full-rights "+second)
	w.write(t, "saved.csv", "account,amount,asset,reference\n5,1,USD,4201\n")
	payer := w.signer(t, maker)
	must(payer.Do(w.ctx, client.Pay(house, usd, 1, "first")))(t) // so that it has learnt the rules

	blocks.Lock()
	reopen := sync.OnceFunc(blocks.Unlock)
	defer reopen()
	sent := must(payer.Send(w.ctx, client.Pay(firstPayee, usd, 100, "INV-1"), client.Pay(firstPayee, usd, 100, "004201"),
		client.Withdraw(client.AddressOf(keyOf(maker)), usd, 100)))(t)
	check(t, sent.Posted(w.ctx))
	commands := map[string]int{ // and how each ends once it knows
		"transfer --key 2.key --account 1 --to 5 1 USD --reference inv-1": 2,
		"pay --key 2.key --account 1 saved.csv":                           0,
		"tx " + sent.ID:                                                   0,
		"withdrawal 0":                                                    0,
	}
	for _, line := range slices.Sorted(maps.Keys(commands)) { // pay would wait for what transfer had sent
		w.run(t, 1, line+" --timeout 2s")
	}

	reopen()
	for line, code := range commands {
		w.run(t, code, line)
	}
	w.sync(t)
	w.wantBalance(t, firstPayee, riches+200)
}
