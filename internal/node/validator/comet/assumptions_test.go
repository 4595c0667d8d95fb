package comet

// These tests pin what this package assumes of CometBFT's insides. The package's comment lists it.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/mock"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var quiet = slog.New(slog.DiscardHandler)

func quietLog() logger {
	return logger{life: context.Background(), log: quiet, fail: func(error) {}, diskFailed: func(err error) bool { return errors.Is(err, syscall.ENOSPC) }}
}

func testGenesis(validators int) (*genesis.Genesis, []ed25519.PrivKey) {
	g := home.NewGenesis()
	var keys []ed25519.PrivKey
	for i := range validators {
		key := ed25519.GenPrivKeyFromSecret([]byte{byte(i)})
		keys, g.Validators = append(keys, key), append(g.Validators, genesis.Address(key.PubKey().Bytes()))
	}
	return g, keys
}

func membersOf(g *genesis.Genesis) func(p2p.ID) bool {
	return func(peer p2p.ID) bool {
		return slices.ContainsFunc(g.Validators, func(key genesis.Address) bool { return peerID(key) == peer })
	}
}

// idle returns a reactor that has no channel.
func idle() p2p.Reactor {
	r := new(p2p.BaseReactor)
	*r = *p2p.NewBaseReactor("Idle", r)
	return r
}

func listen(t *testing.T, g *genesis.Genesis, key ed25519.PrivKey) *Network {
	n := must(Listen(t.Context(), g.ID(), []byte(key), must(serve.FreeAddress()), quiet))
	t.Cleanup(n.Close)
	return n
}

// hashApp's hash is its height.
type hashApp struct{ proxy.AppConnConsensus }

func (hashApp) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	hash := merkle.Hash{byte(r.Height)}
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(r.Txs)), AppHash: hash[:]}, nil
}

func (hashApp) Commit(context.Context) (*abci.ResponseCommit, error) {
	return &abci.ResponseCommit{}, nil
}

func TestDerivedStateIsWhatCometBFTComputes(t *testing.T) {
	for validators := 1; validators <= 10; validators++ {
		g, _ := testGenesis(validators)
		v := signed.NewValidators(g)
		executor := sm.NewBlockExecutor(derivedStore{validators: v}, quietLog(), hashApp{}, &mempool.NopMempool{}, witness{}, nil)
		state, commit := stateAfter(g.Created, v, nil, merkle.Hash{}), &types.Commit{}
		for height := int64(1); height <= int64(4*validators); height++ {
			block := must(state.MakeBlock(height, make([]types.Tx, height%3), commit, nil, state.Validators.Proposer.Address))
			meta := types.NewBlockMeta(block, must(block.MakePartSet(types.BlockPartSizeBytes)))
			state = must(executor.ApplyVerifiedBlock(state, meta.BlockID, block))
			if derived := stateAfter(g.Created, v, meta, merkle.Hash{byte(height)}); !bytes.Equal(derived.Bytes(), state.Bytes()) {
				t.Fatalf("%d validators, height %d:\nderived  %+v\ncomputed %+v", validators, height, derived, state)
			}
			commit = &types.Commit{Height: height, BlockID: meta.BlockID}
			for _, member := range state.Validators.Validators {
				commit.Signatures = append(commit.Signatures,
					types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: member.Address, Timestamp: time.Now().UTC()})
			}
		}
	}
}

func TestEveryLegalBlockFitsCometBFTsCap(t *testing.T) { // fault C3
	g, _ := testGenesis(genesis.MaxValidators)
	txs := make(types.Txs, g.Limits.BlockTxs)
	for i := range txs {
		txs[i] = make([]byte, g.ConsensusBytes()/len(txs)+1)
	}
	if err := txs.Validate(types.MaxDataBytes(int64(signed.NewValidators(g).MaxBlockBytes), 0, len(g.Validators))); err != nil {
		t.Error(err)
	}
}

func TestTheScheduleAbsorbsSlowBlocksAndForgetsStalls(t *testing.T) {
	pace := NewTiming(2 * time.Second)
	// Each block takes so many milliseconds to decide, and starts at the time in want.
	took := []int{100, 900, 100, 2500, 100, 100, 60_000, 100, 100, 100, 100}
	want := []int{0, 2000, 4000, 6000, 8500, 10_500, 12_500, 72_500, 74_500, 76_500, 78_500}
	zero := time.Unix(1e9, 0)
	now, due, header := zero, zero, zero
	for i := range took {
		if got := int(now.Sub(zero).Milliseconds()); got != want[i] {
			t.Fatalf("block %d starts at %d ms, want %d", i+1, got, want[i])
		}
		now = now.Add(time.Duration(took[i]) * time.Millisecond)
		due, header = pace.NextStart(due, header), now
		now = now.Add(min(max(due.Sub(now), 0), pace.Block))
	}
}

// walHeights returns the heights of the marks and steps in a log, marks as negatives.
func walHeights(t *testing.T, path string) []int64 {
	t.Helper()
	var heights []int64
	decoder := consensus.NewWALDecoder(bytes.NewReader(must(os.ReadFile(path))))
	for {
		message, err := decoder.Decode()
		if consensus.IsDataCorruptionError(err) {
			t.Fatal(err)
		} else if err != nil {
			return heights
		}
		switch m := message.Msg.(type) {
		case consensus.EndHeightMessage:
			heights = append(heights, -m.Height)
		case types.EventDataRoundState:
			heights = append(heights, m.Height)
		}
	}
}

func TestTheLogKeepsJustTheOpenHeight(t *testing.T) { // fault R2
	path := filepath.Join(t.TempDir(), "wal")
	wal, trimmer := must(consensus.NewWAL(path)), walTrimmer{path: path}
	must(0, wal.Start())
	step := func(height int64) {
		must(0, wal.WriteSync(types.EventDataRoundState{Height: height}))
		wal.Group().RotateFile()
	}
	for height := int64(1); height <= 5; height++ {
		step(height)
		must(0, wal.WriteSync(consensus.EndHeightMessage{Height: height}))
		wal.Group().RotateFile() // the worst moment: the mark is in a closed file
		must(0, trimmer.blockEnded())
	}
	step(6)
	must(0, wal.WriteSync(types.EventDataRoundState{Height: 6}))
	must(0, wal.Stop())
	wal.Wait()
	if files := must(rotatedWALs(path)); len(files) != 3 {
		t.Errorf("the closed files are %v, want those of heights 5 and 6", files)
	}
	must(0, os.WriteFile(path, append(must(os.ReadFile(path)), 1, 2, 3), 0o600))

	for _, c := range []struct {
		height int64
		want   []int64
	}{{5, []int64{-5, 6, 6}}, {5, []int64{-5, 6, 6}}, {6, []int64{-6}}} { // the last is a crash before the mark
		must(0, resetWAL(path, c.height, nil, quiet))
		if got := walHeights(t, path); !slices.Equal(got, c.want) || len(must(rotatedWALs(path))) != 0 {
			t.Errorf("after a reset at %d the log has %v, want %v", c.height, got, c.want)
		}
	}
}

// partSink is a peer that reports when it is sent a block part.
type partSink struct {
	*mock.Peer
	got chan time.Time
}

func (p partSink) Send(e p2p.Envelope) bool {
	if _, ok := e.Message.(*cmtcons.BlockPart); ok {
		p.got <- time.Now()
	}
	return true
}

func admitAll(p2p.Envelope) bool { return true }

// startGossip runs one of four validators, with no peer yet, in a height that lasts an hour.
func startGossip(t *testing.T, lullFor time.Duration) (*lateRelay, *consensus.State, *signed.Validators, []ed25519.PrivKey) {
	g, keys := testGenesis(4)
	v, store := signed.NewValidators(g), new(blockStore)
	cfg := NewTiming(time.Hour).consensusConfig(filepath.Join(t.TempDir(), "wal"))
	state := consensus.NewState(cfg, stateAfter(g.Created, v, nil, merkle.Hash{}), sm.NewBlockExecutor(nil, quietLog(), nil, nil, nil, nil),
		store, &mempool.NopMempool{}, witness{})
	relay := &lateRelay{Reactor: consensus.NewReactor(state, false), wait: 300 * time.Millisecond, store: store, lull: lull{longest: lullFor}}
	gate := &gate{deliver: relay.Reactor.Receive, arrived: relay.arrived, validators: v, state: state.GetRoundState, log: quiet}
	gate.decided(0)
	relay.admits, relay.curtain = admitAll, &curtain{deliver: gate.receive, height: math.MaxInt64}
	bus := types.NewEventBus()
	must(0, bus.Start())
	relay.SetEventBus(bus)
	l := must(openLinks(membersOf(g), v.ChainName, keys[0], must(serve.FreeAddress()), relay, quietLog()))
	must(0, l.Start())
	t.Cleanup(l.close)
	return relay, state, v, keys
}

// prevote is a validator's vote for no block.
func prevote(v *signed.Validators, key ed25519.PrivKey) *types.Vote {
	vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, Timestamp: time.Now(), ValidatorAddress: key.PubKey().Address()}
	vote.ValidatorIndex, _ = v.Set().GetByAddress(vote.ValidatorAddress)
	vote.Signature = must(key.Sign(types.VoteSignBytes(v.ChainName, vote.ToProto())))
	return vote
}

// watchedPeer counts gossip's looks, and reports the votes that it is sent.
type watchedPeer struct {
	*mock.Peer
	looks atomic.Int32
	voted chan struct{}
}

func (p *watchedPeer) IsRunning() bool {
	p.looks.Add(1)
	return p.Peer.IsRunning()
}

func (p *watchedPeer) Send(e p2p.Envelope) bool {
	if _, ok := e.Message.(*cmtcons.Vote); ok {
		p.voted <- struct{}{}
	}
	return true
}

func TestGossipSleepsUntilConsensusStirs(t *testing.T) {
	relay, state, v, keys := startGossip(t, math.MaxInt64)
	peer := &watchedPeer{Peer: mock.NewPeer(nil), voted: make(chan struct{}, 9)}
	defer peer.FlushStop()
	relay.InitPeer(peer)
	relay.AddPeer(peer)
	relay.Receive(p2p.Envelope{Src: peer, ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 1, Step: 3, LastCommitRound: noRound}})
	var looks int32
	require.Eventually(t, func() bool {
		before := looks
		looks = peer.looks.Load()
		return looks > 0 && looks == before
	}, time.Minute, 20*gossipInterval, "gossip never went to sleep")

	// A busy machine may let gossip doze off before a vote shows. In a node the lull then ends by itself; here the next vote ends it.
	for _, key := range keys {
		must(state.AddVote(prevote(v, key), "another peer"))
		select {
		case <-peer.voted:
			return
		case <-time.After(15 * time.Second):
		}
	}
	t.Error("no vote was passed on")
}

func TestGossipSendsPartsThroughTheLateRelay(t *testing.T) {
	relay, state, v, keys := startGossip(t, gossipInterval)
	parts := types.NewPartSetFromData(make([]byte, 2*types.BlockPartSizeBytes), types.BlockPartSizeBytes)
	id := types.BlockID{Hash: make([]byte, 32), PartSetHeader: parts.Header()}
	proposal := types.NewProposal(1, 0, noRound, id).ToProto()
	proposer := slices.IndexFunc(keys, func(k ed25519.PrivKey) bool { return k.PubKey().Equals(v.Set().Proposer.PubKey) })
	proposal.Signature = must(keys[proposer].Sign(types.ProposalSignBytes(v.ChainName, proposal)))
	source, sink := partSink{mock.NewPeer(nil), make(chan time.Time, 9)}, partSink{mock.NewPeer(nil), make(chan time.Time, 9)}
	for _, peer := range []partSink{source, sink} {
		relay.InitPeer(peer)
		relay.AddPeer(peer)
		relay.Receive(p2p.Envelope{Src: peer, ChannelID: consensus.StateChannel, Message: &cmtcons.NewRoundStep{Height: 1, Step: 3, LastCommitRound: noRound}})
		relay.Receive(p2p.Envelope{Src: peer, ChannelID: consensus.DataChannel, Message: &cmtcons.Proposal{Proposal: *proposal}})
	}
	began := time.Now()
	relay.Receive(p2p.Envelope{Src: source, ChannelID: consensus.DataChannel, Message: &cmtcons.BlockPart{Height: 1, Part: *must(parts.GetPart(0).ToProto())}})
	// The reactor looks at the round's state anew with each vote.
	must(state.AddVote(prevote(v, keys[1]), source.ID()))
	select {
	case at := <-sink.got:
		if at.Sub(began) < relay.wait {
			t.Errorf("the part was relayed after %v, want %v", at.Sub(began), relay.wait)
		}
	case <-time.After(time.Minute):
		t.Error("the part was never relayed")
	}
}

func TestAPeerThatIsCatchingUpIsSentOldBlocksOnlyOnceItIsStuck(t *testing.T) {
	store := &blockStore{recent: []*storedBlock{{commit: &types.Commit{Height: 9}}}}
	peer := &latePeer{Peer: partSink{mock.NewPeer(nil), make(chan time.Time, 9)}, relay: &lateRelay{fetch: time.Hour, store: store}}
	sent := func(height int64) bool { return peer.Send(p2p.Envelope{Message: &cmtcons.BlockPart{Height: height}}) }
	if sent(5) || sent(6) || !sent(9) {
		t.Error("want only the last block sent at once")
	}
	peer.since = peer.since.Add(-time.Hour)
	if !sent(6) || sent(7) {
		t.Error("want only the block sent at which the peer is stuck")
	}
}

// A node is given its own forgotten prevote, which completes a quorum, before it
// has come to prevote. CometBFT then waits for ever.
func TestANodeThatIsGivenItsOwnPrevoteEarlyIsUnstuck(t *testing.T) {
	g, keys := testGenesis(4)
	v, dir := signed.NewValidators(g), t.TempDir()
	cfg := NewTiming(100 * time.Millisecond).consensusConfig(filepath.Join(dir, "wal"))
	e := &Engine{signer: must(openSigner(filepath.Join(dir, "signed"), keys[0], v.ChainName))}
	e.consensus = consensus.NewState(cfg, stateAfter(g.Created, v, nil, merkle.Hash{}), sm.NewBlockExecutor(nil, quietLog(), nil, nil, nil, nil),
		new(blockStore), &mempool.NopMempool{}, witness{})
	bus := types.NewEventBus()
	must(0, bus.Start())
	e.consensus.SetEventBus(bus)
	var index int32
	for _, key := range []ed25519.PrivKey{keys[2], keys[1], keys[0]} {
		vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 1, Timestamp: time.Now(), ValidatorAddress: key.PubKey().Address()}
		index, _ = v.Set().GetByAddress(vote.ValidatorAddress)
		vote.ValidatorIndex = index
		vote.Signature = must(key.Sign(types.VoteSignBytes(v.ChainName, vote.ToProto())))
		must(e.consensus.Votes.AddVote(vote, "peer", false))
	}
	must(0, e.consensus.Start())
	defer func() {
		must(0, e.consensus.Stop())
		e.consensus.Wait()
	}()
	for e.stuckAt() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(10 * cfg.TimeoutPrevote)
	stuck := e.stuckAt()
	if stuck == nil {
		t.Fatal("CometBFT went on by itself, so unstick can go")
	}
	must(e.signer.allow(1, noRound))
	must(0, e.unstick(*stuck))
	must(0, e.unstick(*stuck))
	for deadline := time.Now().Add(time.Minute); e.consensus.GetRoundState().Votes.Precommits(0).GetByIndex(index) == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node did not precommit")
		}
	}
}

func TestOnlyValidatorsOfThisChainAreLetIn(t *testing.T) {
	g, keys := testGenesis(3)
	open := func(g *genesis.Genesis, chainName string, key ed25519.PrivKey) *links {
		l := must(openLinks(membersOf(g), chainName, key, must(serve.FreeAddress()), idle(), quietLog()))
		must(0, l.Start())
		t.Cleanup(l.close)
		return l
	}
	node := open(g, "chain", keys[0])
	stranger, otherChain, member := open(g, "chain", testKey), open(g, "other", keys[1]), open(g, "chain", keys[2])
	for _, caller := range []*links{stranger, otherChain, open(g, "chain", keys[0]), member} {
		_ = caller.DialPeerWithAddress(node.NetAddress()) // a caller may learn of the refusal only later
	}
	for deadline := time.Now().Add(time.Minute); stranger.Peers().Size() > 0 || !node.Peers().Has(member.self); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the node has %d peers, and the stranger %d", node.Peers().Size(), stranger.Peers().Size())
		}
	}
	if err := node.DialPeerWithAddress(stranger.NetAddress()); err == nil || node.Peers().Size() != 1 {
		t.Errorf("the node has %d peers, want only the member; dialling the stranger gave %v", node.Peers().Size(), err)
	}
}

func TestOnlyDiskErrorsInCometBFTsLogStopTheNode(t *testing.T) {
	for cause, stops := range map[error]bool{
		fmt.Errorf("flush: %w", &fs.PathError{Op: "write", Path: "wal", Err: syscall.ENOSPC}): true,
		syscall.ECONNRESET: false,
		errWithheld:        false,
	} {
		log, stopped := quietLog(), false
		log.fail = func(error) { stopped = true }
		if log.With("module", "consensus").Error("failed", "height", 3, "err", cause); stopped != stops {
			t.Errorf("%v: stopped = %v", cause, stopped)
		}
	}
}

func TestABlockMustBeCutAsAReaderWouldCutIt(t *testing.T) {
	const full = int(types.BlockPartSizeBytes)
	g, _ := testGenesis(4)
	check := func(sizes ...int) error {
		var pieces [][]byte
		for _, size := range sizes {
			pieces = append(pieces, make([]byte, size))
		}
		for i := range pieces {
			if err := signed.PartsOf(pieces...).GetPart(i).ValidateBasic(); err != nil {
				return err
			}
		}
		_, _, err := signed.NewValidators(g).Proposed(pieces, 1)
		return err
	}
	for _, sizes := range [][]int{{1}, {full}, {full, 1}, {full, full}} {
		require.ErrorContains(t, check(sizes...), "decode a block", "the cut passes, and zeros are no block")
	}
	require.ErrorIs(t, check(full-1, 1), types.ErrPartInvalidSize)
	require.ErrorContains(t, check(full, 0), "last part is empty")
}
