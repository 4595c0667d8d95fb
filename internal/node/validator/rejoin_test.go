package validator_test

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func cometKey(key ed25519.PrivateKey) cmted25519.PrivKey { return cmted25519.PrivKey(key) }

// copyDisk stops node i and copies its data. The function that it returns stops the node and puts the copy back.
func (w *world) copyDisk(i int) (restore func()) {
	w.Stop(i)
	saved := filepath.Join(w.t.TempDir(), "data")
	check(os.CopyFS(saved, os.DirFS(w.Data(i))))
	return func() {
		w.Wipe(i)
		check(os.CopyFS(w.Data(i), os.DirFS(saved)))
	}
}

// stopAllWithNothingMissingAt stops a ledger that can spare one node, with every signed block on the holder's disk.
// Otherwise the rest may have signed one more, and losing their disks rightly halts the ledger.
func (w *world) stopAllWithNothingMissingAt(holder int) {
	w.t.Helper()
	w.Stop((holder + 1) % len(w.Nodes)) // each block now needs the holder's vote
	w.advance(2)
	w.agree(holder)
	w.StopAll()
}

// keyWatch fails the test if a node signs a step twice, even if no peer sees it.
type keyWatch struct {
	mu    sync.Mutex
	steps []signedStep
	off   bool
}

type signedStep struct {
	height int64
	round  int32
	step   int
}

func (w *world) watchKey(i int) *keyWatch {
	k := new(keyWatch)
	w.Nodes[i].Hooks.Signed = func(height int64, round int32, step int) {
		k.mu.Lock()
		defer k.mu.Unlock()
		at := signedStep{height, round, step}
		if slices.Contains(k.steps, at) {
			w.t.Errorf("node %d signed twice at %+v", i, at)
		}
		if !k.off {
			k.steps = append(k.steps, at)
		}
	}
	return k
}

// stopIfHeard stops noting signatures if the last is among those that a peer has heard.
// One that is made as the node stops may reach nobody, and then no program can know of it.
func (k *keyWatch) stopIfHeard(heard *sync.Map) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, k.off = heard.Load(k.steps[len(k.steps)-1])
	return k.off
}

func (k *keyWatch) resume() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.off = false
}

// listener is a reactor that notes the steps of one validator's votes.
type listener struct {
	p2p.Reactor
	to    []byte
	heard *sync.Map
}

func (l listener) Receive(e p2p.Envelope) {
	l.Reactor.Receive(e)
	if m, ok := e.Message.(*cmtcons.Vote); ok && slices.Equal(m.Vote.ValidatorAddress, l.to) {
		l.heard.Store(signedStep{m.Vote.Height, m.Vote.Round, int(m.Vote.Type)}, true)
	}
}

// awaitsAll checks that nodes which hear a quorum sign nothing, and say why.
func (w *world) awaitsAll(nodes ...int) {
	w.t.Helper()
	w.awaitsAllOf(len(nodes), nodes...)
}

// awaitsAllOf is awaitsAll for some of the nodes that are up.
func (w *world) awaitsAllOf(up int, nodes ...int) {
	w.t.Helper()
	want := fmt.Sprint("start all ", len(w.Nodes))
	waits := func(i int) bool {
		s := w.status(i)
		if s.GetVoting() {
			w.t.Fatalf("node %d votes, though a validator that is away may hold later blocks: %v", i, s)
		}
		return int(s.GetValidatorsHeard()) == up && strings.Contains(s.GetProblem(), want)
	}
	for _, pause := range []time.Duration{4 * time.Second, 0} { // twice what a quorum waits for the rest
		for _, i := range nodes {
			w.eventually("a node waits for every validator", func() bool { return waits(i) })
		}
		time.Sleep(pause)
	}
}

// deafFrom is a reactor that takes no vote from a height on.
type deafFrom struct {
	p2p.Reactor
	height *atomic.Int64
}

func (d deafFrom) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || m.Vote.Height < d.height.Load() {
		d.Reactor.Receive(e)
	}
}

func TestGenesisNeedsEveryValidator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.Restart(0)
	w.Restart(1)
	w.eventually("two nodes hear each other", func() bool { return w.status(0).GetValidatorsHeard() == 2 })
	if s := w.status(0); s.Condition != api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM || s.Voting {
		t.Errorf("with two of four, status = %v", s)
	}
	if _, err := w.api(0).GetCursors(t.Context(), &api.LedgerGetCursorsRequest{}); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("a node with no quorum answered a read: %v", err)
	}
	if code, body := w.get(0, "/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(body, "no quorum") {
		t.Errorf("/readyz = %d %q", code, body)
	}
	w.Restart(2)
	w.awaitsAll(0, 1, 2)
	w.Restart(3)
	w.agree(0, 1, 2, 3)
}

func TestAQuorumOfEmptyDisksDoesNotFoundTheChainAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.advance(5)
	w.stopAllWithNothingMissingAt(3)
	for i := range 3 {
		w.Wipe(i)
		w.Restart(i)
	}
	w.awaitsAll(0, 1, 2)
	w.Restart(3)
	w.advance(5)
	w.agree(0, 1, 2, 3)
}

// Two empty disks and one that stopped long ago are a quorum, and know of no later block.
func TestEmptyDisksDoNotSignAgainWhatAnAbsentValidatorHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	// The ledger stops in a round whose every signature node 3 has seen. A vote
	// that was stopped on its way would be on no disk, and no program could know of it.
	var last atomic.Int64
	var seen atomic.Bool
	last.Store(math.MaxInt64)
	for i := range 2 {
		w.watchKey(i)
		w.Nodes[i].Hooks.Links = func(r *comet.Reactors) { r.Consensus = deafFrom{r.Consensus, &last} }
	}
	var chosen atomic.Bool
	w.Nodes[3].Hooks.Signed = func(height int64, _ int32, step int) {
		if chosen.CompareAndSwap(true, false) {
			last.Store(height + 2) // they cannot get there without this node
		}
		if height == last.Load() && step == 2 { // it has their prevotes, and they will not get to precommit
			seen.Store(true)
		}
	}
	w.StartAll()
	w.advance(5)
	w.Stop(2)
	w.advance(10)
	chosen.Store(true)
	w.eventually("node 3 has the last votes", seen.Load)
	w.StopAll()
	last.Store(math.MaxInt64)
	w.Wipe(0)
	w.Wipe(1)
	for range 2 { // by the second, the disks have files
		w.StopAll()
		for i := range 3 {
			w.Restart(i)
		}
		w.awaitsAll(0, 1, 2)
	}
	w.Restart(3)
	w.advance(5)
	w.agree(0, 1, 2, 3)
}

// Nothing on these disks shows that they are old.
func TestAQuorumOfOldDisksDoesNotSignAgainWhatAnAbsentValidatorHolds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	w.StartAll()
	var restores []func()
	for i := range 4 {
		restores = append(restores, w.copyDisk(i))
		w.StartAll()
	}
	w.land((&chunker{id: w.state.ID()}).next(1000))
	w.advance(5)
	w.stopAllWithNothingMissingAt(4)
	for i, restore := range restores {
		restore()
		w.Restart(i)
	}
	w.awaitsAll(0, 1, 2, 3)
	w.Restart(4)
	w.agree(0, 1, 2, 3, 4) // with the reader, which has the blocks from before
}

func TestEachNodeCanRestartInTurnWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.Stop(3)
	for i := range 3 {
		w.Restart(i)
		w.AwaitReady(i)
	}
	w.agree(0, 1, 2)
}

func TestAnEmptyOrOldDiskCatchesUpBeforeItVotesOrAnswers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.watchKey(0)
	w.StartAll()
	finish := w.post(2, 50_000)
	w.advance(5)
	restore := w.copyDisk(0)
	w.StartAll()
	for _, lose := range []func(){restore, func() { w.Wipe(0) }} {
		w.advance(40) // more than peers keep in memory
		lose()
		w.advance(2)
		floor := w.state.Height()
		w.Restart(0)
		w.eventually("the node votes", func() bool {
			if cursors, err := w.api(0).GetCursors(t.Context(), &api.LedgerGetCursorsRequest{}); err == nil && cursors.Height+1 < floor {
				t.Fatalf("the node answered from block %d, with the ledger past %d", cursors.Height, floor)
			}
			s := w.status(0)
			if s.GetVoting() && s.Height < floor {
				t.Fatalf("the node votes after block %d, with the ledger past %d", s.Height, floor)
			}
			return s.GetVoting()
		})
	}
	for range 3 { // and back at once, while the height that it voted at may still be open
		w.Wipe(0)
		w.StartAll()
	}
	finish()
	w.agree(0, 1, 2, 3)
	if log := w.Log(1); strings.Contains(log, "invalid msg") {
		t.Errorf("a peer hung up on the node while it caught up:\n%s", log)
	}
}

// The ledger goes on while a node catches up, so the node reaches its fence long before the tip.
func TestANodeThatIsPastItsFenceAndStillBehindDoesNotVote(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, func(g *genesis.Genesis) { g.BlockMillis = 30 })
	var withheld atomic.Uint64
	for _, n := range w.Nodes {
		n.Hooks.Serve = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if r.RequestURI == fmt.Sprintf("/v1/blocks/%d?%s", withheld.Load(), ledgerclient.WithoutData) {
					http.Error(out, "not now", http.StatusServiceUnavailable)
					return
				}
				next.ServeHTTP(out, r)
			})
		}
	}
	w.StartAll()
	w.Wipe(0)
	w.advance(40) // more than gossip reaches
	withheld.Store(1)
	w.Restart(0)
	w.eventually("the node hears all", func() bool { return w.status(0).GetValidatorsHeard() == 4 })
	w.advance(10)
	reached := w.state.Height()
	w.advance(40)
	withheld.Store(reached + 1)
	w.eventually("the node has what it can get", func() bool { return w.status(0).GetHeight() >= reached })
	w.advance(10)
	if s := w.status(0); s.GetVoting() {
		t.Errorf("it votes while it is behind: %v", s)
	}
	withheld.Store(0)
	w.agree(0)
}

// The ledger halts in the middle of a height at which node 0 has voted. Node 0 then
// forgets that vote, and the ledger cannot go on without it.
func TestANeededNodeThatForgotItsVoteDoesNotContradictIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	key := w.watchKey(0)
	var heard sync.Map
	w.Nodes[1].Hooks.Links = func(r *comet.Reactors) {
		r.Consensus = listener{r.Consensus, cometKey(validatortest.Keys(1)[0]).PubKey().Address(), &heard}
	}
	var frost atomic.Pointer[chan struct{}] // node 2 is frozen, since two that start while a third is away must wait for it
	var frozen atomic.Bool
	w.Nodes[2].Hooks.Signed = func(int64, int32, int) {
		if thaw := frost.Swap(nil); thaw != nil {
			frozen.Store(true)
			select {
			case <-*thaw:
			case <-t.Context().Done():
			}
		}
	}
	w.StartAll()
	restore := w.copyDisk(0)
	w.StartAll()
	w.Stop(3)
	for turn := range 6 {
		w.advance(uint64(2 + turn%4))
		thaw := make(chan struct{})
		frozen.Store(false)
		frost.Store(&thaw)
		w.eventually("the ledger has halted", func() bool {
			return frozen.Load() && w.status(1).GetIdleMillis() > 600 && key.stopIfHeard(&heard)
		})
		if turn%2 == 0 {
			restore()
		} else {
			w.Wipe(0)
		}
		key.resume()
		w.Restart(0)
		close(thaw)
		w.advance(3)
		w.agree(0)
	}
}

func TestTheLedgerSurvivesOnOneDisk(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.land((&chunker{id: w.state.ID()}).next(1000))
	w.advance(5)
	w.stopAllWithNothingMissingAt(3)
	for i := range 3 {
		w.Wipe(i)
	}
	w.StartAll()
	w.agree(0, 1, 2, 3)
}

// shortWindow lets a root become final within a second or two.
func shortWindow(g *genesis.Genesis) {
	g.BlockMillis, g.Limits.InboxBlocks, g.Limits.BatchBlocks = 30, 10, 5
	validatortest.Shorten(g, 20)
}

func TestPruningKeepsWhatDisputesNeedAndAnEmptyDiskStillRejoins(t *testing.T) {
	t.Parallel()
	const keep = 25
	w := newWorld(t, 4, shortWindow)
	for _, n := range w.Nodes {
		n.Config.KeepBlocks = keep
	}
	w.StartAll()
	c := chunker{id: w.state.ID()}
	w.advance(2 * keep)
	w.land(w.back(0, w.sealBatch(&c), merkle.Hash{2}))
	w.followUntil("a final root", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Final().Batch == 1 })
	w.sealBatch(&c) // nobody backs this one, so it stays undecided
	w.advance(120)
	sealed := w.state.Final().SealedAt
	for i := range w.Nodes {
		w.eventually("a node has pruned", func() bool { return w.status(i).GetOldestHeight() == sealed-keep })
	}
	if code, _ := w.get(1, fmt.Sprint("/v1/blocks/", sealed-keep)); code != http.StatusOK {
		t.Errorf("the oldest block gave %d", code)
	}
	w.eventually("the pruned files are gone", func() bool {
		_, err := os.Stat(filepath.Join(w.Data(1), "blocks", "0", "1"))
		return os.IsNotExist(err)
	})
	_, err := w.up.Block(t.Context(), sealed-keep-1)
	wantError(t, err, ledgerclient.ErrPruned.Error())

	w.Wipe(0)
	w.Restart(0)
	w.agree(0)
	if code, _ := w.get(0, fmt.Sprint("/v1/blocks/", sealed+1)); code != http.StatusOK {
		t.Errorf("the node that rejoined answers %d for an undecided batch's block", code)
	}
	w.Restart(0)
	w.Stop(1) // so that it must vote and propose from the state that it derived
	w.advance(8)
	w.agree(0)
	if root := must(w.up.FinalRoot(t.Context())); root.Final != w.state.Final() {
		t.Errorf("the proved root is %+v, want %+v", root, w.state.Final())
	}
}
