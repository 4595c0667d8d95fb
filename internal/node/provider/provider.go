// Package provider buys withdrawals, so that their payees need not wait for the window.
//
// It posts its terms on the verifiers' [saleboard]s, and collects the sales that meet them. Once a block it asks
// its own verifier which of those withdrawals exist and are unsold, and signs one purchase. It believes no other node.
//
// It has no disk. The ledger sells a withdrawal once and knows what each buyer has advanced,
// so a restart, or a second copy with the same key, can neither pay twice nor pass a limit.
package provider

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// callTimeout bounds a call to a verifier.
	callTimeout = 3 * time.Second
	// maxAnswerBytes holds a full purchase's sales.
	maxAnswerBytes = 256 << 10
	// purchaseOverhead covers all of a purchase but its sales.
	purchaseOverhead = 256
	// pollsPerBlock is how often each verifier is called, unless that is sooner than leastPoll.
	pollsPerBlock = 10
	leastPoll     = 40 * time.Millisecond
)

// Config is all that a provider needs.
type Config struct {
	Policy
	Genesis  *genesis.Genesis
	Key      ed25519.PrivateKey
	Verifier string   // the provider's own, whose word it spends money on
	Boards   []string // other verifiers, which need not be trusted
	Ledger   []string
	Listen   string // for /readyz and /metrics
	// A tip puts each purchase ahead of others when blocks are full. It is 0 by default, since it buys nothing
	// while they have room, and the time saved was not measured. See journal/fast-withdrawals.md.
	Tip uint64
}

type provider struct {
	Config
	log     *slog.Logger
	own     apiconnect.VerifierServiceClient
	ledger  *light.Client
	boards  []*board
	metrics *metrics

	terms    atomic.Pointer[api.PostTermsRequest] // nil while it must not buy
	height   atomic.Uint64                        // of its own verifier
	reaching trouble
	looking  trouble
	buying   trouble
}

// board is one verifier's.
type board struct {
	client  apiconnect.VerifierServiceClient
	sales   atomic.Pointer[[][]byte] // its last answer
	posting trouble
}

// Run buys withdrawals until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config, log *slog.Logger) (err error) {
	http := call.NewClient()
	defer http.CloseIdleConnections()
	dial := func(url string) apiconnect.VerifierServiceClient {
		return apiconnect.NewVerifierServiceClient(call.Pin(http, cfg.Genesis.ID()), url, call.Bounded(maxAnswerBytes))
	}
	p := &provider{Config: cfg, log: log, own: dial(call.URL(cfg.Verifier))}
	p.ledger, err = light.New(cfg.Genesis, http, cfg.Ledger)
	if err != nil {
		return err
	}
	server := serve.New(cfg.Genesis.ID(), p.ready)
	p.metrics = newMetrics(server.Metrics)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	urls := map[string]bool{call.URL(cfg.Verifier): true}
	for _, address := range cfg.Boards {
		urls[call.URL(address)] = true
	}
	for url := range urls {
		b := &board{client: dial(url)}
		p.boards = append(p.boards, b)
		tasks.Go(func() { p.keepPosted(ctx, b, log.With("verifier", url)) })
	}
	p.reaching.last.Store(new(errors.New("it has yet to hear from a ledger node")))
	tasks.Go(func() { p.watchLedger(ctx) })
	tasks.Go(func() { p.buyEachBlock(ctx) })
	return server.Run(ctx, serve.Config{Listen: cfg.Listen})
}

func (p *provider) poll() time.Duration { return max(leastPoll, p.Genesis.BlockTime()/pollsPerBlock) }

// watchLedger finds out whether a purchase would get through, before any user has withdrawn on a quote.
func (p *provider) watchLedger(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = p.poll() * pollsPerBlock {
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		verified, tip := p.height.Load(), p.ledger.Tip(brief)
		cancel()
		var err error
		if tip == 0 {
			err = fmt.Errorf("no ledger node shows a block, at %s", strings.Join(p.Ledger, ", "))
		} else if tip+light.RefusedBlocks < verified {
			err = fmt.Errorf("the ledger nodes that it reaches are at block %d, and its verifier is at %d", tip, verified)
		}
		p.reaching.set(ctx, p.log, "reach the ledger", err)
	}
}

// cannotPay says why its purchases do not get through, if they do not.
func (p *provider) cannotPay() error { return errors.Join(p.reaching.get(), p.buying.get()) }

func (p *provider) ready() error {
	if err := errors.Join(p.looking.get(), p.cannotPay()); err != nil {
		return err
	}
	why := errors.New("no verifier has its terms")
	for _, b := range p.boards {
		if b.sales.Load() != nil {
			return nil
		}
		why = errors.Join(why, b.posting.get())
	}
	return why
}

func (p *provider) keepPosted(ctx context.Context, b *board, log *slog.Logger) {
	for wait := (retry.Backoff{}); clock.Sleep(ctx, p.poll()); {
		terms := p.terms.Load()
		if terms == nil {
			b.sales.Store(nil)
			continue
		} else if p.cannotPay() != nil { // its terms lapse, and it goes on trying for the sales that it has
			continue
		}
		brief, cancel := context.WithTimeout(ctx, callTimeout)
		answer, err := b.client.PostTerms(brief, terms)
		cancel()
		b.posting.set(ctx, log, "post its terms", err)
		if err != nil {
			b.sales.Store(nil)
			wait.After(ctx, err)
		} else {
			wait.Reset()
			b.sales.Store(new(answer.Sales[:min(len(answer.Sales), ledger.MaxSales)]))
		}
	}
}

func (p *provider) buyEachBlock(ctx context.Context) {
	var seen *outlook
	for wait := (retry.Backoff{}); clock.Sleep(ctx, p.poll()); {
		now, err := p.restate(ctx)
		p.looking.set(ctx, p.log, "offer to buy", err)
		if err != nil {
			p.terms.Store(nil)
			wait.Wait(ctx)
			continue
		}
		wait.Reset()
		if seen != nil && now.basis == seen.basis {
			continue
		}
		seen = now
		// Payees learn their withdrawals' numbers from this same block. Their offers can still make the next one.
		if clock.Sleep(ctx, p.Genesis.BlockTime()/3) {
			p.buying.set(ctx, p.log, "buy", p.buy(ctx))
		}
	}
}

// restate signs the terms as of now.
func (p *provider) restate(ctx context.Context) (*outlook, error) {
	now, err := p.look(ctx, nil)
	if err != nil {
		return nil, err
	}
	p.metrics.show(p.Policy, now)
	p.height.Store(now.height)
	if need, have := now.overhead(1), now.balance[genesis.BondAsset]; have < need {
		return nil, fmt.Errorf("a purchase costs %d units of %s, and the key has %d on the ledger, less any tip",
			need, p.Genesis.Assets[genesis.BondAsset].Symbol, have)
	}
	terms, err := p.Policy.terms(now).Sign(p.Key, now.signingID)
	p.terms.Store(terms)
	return now, err
}

// look asks the provider's own verifier about at most one purchase's withdrawals.
func (p *provider) look(ctx context.Context, numbers []uint64) (*outlook, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	buyer, assets := keyfile.Public(p.Key), p.assets()
	request := &api.CheckPurchaseRequest{Buyer: buyer[:], Numbers: numbers}
	for _, asset := range assets {
		request.Assets = append(request.Assets, uint32(asset))
	}
	told, err := p.own.CheckPurchase(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("its own verifier, %s: %w", p.Verifier, err)
	}
	o := &outlook{
		height: told.Height, ledgerFee: told.LedgerFee, tip: p.Tip, sequence: told.NextSequence, pledge: told.Pledge,
		maxSales: min(ledger.MaxSales, (p.Genesis.Limits.TxBytes-purchaseOverhead)/wallet.SaleSize),
		unsold:   map[uint64]frame.Withdrawal{}, balance: map[uint16]uint64{}, advanced: map[uint16]uint64{},
	}
	copy(o.basis[:], told.Basis)
	copy(o.signingID[:], told.SigningId)
	for i, funds := range told.Funds[:min(len(told.Funds), len(assets))] {
		o.balance[assets[i]], o.advanced[assets[i]] = funds.Balance, funds.Advanced
	}
	o.balance[genesis.BondAsset] -= min(p.Tip, o.balance[genesis.BondAsset])
	for _, w := range told.Withdrawals {
		if payee, err := genesis.ParseAddress(w.To); err == nil {
			o.unsold[w.Number] = frame.Withdrawal{To: payee, Asset: uint16(w.Asset), Amount: w.Amount}
		}
	}
	return o, nil
}

// offers returns what the boards last showed, and the withdrawals' numbers in order.
func (p *provider) offers() (offers []ledger.Sale, numbers []uint64) {
	for _, b := range p.boards {
		shown := b.sales.Load()
		if shown == nil {
			continue
		}
		for _, data := range *shown {
			if sale, err := wallet.ParseSale(data); err == nil {
				offers, numbers = append(offers, sale), append(numbers, sale.Number)
			}
		}
	}
	slices.Sort(numbers)
	return offers, slices.Compact(numbers)
}

func (p *provider) buy(ctx context.Context) error {
	offers, numbers := p.offers()
	if len(offers) == 0 || p.reaching.get() != nil {
		return nil
	}
	// All are looked up, or one lying board could crowd out the others' sales.
	var now *outlook
	for some := range slices.Chunk(numbers, ledger.MaxSales) {
		next, err := p.look(ctx, some)
		if err != nil {
			return err
		}
		if now != nil && now.basis == next.basis {
			maps.Copy(next.unsold, now.unsold)
		}
		now = next
	}
	purchase := p.choose(now, offers)
	if len(purchase.Sales) == 0 {
		return nil
	}
	purchase.Tip = p.Tip
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	refusal := p.ledger.Offer(ctx, ledger.Sign(p.Key, now.signingID, purchase))
	switch refusal.GetCode() {
	case "":
		p.metrics.offered.Add(float64(len(purchase.Sales)))
		p.log.Info("sent a purchase", "sales", len(purchase.Sales), "first", purchase.Sales[0].Number, "sequence", purchase.Sequence, "block", now.height)
	case ledger.Code(ledger.ErrConflict), ledger.Code(ledger.ErrStale): // an earlier purchase has its number
	default:
		return fmt.Errorf("the ledger refused a purchase: %s", refusal.Message)
	}
	return nil
}
