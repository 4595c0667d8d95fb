package validator_test

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// readAfresh replaces the reader with one that knows only the genesis.
func (w *world) readAfresh() { w.up, w.state = w.Client(), must(ledger.New(w.Genesis)) }

func (w *world) restart(nodes ...int) {
	for _, i := range nodes {
		w.Restart(i)
	}
}

func TestAnActGoesOnWithoutALostKeyAndWithoutAnAbsentMember(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7)
	w.StartAll()
	c := &chunker{id: w.state.ID()}
	w.land(c.next(1000))
	accepted := c.next(1000)
	w.StopAll()
	w.Rekey(6, newKey(0))
	// With all stopped at once, a block may be half decided. These signers have the word of every disk that nobody has it.
	w.Act(era.Resume, func(a *era.Act) { a.Validators[6] = keyfile.Public(newKey(0)) }, 0, 1, 2, 3, 4, 5, 6)
	w.restart(0, 1, 2, 3)
	awaitProblem(t, w.Cluster, ledgerclient.AwaitsSigners, 0)
	w.restart(4, 6)
	w.land(accepted)
	w.agree(0, 1, 2, 3, 4, 6)
	require.Equal(t, w.Genesis.ID(), w.state.SigningID())
	w.Restart(5)
	w.agree(5)
}

func TestASignerNeverVotesInTheOldEraAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	w.Act(era.Restore, nil, 0)
	watch := w.watchKey(0)
	w.Restart(0)
	w.advance(10)
	require.Contains(t, w.status(0).GetProblem(), ledgerclient.AwaitsSigners)
	w.Stop(0)
	require.Empty(t, watch.steps)
}

func TestAValidatorThatReturnsWithDroppedBlocksKeepsThemAsideAndRejoins(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5)
	w.StartAll()
	restore := w.copyDisk(0)
	w.StartAll()
	w.land((&chunker{id: w.state.ID()}).next(1000))
	w.advance(20)
	w.StopAll()
	restore()
	for _, i := range []int{1, 2, 3} {
		w.Wipe(i)
	}
	act := w.Act(era.Restore, nil, 0, 1, 2, 3)
	w.restart(4, 0, 1, 2, 3) // it is up while the signers fetch, with later blocks and a chunk that are dropped
	w.readAfresh()
	w.up = w.Client(0, 1, 2, 3) // until the act has a block, no reader can tell that those are dropped
	w.advance(2)
	w.agree(0, 1, 2, 3, 4)
	number, _ := w.state.LastChunk()
	require.Zero(t, number)
	require.Equal(t, act.Cut.Height+1, w.state.Era().First)
	require.True(t, strings.HasPrefix(must(os.ReadDir(w.Data(4)))[0].Name(), "aside-"))
	w.up = w.Client()
	w.land((&chunker{id: w.state.SigningID()}).next(1000))
}

// Nodes 2 and 3 hold one chain, and node 0 another, which is meant to be shorter than node 2's and longer than node 3's.
func TestAfterAForkSignersGiveUpTheirOwnChainForTheOneThatIsChosen(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.StartAll()
	var long, short func()
	w.rollBack(func() {
		w.advance(3)
		w.agree(3)
		short = w.copyDisk(3)
		w.advance(60)
		w.agree(2)
		long = w.copyDisk(2)
	})
	w.StartAll()
	w.advance(25)
	w.agree(0)
	w.StopAll()
	long()
	short()
	w.Wipe(1)

	drafter := w.Open(0)
	draft := must(drafter.Draft(era.Restore))
	drafter.Close()
	for i := range w.Nodes {
		s := w.Open(i)
		require.NoError(t, s.Sign(must(s.Check(draft)), nil))
		s.Close()
	}
	restartAll(w.Cluster)
	w.up = w.Client(0) // the others serve their own chain until they give it up
	w.agree(0, 1, 2, 3)
	for _, i := range []int{2, 3} {
		require.Contains(t, w.Log(i), "an act has dropped blocks")
	}
}

// halfDecided stops five validators, of which four have precommitted to the block whose height it returns.
func halfDecided(t *testing.T) (*world, uint64) { return halfDecidedWithout(t) }

// halfDecidedWithout keeps some of those four from their second vote.
func halfDecidedWithout(t *testing.T, unsure ...int) (*world, uint64) {
	w := newWorld(t, 5)
	var deaf atomic.Int64
	deaf.Store(math.MaxInt64)
	for i, n := range w.Nodes {
		n.Hooks.Links = func(r *comet.Reactors) {
			r.Consensus = deafToPrecommits{r.Consensus, &deaf, slices.Contains(unsure, i)}
		}
	}
	w.watchKey(0)
	w.StartAll()
	w.Stop(4)
	open := w.status(0).GetHeight() + 10
	deaf.Store(int64(open))
	w.eventually("the ledger stalls at that block, and not at a slow one before it", func() bool {
		return awaitProblem(t, w.Cluster, "stalled", 0, 1, 2, 3) == open-1
	})
	w.StopAll()
	deaf.Store(math.MaxInt64)
	return w, open
}

func (w *world) finish(t *testing.T, open uint64) {
	for i := range 4 {
		s := w.Open(i)
		require.NoError(t, s.Finish(open))
		s.Close()
	}
	w.restart(0, 1, 2, 3)
}

// signEach runs the owners' command on some stopped nodes. Each signs a copy of the first one's draft, and so sees no other's signature.
func (w *world) signEach(t *testing.T, nodes ...int) {
	var draft []byte
	for _, i := range nodes {
		file := filepath.Join(t.TempDir(), "act.json")
		if draft != nil {
			require.NoError(t, os.WriteFile(file, draft, 0o600))
		}
		require.NoError(t, network.WriteTOML(filepath.Join(w.Nodes[i].Home, home.ConfigFile), w.Nodes[i].Config))
		require.ErrorIs(t, must(act.One(t.Context(), w.Nodes[i].Home, file, act.Options{})).Lacks, era.ErrVotes)
		if draft == nil {
			draft = must(os.ReadFile(file))
			written := new(validator.Draft)
			require.NoError(t, json.Unmarshal(draft, written))
			assert.Empty(t, written.Act().Votes, "a vote has left a home that may take it back")
		}
	}
}

func TestABlockIsFinishedThoughAnActWasHalfSigned(t *testing.T) { // UP87
	t.Parallel()
	w, open := halfDecidedWithout(t, 0, 1)
	w.signEach(t, 0, 1)
	w.restart(0, 1)
	awaitProblem(t, w.Cluster, ledgerclient.AwaitsSigners+": "+era.ErrVotes.Error()+": it has 2 of 5", 0, 1)
	w.StopAll()
	w.finish(t, open)
	require.Equal(t, open, awaitProblem(t, w.Cluster, ledgerclient.AwaitsAct, 0, 1, 2, 3))

	w.StopAll()
	w.Nodes[0].Hooks.Signed = nil
	w.signEach(t, 0, 1, 2, 3)
	w.restart(0, 1, 2, 3)
	w.agree(0, 1, 2, 3)
}

func TestValidatorsThatAreABlockBehindCanBeToldToFinish(t *testing.T) { // UP763
	t.Parallel()
	w, open := halfDecided(t)
	s := w.Open(0)
	require.ErrorContains(t, s.Finish(open+100), fmt.Sprint("until it has block ", open+99))
	s.Close()
	w.finish(t, open+1)
	require.Equal(t, open+1, awaitProblem(t, w.Cluster, ledgerclient.AwaitsAct, 0, 1, 2, 3))
}

func TestAVoteThatIsCastCannotBeTakenBack(t *testing.T) {
	t.Parallel()
	w, open := halfDecided(t)
	s := w.Open(0)
	defer s.Close()
	first := must(s.Draft(era.Resume))
	require.NoError(t, s.Sign(must(s.Check(first)), nil))
	require.NoError(t, s.Offer(must(s.Check(first)), nil))
	require.ErrorContains(t, s.Finish(open), fmt.Sprint("has voted for act ", first.Act().Number))
	for range 2 {
		require.NoError(t, s.Offer(must(s.Check(must(s.Draft(era.Resume)))), nil))
	}
	require.ErrorContains(t, s.Finish(open), fmt.Sprint("has voted for act ", first.Act().Number), "a later offer has undone it")
}

func TestAHalfDecidedBlockIsFinishedBeforeAnActThatLosesNothing(t *testing.T) {
	t.Parallel()
	w, open := halfDecided(t)
	w.finish(t, open)
	require.Equal(t, open, awaitProblem(t, w.Cluster, ledgerclient.AwaitsAct, 0, 1, 2, 3))
	for i := range 4 {
		s := w.Open(i)
		require.NoError(t, s.Lossless(open))
		s.Close()
	}
	w.Nodes[0].Hooks.Signed = nil
	w.Act(era.Resume, nil, 0, 1, 2, 3)
	w.restart(0, 1, 2, 3)
	w.agree(0, 1, 2, 3)
}

// deafToPrecommits is a reactor that takes no second vote from a height on.
type deafToPrecommits struct {
	p2p.Reactor
	height *atomic.Int64
	toAll  bool // nor any first vote
}

func (d deafToPrecommits) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || m.Vote.Type != cmtproto.PrecommitType && !d.toAll || m.Vote.Height < d.height.Load() {
		d.Reactor.Receive(e)
	}
}

func FuzzCheckDraft(f *testing.F) {
	w := newWorld(f, 1)
	w.StartAll()
	s := w.Open(0)
	f.Cleanup(s.Close)
	for _, kind := range []era.Kind{era.Resume, era.Restore} {
		f.Add(must(json.Marshal(must(s.Draft(kind)))))
	}
	f.Add([]byte(`{"acts":[{"kind":"restore"},{"kind":"resume","number":9}],"handovers":[{}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		draft := new(validator.Draft)
		if genesis.DecodeFile(text, draft) != nil {
			return
		}
		if checked, err := s.Check(draft); err == nil {
			require.Equal(t, s.State().Hash(), checked.Act().Cut.State, "no other block is signed")
		}
	})
}
