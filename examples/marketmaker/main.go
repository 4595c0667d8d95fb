// Marketmaker quotes both sides of every market around -price, and then around
// its own last fill there, from a key that can only trade. If the chain has a relay, it
// also keeps between the best prices of the provisional book. It moves its quotes
// with replace, so one that has just been filled is not offered again unawares. It prints
// its fills, first provisional and then posted, and cancels everything when it stops.
// If it dies or hangs, its dead man's switch ends the quotes.
//
//	marketmaker -key trader.key -account 1 -for 10s
package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

var (
	network  = flag.String("network", ".quayside", "the cluster's network.toml, or its folder")
	keyFile  = flag.String("key", "trader.key", "the trading key")
	account  = numberFlag("account", 0, client.ParseAccount, "the account that the key was added to")
	start    = numberFlag("price", 2500, decimal, "the price to start from, in ticks")
	levels   = numberFlag("levels", 5, decimal, "quotes on each side")
	every    = flag.Duration("every", 200*time.Millisecond, "how often to replace the quotes")
	timeout  = flag.Duration("timeout", 30*time.Second, "how long the quotes may outlive their last round")
	duration = flag.Duration("for", time.Hour, "how long to run")
)

// decimal reads 010 as 10, where flag.Uint64 would read 8.
func decimal(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

func numberFlag(name string, value uint64, parse func(string) (uint64, error), usage string) *uint64 {
	flag.Func(name, fmt.Sprintf("%s (default %d)", usage, value), func(text string) (err error) {
		value, err = parse(text)
		return err
	})
	return &value
}

type maker struct {
	*client.Client
	signer *client.Signer
	last   []atomic.Uint64                                       // the price to quote around, in each market
	open   atomic.Pointer[map[client.OrderName]client.OpenOrder] // as posted
	height atomic.Uint64                                         // of the ledger, by a verifier
	life   uint64                                                // -timeout, in blocks
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	signal.Ignore(syscall.SIGPIPE) // a closed pipe must not end it with its quotes in the book
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, release := signal.NotifyContext(context.Background(), signals...)
	defer release()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c, err := client.Open(*network)
	if err != nil {
		return err
	}
	defer c.Close()
	key, err := client.ReadKey(*keyFile)
	if err != nil {
		return err
	}
	m := &maker{Client: c, last: make([]atomic.Uint64, len(c.Genesis().Markets))}
	for market := range m.last {
		m.last[market].Store(*start)
	}
	if m.life, err = c.BlocksIn(*timeout); err != nil {
		return err
	}
	now, err := c.Position(ctx)
	if err != nil {
		return err
	}
	m.height.Store(now.Height)
	if m.signer, err = findSigner(ctx, c, key); err != nil {
		return err
	}
	m.open.Store(new(map[client.OrderName]client.OpenOrder))

	time.AfterFunc(*duration, stop)
	group, trading := errgroup.WithContext(ctx)
	group.Go(func() error { return m.quote(trading) })
	group.Go(func() error { return m.watchProvisional(trading) })
	group.Go(func() error { return m.watchPosted(trading) })
	group.Go(func() error { return m.watchBooks(trading) })
	if err = group.Wait(); ctx.Err() != nil {
		err = nil
	}

	leaving, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	if _, failed := m.signer.CancelEverything(leaving, client.AllMarkets); failed != nil || err != nil {
		return errors.Join(err, failed)
	}
	fmt.Println("all orders are cancelled")
	_, err = m.signer.Do(leaving, client.CancelAfter(0))
	return err
}

// findSigner allows for a key that was just added, or revoked and added again.
// A verifier can be three blocks or two seconds behind, and not say so.
func findSigner(ctx context.Context, c *client.Client, key ed25519.PrivateKey) (*client.Signer, error) {
	for tries := 1; ; tries++ {
		signer, err := trySigner(ctx, c, key)
		refused, _ := errors.AsType[*client.RefusalError](err)
		revoked := refused != nil && refused.Refusal.GetCode() == api.Refusal_REVOKED_KEY
		if !revoked && !errors.Is(err, client.ErrNoAccount) || tries > 5 {
			return signer, err
		}
		time.Sleep(max(c.Genesis().BlockTime(), time.Second/2))
	}
}

// trySigner returns a signer that the sequencers have accepted a transaction from.
func trySigner(ctx context.Context, c *client.Client, key ed25519.PrivateKey) (*client.Signer, error) {
	entry, err := c.KeyIn(ctx, client.AddressOf(key), *account)
	if err != nil {
		return nil, err
	}
	signer, err := c.SignerFor(ctx, key, entry)
	if err != nil {
		return nil, err
	}
	sent, err := signer.Send(ctx, client.Nothing())
	if err != nil {
		return nil, err
	}
	return signer, sent.Accepted(ctx)
}

func (m *maker) quote(ctx context.Context) error {
	for tick := time.Tick(*every); ctx.Err() == nil; {
		if _, err := m.signer.Send(ctx, client.CancelAfter(m.height.Load()+m.life)); err != nil {
			return err
		}
		for market := range m.last {
			middle := m.last[market].Load()
			var ops []client.Op
			for away := uint64(1); away <= min(*levels, middle-1); away++ {
				ops = append(ops,
					m.offer(client.Order{Market: uint16(market), ID: uint32(2*away - 1), Side: client.Buy, Price: middle - away}),
					m.offer(client.Order{Market: uint16(market), ID: uint32(2 * away), Side: client.Sell, Price: middle + away}))
			}
			for some := range slices.Chunk(ops, client.MaxOps) {
				if _, err := m.signer.Send(ctx, some...); err != nil {
					return err
				}
			}
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
	return nil
}

// offer moves a quote of one lot, or places it if it is not open. What the maker knows may be a block old, which
// is safe: a replacement of an order that has gone does nothing, and so does a second order with the same id.
func (m *maker) offer(quote client.Order) client.Op {
	old, isOpen := (*m.open.Load())[client.OrderName{Market: quote.Market, ID: quote.ID}]
	quote.Lots, quote.TimeInForce = old.Filled+1, client.PostOnly
	if isOpen {
		return client.Replace(quote)
	}
	return client.Place(quote)
}

// watchProvisional moves the quotes on the first news of a fill, which may yet be withdrawn.
func (m *maker) watchProvisional(ctx context.Context) error {
	for update, err := range m.WatchProvisional(ctx, []uint64{*account}, nil) {
		if err != nil {
			return err
		}
		for _, tx := range update.Transactions {
			for _, fill := range tx.Fills {
				if tx.Account != *account && fill.MakerAccount != *account {
					continue // the feed sends whole transactions
				}
				m.follow(fill.Market, fill.Price)
				m.print("provisional", fill.Market, fill.Lots, fill.Price)
			}
		}
	}
	return nil
}

// follow quotes around a fill's price from now on. The account may also trade in markets that this program does not quote.
func (m *maker) follow(market uint32, price uint64) {
	if int(market) < len(m.last) {
		m.last[market].Store(price)
	}
}

// watchBooks follows a market that moves past the quotes, which would otherwise be refused for crossing it.
func (m *maker) watchBooks(ctx context.Context) error {
	middles := map[string]*atomic.Uint64{}
	for market := range m.last {
		middles[fmt.Sprintf("provisional/best/%d/instant", market)] = &m.last[market]
	}
	for update, err := range m.Live(slices.Collect(maps.Keys(middles))...).Updates(ctx) {
		switch {
		case errors.Is(err, client.ErrNoRelay):
			return nil
		case err != nil:
			return err
		case update.Book == nil:
			continue
		}
		middle, bids, asks := middles[update.Channel], update.Book.Bids, update.Book.Asks
		if len(bids) > 0 && bids[0].Price > middle.Load() {
			middle.Store(bids[0].Price)
		} else if len(asks) > 0 && asks[0].Price < middle.Load() {
			middle.Store(asks[0].Price)
		}
	}
	return nil
}

// watchPosted is the feed to keep books by: it has each change of an order once, whichever nodes fail.
func (m *maker) watchPosted(ctx context.Context) error {
	for open, err := range m.FollowOrders(ctx, *account) {
		if err != nil {
			return err
		}
		m.open.Store(new(maps.Clone(open.Orders)))
		m.height.Store(open.Height)
		for _, event := range open.Events {
			if event.Kind == "filled" {
				m.print("posted", event.Market, event.Lots, event.Price)
			}
		}
	}
	return nil
}

func (m *maker) print(state string, market uint32, lots, price uint64) {
	fmt.Printf("%-11s fill of %s at %s\n", state, m.FormatLots(uint16(market), lots), m.FormatPrice(uint16(market), price))
}
