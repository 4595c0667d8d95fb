package comet

import (
	"bytes"
	"encoding/json"
	"math/bits"
	"regexp"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Every quorum is tried with every state of its honest members.
func TestABlockIsFreshOnlyByAnHonestVoteAndLiarsCannotPreventIt(t *testing.T) {
	for size := 1; size <= 7; size++ {
		g, _ := testGenesis(size)
		set, members := signed.NewValidators(g).Set(), era.First(g).Validators
		for voters := range uint(1) << size {
			if bits.OnesCount(voters) < members.Quorum() {
				continue
			}
			for states := range 1 << (2 * (size - members.Faulty())) {
				judgeFreshness(t, set, members.Faulty(), voters, states)
			}
		}
	}
}

// judgeFreshness has a bit of voters for each validator, and two of states for each honest one.
// The liars come first. They either keep silent, or say what makes their votes look new.
func judgeFreshness(t *testing.T, set *types.ValidatorSet, liars int, voters uint, states int) {
	const height, newer = 10, 0 // only in that state must a vote be newer than the first report
	later := report{Height: height + 1}
	reports := [4][]report{{{Height: height - 3}, later}, {{Height: height - 2}, later}, {{InDoubt: true}, later}, nil}
	block := &types.Block{Height: height + 1, LastCommit: &types.Commit{Height: height}}
	told, shunned := newFreshness(set, liars), newFreshness(set, liars)
	some, all := false, true
	for i, validator := range set.Validators {
		peer, vote, voted := p2p.PubKeyToID(validator.PubKey), types.NewCommitSigAbsent(), voters>>i&1 == 1
		if voted {
			vote.BlockIDFlag = types.BlockIDFlagCommit
		}
		block.LastCommit.Signatures = append(block.LastCommit.Signatures, vote)
		if i < liars {
			told.hear(peer, report{})
			continue
		}
		state := states >> (2 * (i - liars)) & 3
		if voted {
			some, all = some || state == newer, all && state == newer
		}
		for _, r := range reports[state] {
			told.hear(peer, r)
			shunned.hear(peer, r)
		}
	}
	told.decided(block)
	shunned.decided(block)
	if !some && told.height() != 0 || all && shunned.height() != block.Height {
		t.Fatalf("of %d, with the voters %b in the states %b: found %d if liars speak, and %d if not", set.Size(), voters, states, told.height(), shunned.height())
	}
}

// The key made blocks with two liars and two validators that are now away, and has forgotten them. Two honest peers missed them.
// The liars deny them, show them one by one, and have those two sign each again. So the ledger seems to move without this key.
func TestForgottenBlocksThatLiarsShowOneByOneLetNoKeySign(t *testing.T) {
	g, keys := testGenesis(7)
	w := &cluster{t: t, genesis: g, validators: signed.NewValidators(g)}
	m := &member{cluster: w, key: keys[0], dir: t.TempDir(), address: must(serve.FreeAddress())}
	w.honest = []*member{m}
	var heard []*liar
	for _, key := range keys[3:] {
		heard = append(heard, newLiar(w, key))
	}
	w.liar = heard[0]
	before, now := keys[:5], keys[2:] // 3 and 4 lie, and 5 and 6 missed the blocks
	m.start(nil)
	t.Cleanup(m.stop)
	w.await("four reports", func() bool {
		for _, peer := range heard {
			peer.connect(m)
		}
		return m.engine.rollCall.count(1).answered == len(heard)
	})

	commit := func(height int64, id types.BlockID, voters []ed25519.PrivKey) *types.Commit {
		votes := types.NewVoteSet(w.validators.ChainName, height, 0, cmtproto.PrecommitType, w.validators.Set())
		for _, key := range voters {
			must(votes.AddVote(signVote(w.validators, key, cmtproto.PrecommitType, height, 0, id)))
		}
		return votes.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
	}
	show := func(height int64, inside []ed25519.PrivKey) {
		state, last := m.engine.consensus.GetState(), new(types.Commit)
		if height > 1 {
			last = commit(height-1, state.LastBlockID, inside)
		}
		o := plainly(must(state.MakeBlock(height, nil, last, nil, keys[3].PubKey().Address())))
		require.NoError(t, m.engine.Ingest(t.Context(), must(signed.DecodeRecord(signed.EncodeRecord(commit(height, o.BlockID, now), o.parts)))))
		w.awaitHeight(height)
		require.NoError(t, m.engine.askGuard(&guard{peers: 6, quorum: 5}))
	}
	const forgotten = 8
	for height := int64(1); height <= forgotten; height++ {
		show(height, before)
		require.False(t, m.engine.signer.allowed(height+1000), "after block %d", height)
	}
	state := m.engine.consensus.GetState()
	for i := range keys { // a vote that the quorum can spare is checked too, or liars could have planted it
		last := commit(forgotten, state.LastBlockID, keys)
		last.Signatures[i].Signature[0]++
		forged := must(state.MakeBlock(forgotten+1, nil, last, nil, keys[3].PubKey().Address()))
		require.ErrorContains(t, m.engine.executor.ValidateBlock(state, forged), "wrong signature")
	}
	show(forgotten+1, now)
	require.False(t, m.engine.signer.allowed(forgotten+1), "it may have voted at that height")
	require.True(t, m.engine.signer.allowed(forgotten+2))
}

// A peer on an old disk may stall after it has read its height for a report, and meanwhile catch up and end its doubt.
func TestAReportInNoDoubtHasNoHeightFromBeforeTheDoubtEnded(t *testing.T) {
	r := &rollCall{store: new(blockStore), signer: newSigner(t), now: time.Now, receiving: func() bool { return false }}
	composed := make(chan []byte)
	r.mu.Lock()
	go func() { composed <- r.compose("", report{SignsFrom: 1}) }()
	stalled := regexp.MustCompile(`\.tipCommit\(.*\n.*\n.*\.compose\(.*\n.*\n.*` + t.Name())
	for stacks := new(bytes.Buffer); !stalled.Match(stacks.Bytes()); time.Sleep(time.Millisecond) {
		stacks.Reset()
		require.NoError(t, pprof.Lookup("goroutine").WriteTo(stacks, 2))
	}
	r.signer.setFence(0)
	r.mu.Unlock()
	var told report
	require.NoError(t, json.Unmarshal(<-composed, &told))
	require.True(t, told.InDoubt)
}
