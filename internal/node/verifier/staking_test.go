package verifier

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// In the blocks that such a node has read, some window is always open that the
// ledger has closed. One entry for it would void the whole backing.
func TestANodeThatStaysBehindStillBacks(t *testing.T) {
	t.Parallel()
	const lag = 25
	w := newWorld(t, setup{genesis: shortWindow})
	// Someone else backs each batch as it is sealed, which opens its window.
	other := w.watcher()
	check(t, keyfile.Write(filepath.Join(other.home, "node.key"), validatortest.Key("rich")))
	other.start()
	for start := w.tip(); w.tip() < start+w.g.Game.Window+2*lag; {
		w.trade(1)
	}

	late := w.challenger()
	late.adjust = func(n *node) {
		n.Hold = func(stage string, height uint64) {
			for deadline := time.Now().Add(2 * time.Second); stage == "follow" && n.Up.Tip().Height < height+lag && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
		}
	}
	late.launch()
	late.until("it has replayed a batch", func(s *status) bool { return s.SealedBatch > 1 })
	for start := w.tip(); w.balance("honest") == honestFunds; w.trade(1) {
		if w.tip() > start+5*w.g.Game.Window {
			t.Fatalf("%d blocks behind, it has backed nothing in five windows", lag)
		}
	}
}

// A key once lost by a step proof, say on a damaged state. Its owner deletes data/ and starts again.
func TestARebuiltVerifierStakesAgain(t *testing.T) {
	w := newWorld(t, setup{genesis: slower})
	key := validatortest.Key("honest")
	other := w.watcher()
	other.config.Stake = w.g.Game.MinBond
	check(t, keyfile.Write(filepath.Join(other.home, "node.key"), validatortest.Key("rich")))
	other.start()
	w.trade(1)

	wrong, beaten := merkle.Hash{7}, errors.New("beaten")
	play := func(tx game.Tx) { _ = w.up.Submit(t.Context(), ledger.Sign(key, w.g.ID(), &ledger.Play{Tx: tx})) }
	base := must(ledger.New(w.g))
	ctx, cancel := context.WithTimeout(t.Context(), validatortest.Patience)
	defer cancel()
	err := w.up.FollowState(ctx, base, func(_ ledgerclient.Block, e *ledger.Effects) error {
		for _, event := range e.Game {
			if out, ok := event.(game.Out); ok && out.Stake.Out == game.ByProof {
				return beaten
			}
		}
		if base.Sealed() > 0 && len(base.Game().StakesOf(game.Key(keyfile.Public(key)))) == 0 {
			play(&game.Back{Amount: w.g.Game.MinBond, Until: base.Height() + 100, Entries: []game.Entry{{Batch: 1, Parent: w.g.Opening.Root, Root: wrong}}})
		}
		for d := range base.Game().Duels() {
			if d.Mover().Root == wrong {
				hashes := make([]merkle.Hash, w.g.Game.Parts)
				for i := range hashes {
					hashes[i] = wrong
				}
				play(&game.Move{Duel: d.ID, Depth: d.Depth, Hashes: hashes})
			}
		}
		return nil
	})
	if !errors.Is(err, beaten) {
		t.Fatal(err)
	}

	rebuilt := w.challenger().start() // an empty disk, and a sound state
	at := w.trade(3)
	s := rebuilt.until("it has checked the new batches", func(s *status) bool { return s.FollowedHeight > at.Height+3*w.g.Limits.BatchBlocks })
	if s.Challenger.GetStaked() == 0 {
		t.Errorf("it checked batch %d, has funds, and backs nothing: %q", s.CheckedBatch, s.Alerts)
	}
}

func TestMoneyThatArrivesIsNotLocked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.challenger().start()
	w.trade(1)
	first := p.until("it has staked", func(s *status) bool { return s.Challenger.GetStaked() > 0 }).Challenger.Staked
	w.land(ledger.Sign(validatortest.Key("rich"), w.g.ID(), &ledger.Send{To: keyfile.Public(validatortest.Key("honest")), Amount: 3 * first}))
	p.settle(w.trade(10))
	if staked, free := p.status().Challenger.Staked, w.balance("honest"); staked != first || free != honestFunds+2*first {
		t.Fatalf("it has locked %d and has %d free, and its first stake was %d", staked, free, first)
	}
}

func TestAChallengerThatCouldNotDuelSaysSoAtItsStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{})
	short, roomy := w.challenger(), w.challenger().start()
	short.adjust = func(n *node) { n.SpareMemory = func() (uint64, error) { return 1 << 20, nil } }
	s := short.start().until("it is short of memory", func(s *status) bool { return hasAlert(s, "this node can get 1 MiB") })
	if s.SealedBatch != 0 || hasAlert(roomy.status(), "memory") {
		t.Errorf("with little memory the status is %v, and with the machine's it is %v", s, roomy.status())
	}
}

func TestAChallengerBacksOnlyWhatItMay(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: shortWindow})
	p := w.watcher()
	p.config.Key, p.config.MayBack = validatortest.Key("honest"), func(batch uint64) bool { return batch <= 1 }
	p.start()
	w.trade(12)
	s := p.until("batch 1 is final", func(s *status) bool { return s.FinalBatch == 1 })
	if second := p.dispute(2); second.RivalCount != 0 || len(s.Alerts) > 0 {
		t.Errorf("the next batch is %v, and the status %v", second, s)
	}
}
