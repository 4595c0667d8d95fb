package e2e

import (
	"errors"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// Two programs hold one key, and ask for the very same thing under the same number.
func TestTwinsAreBothPaid(t *testing.T) {
	e := start(t, devnet.Options{})
	payer, payee := e.join("payer", usd, 10_000), e.join("payee", lax, 1)
	other, err := client.New(e.cluster.Network)
	e.check(err)
	defer other.Close()
	twin, err := other.Signer(e.ctx, keyOf("payer"))
	e.check(err)
	clients, signers := []*client.Client{e.Client, other}, []*client.Signer{payer, twin}
	both := func(do func(i int) error) {
		t.Helper()
		var group errgroup.Group
		group.Go(func() error { return do(0) })
		group.Go(func() error { return do(1) })
		e.check(group.Wait())
		_, err := payee.Do(e.ctx, client.Transfer(payee.Account, lax, 1)) // so that reads have seen it all
		e.check(err)
	}
	pay := client.Transfer(payee.Account, usd, 1)

	both(func(i int) error {
		for range 5 {
			if _, err := signers[i].Do(e.ctx, pay); err != nil {
				return err
			}
		}
		return nil
	})
	e.wantBalance(payee.Account, usd, 10)

	both(func(i int) error { return clients[i].Deposit(e.ctx, e.cluster.Faucet, payee.Account, usd, 100) })
	e.wantBalance(payee.Account, usd, 210)

	entry, err := e.OwnKey(e.ctx, client.AddressOf(keyOf("payer")))
	e.check(err)
	for _, node := range e.cluster.Of("sequencer") { // with no sequencer, the first waits in the inbox while the second is signed
		node.Kill()
	}
	var forced [2]*client.Sent
	for i, c := range clients {
		forced[i], err = c.Force(e.ctx, e.cluster.Faucet, keyOf("payer"), entry, pay)
		e.check(err)
	}
	_, err = forced[0].Outcome(e.ctx)
	e.check(err)
	want := uint64(212)
	if _, err = forced[1].Outcome(e.ctx); forced[0].ID == forced[1].ID {
		if want--; !errors.Is(err, client.ErrOvertaken) {
			t.Errorf("the second of two forced twins got %v", err)
		}
	} else {
		e.check(err)
	}
	read, err := other.Account(e.ctx, payee.Account)
	e.check(err)
	if read.Balances[0].Available != want {
		t.Errorf("the payee has %v, want %d of asset 0", read.Balances, want)
	}
}
