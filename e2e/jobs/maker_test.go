package jobs

import (
	"context"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func quotes(middle uint64) (orders []client.Order) {
	for away := range uint64(client.MaxQuotes / 2) {
		orders = append(orders,
			client.Order{Side: client.Buy, Price: middle - 1 - away, Lots: 100, TimeInForce: client.PostOnly},
			client.Order{Side: client.Sell, Price: middle + 1 + away, Lots: 100, TimeInForce: client.PostOnly})
	}
	return orders
}

// pull reads a feed one message at a time.
func pull[T any](t *testing.T, feed iter.Seq2[T, error]) func() T {
	next, stop := iter.Pull2(feed)
	t.Cleanup(stop)
	return func() T {
		t.Helper()
		message, err, _ := next()
		check(t, err)
		return message
	}
}

func lift(market uint16, lots uint64) client.Op {
	return client.Place(client.Order{Market: market, Side: client.Buy, Price: 9000, Lots: lots, TimeInForce: client.ImmediateOrCancel})
}

func (w *world) marketMaker(t *testing.T) {
	public := w.run(t, 0, "key new trader.key")
	w.run(t, 0, "key add --no-limit --key 1.key "+public, "--account 1")
	w.run(t, 5, "withdraw --key trader.key --account 1 1 USD", "can only trade")
	since := w.now(t)
	key := must(client.ReadKey(filepath.Join(w.dir, "trader.key")))(t)
	signer := must(w.SignerFor(w.ctx, key, must(w.KeyIn(w.ctx, client.AddressOf(key), maker))(t)))(t)
	defer signer.Close()
	book := pull(t, w.FollowBook(w.ctx, 1))
	book()

	rounds, each := sized(4, 50), len(quotes(0))
	done := timed(t, fmt.Sprintf("%d times replacing %d quotes, until posted", rounds, markets*each))
	var sent []*client.Sent
	for round := range uint64(rounds) {
		for market := range uint16(markets) {
			sent = append(sent, must(signer.ReplaceQuotes(w.ctx, market, quotes(2000+round)...))(t))
		}
	}
	check(t, sent[len(sent)-1].Posted(w.ctx))
	done()
	for _, s := range sent {
		check(t, client.Failure(must(s.Outcome(w.ctx))(t)))
	}
	if open := len(must(w.Orders(w.ctx, maker))(t).Orders); open != markets*each {
		t.Errorf("%d orders are open, want %d", open, markets*each)
	}

	likely := w.takeAndSeeProvisionally(t, 20)
	var posted []string
	for next := pull(t, w.WatchTrades(w.ctx, since, client.Filter{Account: new(uint64(maker))})); len(posted) < len(likely); {
		for _, trade := range next().Trades {
			posted = append(posted, fmt.Sprint(trade.Lots, "@", trade.Price))
		}
	}
	if !slices.Equal(posted, likely) {
		t.Errorf("posted fills %v, provisional %v", posted, likely)
	}
	w.wantSameBook(t, book, 1)

	done = timed(t, fmt.Sprintf("order cancel-all of %d", markets*each))
	w.run(t, 0, "order cancel-all --key trader.key --account 1")
	done()
	w.wantSameBook(t, book, 1)
	if open := len(must(w.Orders(w.ctx, maker))(t).Orders); open != 0 {
		t.Errorf("%d orders are still open", open)
	}
	w.changeKeys(t, "key revoke --key 1.key "+public)
	w.run(t, 0, "key list --account 1", public+"  revoked")
	if output := w.run(t, 8, "order cancel-all --key trader.key --account 1"); !strings.Contains(output, "revoked") {
		t.Error(output)
	}
}

func (w *world) takeAndSeeProvisionally(t *testing.T, times int) (fills []string) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	next, buyer := pull(t, w.WatchProvisional(ctx, []uint64{maker}, nil)), w.signer(t, taker)
	if next().Reset_ == nil {
		t.Error("the provisional feed did not start with a reset")
	}
	var waits []time.Duration
	for len(waits) < times {
		began, had := time.Now(), len(fills)
		sent := must(buyer.Send(w.ctx, lift(1, 10)))(t)
		for len(fills) == had {
			update := next()
			for _, tx := range update.Transactions {
				if tx.Account == taker && tx.Sequence == buyer.Next()-1 {
					fills, waits = append(fills, fmt.Sprint(tx.Fills[0].Lots, "@", tx.Fills[0].Price)), append(waits, time.Since(began))
				}
			}
			if update.Reset_ != nil && len(fills) == had { // as after a late chunk; the feed then leaves out what is posted
				trade := must(sent.Outcome(w.ctx))(t).Operations[0].Trades[0]
				fills = append(fills, fmt.Sprint(trade.Lots, "@", trade.Price))
			}
		}
	}
	slices.Sort(waits)
	t.Logf("TIME from the taker's Send to a provisional fill: median %v, worst %v", waits[times/2], waits[times-1])
	return fills
}

// wantSameBook compares a followed book with a fresh read. Nothing may be trading.
func (w *world) wantSameBook(t *testing.T, next func() *client.Book, market uint16) {
	t.Helper()
	w.sync(t)
	read := must(w.Book(w.ctx, market, 1000))(t)
	book := next()
	for book.Next < read.Position.Transactions {
		book = next()
	}
	same := func(a client.Level, b *api.Level) bool { return a.Price == b.Price && a.Lots == b.Lots }
	if !slices.EqualFunc(book.Bids, read.Bids, same) || !slices.EqualFunc(book.Asks, read.Asks, same) {
		t.Errorf("the followed book is %v, and the read one %v", book, read)
	}
}
