// Livemaker quotes one lot on each side of -market around -price, and hedges each fill in -hedge, all on one WebSocket.
//
// It hedges its balances, and not its fills: whatever it has gained of one market's asset, it sells of the other's. So it
// needs no special case for a reset. If it dies or hangs, its dead man's switch ends the quotes.
//
//	livemaker -key trader.key -market LAX-USD -hedge RTM-USD -price 2500
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

var (
	network = flag.String("network", ".quayside", "the cluster's network.toml, or its folder")
	keyFile = flag.String("key", "trader.key", "the account's own key")
	quoted  = flag.String("market", "LAX-USD", "the market to quote")
	hedged  = flag.String("hedge", "RTM-USD", "the market to hedge in")
	price   = flag.Uint64("price", 2500, "the price to quote around, in ticks")
	timeout = flag.Duration("timeout", time.Minute, "how long the quotes may outlive the program")
)

const bidID, askID, hedgeID = 1, 2, 3

type maker struct {
	*client.Client
	signer        *client.Signer
	market, hedge uint16
	life          uint64 // -timeout, in blocks

	account *client.LiveAccount // nil while it is not current
	best    *client.Book        // of the hedging market, likewise
	flat    *int64              // the position at the start
	armed   uint64              // the block from which the switch was last set
	// sent has the orders that the account's channel has yet to tell of. Until it has, the account does not show them.
	sent map[uint32]bool
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, release := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer release()
	c, err := client.Open(*network)
	if err != nil {
		return err
	}
	defer c.Close()
	m := &maker{Client: c, sent: map[uint32]bool{}}
	if err := m.setUp(ctx); err != nil {
		return err
	}
	if err = m.trade(ctx); ctx.Err() != nil {
		err = nil
	}
	leaving, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	_, failed := m.signer.Do(leaving, client.CancelAll(m.market), client.CancelAfter(0))
	return errors.Join(err, failed)
}

func (m *maker) setUp(ctx context.Context) error {
	key, err := client.ReadKey(*keyFile)
	if err == nil {
		m.market, err = m.Market(*quoted)
	}
	if err == nil {
		m.hedge, err = m.Market(*hedged)
	}
	if err == nil {
		m.life, err = m.BlocksIn(*timeout)
	}
	if err == nil {
		m.signer, err = m.Signer(ctx, key)
	}
	return err
}

func (m *maker) trade(ctx context.Context) error {
	for update, err := range m.signer.Live(fmt.Sprintf("provisional/best/%d/instant", m.hedge)).Updates(ctx) {
		switch {
		case err != nil:
		case update.Type == "heartbeat":
			err = m.arm(ctx, update.Height)
		case update.Book != nil:
			m.best = update.Book
		case update.Account != nil:
			m.take(update)
		case update.Type == "disconnected":
			m.account, m.best = nil, nil
		case update.Type == "stalled" && update.Channel == client.AccountChannel(m.signer.Account):
			m.account = nil
		case update.Type == "stalled":
			m.best = nil
		}
		if err == nil && m.account != nil && m.armed > 0 {
			err = m.place(ctx, m.wanted())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *maker) arm(ctx context.Context, height uint64) (err error) {
	if height > m.armed {
		m.armed = height
		_, err = m.signer.Send(ctx, client.CancelAfter(height+m.life))
	}
	return err
}

func (m *maker) take(update *client.LiveUpdate) {
	if m.account = update.Account; m.flat == nil {
		m.flat = new(m.position())
	}
	if update.Reason == "reset" {
		fmt.Println("reset: fills may have changed, and the position is", m.position()-*m.flat)
		clear(m.sent)
	}
	for _, e := range update.Events {
		if e.Kind == "rested" || e.Incoming {
			delete(m.sent, e.OrderId)
		}
		if market := uint16(e.Market); e.Kind == "filled" {
			fmt.Println(verbs[e.Side], m.FormatLots(market, e.Lots), "at", m.FormatPrice(market, e.Price))
		}
	}
}

var verbs = map[api.OrderSide]string{api.OrderSide_ORDER_SIDE_BUY: "bought", api.OrderSide_ORDER_SIDE_SELL: "sold"}

// position is the lots that the account has of both markets together.
func (m *maker) position() (lots int64) {
	for _, market := range []uint16{m.market, m.hedge} {
		info, _ := m.MarketInfo(market)
		balance := m.account.Balances[info.Base]
		lots += int64((balance.GetAvailable() + balance.GetHeld()) / info.Lot)
	}
	return lots
}

// wanted returns a hedge while there is a position, and otherwise the quotes that are not open.
func (m *maker) wanted() (orders []client.Order) {
	hedge := client.Order{Market: m.hedge, ID: hedgeID, TimeInForce: client.ImmediateOrCancel}
	switch long := m.position() - *m.flat; {
	case long == 0:
		orders = []client.Order{
			{Market: m.market, ID: bidID, Side: client.Buy, Price: *price - 1, Lots: 1, TimeInForce: client.PostOnly},
			{Market: m.market, ID: askID, Side: client.Sell, Price: *price + 1, Lots: 1, TimeInForce: client.PostOnly},
		}
	case m.best == nil:
	case long > 0 && len(m.best.Bids) > 0:
		hedge.Side, hedge.Price, hedge.Lots = client.Sell, m.best.Bids[0].Price, uint64(long)
		orders = append(orders, hedge)
	case long < 0 && len(m.best.Asks) > 0:
		hedge.Side, hedge.Price, hedge.Lots = client.Buy, m.best.Asks[0].Price, uint64(-long)
		orders = append(orders, hedge)
	}
	return orders
}

// place sends the orders that are neither open nor on their way. One that fails, as for want of money, is tried at the next update.
func (m *maker) place(ctx context.Context, orders []client.Order) error {
	for _, order := range orders {
		if _, open := m.account.Orders[client.OrderName{Market: order.Market, ID: order.ID}]; open || m.sent[order.ID] {
			continue
		}
		outcome, err := m.send(ctx, order)
		if err != nil {
			return err
		}
		if m.sent[order.ID] = outcome == "ok" || outcome == "unfilled"; !m.sent[order.ID] {
			fmt.Printf("order %d: %s\n", order.ID, outcome)
		}
	}
	return nil
}

// send returns an order's outcome: from its receipt, or else once it is posted.
func (m *maker) send(ctx context.Context, order client.Order) (outcome string, _ error) {
	sent, err := m.signer.Send(ctx, client.Place(order))
	if err != nil {
		return "", err
	}
	if foreseen, err := sent.Foreseen(ctx); err == nil {
		return foreseen.Outcomes[0], nil
	}
	tx, err := sent.Outcome(ctx)
	if errors.Is(err, client.ErrNotTaken) {
		return "not taken", nil
	} else if err != nil {
		return "", err
	}
	return tx.Operations[0].Outcome, nil
}
