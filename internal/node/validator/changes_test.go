package validator_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// decreeChange has the old and the new validators vote for next, and waits for the new era's first block.
func (w *world) decreeChange(old, next []ed25519.PrivateKey) {
	w.t.Helper()
	w.followUntil("the time for a change", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height >= w.state.NextChange() })
	d := &ledger.Decree{Serial: w.state.Decrees(), Action: ledger.ChangeValidators, Change: w.state.DraftChange(eratest.SetOf(next...))}
	voted := map[string]bool{}
	for _, key := range slices.Concat(old, next) {
		if !voted[string(key)] {
			d.Votes, voted[string(key)] = append(d.Votes, d.Vote(key, w.state.SigningID())), true
		}
	}
	w.land(w.sign(rich, d))
	w.advance(1)
}

func newKey(i int) ed25519.PrivateKey { return validatortest.Key(fmt.Sprint("newcomer ", i)) }

// follows waits until a node that is no validator has the reader's last block, and says that it does not vote.
func (w *world) follows(i int) {
	w.t.Helper()
	w.eventually("a node follows the ledger", func() bool {
		s := w.status(i)
		return s.GetHeight() >= w.state.Height() && strings.Contains(s.GetProblem(), ledgerclient.NotAValidator) && !s.Voting
	})
}

// watchStanding returns a function that gives the first status, if any, in which a node did not vote or was in doubt.
func (w *world) watchStanding(i int) (unsteady func() string) {
	w.AwaitReady(i)
	ctx, stop := context.WithCancel(w.t.Context())
	found := make(chan string, 1)
	go func() {
		defer close(found)
		for clock.Sleep(ctx, time.Millisecond) {
			if s := w.status(i); !s.GetVoting() || strings.Contains(s.Problem, "just started") {
				found <- s.String()
				return
			}
		}
	}()
	return func() string {
		stop()
		return <-found
	}
}

func TestValidatorsComeAndGoWithNoNewLinkAndNoDoubt(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 5, shortWindow), validatortest.Keys(5)
	w.StartAll()
	finish := w.post(1, 20_000)
	w.Stop(4) // so a node in doubt would wait for ever
	newcomer := w.Join(newKey(0))
	w.Restart(newcomer)
	w.advance(3)
	w.follows(newcomer)
	before := w.Log(1)

	replaced := append(slices.Clone(keys[:4]), newKey(0))
	unsteady := w.watchStanding(1)
	w.decreeChange(keys, replaced)
	w.agree(0, 1, 2, 3, newcomer)
	require.Empty(t, unsteady())
	since := strings.TrimPrefix(w.Log(1), before)
	require.NotContains(t, since, "Stopping peer")
	require.NotContains(t, since, "needs this node's vote")

	removed := w.watchKey(4)
	w.Restart(4) // it takes itself for a validator
	w.follows(4)
	require.Empty(t, removed.steps)

	w.decreeChange(replaced, replaced[1:]) // every seat moves
	w.follows(0)
	w.Stop(1) // so that blocks need the newcomer's votes and receipts
	w.advance(5)
	require.Positive(t, finish())
	w.Restart(1)
	w.agree(1, 2, 3, newcomer)
}

func TestAnEmptyDiskPassesErasThatItsPeersHavePruned(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 4, shortWindow), validatortest.Keys(4)
	w.prunes(0, 1, 2, 3)
	w.StartAll()
	w.Rekey(3, newKey(0)) // at the same addresses, which no node.toml has to say
	w.Restart(3)
	w.decreeChange(keys[:3], append(slices.Clone(keys[:3]), newKey(0)))
	w.pruneAllSoFar(&chunker{id: w.state.ID()}, 0, 1, 2, 3)

	w.Wipe(0)
	w.Restart(0)
	w.agree(0)
	require.Contains(t, w.Log(0), "moving to a checkpoint")
	s := w.Open(0)
	defer s.Close()
	require.Equal(t, era.Change, s.Newest.Kind)
	require.Len(t, s.Handovers(), 1)
}

func TestAReaderThatListsOnlyARetiredNodeFindsTheValidators(t *testing.T) { // UP85
	t.Parallel()
	w, keys := newWorld(t, 4, shortWindow), validatortest.Keys(4)
	w.StartAll()
	up := w.Client(3)
	w.decreeChange(keys, keys[:3])
	w.follows(3)
	up.Statuses(t.Context())
	payment := w.sign(rich, &ledger.Send{To: w.Genesis.Operator, Amount: 1})
	require.Error(t, up.Submit(t.Context(), payment))

	go up.FindValidators(t.Context())
	w.eventually("it knows where all are", func() bool { return len(up.Adverts()) == 3 })
	w.Stop(3)
	require.NoError(t, up.Submit(t.Context(), payment))
	fresh, err := up.FreshHeight(t.Context())
	require.NoError(t, err)
	require.True(t, fresh.Proven)
	_, err = up.Block(t.Context(), fresh.Height+1)
	require.NoError(t, err)
}
