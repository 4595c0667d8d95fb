package validator_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/node/validator/comet"
)

// loseBlocksBesideLiars has a ledger make blocks that only its last nodes, the absent ones, still hold. The first
// nodes start on empty disks, or on old ones that have every vote the rest have seen. The rest are in no doubt, and know of no block: each has missed them all, or lies.
func loseBlocksBesideLiars(t *testing.T, validators, emptied, absent int, old bool) {
	w := newWorld(t, validators)
	var deaf atomic.Int64
	deaf.Store(math.MaxInt64)
	for _, n := range w.Nodes {
		n.Hooks.Links = func(r *comet.Reactors) { r.Consensus = deafFrom{r.Consensus, &deaf} }
	}
	w.StartAll()
	w.land((&chunker{id: w.state.ID()}).next(1000))
	holder := validators - 1
	w.agree(holder)
	first := must(w.up.Block(t.Context(), 1))
	w.StopAll()
	restore := w.copyDisk(holder)

	// Nodes that have heard everyone are in no doubt, and deaf ones make no block.
	deaf.Store(1)
	for i := range validators {
		w.Wipe(i)
		w.Restart(i)
	}
	for i := range validators {
		w.votesInNoDoubt(i)
	}
	for i := 0; old && i < emptied; i++ {
		w.eventually("the node has signed", w.hasSigned(i))
	}
	for i := range absent {
		w.Stop(holder - i)
	}
	for i := range emptied {
		if w.reboot(i); !old { // a disk that stands for an old one must not have the mark of a sound one
			w.Wipe(i)
		}
	}
	deaf.Store(math.MaxInt64)
	for i := range emptied {
		w.Restart(i)
	}
	w.eventually("a node waits, or has a block", func() bool {
		s := w.status(0)
		if s.GetHeight() > 0 {
			t.Fatalf("block 1 was signed again, and an absent validator holds %d blocks", w.state.Height())
		}
		return strings.Contains(s.GetProblem(), "start all")
	})
	w.awaitsAllOf(validators-absent, 0)

	restore()
	for i := range absent {
		w.Restart(holder - i)
	}
	w.eventually("the node has the blocks", func() bool { return w.status(0).GetHeight() >= w.state.Height() })
	require.Equal(t, first.Record.Commit.BlockID, must(w.Client(0).Block(t.Context(), 1)).Record.Commit.BlockID)
}

// votesInNoDoubt is for a ledger that makes no block. On a busy machine a node may vote before it has heard everyone. It is then started again.
func (w *world) votesInNoDoubt(i int) {
	w.eventually("a node votes, in no doubt", func() bool {
		if !w.status(i).GetVoting() {
			return false
		}
		log := w.Log(i)
		inDoubt := strings.LastIndex(log, "in_doubt=true") > strings.LastIndex(log, "in_doubt=false")
		if inDoubt {
			w.Restart(i)
		}
		return !inDoubt
	})
}

func TestALiarAndTwoLostDisksOfFiveDoNotSignAgainWhatAnAbsentValidatorHolds(t *testing.T) {
	t.Parallel()
	loseBlocksBesideLiars(t, 5, 2, 1, false)
}

func TestTwoLiarsAndALostDiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold(t *testing.T) {
	t.Parallel()
	loseBlocksBesideLiars(t, 7, 1, 2, false)
}

// The node that starts sees just what it would if its disk were sound and the two absent validators were the faulty ones.
func TestTwoLiarsAndARecentCopyOfADiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold(t *testing.T) {
	t.Parallel()
	loseBlocksBesideLiars(t, 7, 1, 2, true)
}

func TestTwoLiarsAndTwoRecentCopiesOfSevenDoNotSignAgainWhatAnAbsentValidatorHolds(t *testing.T) {
	t.Parallel()
	loseBlocksBesideLiars(t, 7, 2, 1, true)
}

// `quayside status --wait` goes by the status, and must not let the next node restart too soon.
func TestANodeThatVotesAndIsStillInDoubtSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	var deaf atomic.Int64
	deaf.Store(math.MaxInt64)
	w.Nodes[0].Hooks.Links = func(r *comet.Reactors) { r.Consensus = deafFrom{r.Consensus, &deaf} }
	w.StartAll()
	w.Stop(3)
	w.Stop(0)
	deaf.Store(1) // so it never precommits, and the ledger cannot reach its fence
	w.Restart(0)
	w.eventually("the node votes", func() bool {
		s := w.status(0)
		if s.GetVoting() && s.Problem == "" {
			t.Fatalf("a node in doubt passes for a sound one: %v", s)
		}
		return s.GetVoting()
	})
}

func TestADiskThatLacksAVoteWhichAPeerHasWaitsAsAnEmptyOneDoes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7)
	w.StartAll()
	w.advance(3)
	w.eventually("the node has signed", w.hasSigned(0))
	restore := w.copyDisk(0)
	w.StartAll()
	w.Stop(5)
	w.Stop(6)
	before := w.status(1).GetHeight()
	w.eventually("blocks that needed its vote", func() bool { return w.status(1).GetHeight() > before+3 })
	restore()
	w.Restart(0)
	w.awaitsAllOf(5, 0)
	w.learnsThatItForgot(0)
	w.restart(5, 6)
	w.eventually("the node votes", func() bool { return w.status(0).GetVoting() })
}

// The last commit has the first five votes that a peer saw, so a distant validator's are only in the blocks before.
func TestADiskThatLacksAVoteWhichABlockHasWaitsAsAnEmptyOneDoes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7)
	w.StartAll()
	w.advance(3)
	w.eventually("the node has signed", w.hasSigned(0))
	restore := w.copyDisk(0)
	blocksWithout := func(nodes ...int) {
		for _, i := range nodes {
			w.Stop(i)
		}
		before := w.status(1).GetHeight()
		w.eventually("blocks", func() bool { return w.status(1).GetHeight() > before+3 })
	}
	w.StartAll()
	blocksWithout(5, 6)
	w.StartAll()
	blocksWithout(0)
	w.Stop(5)
	w.Stop(6)
	restore()
	w.Restart(0)
	w.awaitsAllOf(5, 0)
	w.learnsThatItForgot(0)
	w.restart(5, 6)
	w.eventually("the node votes", func() bool { return w.status(0).GetVoting() })
}

// A sound disk waits too, so only the record shows that an old one was found out.
func (w *world) learnsThatItForgot(node int) {
	w.eventually("the node knows that its disk is old", func() bool {
		return !must(comet.ReadRecord(filepath.Join(w.Data(node), "consensus"), era.First(w.Genesis))).Kept
	})
}

func (w *world) hasSigned(node int) func() bool {
	return func() bool {
		_, err := os.Stat(filepath.Join(w.Data(node), "consensus", "signed"))
		return err == nil
	}
}
