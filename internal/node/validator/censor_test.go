package validator_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// junkSender keeps sending each peer a false part for its own round, from just before that begins.
type junkSender struct {
	p2p.Reactor
	on    *atomic.Bool
	turns []p2p.ID // the proposers of block 1's rounds
}

func (j junkSender) AddPeer(peer p2p.Peer) {
	j.Reactor.AddPeer(peer)
	junk := must(types.NewPartSetFromData([]byte{0}, types.BlockPartSizeBytes).GetPart(0).ToProto())
	state := peer.Get(types.PeerStateKey).(*consensus.PeerState)
	go func() {
		for ; peer.IsRunning(); time.Sleep(2 * time.Millisecond) {
			at := state.GetRoundState()
			if !j.on.Load() || at.Height == 0 {
				continue
			}
			parts := []cmtcons.BlockPart{{Height: at.Height, Round: at.Round}}
			if at.Step >= cstypes.RoundStepPrevote {
				parts = append(parts, cmtcons.BlockPart{Height: at.Height, Round: at.Round + 1}, cmtcons.BlockPart{Height: at.Height + 1})
			}
			for _, part := range parts {
				if j.turns[(int(part.Height)-1+int(part.Round))%len(j.turns)] == peer.ID() {
					part.Part = *junk
					peer.TrySend(p2p.Envelope{ChannelID: consensus.DataChannel, Message: &part})
				}
			}
		}
	}()
}

func (w *world) turns() (proposers []p2p.ID) {
	for set := signed.NewValidators(w.Genesis).Set(); len(proposers) < set.Size(); set.IncrementProposerPriority(1) {
		proposers = append(proposers, p2p.PubKeyToID(set.GetProposer().PubKey))
	}
	return proposers
}

func TestACensorThatSendsJunkCannotKeepTheHonestBackingOut(t *testing.T) { // assumption A2
	t.Parallel()
	liar := validatortest.Key("liar")
	w := newWorld(t, 5, func(g *genesis.Genesis) {
		g.BlockMillis = 400
		g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(liar), Amount: validatortest.Bond})
	})
	var lying atomic.Bool
	w.Nodes[4].Hooks.Censor = func(*ledger.Tx) bool { return lying.Load() }
	w.Nodes[4].Hooks.Links = func(r *comet.Reactors) { r.Consensus = junkSender{r.Consensus, &lying, w.turns()} }
	w.StartAll()
	batch := w.sealBatch(&chunker{id: w.state.ID()})
	falseRoot := game.Entry{Batch: batch, Parent: w.state.Final().Root, Root: merkle.Hash{0xba, 0xd}}
	w.land(w.sign(liar, &ledger.Play{Tx: &game.Back{Amount: w.Genesis.Game.MinBond, Entries: []game.Entry{falseRoot}, Until: w.until()}}))

	lying.Store(true)
	w.advance(2)
	honest := w.back(0, batch, merkle.Hash{2})
	w.land(honest)
	require.Zero(t, w.state.Final().Batch)
	w.followUntil("a duel", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Game().Counts().Duels == 1 })
}
