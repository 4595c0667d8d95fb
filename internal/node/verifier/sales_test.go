package verifier

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/provider"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// provide runs a provider on the verifier, with no fee and a limit of 2,500, until the function that it returns is called.
func (p *peer) provide() (stop func()) { return p.provideThrough(p.w.ledger.Addresses...) }

func (p *peer) provideThrough(ledgerNodes ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(p.w.t, provider.Run(ctx, provider.Config{
			Genesis: p.w.g, Key: validatortest.Key("rich"), Verifier: p.config.Listen, Ledger: ledgerNodes,
			Listen: must(serve.FreeAddress()), Limit: map[uint16]uint64{0: 2500},
		}, slog.New(slog.DiscardHandler)))
	})
	stop = func() { cancel(); running.Wait() }
	p.w.t.Cleanup(stop)
	return stop
}

func TestProvidersWithOneKeyKeepToOneLimitAndReadsSayWhoWasPaid(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	v, ctx := w.watcher().start(), t.Context()
	var payee, buyer ledger.Address = keyfile.Public(validatortest.Key("payee")), keyfile.Public(validatortest.Key("rich"))
	withdrawals := slices.Repeat([]frame.Op{{Kind: frame.Withdraw, PublicKey: payee, Amount: 1000}}, 3)
	at, funds := w.post(w.script.Frame(frame.MaxFrameWork, w.script.Tx(0, withdrawals...)).Bytes), w.balance("rich")
	v.reach(at)
	offer := func(number, amount uint64, signer string) (*api.OfferSaleResponse, error) {
		sale := ledger.Sale{Number: number, To: payee, Amount: amount, Price: 900, LastBlock: 1 << 40}
		sale.Sign(validatortest.Key(signer), w.signingID)
		return v.OfferSale(ctx, &api.OfferSaleRequest{Sale: sale.Append(nil)})
	}
	requireCode(t, "invalid_argument", second(offer(0, 1000, "stranger")))
	requireCode(t, "invalid_argument", second(offer(0, 1001, "payee")))
	requireCode(t, "not_found", second(offer(3, 1000, "payee")))
	require.True(t, must(offer(0, 1000, "payee")).Partial, "with no provider")

	stop := v.provide()
	w.until("the first is sold", func() bool { return must(offer(0, 1000, "payee")).Sale != nil })
	stop()
	v.provide()
	v.provide()
	w.until("one more is sold, and the other is over the limit", func() bool {
		a, b := must(offer(1, 1000, "payee")), must(offer(2, 1000, "payee"))
		return a.Sale != nil && b.Partial || b.Sale != nil && a.Partial
	})
	require.EqualValues(t, 1800, w.balance("payee"))

	w.challenger().start()
	w.until("all are paid", func() bool { return must(v.GetEscrow(ctx, new(api.GetEscrowRequest))).WithdrawalsPaid == 3 })
	require.EqualValues(t, 2800, w.balance("payee"))
	require.Equal(t, funds+200-2*ledger.PurchaseFee(w.g.Fees.Ledger, 1), w.balance("rich"))
	at = w.trade(1) // which clears them from the state
	v.stop()
	v.start().reach(at)
	var paid []string
	for number := range uint64(3) {
		told := must(v.GetWithdrawal(ctx, &api.GetWithdrawalRequest{Number: number}))
		require.True(t, told.Paid && !told.SaleUnknown)
		require.Equal(t, told.Sale != nil, told.Sale.GetPrice() == 900)
		paid = append(paid, cmp.Or(told.Sale.GetBuyer(), told.Withdrawal.To))
	}
	require.ElementsMatch(t, []string{buyer.String(), buyer.String(), payee.String()}, paid)
}

func TestAProviderQuotesOnlyWhileItReachesTheLedger(t *testing.T) { // LV110
	t.Parallel()
	w := newWorld(t, setup{})
	v, line := w.watcher().start(), w.link(w.ledger.Addresses[0])
	quotes := func() bool {
		return len(must(v.QuoteWithdrawal(t.Context(), &api.QuoteWithdrawalRequest{Amount: 1000})).Quotes) > 0
	}
	v.provideThrough(line.address)
	w.until("it quotes", quotes)
	line.shut(t)
	w.until("it quotes no more", func() bool { return !quotes() })
	line.open()
	w.until("it quotes again", quotes)
}
