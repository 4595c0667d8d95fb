package liar

import (
	"bytes"
	"context"
	"crypto/sha256"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// honestFunds are a few bonds.
const honestFunds = 1 << 38

// honestLag is the most blocks that the ledger may be ahead of the honest player. Its clock of 159
// blocks is only 4 s here, so without a limit a busy machine would make it lose on time.
const honestLag = 4

// A stage is a real one-validator ledger with an operator and an honest player.
type stage struct {
	t      *testing.T
	config Config
	up     *ledgerclient.Client
	people *workload.Population
	frames func() [][]byte // of the next chunk
	// office, if set, returns what the admin sends next, or nil. It takes the place of frames.
	office func(*ledger.State) ledger.Body
	inbox  uint64 // the items that chunks ask for

	waits bool // the honest player backs nothing until the liar has

	answered atomic.Int64 // the last block that the honest player has done with
	answers  clock.Signal

	stepped []game.Stepped
	out     []game.Out
}

func newStage(t *testing.T, adjust ...func(*genesis.Genesis)) *stage {
	t.Helper()
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	g.BlockMillis, g.Assets = 25, nil
	for _, change := range adjust {
		change(g)
	}
	g.Admin = keyfile.Public(validatortest.Key("admin"))
	g.Balances = append(g.Balances, genesis.Balance{Address: g.Admin, Amount: 1 << 20})
	for _, asset := range workload.Assets() {
		g.Assets = append(g.Assets, genesis.Asset{Symbol: asset.Symbol, Decimals: asset.Decimals, Supply: genesis.MaxSupply})
	}
	for _, m := range workload.Markets() {
		g.Markets = append(g.Markets, genesis.Market{Name: m.Name, Base: m.Base, Quote: m.Quote, Lot: m.Lot, Tick: m.Tick})
	}
	g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(validatortest.Key("honest")), Amount: honestFunds})
	people := workload.NewPopulation(1, 100)
	var opening bytes.Buffer
	if _, err := exchange.WriteOpening(&opening, len(g.Assets), people.Opening()); err != nil {
		t.Fatal(err)
	}
	store := state.New()
	summary, err := exchange.Open(store, g.Setup(), people.Opening())
	if err != nil {
		t.Fatal(err)
	}
	g.Opening = genesis.Opening{Root: store.Root(), Hash: sha256.Sum256(opening.Bytes()), Accounts: summary.Accounts, Totals: summary.Totals}
	cluster := validatortest.New(t, g, keys, opening.Bytes())
	s := &stage{t: t, up: cluster.Client(), config: Config{Genesis: g, Ledgers: cluster.Addresses, Key: validatortest.Key("rich"), Dir: t.TempDir()}}
	cluster.Nodes[0].Hooks.Signed = func(height int64, _ int32, _ int) { s.awaitAnswer(height - honestLag) }
	cluster.StartAll()
	traffic, err := people.NewGenerator(workload.Config{Chain: g.ID(), Mix: workload.Exchange})
	if err != nil {
		t.Fatal(err)
	}
	s.people, s.frames = people, func() [][]byte { return [][]byte{traffic.Frame(64)} }
	return s
}

// awaitAnswer waits until the honest player has done with a block, or the test has ended.
func (s *stage) awaitAnswer(height int64) {
	for next := s.answers.Next(); s.answered.Load() < height; next = s.answers.Next() {
		select {
		case <-next:
		case <-s.t.Context().Done():
			return
		}
	}
}

// defend posts chunks for a while, and plays the honest strategy until ctx ends.
func (s *stage) defend(ctx context.Context) error {
	w, err := openWorld(ctx, Config{Genesis: s.config.Genesis, Dir: s.config.Dir}, s.up)
	if err != nil {
		return err
	}
	defer w.close()
	key := validatortest.Key("honest")
	me, id := game.Key(keyfile.Public(key)), w.ledger.ID()
	var chunk []byte
	return s.up.FollowState(ctx, w.ledger, func(_ ledgerclient.Block, effects *ledger.Effects) error {
		if _, err := w.apply(effects); err != nil {
			return err
		}
		for _, event := range effects.Game {
			switch e := event.(type) {
			case game.Stepped:
				s.stepped = append(s.stepped, e)
			case game.Out:
				s.out = append(s.out, e)
			}
		}
		if n, previous := w.ledger.LastChunk(); chunk == nil || len(effects.Chunks) > 0 && w.ledger.Sealed() < 4 {
			chunk = ledger.Sign(validatortest.Key("operator"), id, &ledger.Chunk{Number: n + 1, Prev: previous, Inbox: s.inbox, Frames: s.frames()})
		}
		txs, g := [][]byte{chunk}, w.ledger.Game()
		if s.office != nil {
			txs[0] = s.administer(w.ledger)
		}
		if back, _ := player.Backing(g, me, honestFunds, w.engine.Root); back != nil && (!s.waits || g.Counts().Stakes > 0) {
			txs = append(txs, ledger.Sign(key, id, &ledger.Play{Tx: back}))
		}
		for _, duel := range player.Due(g, me) {
			move, err := player.Answer(g.Params(), duel, w.trace)
			if err != nil {
				return err
			}
			txs = append(txs, ledger.Sign(key, id, &ledger.Play{Tx: move}))
		}
		s.up.SubmitEach(ctx, txs...)
		s.answered.Store(int64(effects.Height))
		s.answers.Notify()
		return nil
	})
}

func (s *stage) play() Report {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*validatortest.Patience)
	var honest sync.WaitGroup
	honest.Go(func() {
		if err := s.defend(ctx); ctx.Err() == nil {
			s.t.Errorf("the honest player stopped: %v", err)
			cancel()
		}
	})
	report, err := Run(ctx, s.config)
	cancel()
	honest.Wait()
	if err != nil {
		s.t.Fatal(err)
	}
	if report.Admitted == 0 || report.Removed != report.Admitted || report.Final+report.PayoutsPaid+report.IllegalTaken != 0 {
		s.t.Fatalf("%+v", report)
	}
	for _, out := range s.out {
		if out.Stake.Owner != game.Key(keyfile.Public(s.config.Key)) {
			s.t.Fatalf("the honest stake is out by %s", out.Stake.Out)
		}
	}
	return report
}

// Each lie is found at exactly its step, by an instruction that the ledger ran.
// The lies about places are faults G3 and G10, and the withdrawal is B3 and B4.
func TestEveryLieLosesAtItsStep(t *testing.T) {
	for i, lie := range Lies() {
		t.Run(string(lie), func(t *testing.T) {
			t.Parallel()
			s := newStage(t)
			s.config.Lie = lie
			if lie == InventedWithdrawal {
				s.config.Batches = 3
			}
			// The earlier backer splits first, and the other one proves.
			if s.waits = i%2 == 1; !s.waits {
				s.config.Arrival = cast.Challenge
			}
			r := s.play()
			if len(s.stepped) != 1 || s.stepped[0].Position != r.Claims[0].Position || s.out[0].Stake.Out != game.ByProof {
				t.Errorf("the lie was %+v, and the ledger ran %d steps: %+v", r.Claims[0], len(s.stepped), s.out)
			}
			if lie == InventedWithdrawal && !strings.Contains(r.PayoutRefusal, "final") {
				t.Errorf("%d payouts were tried, and refused with %q", r.PayoutsTried, r.PayoutRefusal)
			}
			t.Log(r.Claims[0].Story)
		})
	}
}

func TestAGangOfEveryStyleLoses(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	s.config.Lie = Mixed
	s.config.Attack, s.config.Richer = cast.Attack{Count: 26, Styles: cast.Styles(), Batches: 2}, 7
	r := s.play()
	if r.IllegalSent == 0 || len(r.Refusals) < 3 || r.Stakes < 26+7 || r.Lost < 26*s.config.Genesis.Game.MinBond/2 {
		t.Errorf("%+v", r)
	}
}

func TestRefusesWhatCannotBePlayed(t *testing.T) {
	devnet := validatortest.Genesis(nil)
	for want, cfg := range map[string]Config{
		"only on a devnet": {Genesis: home.NewGenesis(), Lie: MovedCent},
		"unknown lie":      {Genesis: devnet, Lie: "white"},
		"unknown style":    {Genesis: devnet, Lie: Mixed, Attack: cast.Attack{Styles: []cast.Style{"sly"}}},
		"richer":           {Genesis: devnet, Lie: Mixed, Attack: cast.Attack{Count: 2}, Richer: 3},
	} {
		if _, err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
