package demo

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// The assets and market of devnet.Sample that the story uses.
const (
	dollars = 0
	credits = 1
	market  = 0
)

type person struct {
	*client.Signer
	address client.Address
}

func (s *story) trade(ctx context.Context) (err error) {
	s.say("\n2. Clients deposit and trade")
	if s.shipper, err = s.join(ctx, "shipper", dollars, 50_000_00); err != nil {
		return err
	}
	if s.carrier, err = s.join(ctx, "carrier", credits, 500); err != nil {
		return err
	}
	asks := []client.Order{{ID: 1, Price: 25_00, Lots: 100}, {ID: 2, Price: 25_50, Lots: 100}}
	for _, ask := range asks {
		ask.Market, ask.Side = market, client.Sell
		tx, err := s.do(ctx, s.carrier, client.Place(ask))
		if err != nil {
			return err
		}
		s.say("   block %d: the carrier offers %s at %s.", tx.Height, s.FormatLots(market, ask.Lots), s.FormatPrice(market, ask.Price))
	}
	tx, err := s.do(ctx, s.shipper, client.Place(client.Order{Market: market, ID: 1, Side: client.Buy, Price: 26_00, Lots: 160}))
	if err != nil {
		return err
	}
	for _, trade := range tx.Operations[0].Trades {
		s.say("   block %d: the shipper buys %s at %s.", tx.Height, s.FormatLots(market, trade.Lots), s.FormatPrice(market, trade.Price))
	}
	return nil
}

func (s *story) join(ctx context.Context, role string, asset uint16, amount uint64) (*person, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	p := &person{address: client.AddressOf(key)}
	number, err := s.DepositTo(ctx, s.cluster.Faucet, p.address, asset, amount)
	if err != nil {
		return nil, err
	}
	account, err := s.Account(ctx, number)
	if err != nil {
		return nil, err
	}
	for _, balance := range account.Balances {
		s.say("   block %d: a %s opens account %d with %s.", account.Position.Height, role, number, s.FormatAmount(uint16(balance.Asset), balance.Available))
	}
	s.report.PostedOps++
	p.Signer, err = s.Signer(ctx, key)
	return p, err
}

func (s *story) do(ctx context.Context, p *person, op client.Op) (*api.Transaction, error) {
	tx, err := pastAnyHold(ctx, s.Genesis().BlockTime(), func() (*api.Transaction, error) { return p.Do(ctx, op) })
	if err != nil {
		return nil, err
	}
	s.report.PostedOps++
	s.report.Fills += len(tx.Operations[0].Trades)
	return tx, nil
}

// pastAnyHold sends again, once a block, while cancels go first. Any stall of the machine brings such a hold.
func pastAnyHold(ctx context.Context, blockTime time.Duration, send func() (*api.Transaction, error)) (*api.Transaction, error) {
	for {
		tx, err := send()
		if failed, ok := errors.AsType[*client.OutcomeError](err); !ok || failed.Outcome != "reopening" || !clock.Sleep(ctx, blockTime) {
			return tx, err
		}
	}
}

// proceeds is what the carrier withdraws.
const proceeds = 4_000_00

func (s *story) withdraw(ctx context.Context) (number uint64, err error) {
	tx, err := s.do(ctx, s.carrier, client.Withdraw(s.carrier.address, dollars, proceeds))
	if err != nil {
		return 0, err
	}
	s.say("   block %d: meanwhile the carrier asks to withdraw %s, which must wait for a final root.", tx.Height, s.FormatAmount(dollars, proceeds))
	return tx.Operations[0].Withdrawal.GetNumber(), nil
}

func (s *story) collect(ctx context.Context, withdrawal uint64) error {
	s.say("\n6. Honest money moves")
	if err := s.SinceRead().WaitPaid(ctx, withdrawal, nil); err != nil {
		return err
	}
	account, err := s.LedgerAccount(ctx, s.carrier.address)
	if err != nil {
		return err
	}
	got := account.Balances[dollars]
	s.say("   block %d: the carrier has %s on the ledger.", account.Height, s.FormatAmount(dollars, got))
	if got != proceeds {
		return fmt.Errorf("the carrier withdrew %d cents and was paid %d", proceeds, got)
	}
	return nil
}
