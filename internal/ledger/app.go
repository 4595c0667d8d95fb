package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/uplink"
)

// app is the state machine and its pool, as CometBFT and the API see them.
type app struct {
	abci.BaseApplication
	timing     timing
	keepBlocks uint64
	metrics    *metrics
	log        *slog.Logger
	fail       func(error)
	censor     func(*chain.Tx) bool // may be nil
	self       []byte               // this validator, as headers name a proposer
	// These run on the consensus goroutine: before a proposal, and after each block.
	round     func() int32
	committed func(*progress) error
	room      *dataRoom // for that goroutine alone

	mu    sync.RWMutex
	state *chain.State
	pool  *chain.Pool

	// progress can be read while a block is being applied.
	progress    atomic.Pointer[progress]
	checkpoints chan savedState
	unsaved     struct{ blocks, bytes int }
}

// progress describes the last block applied.
type progress struct {
	height    int64
	hash      merkle.Hash
	at        time.Time
	nextStart time.Time
	// priorFinal is the final root before the block, which the block's header
	// proves. It is nil until a block has been applied since the start.
	priorFinal *chain.FinalProof
}

func (a *app) begin(c uplink.Checkpoint) {
	a.state, a.pool, a.room = c.State, chain.NewPool(c.State), newDataRoom(c.State.Genesis(), a.timing)
	a.checkpoints = make(chan savedState, 1)
	a.progress.Store(&progress{height: int64(c.State.Height()), hash: c.State.Hash(), at: time.Now(), nextStart: c.NextStart})
}

// apply runs the next block, which is already on disk.
func (a *app) apply(txs [][]byte, headerTime time.Time) (*chain.Effects, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before, priorFinal := a.progress.Load(), a.state.ProveFinal()
	effects, err := a.state.Apply(txs)
	if err != nil {
		return nil, fmt.Errorf("apply block %d: %w", before.height+1, err)
	}
	a.pool.Update()
	for lane, count := range a.pool.Len() {
		a.metrics.waiting.WithLabelValues(chain.Lane(lane).String()).Set(float64(count))
	}
	now := &progress{
		height: before.height + 1, hash: a.state.Hash(), at: time.Now(),
		nextStart: a.timing.nextStart(before.nextStart, headerTime), priorFinal: &priorFinal,
	}
	a.progress.Store(now)

	a.unsaved.blocks++
	a.unsaved.bytes += size(txs)
	if (a.unsaved.blocks >= checkpointBlocks || a.unsaved.bytes >= checkpointBytes) && len(a.checkpoints) == 0 {
		a.unsaved.blocks, a.unsaved.bytes = 0, 0
		a.checkpoints <- savedState{keepFrom(a.state, a.keepBlocks), uplink.Checkpoint{State: a.state, NextStart: now.nextStart}.Encode()}
	}
	return effects, nil
}

func size(txs [][]byte) (total int) {
	for _, tx := range txs {
		total += len(tx)
	}
	return total
}

// submit offers transactions to the pool, and returns a result for each.
func (a *app) submit(raw [][]byte) (results []error, height uint64) {
	results = make([]error, len(raw))
	txs := make([]*chain.Tx, len(raw))
	for i := range raw {
		txs[i], results[i] = a.state.Decode(raw[i]) // nearly all the work, and it needs no lock
	}
	for i, tx := range txs {
		if results[i] == nil {
			a.mu.Lock() // for one at a time, so that a long request cannot hold up a block
			results[i] = a.pool.Add(tx)
			a.mu.Unlock()
		}
	}
	return results, uint64(a.progress.Load().height)
}

func (a *app) PrepareProposal(context.Context, *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	room := a.room.next(a.round())
	a.metrics.room.Set(float64(room))
	a.pool.Skip = func(tx *chain.Tx) bool {
		if a.censor != nil && a.censor(tx) {
			return true
		}
		if tx.Body.Kind() != chain.KindChunk {
			return false
		}
		room -= len(tx.Raw)
		return room < 0
	}
	txs := a.pool.Build()
	a.room.proposed(size(txs), time.Now())
	return &abci.ResponsePrepareProposal{Txs: txs}, nil
}

func (a *app) ProcessProposal(_ context.Context, r *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	err := a.state.Validate(r.Txs)
	if err == nil {
		return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_ACCEPT}, nil
	}
	if errors.Is(err, chain.ErrUnknownImage) {
		a.fail(err)
	}
	a.log.Warn("refused a proposed block", "height", r.Height, "cause", err)
	return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
}

func (a *app) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	a.room.decided(bytes.Equal(r.ProposerAddress, a.self), time.Now())
	before := a.progress.Load()
	effects, err := a.apply(r.Txs, r.Time)
	if err != nil {
		a.fail(err) // CometBFT's panic would keep only its text
		return nil, err
	}
	now := a.progress.Load()
	a.metrics.observe(effects, now.at.Sub(before.at), r.DecidedLastCommit.Round)
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(r.Txs)), AppHash: now.hash[:]}, nil
}

func (a *app) Commit(context.Context, *abci.RequestCommit) (*abci.ResponseCommit, error) {
	if err := a.committed(a.progress.Load()); err != nil {
		a.fail(err)
		return nil, err
	}
	return &abci.ResponseCommit{}, nil
}
