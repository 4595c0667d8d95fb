package verifier

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// weekBond is all that an honest key has.
const weekBond = 1 << 43

// week is a world with a long window, whose ledger has no consensus. Each batch is one forced withdrawal of one unit.
// Only the test makes blocks, and only as fast as the verifiers and liars that are up can follow and play.
type week struct {
	*world
	solo  *storytest.Solo
	day   uint64
	liars int // in a gang

	height, forced uint64
	nodes          map[*peer]*atomic.Pointer[node] // nil while it is down
	attackers      []*attacker
	sells          bool // each batch has a second withdrawal, which is sold
	stalled        bool // the test holds up replay, so blocks do not wait for it
}

func newWeek(t testing.TB, day uint64, edits ...func(*genesis.Genesis)) *week {
	w := &week{day: day, liars: 6, nodes: map[*peer]*atomic.Pointer[node]{}}
	terms := func(g *genesis.Genesis) {
		w.terms(g)
		for _, edit := range edits {
			edit(g)
		}
	}
	w.world = newWorld(t, setup{accounts: *weekAccounts, genesis: terms, ledger: func(g *genesis.Genesis, keys []ed25519.PrivateKey, opening []byte) (*validatortest.Cluster, *ledgerclient.Client) {
		w.solo = storytest.NewSolo(t, g, keys, opening)
		addresses := []string{w.solo.Address}
		up := must(ledgerclient.New(g, addresses))
		t.Cleanup(up.Close)
		return &validatortest.Cluster{Addresses: addresses}, up
	}})
	w.height, w.idle = 1, w.idleBlock
	return w
}

func (w *week) terms(g *genesis.Genesis) {
	g.Limits.InboxBlocks = 2
	if *wholeWeek {
		w.day, w.liars = 43_200, 200
		g.UseWindow(7*w.day, 1)
	} else { // fewer stakes need less block space, so the terms keep a week's proportions
		g.Limits.BatchBlocks = 6
		g.UseWindow(7*w.day, 1)
		g.Game.Tables.Stakes, g.Game.Tables.Seats, g.Game.Clock, g.Game.Long.Round = 64, 10, w.day/12, w.day/2
	}
	g.Game.MinBond, g.Balances = weekBond, nil
	for _, name := range []string{"rich", "honest", "joiner", "thief", "first gang", "last gang", "provider"} {
		g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(validatortest.Key(name)), Amount: weekBond})
	}
	g.Balances[4].Amount *= uint64(w.liars)
	g.Balances[5].Amount *= uint64(w.liars)
}

func (w *week) challenger(name string) *peer {
	p, running := w.watcher(), new(atomic.Pointer[node])
	check(w.t, keyfile.Write(filepath.Join(p.home, "node.key"), validatortest.Key(name)))
	w.nodes[p], p.adjust = running, running.Store
	return p
}

func (w *week) stop(p *peer) {
	p.stop()
	w.nodes[p].Store(nil)
}

func (w *week) restart(p *peer) { w.cutOff(p, 0) }

func (w *week) cutOff(p *peer, blocks uint64) {
	w.stop(p)
	for range blocks {
		w.block()
	}
	w.catchUp(p.launch())
}

// cutOffInDuel spends so many blocks of outage in slices, with only the time for a move or two between.
func (w *week) cutOffInDuel(p *peer, blocks, cuts uint64) {
	w.idle = nil // or a slow start would give the duels time to end
	for range cuts {
		require.True(w.t, w.duelsRun(w.t.Context()), "the duels ended before the outage did")
		w.stop(p)
		for range blocks / cuts {
			w.block()
		}
		p.launch().until("it has its state", func(s *api.GetVerifierStatusResponse) bool { return s.Position != nil })
		w.block()
		w.block()
	}
	w.idle = w.idleBlock
	w.catchUp(p)
}

func (w *week) catchUp(p *peer) {
	p.until("it has its state", func(s *api.GetVerifierStatusResponse) bool { return s.Position != nil })
	w.awaitFollowers()
	p.until("it is ready", func(s *api.GetVerifierStatusResponse) bool { return s.NotReady == "" })
}

// attacker is a process of liars.
type attacker struct {
	count      int
	day, batch uint64
	replayed   atomic.Uint64
	stop       func()
	done       chan struct{}
}

// attack starts liars who go wrong two thirds into the period that ends with a day.
func (w *week) attack(name string, lie liar.Lie, count int, day uint64) *attacker {
	batches := w.day / w.g.Limits.BatchBlocks
	a := &attacker{count: count, day: day, batch: (day-1)*batches + batches*2/3, done: make(chan struct{})}
	cfg := liar.Config{
		Genesis: w.g, Ledgers: w.ledger.Addresses, Key: validatortest.Key(name), Dir: w.t.TempDir(), Lie: lie, Count: count, Batch: a.batch, Seed: 1,
		OnRoot: func(batch uint64, _ merkle.Hash) { a.replayed.Store(batch) },
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer close(a.done)
		if _, err := liar.Run(ctx, cfg); err != nil && !errors.Is(err, context.Canceled) {
			w.t.Errorf("%s: %v", name, err)
		}
		a.replayed.Store(1 << 60)
	}()
	a.stop = func() { cancel(); <-a.done }
	w.t.Cleanup(a.stop)
	w.attackers = append(w.attackers, a)
	return a
}

// runTo makes the blocks through a day, and returns the ledger's median time for one.
func (w *week) runTo(day float64) time.Duration {
	took := []time.Duration{w.block()}
	for w.height < uint64(day*float64(w.day)) {
		took = append(took, w.block())
	}
	w.t.Logf("day %.1f, block %d, at %s", day, w.height, time.Now().Format(time.TimeOnly))
	slices.Sort(took)
	return took[len(took)/2]
}

// hurryWhile makes blocks while something holds, for a window at most.
func (w *week) hurryWhile(holds func(context.Context) bool) {
	for end := w.height + w.g.Game.Window; holds(w.t.Context()); w.block() {
		if w.height == end {
			w.t.Fatalf("still waiting in block %d", end)
		}
	}
}

// idleBlock keeps the ledger alive while the test waits, but spends no block on a node that is starting.
func (w *week) idleBlock() {
	for p, running := range w.nodes {
		if n := running.Load(); p.exited != nil && (n == nil || n.Head.Get() == nil) {
			return
		}
	}
	w.awaitPool(w.solo.Pooled.Next(), w.g.BlockTime())
	w.block()
}

func (w *week) block() (took time.Duration) {
	pooled := w.solo.Pooled.Next()
	w.awaitFollowers()
	if w.moveIsDue() {
		w.awaitPool(pooled, time.Second)
	}
	if w.height%w.g.Limits.BatchBlocks == 1 {
		ops := []frame.Op{{Kind: frame.Withdraw, Amount: 1, PublicKey: keyfile.Public(validatortest.Key("carrier"))}}
		if w.sells {
			ops = append(ops, frame.Op{Kind: frame.Withdraw, Amount: 2, PublicKey: keyfile.Public(validatortest.Key("seller"))})
			w.sellTheLast()
		}
		forced := frame.Sign(w.people.PrivateKey(1), w.signingID, frame.DomainForced, 1, w.forced, ops)
		tx := ledger.Sign(validatortest.Key("rich"), w.signingID, &ledger.Inbox{Sequence: w.forced, Forced: [][]byte{forced}})
		w.submit(tx)
		w.forced++
	}
	_, took = w.solo.Make()
	w.height++
	return took
}

func (w *week) sellTheLast() {
	if w.forced == 0 {
		return
	}
	seller := validatortest.Key("seller")
	sale := ledger.Sale{Number: 2*w.forced - 1, To: keyfile.Public(seller), Amount: 2, Price: 1, LastBlock: w.height + 1}
	sale.Sign(seller, w.signingID)
	purchase := &ledger.Purchase{Sequence: w.forced - 1, Sales: []ledger.Sale{sale}}
	w.solo.Read(func(s *ledger.State) { purchase.Basis = s.Hash() })
	w.submit(ledger.Sign(validatortest.Key("provider"), w.signingID, purchase))
}

// deeds counts the withdrawals that are sold and not yet paid.
func (w *week) deeds() (count uint64) {
	w.solo.Read(func(s *ledger.State) {
		count = s.Advanced(keyfile.Public(validatortest.Key("provider")), genesis.BondAsset)
	})
	return count
}

func (w *week) submit(tx []byte) {
	if refused := must(w.solo.Submit(w.t.Context(), &api.LedgerSubmitRequest{Transactions: [][]byte{tx}})).Refusals; refused != nil {
		w.t.Fatal(refused)
	}
}

func (w *week) decree(d ledger.Decree) {
	w.solo.Read(func(s *ledger.State) { d.Serial = s.Decrees() })
	d.Votes = []ledger.Vote{d.Vote(validatortest.Keys(1)[0], w.signingID)}
	w.submit(ledger.Sign(validatortest.Key("rich"), w.signingID, &d))
	w.block()
}

func (w *week) awaitPool(pooled <-chan struct{}, patience time.Duration) {
	select {
	case <-pooled:
	case <-time.After(patience):
	}
}

// awaitFollowers waits until all who are up have replayed all but the last two batches, for as long as they get anywhere.
func (w *week) awaitFollowers() {
	every := w.g.Limits.BatchBlocks
	for reached, moved := uint64(0), time.Now(); time.Since(moved) < validatortest.Patience; time.Sleep(100 * time.Microsecond) {
		least := w.height
		for _, running := range w.nodes {
			if n := running.Load(); n != nil && n.Head.Get() != nil && !w.stalled {
				least = min(least, n.Head.Get().Height)
			}
		}
		for _, a := range w.attackers {
			least = min(least, min(a.replayed.Load(), w.height)*every)
		}
		if least+2*every >= w.height {
			return
		} else if least > reached {
			reached, moved = least, time.Now()
		}
	}
	w.t.Fatalf("a verifier or a liar has stopped following, before block %d", w.height)
}

// moveIsDue reports whether a duel of the honest key has been waiting for a player that is up.
func (w *week) moveIsDue() (due bool) {
	up := false
	for p := range w.nodes {
		up = up || p.exited != nil
	}
	honest := game.Key(w.g.Balances[1].Address)
	w.solo.Read(func(s *ledger.State) {
		for d := range s.Game().Duels() {
			due = due || d.Since < w.height && (d.Splitter().Owner == honest || up && d.Mover().Owner == honest)
		}
	})
	return due
}

func (w *week) balance(name string) (units uint64) {
	w.solo.Read(func(s *ledger.State) { units = s.Balance(keyfile.Public(validatortest.Key(name)), genesis.BondAsset) })
	return units
}

// ledgerBytes leaves out the deeds, which have a bound of their own.
func (w *week) ledgerBytes() (size int) {
	const deedBytes = 56
	w.solo.Read(func(s *ledger.State) { size = len(s.Marshal()) })
	return size - deedBytes*int(w.deeds())
}
