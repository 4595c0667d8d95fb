package verifier

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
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

// loseByProof has a key back a made-up root for batch 1, and defend it with made-up hashes until a step proof puts it out.
// Those hashes have no proof, so the last move must be its rival's. The first to back is the first to split, and never the last to move.
func (w *world) loseByProof(key ed25519.PrivateKey) {
	var lied atomic.Bool
	rival := w.watcher()
	rival.config.Stake, rival.config.Key, rival.config.MayBack = w.g.Game.MinBond, validatortest.Key("rich"), func(uint64) bool { return lied.Load() }
	rival.start()
	w.trade(1)

	wrong, owner, beaten := merkle.Hash{7}, game.Key(keyfile.Public(key)), errors.New("beaten")
	ctx, cancel := context.WithTimeout(w.t.Context(), validatortest.Patience)
	defer cancel()
	base := must(ledger.New(w.g))
	play := func(tx game.Tx) {
		if err := w.up.Submit(ctx, ledger.Sign(key, w.g.ID(), &ledger.Play{Tx: tx})); err != nil {
			w.t.Logf("after block %d: %v", base.Height(), err) // the node may not have run that block yet; the next brings another try
		}
	}
	err := w.up.FollowState(ctx, base, func(_ ledgerclient.Block, e *ledger.Effects) error {
		for _, event := range e.Game {
			switch event := event.(type) {
			case game.Backed:
				lied.Store(true)
			case game.DuelStarted:
				require.Equal(w.t, owner, event.Duel.Mover().Owner, "the first to split")
			case game.Out:
				require.Equal(w.t, []any{owner, game.ByProof}, []any{event.Stake.Owner, event.Stake.Out})
				return beaten
			}
		}
		if base.Sealed() > 0 && !lied.Load() {
			play(&game.Back{Amount: w.g.Game.MinBond, Until: base.Height() + 100, Entries: []game.Entry{{Batch: 1, Parent: w.g.Opening.Root, Root: wrong}}})
		}
		for _, d := range player.Due(base.Game(), owner) {
			play(&game.Move{Duel: d.ID, Depth: d.Depth, Hashes: slices.Repeat([]merkle.Hash{wrong}, w.g.Game.Parts)})
		}
		return nil
	})
	require.ErrorIs(w.t, err, beaten)
}

// A key once lost by a step proof, say on a damaged state. Its owner deletes data/ and starts again.
func TestARebuiltVerifierStakesAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, setup{genesis: slower})
	w.loseByProof(validatortest.Key("honest"))

	rebuilt, bond := w.challenger().start(), w.g.Game.MinBond // an empty disk, and a sound state
	w.trade(3)
	rebuilt.until("it has locked a second bond", func(s *status) bool {
		return s.Challenger.GetStaked() == bond && w.balance("honest") == honestFunds-2*bond
	})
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

func TestAStandbyThatIsBehindItsKeysStakeLocksNoOther(t *testing.T) { // GM112
	t.Parallel()
	const lag = 30
	w := newWorld(t, setup{genesis: openGame(300, 2)})
	watcher := w.watcher().start()
	w.trade(1)
	sealed := watcher.until("batch 1 is replayed", func(s *status) bool { return s.CheckedBatch > 0 }).FollowedHeight
	w.until("it has waited for a backer", func() bool { return w.tip() > sealed+lag })
	root := must(hex.DecodeString(watcher.dispute(1).Batch.TrueRoot))
	back := &game.Back{Tag: 1, Amount: w.g.Game.MinBond, Until: w.tip() + 100, Entries: []game.Entry{{Batch: 1, Parent: w.g.Opening.Root, Root: merkle.Hash(root)}}}
	locked := w.land(ledger.Sign(validatortest.Key("honest"), w.g.ID(), &ledger.Play{Tx: back}))

	standby := w.challenger()
	standby.adjust = func(n *node) {
		n.Hold = func(stage string, height uint64) { // one old block for each new one
			for tip := n.Up.Tip().Height; stage == "follow" && sealed < height && height < locked.Height && n.Up.Tip().Height == tip && t.Context().Err() == nil; {
				n.Up.Statuses(t.Context())
			}
		}
	}
	standby.launch().until("it has caught up", func(s *status) bool { return s.FollowedHeight > locked.Height+2*lag })
	require.Equal(t, w.g.Game.MinBond, w.balance("honest"))
}
