package comet

import (
	"bytes"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func (m *member) voteOf(by *member, kind cmtproto.SignedMsgType, round int32) *types.Vote {
	votes := m.engine.consensus.GetRoundState().Votes
	set := votes.Prevotes(round)
	if kind == cmtproto.PrecommitType {
		set = votes.Precommits(round)
	}
	if set == nil {
		return nil
	}
	return set.GetByAddress(by.key.PubKey().Address())
}

// The liar holds a commit of its block, which it can show to any reader. Two of the three that signed it lose their disks, in turn.
func TestALiarAndTwoLostDisksSignNoSecondBlockAtTheOpenHeight(t *testing.T) {
	w := newCluster(t, 1)
	loseTwoLocks(w, func(*member) *member { return w.honest[3] }, func() {})
}

// The same, but the precommits of those two reach no honest validator.
func TestALiarThatAloneHeardTwoLostDisksGetsNoSecondBlockSigned(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "DK11", Symptom: "a second block was signed", Race: true}, func(t *testing.T) {
		w := newCluster(t, 1)
		for _, m := range w.honest {
			m.misses.Store(new(func(e p2p.Envelope) bool {
				message, isVote := e.Message.(*cmtcons.Vote)
				return isVote && isLock(message.Vote) && message.Vote.Height == 1 && message.Vote.Round == 0 &&
					!bytes.Equal(message.Vote.ValidatorAddress, w.honest[3].key.PubKey().Address())
			}))
		}
		loseTwoLocks(w, func(signer *member) *member { return signer }, func() { w.liarAway.Store(true) })
	})
}

// loseTwoLocks has two of the liar's three signers lose their disks, once the witness of each has its precommit.
func loseTwoLocks(w *cluster, witness func(signer *member) *member, then func()) {
	t, own, unaware, lost := w.t, plainly(w.liar.block()), w.honest[0], w.honest[1:3]
	signers := w.honest[1:]
	for _, m := range signers {
		m.holdRelay(patience)
	}
	w.liar.propose(own, signers...)
	w.liar.vote(cmtproto.PrevoteType, 1, own.BlockID, signers...)
	w.awaitEach(signers, "a precommit", func(m *member) bool { return witness(m).voteOf(m, cmtproto.PrecommitType, 0) != nil })

	for _, m := range lost {
		m.restartOn(t.TempDir())
	}
	then()
	w.liar.vote(cmtproto.PrecommitType, 1, types.BlockID{}, w.honest...)
	var other types.BlockID
	w.await("another block in round 1", func() bool {
		if vote := unaware.voteOf(unaware, cmtproto.PrevoteType, 1); vote != nil {
			other = vote.BlockID
		}
		return other.IsComplete()
	})
	require.NotEqual(t, own.Hash, other.Hash)
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		for _, m := range w.honest {
			w.liar.send(m, consensus.VoteChannel, &cmtcons.Vote{Vote: signVote(w.validators, w.liar.key, kind, 1, 1, other).ToProto()})
		}
	}
	w.liar.leave()
	for _, m := range w.honest {
		m.holdRelay(0)
	}
	require.Equal(t, own.Hash, w.decided(1).Commit.BlockID.Hash, "a second block was signed")
}

// loseEveryCopy has three validators precommit the liar's block, and then lose their disks. The fourth never gets the block.
// It returns the disks, once each validator has had a turn to propose, or one has a block.
func loseEveryCopy(t *testing.T) (w *cluster, own offer, disks []string) {
	w = newCluster(t, 1)
	own = plainly(w.liar.block())
	survivor, signers := w.honest[0], w.honest[1:]
	for _, m := range signers {
		m.holdRelay(patience)
	}
	w.liar.propose(own, signers...)
	w.liar.vote(cmtproto.PrevoteType, 1, own.BlockID, signers...)
	w.awaitEach(signers, "a precommit", func(m *member) bool { return survivor.voteOf(m, cmtproto.PrecommitType, 0) != nil })
	for _, m := range signers {
		disks = append(disks, m.dir)
		m.restartOn(t.TempDir())
	}
	w.grace.Store(0)
	w.liarAway.Store(true)
	w.liar.vote(cmtproto.PrecommitType, 1, types.BlockID{}, w.honest...)
	w.await("a turn for each", func() bool {
		return survivor.Progress().Height > 0 || survivor.engine.consensus.GetRoundState().Round > 4
	})
	return w, own, disks
}

func (m *member) restartOn(dir string) {
	m.stop()
	m.dir = dir
	m.start(nil)
	m.await("its vote", func() bool { return m.liar.connect(m) != nil && m.engine.Standing(m.Progress().Height+1).Voting })
}

// The ledger must not go on by itself: a reader may hold that block, with the liar's precommit or a lost one.
func TestValidatorsSayThatTheyAwaitALostBlockAndOneDiskBringsItBack(t *testing.T) {
	w, own, disks := loseEveryCopy(t)
	require.Zero(t, w.honest[0].Progress().Height, "a second block was signed")
	require.False(t, w.honest[0].engine.Standing(1).LostBlock)
	w.awaitEach(w.honest[1:], "word of the lost block", func(m *member) bool {
		return m.engine.Standing(1).LostBlock && strings.Contains(m.logged(), "bound to a block that it has lost")
	})
	w.honest[1].restartOn(disks[0])
	require.Equal(t, own.Hash, w.decided(1).Commit.BlockID.Hash)
	require.False(t, w.honest[2].engine.Standing(2).LostBlock)
}

func TestTheNextEraGoesOnAfterABlockThatEveryHolderHasLost(t *testing.T) { // LE6
	w, own, _ := loseEveryCopy(t)
	for _, m := range w.honest {
		m.stop()
	}
	w.liar.leave()
	w.validators = signed.ValidatorsOf(w.genesis, restoredAt(1)(w.genesis))
	for _, m := range w.honest {
		m.start(func(e *Engine) { e.vouchedAt = 1 })
	}
	require.NotEqual(t, own.Hash, w.decided(1).Commit.BlockID.Hash)
}

// Nobody can hold a commit here, since the other three precommit to no block.
func TestALiarAndOneLostDiskHaltNothing(t *testing.T) {
	const symptom = "every honest validator has had a turn, and no block came"
	knownbug.Expect(t, knownbug.Bug{ID: "LE6", Symptom: symptom}, func(t *testing.T) {
		w := newCluster(t, 1)
		own, bystander, voters := plainly(w.liar.block()), w.honest[0], w.honest[1:]
		victim := voters[0]
		for _, m := range voters {
			m.holdRelay(patience)
		}
		w.liar.propose(own, voters...)
		for _, m := range w.honest {
			m.misses.Store(new(func(e p2p.Envelope) bool { // the victim stops before it passes the liar's prevote on
				message, isVote := e.Message.(*cmtcons.Vote)
				return isVote && bytes.Equal(message.Vote.ValidatorAddress, w.liar.key.PubKey().Address())
			}))
		}
		w.liar.vote(cmtproto.PrevoteType, 1, own.BlockID, victim)
		w.awaitEach(w.honest, "its precommit", func(m *member) bool { return m.voteOf(victim, cmtproto.PrecommitType, 0) != nil })
		victim.restartOn(t.TempDir())
		w.liar.leave()
		w.grace.Store(0)
		w.liarAway.Store(true)
		w.awaitEach(w.honest, "round 1", func(m *member) bool { return m.engine.consensus.GetRoundState().Round > 0 })
		for _, m := range w.honest {
			m.holdRelay(0)
		}
		w.await("a turn for each", func() bool {
			return bystander.Progress().Height > 0 || bystander.engine.consensus.GetRoundState().Round > 4
		})
		require.NotZero(t, bystander.Progress().Height, symptom)
	})
}

// prevotes stands in for consensus. A quorum has prevoted for no block in round unlocking.
type prevotes struct {
	unlocking int32
	cast      []*types.Vote
}

func (p *prevotes) released(lock *cmtproto.Vote, round int32) bool {
	return lock.Round < p.unlocking && p.unlocking <= round
}

func (p *prevotes) castInstead(vote *types.Vote) { p.cast = append(p.cast, vote) }

func TestARememberedLockOutlastsLaterVotesAndARestart(t *testing.T) {
	before, s := newSigner(t), newSigner(t)
	must(before.allow(1, noRound))
	lock, later := voteAt(position{5, 0, 2}), voteAt(position{5, 1, 2})
	hash := make([]byte, 32)
	lock.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	must(0, before.SignVote("chain", lock))
	must(0, before.SignVote("chain", later))
	must(0, s.remind(signed.Marshal(later)))
	must(0, s.remind(signed.Marshal(lock)))

	s = must(openSigner(s.path, testKey, "chain"))
	require.True(t, s.forgot(), "a restart made the disk pass for a whole one")
	others := &prevotes{unlocking: 3}
	s.locks = others
	require.ErrorIs(t, s.try(position{5, 2, 1}), errWithheld)
	due := must(s.allow(5, 2))
	require.Equal(t, lock.BlockID, due[len(due)-1].BlockID.ToProto(), "the prevote that was withheld")
	require.False(t, s.forgot())
	require.NoError(t, s.try(position{5, 3, 1}), "a quorum has unlocked it")
	others.unlocking = 0
	require.ErrorIs(t, s.try(position{5, 4, 1}), errWithheld)
	require.Equal(t, lock.BlockID, others.cast[0].BlockID.ToProto())
	require.NoError(t, others.cast[0].Verify("chain", testKey.PubKey()))
	require.NoError(t, s.try(position{6, 0, 1}))
}

func TestOnlyALaterQuorumForSomethingElseReleasesALock(t *testing.T) {
	g, keys := testGenesis(5)
	v, e := signed.NewValidators(g), &Engine{consensus: new(consensus.State)}
	hash := make([]byte, 32)
	block := types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
	e.consensus.Votes = cstypes.NewHeightVoteSet(v.ChainName, 1, v.Set())
	e.consensus.Votes.SetRound(5)
	for round, cast := range []struct {
		votes int
		id    types.BlockID
	}{{votes: 4}, {4, block}, {4, block}, {votes: 3}, {votes: 4}} {
		for _, key := range keys[:cast.votes] {
			must(e.consensus.Votes.AddVote(signVote(v, key, cmtproto.PrevoteType, 1, int32(round), cast.id), "", false))
		}
	}
	lock := signVote(v, keys[0], cmtproto.PrecommitType, 1, 1, block).ToProto()
	for round := range int32(7) {
		require.Equal(t, round >= 4, e.released(lock, round), "round %d", round)
	}
}
