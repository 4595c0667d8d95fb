package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// sellerAccounts, the first of the population, make the fast withdrawals and no other traffic.
	sellerAccounts = 64
	// maxSalesRate is ten times what blocks of 2 s can hold.
	maxSalesRate = 10_000
)

// SalesFigures describe a run's fast withdrawals. A wait runs from when one was due until its client had a verifier's
// word that the price was on the ledger. One that was not sold counts as having waited for the duration and the grace.
type SalesFigures struct {
	FastWithdrawals int     `json:"fast_withdrawals"` // on the schedule
	FastSold        int     `json:"fast_sold"`        // and found in the ledger's signed blocks
	FastUnsold      int     `json:"fast_unsold"`      // and their clients were told so
	FastFailed      int     `json:"fast_failed"`      // with any other error
	FastPerS        float64 `json:"fast_per_s"`       // sold, over the duration
	FastP50Ms       float64 `json:"fast_p50_ms"`
	FastP99Ms       float64 `json:"fast_p99_ms"`
	FastMaxMs       float64 `json:"fast_max_ms"`
	FastWrong       int     `json:"fast_wrong"`           // answers that the ledger contradicts
	FastError       string  `json:"fast_error,omitempty"` // one example
}

func (f *SalesFigures) violate(format string, args ...any) {
	f.FastWrong++
	f.FastError = fmt.Sprintf(format, args...)
}

func (f *SalesFigures) String() string {
	text := fmt.Sprintf("%d fast withdrawals: %d sold, or %.0f a second, %d unsold, %d failed; on the ledger in %.0f ms at the median, %.0f ms at p99 and %.0f ms at most",
		f.FastWithdrawals, f.FastSold, f.FastPerS, f.FastUnsold, f.FastFailed, f.FastP50Ms, f.FastP99Ms, f.FastMaxMs)
	if f.FastError != "" {
		text += "\none was told: " + f.FastError
	}
	return text
}

// sellers withdraw through the Go client, as users do.
type sellers struct {
	client     *client.Client
	population *workload.Population
	signers    []*client.Signer
	attempts   []fastAttempt
}

// fastAttempt is one fast withdrawal, and what its client was told.
type fastAttempt struct {
	seller, amount uint64
	shown          []uint64 // prices
	payout         *api.Payout
	sale           *api.Sale
	err            error
	wait           time.Duration
}

func newSellers(ctx context.Context, c *client.Client, population *workload.Population) (*sellers, error) {
	s := &sellers{client: c, population: population}
	for account := range uint64(sellerAccounts) {
		signer, err := c.Signer(ctx, population.PrivateKey(account))
		if err != nil {
			return nil, err
		}
		s.signers = append(s.signers, signer)
	}
	return s, nil
}

// run keeps to its schedule however slow the answers are. Amounts are 20 to 200 USD, and the busiest seller makes an eighth of them.
func (s *sellers) run(ctx context.Context, c *ClusterConfig) {
	random, start := rand.New(rand.NewPCG(c.Seed, 0)), time.Now()
	s.attempts = make([]fastAttempt, int(c.FastRate*c.Duration.Seconds()))
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range s.attempts {
		a, due := &s.attempts[i], start.Add(time.Duration(float64(i)/c.FastRate*float64(time.Second)))
		a.seller = uint64(sellerAccounts * math.Pow(random.Float64(), 2))
		a.amount = uint64(20_00 * math.Pow(10, random.Float64()))
		clock.Sleep(ctx, time.Until(due))
		calls.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, due.Add(load.Grace))
			defer cancel()
			a.payout, a.sale, a.err = s.signers[a.seller].WithdrawFast(ctx, genesis.BondAsset, a.amount, a.amount/50, func(q *api.WithdrawalQuote) error {
				a.shown = append(a.shown, q.Price)
				return nil
			})
			a.wait = time.Since(due)
		})
	}
}

// check compares every answer with the signed blocks, and each seller's takings with its balance at the ledger's nodes.
func (s *sellers) check(ctx context.Context, c *ClusterConfig, cluster *devnet.Cluster, result *ClusterResult) error {
	bought, err := purchasesOf(ctx, cluster)
	if err != nil {
		return err
	}
	f := &SalesFigures{FastWithdrawals: len(s.attempts)}
	takings, mayGetMore := make([]uint64, sellerAccounts), make([]bool, sellerAccounts)
	var waits []time.Duration
	for _, a := range s.attempts {
		b, sold := bought[a.payout.GetNumber()]
		switch {
		case a.err == nil && sold && a.is(b, s.population):
			f.FastSold++
			takings[a.seller] += b.Price
			waits = append(waits, a.wait)
			continue
		case a.err == nil || errors.Is(a.err, client.ErrUnsold) && sold:
			f.violate("the client of withdrawal {%v} was told {%v} and %v, and the blocks have %+v", a.payout, a.sale, a.err, b)
		case errors.Is(a.err, client.ErrUnsold):
			f.FastUnsold++
		default:
			f.FastFailed++
		}
		f.FastError = cmp.Or(f.FastError, fmt.Sprint(a.err))
		mayGetMore[a.seller] = true
		waits = append(waits, c.Duration+load.Grace)
	}
	for seller, want := range takings {
		account, err := s.client.LedgerAccount(ctx, s.population.PublicKey(uint64(seller)))
		if err != nil {
			return err
		}
		if got := account.Balances[genesis.BondAsset]; got < want || got > want && !mayGetMore[seller] {
			f.violate("account %d sold withdrawals for %d units, and has %d on the ledger", seller, want, got)
		}
	}
	slices.Sort(waits)
	millis := func(share float64) float64 {
		return waits[int(math.Ceil(share*float64(len(waits))))-1].Seconds() * 1000
	}
	f.FastP50Ms, f.FastP99Ms, f.FastMaxMs = millis(0.5), millis(0.99), millis(1)
	f.FastPerS = float64(f.FastSold) / c.Duration.Seconds()
	result.SalesFigures = f
	result.Violations += int64(f.FastWrong)
	if f.FastWrong > 0 {
		result.Examples = append(result.Examples, f.FastError)
	}
	return nil
}

func (a fastAttempt) is(b ledger.Bought, population *workload.Population) bool {
	return b.To == population.PublicKey(a.seller) && b.Asset == genesis.BondAsset && b.Amount == a.amount && slices.Contains(a.shown, b.Price) &&
		b.Price == a.sale.Price && b.Height == a.sale.Height && b.Buyer.String() == a.sale.Buyer
}

// purchasesOf replays the ledger up to its tip, and returns what was bought, by number.
func purchasesOf(ctx context.Context, cluster *devnet.Cluster) (map[uint64]ledger.Bought, error) {
	state, err := ledger.New(cluster.Genesis)
	if err != nil {
		return nil, err
	}
	nodes, err := ledgerclient.New(cluster.Genesis, cluster.Ledger)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	nodes.Statuses(ctx)
	tip, reached, bought := nodes.Tip().Height, errors.New("the tip is reached"), map[uint64]ledger.Bought{}
	err = nodes.FollowState(ctx, state, func(_ ledgerclient.Block, e *ledger.Effects) error {
		for _, b := range e.Bought {
			bought[b.Number] = b
		}
		if e.Height > tip {
			return reached
		}
		return nil
	})
	if !errors.Is(err, reached) {
		return nil, err
	}
	return bought, nil
}
