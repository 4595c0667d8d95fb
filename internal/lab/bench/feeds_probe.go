package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	probeEvery = 20 * time.Millisecond
	// probePrice is below the load's bids, so that nothing trades with a probe.
	probePrice = 1
)

// probe times orders from when they are due at one Go client, which sends them on its socket, to when they are in another's book. Each takes
// the place of the last, with one lot more, so the size of their level says which have come.
func (r *feedsRun) probe(ctx context.Context, signer *client.Signer) error {
	described := *r.cluster.Network
	described.Relays = described.Relays[:1]
	watcher, err := client.New(&described)
	if err != nil {
		return err
	}
	defer watcher.Close()
	ctx, cancel := context.WithTimeout(ctx, r.Duration+load.Grace)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var due []time.Time
	var waits, receipts []time.Duration
	trading, leave := context.WithCancel(ctx)
	defer leave()
	if err := goLive(trading, group, signer); err != nil {
		return err
	}
	group.Go(func() error {
		defer leave()
		for update, err := range watcher.Live("provisional/book/0/500/instant").Updates(ctx) {
			if err != nil {
				return fmt.Errorf("only %d of %d orders reached the provisional book: %w", len(waits), len(due), err)
			}
			if update.Book == nil {
				continue
			}
			if due == nil {
				due = r.probeTimes()
				receipts = make([]time.Duration, len(due))
				group.Go(func() error { return sendProbes(ctx, group, signer, due, receipts) })
			}
			for len(waits) < min(len(due), probesIn(update.Book)) {
				waits = append(waits, time.Since(due[len(waits)]))
			}
			if len(waits) == len(due) {
				break
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	r.result.OrderToBookP50Ms, r.result.OrderToBookP99Ms = medianAndP99(waits)
	r.result.OrderToReceiptP50Ms, r.result.OrderToReceiptP99Ms = medianAndP99(receipts)
	return nil
}

func medianAndP99(waits []time.Duration) (medianMs, p99Ms float64) {
	slices.Sort(waits)
	return inMillis(waits[len(waits)/2]), inMillis(waits[len(waits)*99/100])
}

// goLive returns once the signer has a socket, which it keeps until ctx ends.
func goLive(ctx context.Context, group *errgroup.Group, signer *client.Signer) error {
	greeted := make(chan error, 1)
	group.Go(func() error {
		for update, err := range signer.Live().Updates(ctx) {
			if err != nil || update.Account != nil {
				select {
				case greeted <- err:
				default:
				}
			}
		}
		return nil
	})
	return <-greeted
}

// probeTimes are uneven, so that they keep step with nothing in the cluster.
func (r *feedsRun) probeTimes() (due []time.Time) {
	random, now := rand.New(rand.NewPCG(r.Seed, 0)), time.Now()
	for at := time.Duration(0); at < r.Duration; at += probeEvery {
		due = append(due, now.Add(at+time.Duration(random.Int64N(int64(probeEvery)))))
	}
	return due
}

func probesIn(book *client.Book) int {
	if last := len(book.Bids) - 1; last >= 0 && book.Bids[last].Price == probePrice {
		return int(book.Bids[last].Lots)
	}
	return 0
}

func sendProbes(ctx context.Context, group *errgroup.Group, signer *client.Signer, due []time.Time, receipts []time.Duration) error {
	for i := 0; i < len(due) && clock.Sleep(ctx, time.Until(due[i])); i++ {
		order, send := client.Order{ID: 1, Side: client.Buy, Price: probePrice, Lots: uint64(i + 1), TimeInForce: client.PostOnly}, client.Replace
		if i == 0 {
			send = client.Place
		}
		sent, err := signer.Send(ctx, send(order))
		if err != nil {
			return err
		}
		group.Go(func() error {
			defer func() { receipts[i] = time.Since(due[i]) }()
			return sent.Accepted(ctx)
		})
	}
	return nil
}
