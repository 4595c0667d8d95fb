package ledger

import (
	"context"
	"fmt"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// watchInterval is how often a node looks at what its peers have reported.
const watchInterval = 20 * time.Millisecond

// engine is CometBFT's consensus, joined to this package's parts.
type engine struct {
	config    *config.ConsensusConfig
	consensus *consensus.State
	executor  *sm.BlockExecutor
	signer    *signer
	rollCall  *rollCall
	links     *links
	trimmer   walTrimmer
}

func (n *node) startEngine(ctx context.Context) (*engine, error) {
	signer, err := openSigner(n.disk.signed(), n.key, n.validators.ChainName)
	if err != nil {
		return nil, err
	}
	signer.observer = n.hooks.Signed
	if err := resetWAL(n.disk.wal(), n.store.Height(), n.log); err != nil {
		return nil, err
	}
	log := cometLog{life: ctx, log: n.log, fail: n.fail}
	e := &engine{config: n.timing.consensusConfig(n.disk.wal()), signer: signer, trimmer: walTrimmer{path: n.disk.wal()}}
	n.app.self = n.key.PubKey().Address()
	n.app.round = func() int32 { return e.consensus.Round } // its lock is held
	n.app.committed = func(p *progress) error { return n.planNext(e, p) }

	noPool := &mempool.NopMempool{}
	evidence := witness{report: n.signedTwice}
	application := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, n.app), proxy.NopMetrics())
	e.executor = sm.NewBlockExecutor(derivedStore{validators: n.validators}, log, application, noPool, evidence, n.store)
	state := cometState(n.genesis, n.validators, n.store.LoadBlockMeta(n.store.Height()), n.app.progress.Load().hash)
	e.consensus = consensus.NewState(e.config, state, e.executor, n.store, noPool, evidence)
	e.consensus.SetLogger(log)
	e.consensus.SetPrivValidator(signer)

	// Consensus tells its reactor of new steps only if it has a bus. Nobody subscribes.
	bus := types.NewEventBus()
	if err := bus.Start(); err != nil {
		return nil, err
	}
	reactor := consensus.NewReactor(e.consensus, false)
	reactor.SetLogger(log)
	reactor.SetEventBus(bus)
	go func() {
		<-ctx.Done()
		_ = bus.Stop() // publishing to a stopped bus does nothing
	}()

	e.rollCall = &rollCall{
		validators: n.validators, timing: n.timing, store: n.store, signer: signer, consensus: e.consensus,
		fail: n.fail, log: n.log, started: time.Now(), links: map[p2p.ID]*link{},
	}
	e.rollCall.BaseReactor = *p2p.NewBaseReactor("RollCall", e.rollCall)
	e.links, err = openLinks(n.genesis, n.validators.ChainName, n.key, n.cfg.PeerListen, map[string]p2p.Reactor{
		"CONSENSUS": &lateRelay{Reactor: reactor, wait: n.timing.relay, fetch: n.timing.block / 4, store: n.store},
		"ROLLCALL":  e.rollCall,
	}, log)
	if err != nil {
		return nil, err
	}
	if err := e.links.start(); err != nil {
		if ctx.Err() != nil {
			err = context.Cause(ctx)
		}
		return nil, fmt.Errorf("start consensus: %w", err)
	}
	return e, nil
}

// planNext sets the next height's timeouts, and drops the log of those before.
func (n *node) planNext(e *engine, p *progress) error {
	decided, err := sm.MedianTime(n.store.last().commit, validatorsAt(n.validators, p.height))
	if err != nil {
		return err
	}
	n.timing.plan(e.config, p.nextStart.Sub(decided), n.proposersAway(e, p.height+1))
	return e.trimmer.blockEnded()
}

// proposersAway counts the first rounds of a height whose proposers are not heard.
// It stops at as many as the ledger can do without.
func (n *node) proposersAway(e *engine, height int64) (away int) {
	for ; away < max(len(n.genesis.Validators)-n.genesis.Quorum(), 1); away++ {
		proposer := p2p.PubKeyToID(validatorsAt(n.validators, height+int64(away)).GetProposer().PubKey)
		if proposer == e.links.self || e.rollCall.mayPropose(proposer, height) {
			break
		}
	}
	return away
}

func (n *node) signedTwice(a, b *types.Vote) {
	n.metrics.doubleSigns.Inc()
	n.log.Error("a validator signed two different votes for one step", "first", a.String(), "second", b.String())
}
