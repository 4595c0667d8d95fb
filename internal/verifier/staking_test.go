package verifier

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/ledger/ledgertest"
)

// In the blocks that such a node has read, some window is always open that the
// ledger has closed. One entry for it would void the whole backing.
func TestANodeThatStaysBehindStillBacks(t *testing.T) {
	t.Parallel()
	const lag = 25
	w := newWorld(t, setup{genesis: shortWindow})
	// Someone else backs each batch as it is sealed, which opens its window.
	other := w.watcher()
	check(t, keyfile.Write(filepath.Join(other.home, "node.key"), ledgertest.Key("rich")))
	other.start()
	for start := w.tip(); w.tip() < start+w.g.Game.Window+2*lag; {
		w.trade(1)
	}

	late := w.challenger()
	late.adjust = func(n *node) {
		n.hold = func(stage string, height uint64) {
			for deadline := time.Now().Add(2 * time.Second); stage == "follow" && n.up.Tip().Height < height+lag && time.Now().Before(deadline); {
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

// Anyone can send a new verifier the minimum bond before its owner funds it.
func TestASmallFirstStakeIsReplacedOnceFundsArrive(t *testing.T) {
	t.Parallel()
	honest := keyfile.Public(ledgertest.Key("honest"))
	w := newWorld(t, setup{genesis: func(g *genesis.Genesis) {
		shortWindow(g)
		g.Balances[slices.IndexFunc(g.Balances, func(b genesis.Balance) bool { return b.Address == honest })].Amount = g.Game.MinBond
	}})
	p, bond := w.challenger().start(), w.g.Game.MinBond
	w.trade(1)
	p.until("it has staked", func(s *status) bool { return s.Challenger.GetStaked() == bond })

	w.land(chain.Sign(ledgertest.Key("rich"), w.g.ID(), &chain.Send{To: honest, Amount: 1000 * bond}))
	at := w.trade(10)
	p.settle(at)
	if staked := p.status().Challenger.Staked; staked != 1000*bond {
		t.Fatalf("with %d to stake, its stake is %d", 1000*bond, staked)
	}
	w.until("the first stake is back", func() bool { return w.balance("honest") == bond })
}
