package jobs

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

// sharedKey runs equal commands at once, each of which must move its own money.
func (w *world) sharedKey(t *testing.T) {
	w.sync(t)
	before, address := w.balance(t, carrier), client.AddressOf(keyOf(carrier))
	other := must(client.New(w.cluster.Network))(t)
	defer other.Close()
	var all sync.WaitGroup
	for range 4 {
		all.Go(func() { w.run(t, 0, "transfer --key 2.key --to 4 1 USD") })
		all.Go(func() { w.run(t, 0, "send --key .quayside/faucet.key --to "+address.Checksummed()+" 1 USD") })
	}
	all.Wait()
	// Programs take no lock, so here one loses each race and must sign again.
	for i, c := range []*client.Client{w.Client, other} {
		signer := must(c.Signer(w.ctx, keyOf(taker)))(t)
		all.Go(func() {
			defer signer.Close()
			if _, err := signer.Do(w.ctx, client.Transfer(carrier, usd, uint64(1+i))); err != nil {
				t.Error(err)
			}
			if err := c.LedgerSend(w.ctx, w.cluster.Faucet, address, usd, uint64(1+i)); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	w.sync(t)
	w.wantBalance(t, carrier, before+403)
	w.run(t, 0, "balance --key 4.key --ledger", "4.03 USD")
}

// frozenNodes trades while each verifier and sequencer in turn is frozen, and one is killed.
// The feeds must give every trade once.
func (w *world) frozenNodes(t *testing.T) {
	seller, buyer := w.signer(t, maker), w.signer(t, taker)
	check(t, must(seller.ReplaceQuotes(w.ctx, 2, quotes(2000)...))(t).Posted(w.ctx))
	trades, book := pull(t, w.WatchTrades(w.ctx, w.now(t), client.Filter{})), pull(t, w.FollowBook(w.ctx, 2))
	book()
	var made, seen []uint64
	trade := func() {
		made = append(made, must(buyer.Do(w.ctx, lift(2, 1)))(t).Number)
		for len(seen) < len(made) {
			for _, trade := range trades().Trades {
				seen = append(seen, trade.Transaction)
			}
		}
		w.wantSameBook(t, book, 2)
	}
	trade()
	verifiers := w.cluster.Of(deploy.Verifier)
	for _, node := range slices.Concat(verifiers, w.cluster.Of(deploy.Sequencer)) {
		node.Pause()
		done := timed(t, "transfer with "+node.Name+" frozen")
		w.run(t, 0, "transfer --key 3.key --to 4 1 USD")
		done()
		trade()
		node.Resume()
		check(t, w.cluster.WaitReady(w.ctx))
	}
	for _, node := range verifiers {
		node.Kill()
		trade()
		check(t, node.Start())
		check(t, w.cluster.WaitReady(w.ctx))
	}
	if !slices.Equal(seen, made) {
		t.Errorf("the feed gave %v, and the trades were %v", seen, made)
	}
}

func (w *world) noSequencers(t *testing.T) {
	w.run(t, 0, "send --key .quayside/faucet.key --to "+client.AddressOf(keyOf(taker)).Checksummed()+" 1 USD")
	for _, node := range w.cluster.Of(deploy.Sequencer) {
		node.Kill()
	}
	w.run(t, 3, "withdraw --key 2.key 7 USD --timeout 3s", "not taken")
	defer timed(t, "withdraw --force")()
	w.run(t, 0, "withdraw --key 2.key 7 USD --force --tip 0.25", "of 7.00 USD, is posted")
	w.run(t, 0, "balance --key 2.key --ledger", " 0.55 USD") // less the tip and two fees of 0.10

	// What waits in the inbox counts: a repeat waits for it, and another command takes the next number at once.
	before := w.balance(t, carrier)
	w.interrupt(t, 4, "transfer --key 2.key --to 4 3 USD --force", "The ledger has")
	w.run(t, 4, "transfer --key 2.key --to 4 3 USD --force", "this command sent nothing") // it may be another program's
	w.run(t, 0, "balance --key 2.key --ledger", " 0.35 USD")
	w.run(t, 0, "send --key .quayside/faucet.key --to "+client.AddressOf(keyOf(taker)).Checksummed()+" 1 USD")
	w.interrupt(t, 4, "transfer --key 2.key --to 4 5 USD --force", "The ledger has")
	w.run(t, 0, "transfer --key 2.key --to 4 7 USD --force")
	w.run(t, 0, "balance --key 2.key --ledger", " 0.95 USD")
	require.Eventually(t, func() bool { return w.balance(t, carrier) == before+1500 }, time.Minute, 50*time.Millisecond)
}
