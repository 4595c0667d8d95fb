package comet

import (
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// One validator then has the commit and waits for the block, and three have the block and wait for its vote.
func TestAValidatorThatPrecommitsTwiceHaltsNothing(t *testing.T) {
	w := newCluster(t, 2)
	own, next, rest := plainly(w.liar.block()), w.honest[0], w.honest[1:]
	for _, m := range rest {
		m.holdRelay(time.Hour)
	}
	w.atOnce(func() {
		w.liar.back(own, next)
		w.liar.vote(cmtproto.PrevoteType, 2, own.BlockID, rest...)
		w.liar.vote(cmtproto.PrecommitType, 2, types.BlockID{}, rest...)
		w.liar.propose(own, rest...)
	})
	w.liar.leave()
	w.awaitEach(rest, "the end of round 0", func(m *member) bool {
		state := m.engine.consensus.GetRoundState()
		return state.Round > 0 || state.Height > 2
	})
	for _, m := range rest {
		m.holdRelay(0)
	}
	w.grace.Store(0)
	require.Equal(t, own.BlockID, w.decided(2).Commit.BlockID)
	w.decided(3)
}

// A node that has started votes only once it has every block that it has seen proof of. Nobody has this one to give it.
func TestACommitShownOnlyToARestartedValidatorHaltsNothing(t *testing.T) {
	for name, second := range map[string]bool{"kept from the rest": false, "with another precommit for the rest": true} {
		t.Run(name, func(t *testing.T) {
			w := newCluster(t, 2)
			own, restarted, rest := plainly(w.liar.block()), w.honest[0], w.honest[1:]
			restarted.stop()
			w.liar.propose(own, rest...)
			w.liar.vote(cmtproto.PrevoteType, 2, own.BlockID, rest...)
			hidden := types.NewVoteSet(w.validators.ChainName, 2, 0, cmtproto.PrecommitType, w.validators.Set())
			must(hidden.AddVote(w.liar.vote(cmtproto.PrecommitType, 2, own.BlockID)))
			w.awaitEach(rest, "a precommit", func(m *member) bool {
				vote := m.engine.consensus.GetRoundState().Votes.Precommits(0).GetByAddress(m.key.PubKey().Address())
				return vote != nil && must(hidden.AddVote(vote))
			})
			if second {
				w.liar.vote(cmtproto.PrecommitType, 2, types.BlockID{}, rest...)
				w.awaitEach(rest, "round 1", func(m *member) bool { return m.engine.consensus.GetRoundState().Round > 0 })
			}
			commit := signed.EncodeCommit(hidden.MakeExtendedCommit(types.ABCIParams{}).ToCommit())
			w.liar.change.Store(new(func(to p2p.ID, r *report) {
				if to == restarted.id() {
					r.Height, r.Commit = 2, commit
				}
			}))
			restarted.start(func(e *Engine) { e.Peers = nil })
			w.await("the report", func() bool { return w.liar.connect(restarted) != nil && restarted.engine.Tip() >= 2 })
			w.liar.leave()
			w.grace.Store(0)
			require.Equal(t, own.BlockID, w.decided(2).Commit.BlockID)
			w.decided(4)
		})
	}
}

// A node repeats the last vote that a peer remembers of it. The others would not count a changed one, and it signs no second.
func TestAChangedReminderIsIgnored(t *testing.T) {
	w := newCluster(t, 2)
	m := w.honest[0]
	remind := func(change func(*cmtproto.Vote)) position {
		vote := signVote(w.validators, m.key, cmtproto.PrecommitType, 2, 0, plainly(w.liar.block()).BlockID).ToProto()
		change(vote)
		reminder := signed.Marshal(vote)
		w.liar.change.Store(new(func(_ p2p.ID, r *report) { r.Memory.Vote = reminder }))
		w.await("the reminder", func() bool {
			w.liar.connect(m)
			m.engine.rollCall.mu.Lock()
			defer m.engine.rollCall.mu.Unlock()
			l := m.engine.rollCall.links[w.liar.id()]
			return l != nil && l.memory != nil && slices.Equal(l.memory.Vote, reminder)
		})
		m.engine.signer.mu.Lock()
		defer m.engine.signer.mu.Unlock()
		return m.engine.signer.last.Position
	}
	for name, change := range map[string]func(*cmtproto.Vote){
		"index":     func(v *cmtproto.Vote) { v.ValidatorIndex = (v.ValidatorIndex + 1) % 5 },
		"address":   func(v *cmtproto.Vote) { v.ValidatorAddress = w.liar.key.PubKey().Address() },
		"extension": func(v *cmtproto.Vote) { v.ExtensionSignature = []byte{1} },
	} {
		require.EqualValues(t, 1, remind(change).Height, name)
	}
	require.EqualValues(t, 2, remind(func(*cmtproto.Vote) {}).Height)
}
