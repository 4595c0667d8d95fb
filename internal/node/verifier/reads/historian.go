package reads

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// Historian keeps a replica's history, as its [replica.Recorder].
type Historian struct {
	*replica.Replica
	keeping Keeping
	keeper  keeper
	History *history.Store // set before the replica publishes anything

	Recorded *replica.Latest[history.View]
	// The last blocks with a checkpoint that history has recorded, and has synced.
	unsynced, synced *replica.Latest[uint64]

	publishing sync.Mutex                     // orders what is published as recorded
	recording  atomic.Pointer[time.Time]      // when history began the block that it is on
	refilled   atomic.Pointer[refillProgress] // nil unless a refill has begun
	// storedBatch is the last final batch that the chronicle need not keep.
	storedBatch atomic.Uint64
	// trusted is the last batch whose root the node has taken on trust, or 0.
	trusted atomic.Uint64

	ledgerPruned    bool // when it last said; for leaveRoom
	ballastWarnings rate.Sometimes

	toRecord    chan queued
	historyRoom *semaphore.Weighted
	allowance   *rate.Limiter
	recorders   recorders
	// The size of the queue, and of a block that is always recorded. Tests change them before the run.
	QueueBlocks int
	QueueBytes  int64
	LightBlock  uint64
	usual       usualBurden

	transactions, operations, trades, shedBlocks prometheus.Counter
}

// NewHistorian attaches one to a replica.
func NewHistorian(r *replica.Replica, keeping Keeping) *Historian {
	h := &Historian{
		Replica: r, keeping: keeping, Recorded: replica.NewLatest[history.View](), unsynced: replica.NewLatest[uint64](), synced: replica.NewLatest[uint64](),
		recorders: newRecorders(), QueueBlocks: replica.MaxQueuedBlocks, QueueBytes: historyQueueBytes, LightBlock: lightBlock,
		ballastWarnings: rate.Sometimes{Interval: time.Minute},
		transactions:    r.Metrics.Counter("transactions_total", "Transactions replayed and recorded."),
		operations:      r.Metrics.Counter("operations_total", "Operations replayed and recorded."),
		trades:          r.Metrics.Counter("trades_total", "Trades replayed and recorded."),
		shedBlocks:      r.Metrics.Counter("history_shed_blocks_total", "Blocks left out of history because the disk was too slow, or a duel needed the cores or the memory."),
	}
	r.Recorder, h.keeper = h, keeper{h, call.NewClient()}
	r.OnceOpen(h.record, h.syncHistory, h.refill, h.keepRoom, h.keeper.run)
	return h
}

// historyChainFormat is a file among history's that says whose it is. History outlives the state.
var historyChainFormat = disk.Format{Name: "history of", Version: 1}

func (h *Historian) historyDir() string { return filepath.Join(h.Data, history.Dir) }

func (h *Historian) historyChainPath() string { return filepath.Join(h.historyDir(), "chain") }

// Adopting implements [replica.Recorder]. It notes which roots the node takes on trust.
func (h *Historian) Adopting(start follow.Start) (func() error, error) {
	chain, err := historyChainFormat.ReadBytes(h.historyChainPath())
	if err == nil && string(chain) != string(h.ID[:]) {
		return nil, fmt.Errorf("%s is of another chain: delete it", h.historyDir())
	}
	trustedBefore, unknown := h.readTrust()
	if start.Source != "" { // or it is the node's own, salvaged
		if err := h.trustThrough(start.Batch); err != nil {
			return nil, err
		}
	}
	return func() error {
		hurried, cancel := context.WithCancel(context.Background())
		cancel() // replay does not wait for the archive
		switch seen, _ := h.History.HasDispute(hurried, start.Batch); {
		case seen && start.Source != "" && unknown == nil: // an earlier life saw that batch decided; in doubt, it is checked again
			return h.trustThrough(min(trustedBefore, start.Batch))
		case !seen: // a lender or the check brings its story
			return h.trustThrough(max(h.trusted.Load(), start.Batch))
		}
		return nil
	}, nil
}

// Open implements [replica.Recorder].
func (h *Historian) Open(base *ledger.State, engine *replay.Engine) (_ uint64, err error) {
	archiving, err := h.keeper.archiving()
	if err != nil {
		return 0, err
	}
	h.History, err = history.OpenWith(h.historyDir(), h.ID, h.keeping.BudgetBytes, history.Position{Height: base.Height(), Transactions: base.Posted()}, archiving)
	if err != nil {
		return 0, err
	}
	if err := h.recallTrust(base.Final().Batch); err != nil {
		return 0, err
	}
	_ = historyChainFormat.WriteBytes(h.historyChainPath(), h.ID[:]) // if that fails, so does history, which says so
	h.leaveRoom(context.Background(), replica.ReserveFor(engine), false)
	h.toRecord, h.historyRoom = make(chan queued, h.QueueBlocks), semaphore.NewWeighted(h.QueueBytes)
	h.allowance = h.historyAllowance(base.Game().Params())
	h.publishHistory()
	return h.Recorded.Get().End().Height, nil
}

// Results implements [replica.Recorder]. A block that gets none is left out of history.
func (h *Historian) Results(b *replica.Block) *exchange.Recorder {
	if why := h.cannotAfford(b); why != nil {
		h.noteShed(b, why)
		h.recorders.drop()
		return nil
	}
	return h.recorders.get()
}

// StoredBatch implements [replica.Recorder].
func (h *Historian) StoredBatch() uint64 { return h.storedBatch.Load() }

// AwaitSynced implements [replica.Recorder].
func (h *Historian) AwaitSynced(ctx context.Context, height uint64) {
	h.synced.Await(ctx, func(synced *uint64) bool { return *synced >= height })
}

// Close implements [replica.Recorder].
func (h *Historian) Close() {
	if h.History != nil {
		_ = h.History.Close() // the next start recovers it
	}
}
