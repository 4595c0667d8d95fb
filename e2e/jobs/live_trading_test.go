package jobs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// liveChain has long blocks, since sequencers whose last one is two block times old tell nothing.
func liveChain(t *testing.T, sequencers, relays int) *world {
	return chainWith(t, exchange.Edition, 10, func(o *devnet.Options) { o.Sequencers, o.Relays, o.Genesis.BlockMillis = sequencers, relays, 1000 })
}

// relayOfTrader returns the one that has been sent transactions, if any.
func (w *world) relayOfTrader(t *testing.T) *devnet.Node {
	for i, relay := range w.cluster.Of(deploy.Relay) {
		response, err := http.Get(call.URL(w.cluster.Relays[i]) + "/metrics")
		check(t, err)
		metrics := must(io.ReadAll(response.Body))(t)
		check(t, response.Body.Close())
		if strings.Contains(string(metrics), "quayside_relay_traders 1") {
			return relay
		}
	}
	return nil
}

// tape is what a seller has been told of its account.
type tape struct {
	next    func() (*client.LiveUpdate, error, bool)
	account *client.LiveAccount
	prices  []uint64 // of its fills
	reasons []string // of its snapshots
	height  uint64
}

func (p *tape) until(t *testing.T, done func() bool) {
	t.Helper()
	for p.account == nil || !done() {
		update, err, _ := p.next()
		check(t, err)
		if p.height = max(p.height, update.Height); update.Account != nil {
			p.account = update.Account
		}
		if update.Type == "snapshot" {
			p.reasons = append(p.reasons, update.Reason)
		}
		for _, e := range update.Events {
			if e.Kind == "filled" {
				p.prices = append(p.prices, e.Price)
			}
		}
	}
}

func TestAMakerIsToldEachFillOnceWhileItsRelayAndTheSequencersFail(t *testing.T) {
	t.Parallel()
	w := liveChain(t, 3, 2)
	seller, buyer, p := w.signer(t, carrier), w.signer(t, taker), new(tape)
	next, stop := iter.Pull2(seller.Live().Updates(w.ctx))
	defer stop()
	p.next = next
	p.until(t, func() bool { return true })
	var sold []uint64
	var earned uint64
	sell := func() {
		price := uint64(2000 + len(sold))
		check(t, must(seller.Send(w.ctx, client.Place(client.Order{ID: 1, Side: client.Sell, Price: price, Lots: 1})))(t).Accepted(w.ctx))
		check(t, must(buyer.Send(w.ctx, client.Place(client.Order{ID: 1, Side: client.Buy, Price: price, Lots: 1})))(t).Accepted(w.ctx))
		sold, earned = append(sold, price), earned+price
	}
	catchUp := func() {
		p.until(t, func() bool { return p.account.Balances[usd].GetAvailable() == earned })
		require.Equal(t, []uint64{uint64(500 - len(sold)), 0}, []uint64{p.account.Balances[lax].Available, p.account.Balances[lax].Held})
		require.Empty(t, p.account.Orders)
	}
	relay := func() (found *devnet.Node) {
		for ; found == nil; found = w.relayOfTrader(t) {
			sell()
			catchUp()
		}
		return found
	}
	leader := func() *devnet.Node { return must(chaos.Leader(w.ctx, w.cluster))(t) }
	follower := func() *devnet.Node {
		leading := leader()
		return slices.DeleteFunc(w.cluster.Of(deploy.Sequencer), func(n *devnet.Node) bool { return n == leading })[len(sold)%2]
	}
	for _, victim := range []func() *devnet.Node{relay, leader, follower} {
		// A starved chain can rightly reset the channel, and the round is then no test of resuming.
		for reset := true; reset; reset = slices.Contains(p.reasons, "reset") {
			node := victim()
			p.prices, p.reasons = slices.Clone(sold), nil
			sell()
			node.Kill()
			sell()
			sell()
			catchUp()
			check(t, errors.Join(node.Start(), node.WaitReady(w.ctx)))
		}
		require.Equal(t, sold, p.prices)
	}

	must(w.signer(t, maker).Do(w.ctx, client.Transfer(carrier, usd, 5)))(t)
	earned += 5
	catchUp()
	relay().Pause()
	sent := must(seller.Send(w.ctx, client.CancelAll(0)))(t)
	check(t, sent.Accepted(w.ctx))
}

func TestAnOutageResetsAnAccountToWhatIsTrue(t *testing.T) {
	t.Parallel()
	w := liveChain(t, 1, 1)
	seller, p := w.signer(t, carrier), new(tape)
	next, stop := iter.Pull2(seller.Live().Updates(w.ctx))
	defer stop()
	p.next = next
	must(seller.Do(w.ctx, client.Place(client.Order{ID: 1, Side: client.Sell, Price: 2000, Lots: 7})))(t)
	p.until(t, func() bool { return len(p.account.Orders) == 1 })
	sequencer := w.cluster.Of(deploy.Sequencer)[0]
	sequencer.Kill()
	killed := must(w.Position(w.ctx))(t).Height
	p.until(t, func() bool { return p.height > killed+4 })
	p.account, p.reasons = nil, nil
	check(t, sequencer.Start())
	p.until(t, func() bool { return true })
	require.Equal(t, []string{"reset"}, p.reasons)
	require.Equal(t, map[client.OrderName]client.OpenOrder{{ID: 1}: {Side: client.Sell, Price: 2000, Lots: 7}}, p.account.Orders)
	require.EqualValues(t, 7, p.account.Balances[lax].Held)
}

func TestAReceiptOnTheSocketHasItsOutcomeAndFills(t *testing.T) {
	t.Parallel()
	w := liveChain(t, 1, 1)
	must(w.signer(t, carrier).Do(w.ctx, client.Place(client.Order{ID: 1, Side: client.Sell, Price: 2000, Lots: 500})))(t)
	buyer := w.signer(t, taker)
	for update, err := range buyer.Live().Updates(w.ctx) {
		if check(t, err); update.Account == nil {
			continue
		}
		foreseen, err := must(buyer.Send(w.ctx, client.Place(client.Order{ID: 1, Side: client.Buy, Price: 2100, Lots: 1})))(t).Foreseen(w.ctx)
		if errors.Is(err, client.ErrUnforeseen) {
			continue
		}
		check(t, err)
		require.Equal(t, []any{"ok", uint64(2000), uint64(carrier)}, []any{foreseen.Outcomes[0], foreseen.Fills[0].Price, foreseen.Fills[0].MakerAccount})
		require.NotNil(t, w.relayOfTrader(t))
		return
	}
}

func TestTheLiveMakerQuotesAndHedges(t *testing.T) {
	t.Parallel()
	const rtm = lax + 1
	w := chainWith(t, exchange.Edition, 10, func(o *devnet.Options) {
		accounts := slices.Collect(o.Accounts)
		accounts[maker].Holdings = append(accounts[maker].Holdings, exchange.Holding{Asset: lax, Amount: 10}, exchange.Holding{Asset: rtm, Amount: 10})
		o.Relays, o.Genesis.BlockMillis, o.Accounts = 1, 1000, slices.Values(accounts)
	})
	must(w.signer(t, taker).Do(w.ctx, client.Place(client.Order{Market: 1, ID: 1, Side: client.Buy, Price: 2600, Lots: 10})))(t)
	cmd := exec.CommandContext(w.ctx, filepath.Join(programs, "livemaker"), "-key", fmt.Sprint(maker, ".key"))
	cmd.Dir = w.dir
	output := bufio.NewReader(must(cmd.StdoutPipe())(t))
	check(t, cmd.Start())
	seller, sold := w.signer(t, carrier), 0
	for book, err := range w.FollowProvisionalBook(w.ctx, 0) {
		if check(t, err); len(book.Bids) == 0 || book.Stale {
			continue
		} else if sold == 2 { // it quotes again only once it has hedged
			break
		}
		_, err := seller.Do(w.ctx, client.Place(client.Order{Side: client.Sell, Price: 2499, Lots: 1, TimeInForce: client.ImmediateOrCancel}))
		if err == nil {
			sold++
		}
	}
	for must(w.Book(w.ctx, 1, 1))(t).Bids[0].Lots > 8 {
		w.sync(t)
	}
	check(t, cmd.Process.Signal(syscall.SIGTERM))
	printed := string(must(io.ReadAll(output))(t))
	check(t, cmd.Wait())
	w.sync(t)
	require.Empty(t, must(w.Orders(w.ctx, maker))(t).Orders)
	balances := must(w.Account(w.ctx, maker))(t).Balances
	require.Equal(t, []uint64{riches + 2*(2600-2499), 12, 8}, []uint64{balances[usd].Available, balances[lax].Available, balances[rtm].Available}, printed)
}
