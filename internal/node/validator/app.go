package validator

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// app is the state machine and its pool, as consensus and the API see them.
type app struct {
	timing     comet.Timing
	keepBlocks uint64
	metrics    *metrics
	fail       func(error)
	log        *slog.Logger
	censor     func(*ledger.Tx) bool // may be nil
	save       func(comet.Block) error
	awaited    func() []bool // the validators whose receipts a proposal waits for

	// These are for the consensus goroutine alone.
	opening    opening
	proposedAt time.Time // when this node last began a proposal
	gameBytes  int       // the size of the proposal that awaits a decision, if that is mostly moves

	chunks *data.Store // nil until the blocks on disk have been replayed

	mu    sync.RWMutex
	state *ledger.State
	pool  *ledger.Pool
	// urgent is [ledger.Pool.Urgent], for those who must not wait for the lock.
	urgent atomic.Bool

	// progress can be read while a block is being applied.
	progress    atomic.Pointer[progress]
	applied     clock.Signal
	checkpoints chan savedState
	// unproved is a checkpoint that waits for the next block. Only that one's header proves it to a peer,
	// and the peer's vote may be needed to make it.
	unproved *savedState
	unsaved  struct{ blocks, bytes int }
}

// progress describes the last block applied.
type progress struct {
	comet.Progress
	// priorFinal is the final root before the block, which the block's header
	// proves. It is nil until a block has been applied since the start.
	priorFinal *ledger.FinalProof
	mustMove   bool // see [ledger.State.MustMove]
}

func (a *app) begin(c ledgerclient.Checkpoint) {
	a.state, a.pool = c.State, ledger.NewPool(c.State)
	a.checkpoints = make(chan savedState, 1)
	a.progress.Store(&progress{mustMove: c.State.MustMove(), Height: int64(c.State.Height()), Hash: c.State.Hash(), At: time.Now(), NextStart: c.NextStart})
}

// apply runs the next block, which is already on disk with the chunks that it names.
func (a *app) apply(txs [][]byte, headerTime time.Time, named ...*ledger.Data) (*ledger.Effects, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before, priorFinal := a.progress.Load(), a.state.ProveFinal()
	effects, err := a.state.Apply(txs, named...)
	if err != nil {
		return nil, fmt.Errorf("apply block %d: %w", before.Height+1, err)
	}
	a.pool.Update()
	a.urgent.Store(a.pool.Urgent())
	for lane, count := range a.pool.Len() {
		a.metrics.waiting.WithLabelValues(ledger.Lane(lane).String()).Set(float64(count))
	}
	now := &progress{priorFinal: &priorFinal, mustMove: a.state.MustMove(),
		Height: before.Height + 1, Hash: a.state.Hash(), At: time.Now(), NextStart: a.timing.NextStart(before.NextStart, headerTime),
		Grace: graceFor(a.state)}
	a.progress.Store(now)
	a.applied.Notify()

	a.unsaved.blocks++
	a.unsaved.bytes += size(txs)
	for _, d := range named {
		a.unsaved.bytes += d.Bytes / namedDiscount
	}
	if a.unproved != nil {
		a.checkpoints <- *a.unproved
		a.unproved = nil
	} else if (a.unsaved.blocks >= checkpointBlocks || a.unsaved.bytes >= checkpointBytes) && len(a.checkpoints) == 0 {
		a.unsaved.blocks, a.unsaved.bytes = 0, 0
		a.unproved = &savedState{
			oldest: keepFrom(a.state, a.keepBlocks), needed: neededFrom(a.state),
			encoded: ledgerclient.Checkpoint{State: a.state, NextStart: now.NextStart}.Encode(),
		}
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
func (a *app) submit(raw [][]byte) []error {
	results := make([]error, len(raw))
	txs := make([]*ledger.Tx, len(raw))
	for i := range raw {
		txs[i], results[i] = a.state.Decode(raw[i]) // nearly all the work, and it needs no lock
	}
	var chunks []int
	for i, tx := range txs {
		switch {
		case results[i] != nil:
		case ledger.Kind(tx.Raw[0]) == ledger.KindChunk:
			chunks = append(chunks, i) // last, so that no move waits for the disk
		default:
			a.mu.Lock() // for one at a time, so that a long request cannot hold up a block
			results[i] = a.pool.Add(tx)
			if results[i] == nil && tx.Body.Kind() == ledger.KindPlay && !a.urgent.Load() {
				a.urgent.Store(a.pool.Urgent())
			}
			a.mu.Unlock()
		}
	}
	for _, i := range chunks {
		label, d := txs[i].Split()
		results[i] = a.chunks.Put(label, d)
		if errors.Is(results[i], data.ErrDisk) {
			a.fail(results[i])
		}
	}
	return results
}

func (a *app) Propose(int32) [][]byte {
	defer stage.Start("blocks").Stop()
	a.closeProposal(false) // if the turn has come round again
	a.proposedAt = time.Now()
	if a.opening.at(a.state.Height() + 1) {
		return [][]byte{ledger.ActTx(a.opening.acts)}
	}
	return a.propose(a.references())
}

func (a *app) propose(references []*ledger.Tx) [][]byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	plays := 0
	a.pool.Skip = func(tx *ledger.Tx) bool {
		if a.censor != nil && a.censor(tx) {
			return true
		} else if tx.Body.Kind() == ledger.KindPlay {
			plays += len(tx.Raw)
		}
		return false
	}
	txs := a.pool.Build(references...)
	if plays > a.state.Limits().TxBytes && 2*plays > size(txs) {
		a.gameBytes = size(txs)
	}
	return txs
}

// references returns the chunks that this validator is ready to name.
func (a *app) references() []*ledger.Tx {
	ready := a.chunks.Ready(a.awaited(), time.Now())
	txs := make([]*ledger.Tx, len(ready))
	parallel.For(len(ready), func(i int) { txs[i], _ = a.state.Decode(ready[i]) }) // one fails only if the limits have fallen
	return slices.DeleteFunc(txs, func(tx *ledger.Tx) bool { return tx == nil })
}

// closeProposal notes whether this node's last proposal became a block. The game's lane cannot be cut to fit the links.
// A validator that is slow to deliver it slows the ledger, and one that fails to endangers honest clocks.
func (a *app) closeProposal(ours bool) {
	switch took := time.Since(a.proposedAt); {
	case a.gameBytes == 0:
	case !ours:
		a.metrics.gameMissed.Inc()
		a.log.Error("a proposal that was mostly a dispute's moves missed its round; this node's links may be too thin for the game",
			"bytes", a.gameBytes)
	case took > a.timing.Block && took > time.Second:
		a.log.Warn("a proposal that was mostly a dispute's moves took over a block time; this node's links are slowing the ledger",
			"bytes", a.gameBytes, "took", took.Round(time.Millisecond))
	}
	a.gameBytes = 0
}

func (a *app) Check(txs [][]byte) error {
	defer stage.Start("blocks").Stop()
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.opening.check(txs, a.state.Height()+1); err != nil {
		return err
	}
	err := a.state.Validate(txs)
	if errors.Is(err, ledger.ErrUnknownImage) {
		a.fail(err)
	}
	return err
}

func (a *app) Save(b comet.Block) error { return a.save(b) }

func (a *app) Progress() comet.Progress { return a.progress.Load().Progress }

func (a *app) Urgent() bool { return a.urgent.Load() }

func (a *app) Apply(b comet.Decided) error {
	defer stage.Start("blocks").Stop()
	a.closeProposal(b.Ours)
	before := a.Progress()
	var named []*ledger.Data
	for _, label := range ledger.References(b.Txs) {
		named = append(named, a.chunks.InMemory(label.Hash)) // saving the block has seen to that
	}
	effects, err := a.apply(b.Txs, b.Time, named...)
	if err != nil {
		return err
	}
	now := a.Progress().At
	if b.Ours && a.proposedAt.After(before.At) {
		a.metrics.decide.Observe(now.Sub(a.proposedAt).Seconds())
	}
	a.metrics.observe(effects, now.Sub(before.At), b.PriorRound)
	return a.chunks.Advance(effects.Height, a.state.Cursor(), effects.Chunks)
}
