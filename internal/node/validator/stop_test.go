package validator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestANodeRefusesWhatItCannotRun(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*world){
		"lacks the chain's guest image": func(w *world) { w.Nodes[0].Hooks.Machines = ledger.Machines{} },
		"has no api address":            func(w *world) { w.Nodes[0].Config.Peers[0].API = "" },
		"does not have the hash":        func(w *world) { check(os.WriteFile(filepath.Join(w.Nodes[0].Home, "opening.bin"), nil, 0o600)) },
		"in use by another node": func(w *world) {
			w.Restart(1)
			w.eventually("the other node runs", func() bool { return w.status(1) != nil })
			w.Wipe(0)
			check(os.Symlink(w.Data(1), w.Data(0)))
		},
		"this data is of chain": func(w *world) {
			other := newWorld(w.t, 1)
			other.StartAll()
			other.StopAll()
			w.Wipe(0)
			check(os.Symlink(other.Data(0), w.Data(0)))
		},
	} {
		w := newWorld(t, 4)
		spoil(w)
		w.Restart(0)
		wantError(t, w.AwaitExit(0), want)
		w.StopAll()
	}
}

func TestANodeStopsAtAnUpgradeThatItLacks(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shortWindow)
	w.StartAll()
	w.advance(1)
	upgrade := ledger.Upgrade{Image: merkle.Hash{7}, Height: w.state.Height() + 150}
	decree := &ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: upgrade}
	decree.Votes = []ledger.Vote{decree.Vote(validatortest.Keys(1)[0], w.state.ID())}
	w.land(w.sign(rich, decree))
	wantError(t, w.AwaitExit(0), "lacks the chain's guest image")

	machines := ledger.BuiltIn()
	machines[upgrade.Image] = machines[w.Genesis.Image]
	w.Nodes[0].Hooks.Machines = machines
	w.Restart(0)
	w.eventually("the new release goes on", func() bool { return w.status(0).GetHeight() > upgrade.Height+5 })
}

func flipByte(path string) {
	content := must(os.ReadFile(path))
	content[len(content)/2] ^= 1
	check(os.WriteFile(path, content, 0o600))
}

func TestADamagedFileStopsTheNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, func(g *genesis.Genesis) { g.BlockMillis = 10 })
	w.StartAll()
	w.advance(130) // past a checkpoint
	restore := w.copyDisk(0)
	newest := 0
	for fileExists(filepath.Join(w.Data(0), "blocks", "0", fmt.Sprint(newest+1))) {
		newest++
	}
	for _, name := range []string{"checkpoint", "consensus/signed", fmt.Sprint("blocks/0/", newest)} {
		flipByte(filepath.Join(w.Data(0), name))
		w.Restart(0)
		wantError(t, w.AwaitExit(0), name, "damaged", "start the node again")
		restore()
	}
	for _, spoil := range []func(string){flipByte, func(path string) { check(os.Remove(path)) }} {
		w.StartAll()
		spoil(filepath.Join(w.Data(0), "blocks/0/3"))
		if code, _ := w.get(0, "/v1/blocks/3"); code == http.StatusOK {
			t.Error("a damaged block was served")
		}
		wantError(t, w.AwaitExit(0), "blocks/0/3", "damaged")
		restore()
	}
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// CometBFT recovers from a panic in consensus, logs it, and keeps its ports open.
func TestAPanicInConsensusStopsTheNode(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.Nodes[0].Hooks.Censor = func(*ledger.Tx) bool { panic("broken invariant") }
	w.StartAll()
	_ = w.up.Submit(t.Context(), (&chunker{id: w.state.ID()}).next(1000)) // the node may stop before it answers
	wantError(t, w.AwaitExit(0), "consensus stopped", "broken invariant")
}
