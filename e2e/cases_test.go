package e2e

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

func TestTheGoClientPassesTheSharedCases(t *testing.T) {
	e, table := start(t, devnet.Options{Ledgers: 4}), cases.Load()
	for _, amount := range table.Amounts {
		_, units, err := e.ParseAmount(amount.Text)
		wantRefusal(t, err, amount.Refused, amount.Text)
		require.Equal(t, amount.Units, units, amount.Text)
	}
	carrier := e.join("carrier", usd, 100_00)
	for _, address := range table.Addresses {
		before := carrier.Next()
		_, err := client.ParseChecksummed(address.Text)
		if address.Bare {
			require.ErrorContains(t, err, "checksum")
		}
		to, err := client.AddressFromAPI(address.Text)
		if err == nil {
			_, err = carrier.Do(e.ctx, client.Withdraw(to, usd, 1))
		}
		wantRefusal(t, err, address.Refused, address.Name)
		require.Equal(t, err == nil, carrier.Next() > before, address.Name)
	}
	for _, story := range table.Stories {
		t.Run(story.Name, func(t *testing.T) {
			t.Parallel()
			tell(t, &exchange{Client: e.Client, t: t, ctx: e.ctx, cluster: e.cluster}, story)
		})
	}
}

func wantRefusal(t *testing.T, err error, refused, name string) {
	t.Helper()
	if refused == "" {
		require.NoError(t, err, name)
	} else {
		require.ErrorContains(t, err, refused, name)
	}
}

var bid = client.Order{Market: laxUSD, ID: 1, Side: client.Buy, Price: 1, Lots: 1}

func tell(t *testing.T, e *exchange, story cases.Story) {
	payer, payee := e.join(story.Name, usd, 100_00), e.join("the payee of "+story.Name, lax, 1)
	ctx, cancel := context.WithTimeout(e.ctx, time.Minute)
	defer cancel()
	if story.Resting {
		_, err := payer.Do(ctx, client.Place(bid))
		require.NoError(t, err)
	}
	nodes := *e.cluster.Network
	for kinds, role := range map[*[]string]*[]string{&story.Sequencers: &nodes.Sequencers, &story.Verifiers: &nodes.Verifiers} {
		var addresses []string
		for _, kind := range *kinds {
			address, err := cases.StandIn(ctx, kind, nodes.Genesis.ID().String(), (*role)[0])
			require.NoError(t, err)
			addresses = append(addresses, address)
		}
		if addresses != nil {
			*role = addresses
		}
	}
	c, err := client.New(&nodes)
	require.NoError(t, err)
	defer c.Close()
	actor := &actor{Client: c, t: t, ctx: ctx, name: story.Name, payer: payer.Account, payee: payee.Account}
	for i, step := range story.Steps {
		require.Equal(t, step.Want, wordFor(actor.do(step)), "step %d", i+1)
	}
	_, err = payee.Do(ctx, client.Transfer(payee.Account, lax, 1)) // so that reads have seen it all
	require.NoError(t, err)
	e.wantBalance(payee.Account, usd, story.Paid)
	if story.Resting {
		open, err := e.Orders(ctx, payer.Account)
		require.NoError(t, err)
		require.Empty(t, open.Orders)
	}
}

type actor struct {
	*client.Client
	t            *testing.T
	ctx          context.Context
	name, lastID string
	payer, payee uint64
}

var errPartial = errors.New("the statement is partial")

func (a *actor) do(step cases.Step) error {
	switch step.Do {
	case "transfer":
		asset, units, err := a.ParseAmount(step.Amount)
		require.NoError(a.t, err)
		tx, err := a.send(client.Pay(a.payee, asset, units, step.Reference))
		a.lastID = tx.GetId()
		return err
	case "switch":
		_, err := a.send(client.CancelAfter(step.Block))
		return err
	case "order", "replace", "fok", "market", "expiring":
		order := bid
		order.LastBlock = step.Block
		op := client.Place(order)
		switch step.Do {
		case "replace":
			op = client.Replace(order)
			op.Price++
		case "fok":
			op.TimeInForce = client.FillOrKill
		case "market":
			op = client.PlaceAtMarket(order, 50)
		}
		tx, err := a.send(op)
		if !errors.Is(err, client.ErrNotTaken) {
			require.NotZero(a.t, tx.GetLastBlock(), err)
		}
		return err
	case "cancel_all":
		canceller, err := a.Canceller(a.ctx, keyOf(a.name), nil)
		require.NoError(a.t, err)
		defer canceller.Close()
		_, err = canceller.CancelEverything(a.ctx, client.AllMarkets)
		return err
	case "statement":
		return errors.Join(a.statement(a.payer, step.References), a.statement(a.payee, step.References))
	case "book":
		return until(a.FollowBook(a.ctx, laxUSD), func(book *client.Book) bool { return len(book.Asks) > 0 })
	case "trades":
		return until(a.WatchTrades(a.ctx, 0, client.Filter{}), func(m *api.WatchTradesResponse) bool { return len(m.Trades) > 0 })
	case "hurry":
		return a.hurry()
	case "find":
		_, err := a.Transaction(a.ctx, cmp.Or(step.ID, a.lastID))
		return err
	}
	return errors.New("no such step")
}

func until[T any](feed iter.Seq2[T, error], enough func(T) bool) error {
	for message, err := range feed {
		if err != nil || enough(message) {
			return err
		}
	}
	return errors.New("the feed ended")
}

func (a *actor) hurry() error {
	for {
		ctx, cancel := context.WithTimeout(a.ctx, 400*time.Millisecond)
		_, err := a.Account(ctx, a.payer)
		if cancel(); err == nil || a.ctx.Err() != nil {
			return err
		}
	}
}

func (a *actor) send(op client.Op) (*api.Transaction, error) {
	signer, err := a.Signer(a.ctx, keyOf(a.name))
	if err != nil {
		return nil, err
	}
	defer signer.Close()
	return signer.Do(a.ctx, op)
}

func (a *actor) statement(account uint64, want []string) error {
	var references []string
	for page, err := range a.Statement(a.ctx, account, nil) {
		if err != nil {
			return err
		} else if page.Partial {
			return errPartial
		}
		for _, line := range page.Lines {
			if line.Reference != "" {
				references = append(references, line.Reference)
			}
		}
	}
	require.Equal(a.t, want, references)
	return nil
}

func wordFor(err error) string {
	failed, posted := errors.AsType[*client.OutcomeError](err)
	switch {
	case err == nil:
		return "ok"
	case posted:
		return failed.Outcome
	case errors.Is(err, client.ErrUnconfirmed):
		return "unconfirmed"
	case errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrNotTaken):
		return "unknown"
	case errors.Is(err, client.ErrNotTaken) && strings.Contains(err.Error(), "TOO_SOON"):
		return "too_soon"
	case errors.Is(err, client.ErrOtherChain):
		return "other_chain"
	case client.IsNotFound(err):
		return "not_found"
	case client.IsDropped(err) || errors.Is(err, errPartial):
		return "short_history"
	}
	return err.Error()
}
