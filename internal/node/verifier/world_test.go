package verifier

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	honestFunds = 1 << 40
	// reserved accounts send only what a test scripts.
	reserved = 4
)

// world is a real ledger, with the test as its operator.
type world struct {
	t       testing.TB
	g       *genesis.Genesis
	ledger  *validatortest.Cluster
	up      *ledgerclient.Client
	people  *workload.Population
	traffic *workload.Generator
	script  *workload.Script

	signingID frame.ChainID
	chunks    uint64
	lastChunk merkle.Hash
	idle      func() // if set, is called while the test waits
}

type setup struct {
	validators, accounts int
	genesis              func(*genesis.Genesis)
	opening              func(*genesis.Opening)
	// ledger, if set, starts something in place of the validators.
	ledger func(*genesis.Genesis, []ed25519.PrivateKey, []byte) (*validatortest.Cluster, *ledgerclient.Client)
}

// shortWindow suits a test with no duel in it.
func shortWindow(g *genesis.Genesis) {
	g.Limits.BatchBlocks = 5
	validatortest.Shorten(g, 60)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newWorld(t testing.TB, s setup) *world {
	t.Helper()
	keys := validatortest.Keys(max(s.validators, 1))
	g := validatortest.Genesis(keys)
	g.Assets = nil
	for _, asset := range workload.Assets() {
		g.Assets = append(g.Assets, genesis.Asset{Symbol: asset.Symbol, Decimals: asset.Decimals, Supply: genesis.MaxSupply})
	}
	for _, m := range workload.Markets() {
		g.Markets = append(g.Markets, genesis.Market{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(validatortest.Key("honest")), Amount: honestFunds})
	if s.genesis != nil {
		s.genesis(g)
	}
	people, store := workload.NewPopulation(1, max(s.accounts, 200)), state.New()
	var opening bytes.Buffer
	must(exchange.WriteOpening(&opening, len(g.Assets), people.Opening()))
	summary := must(exchange.Open(store, g.Setup(), people.Opening()))
	g.Opening = genesis.Opening{Root: store.Root(), Hash: sha256.Sum256(opening.Bytes()), Accounts: summary.Accounts, Totals: summary.Totals}
	if s.opening != nil {
		s.opening(&g.Opening)
	}
	if s.ledger == nil {
		s.ledger = func(g *genesis.Genesis, keys []ed25519.PrivateKey, opening []byte) (*validatortest.Cluster, *ledgerclient.Client) {
			cluster := validatortest.Start(t, g, keys, opening)
			return cluster, cluster.Client()
		}
	}
	ledger, up := s.ledger(g, keys, opening.Bytes())
	return &world{
		t: t, g: g, signingID: g.ID(), ledger: ledger, up: up, people: people, script: &workload.Script{Population: people, Chain: g.ID()},
		traffic: must(people.NewGenerator(workload.Config{Chain: g.ID(), Mix: workload.Exchange, Reserved: reserved})),
	}
}

// until waits for something that must happen. Most things take blocks, so a ledger
// that is slow gets as many as it should have made in that time.
func (w *world) until(what string, happened func() bool) {
	w.t.Helper()
	w.within(validatortest.Patience, what, happened)
}

func (w *world) within(patience time.Duration, what string, happened func() bool) {
	w.t.Helper()
	seen := w.up.Tip().Height
	last := seen + uint64(patience/w.g.BlockTime())
	for deadline := time.Now().Add(patience); !happened(); time.Sleep(10 * time.Millisecond) {
		if w.idle != nil {
			w.idle()
		}
		if time.Now().Before(deadline) {
			continue
		}
		tip := w.tip()
		if tip == seen || tip >= last {
			w.t.Fatal("gave up waiting until " + what)
		}
		seen, deadline = tip, time.Now().Add(validatortest.Patience/3)
	}
}

// post returns once the frames are in a block, with a position that includes them.
func (w *world) post(frames ...[]byte) *api.Position {
	w.t.Helper()
	chunk := &ledger.Chunk{Number: w.chunks + 1, Prev: w.lastChunk, Inbox: 1<<40 - 1, Frames: frames}
	signed := ledger.Sign(validatortest.Key("operator"), w.signingID, chunk)
	w.chunks, w.lastChunk = chunk.Number, chunk.Hash()
	return w.land(signed)
}

// land returns once a ledger transaction is in a block.
func (w *world) land(tx []byte) *api.Position {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), validatortest.Patience)
	defer cancel()
	for height := w.tip() + 1; ; height++ {
		_ = w.up.Submit(ctx, tx) // only inclusion counts
		block, err := w.up.Block(ctx, height)
		check(w.t, err)
		if block.Has(tx) {
			return &api.Position{Height: height}
		}
	}
}

func (w *world) tip() uint64 {
	w.up.Statuses(w.t.Context())
	return w.up.Tip().Height
}

// trade posts that many chunks of exchange traffic, one to a block.
func (w *world) trade(chunks int) (at *api.Position) {
	w.t.Helper()
	for range chunks {
		at = w.post(w.traffic.Frame(100), w.traffic.Frame(200), w.traffic.Frame(1))
	}
	return at
}

// attack starts a liar, and returns a function that waits for its report.
func (w *world) attack(lie liar.Lie, attack cast.Attack) func() liar.Report {
	cfg := liar.Config{Genesis: w.g, Ledgers: w.ledger.Addresses, Key: validatortest.Key("rich"), Dir: w.t.TempDir(), Lie: lie, Attack: attack, Seed: 1}
	ctx, cancel := context.WithCancel(context.Background())
	var report liar.Report
	var err error
	var ended atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		report, err = liar.Run(ctx, cfg)
		ended.Store(true)
	})
	w.t.Cleanup(func() { cancel(); running.Wait() })
	return func() liar.Report {
		w.t.Helper()
		w.within(2*validatortest.Patience, "the attack is decided", ended.Load)
		check(w.t, err)
		return report
	}
}

// peer is a verifier that a test starts and stops, with a client of it.
type peer struct {
	apiconnect.VerifierServiceClient
	w      *world
	home   string
	config Config
	// adjust, if set, changes each new node before it runs.
	adjust func(*node)

	cancel context.CancelFunc
	exited chan error
}

// watcher returns a verifier with no key, not yet started.
func (w *world) watcher() *peer {
	p := &peer{w: w, home: w.t.TempDir(), config: Config{Config: serve.Config{Listen: must(serve.FreeAddress())}, Ledger: w.ledger.Addresses}}
	client := serve.NewClient()
	p.VerifierServiceClient = apiconnect.NewVerifierServiceClient(client, serve.URL(p.config.Listen))
	check(w.t, os.WriteFile(filepath.Join(p.home, genesis.FileName), must(w.g.Marshal()), 0o600))
	w.t.Cleanup(func() {
		p.stop()
		if client.CloseIdleConnections(); w.t.Failed() {
			w.t.Logf("log of %s:\n%s", p.config.Listen, p.log())
		}
	})
	return p
}

func (w *world) challenger() *peer {
	p := w.watcher()
	check(w.t, keyfile.Write(filepath.Join(p.home, "node.key"), validatortest.Key("honest")))
	return p
}

func (p *peer) log() string {
	text, _ := os.ReadFile(filepath.Join(p.home, "log")) // one that never ran has none
	return string(text)
}

// launch starts the verifier, and does not wait for it.
func (p *peer) launch() *peer {
	file := must(os.OpenFile(filepath.Join(p.home, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	config, adjust := p.config, p.adjust
	next := func() (*node, error) {
		n := must(newNode(p.home, config, slog.New(slog.NewTextHandler(file, nil))))
		if adjust != nil {
			adjust(n)
		}
		return n, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	p.cancel, p.exited = cancel, exited
	go func() {
		defer file.Close()
		exited <- runNodes(ctx, next)
	}()
	return p
}

func (p *peer) start() *peer {
	p.w.t.Helper()
	p.launch().until("it is ready", func(s *api.GetVerifierStatusResponse) bool { return s.NotReady == "" })
	return p
}

func (p *peer) stop() {
	if p.exited != nil {
		p.cancel()
		if err := p.exit(); err != nil {
			p.w.t.Errorf("the verifier failed: %v", err)
		}
	}
}

// exit waits for the verifier to stop, and returns its error.
func (p *peer) exit() error {
	p.w.t.Helper()
	defer p.cancel()
	exited := p.exited
	p.exited = nil
	select {
	case err := <-exited:
		return err
	case <-time.After(validatortest.Patience):
		p.w.t.Fatal("the verifier did not stop")
		return nil
	}
}

func (p *peer) until(what string, happened func(*api.GetVerifierStatusResponse) bool) (status *api.GetVerifierStatusResponse) {
	p.w.t.Helper()
	p.w.until(what, func() bool {
		if len(p.exited) > 0 {
			p.w.t.Fatalf("the verifier stopped before %s: %v", what, p.exit())
		}
		var err error
		status, err = p.GetVerifierStatus(p.w.t.Context(), &api.GetVerifierStatusRequest{})
		return err == nil && happened(status)
	})
	return status
}

func (p *peer) status() *api.GetVerifierStatusResponse {
	p.w.t.Helper()
	return p.until("it answers", func(*api.GetVerifierStatusResponse) bool { return true })
}

// reach waits until history has a position, and returns the one that it has then.
func (p *peer) reach(at *api.Position) *api.Position {
	p.w.t.Helper()
	return p.until(fmt.Sprint("it records block ", at.Height), func(s *api.GetVerifierStatusResponse) bool {
		return s.NotReady == "" && s.HistoryTo.GetHeight() >= at.Height
	}).HistoryTo
}

// settle waits until all that was posted by a position is final, and recorded as such.
func (p *peer) settle(at *api.Position) *api.Position {
	p.w.t.Helper()
	s := p.until("all is final", func(s *api.GetVerifierStatusResponse) bool {
		return s.FollowedHeight >= at.Height+p.w.g.Limits.BatchBlocks && s.FinalBatch == s.SealedBatch
	})
	return p.reach(&api.Position{Height: s.FollowedHeight + 2})
}

func (p *peer) dispute(batch uint64) *api.GetDisputeResponse {
	return must(p.GetDispute(p.w.t.Context(), &api.GetDisputeRequest{Batch: batch, Limit: 4096}))
}

func (p *peer) get(path string) (int, string) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(serve.URL(p.config.Listen) + path)
	check(p.w.t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

// balance returns what a named key owns on the ledger, of the bond asset.
func (w *world) balance(name string) uint64 {
	account := must(w.up.Account(w.t.Context(), keyfile.Public(validatortest.Key(name))))
	return account.Balances[0]
}

func second[T any](_ T, err error) error { return err }

func requireCode(t *testing.T, code string, err error) {
	t.Helper()
	if err == nil || connect.CodeOf(err).String() != code {
		t.Errorf("want %s, got %v", code, err)
	}
}

func byNumber(number uint64) *api.GetTransactionRequest {
	return &api.GetTransactionRequest{By: &api.GetTransactionRequest_Number{Number: number}}
}
