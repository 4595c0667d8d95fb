package age

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
)

const (
	// DayBlocks is a day of 2 s blocks.
	DayBlocks = 43_200
	// At 40,000 a second, so many blocks fill a segment of history, and so many segments a volume.
	segmentBlocks, volumeSegments = 15, 11
	// LocalMiB of a verifier's history stay on its disk. With these small blocks, that is about as many segments as 4 GiB of full ones.
	LocalMiB    = 1
	localBlocks = 6000
	// roundVolumes are written before their directories are.
	roundVolumes = 512
)

// History is a verifier's history, made to look old. It has as many blocks, batches, volumes and directories as
// 40,000 transactions a second would leave. To fit a disk, each segment's worth of blocks has just one transaction.
type History struct {
	Truth
	// Cells is the exchange's state after the last block, which sealed Final.
	Cells   *state.Store
	Final   ledger.Final
	Volumes int

	genesis *genesis.Genesis
	host    *exchange.Host
	traffic *workload.Generator
	began   time.Time
	height  uint64
}

// NewHistory fills the history and the archive of a verifier's new home with so many batches, all final. The chain opened with people.
func NewHistory(ctx context.Context, g *genesis.Genesis, people *workload.Population, homeDir string, batches uint64) (*History, error) {
	blocks := batches * g.Limits.BatchBlocks
	h := &History{Cells: state.New(), genesis: g, began: time.Now().Add(-time.Duration(blocks) * 2 * time.Second)}
	_, err := exchange.Open(h.Cells, g.Setup(), people.Opening())
	if err != nil {
		return nil, err
	}
	h.host, h.Truth = exchange.NewHost(h.Cells), newTruth(g.ID(), people)
	if h.traffic, err = people.NewGenerator(workload.Config{Chain: g.ID(), Mix: workload.Exchange}); err != nil {
		return nil, err
	}
	dir := filepath.Join(homeDir, home.DataDir, history.Dir)
	if err := errors.Join(disk.MkdirAll(dir), h.archive(ctx, homeDir, dir, blocks-min(blocks/2, localBlocks))); err != nil {
		return nil, err
	}
	store, err := history.Open(dir, g.ID(), LocalMiB<<20, history.Position{Height: h.height, Transactions: h.Count()})
	if err != nil {
		return nil, err
	}
	for from := store.View().Start(); h.height < blocks && err == nil; {
		if err = store.Append(h.block()); store.View().Start() != from {
			err = errors.Join(err, errors.New("the latest blocks do not fit the verifier's own disk"))
		}
	}
	h.Final = ledger.Final{Batch: batches, Root: h.Cells.Root(), SealedAt: blocks, Posted: h.Count()}
	return h, errors.Join(err, store.Sync(), store.Close())
}

func (h *History) archive(ctx context.Context, homeDir, dir string, blocks uint64) error {
	folder, err := archive.Open(archive.Config{}, homeDir)
	if err != nil {
		return err
	}
	library, err := history.OpenLibrary(dir, h.chain, history.Archiving{Archive: folder}, history.Position{}, nil)
	h.Volumes = int(blocks / (segmentBlocks * volumeSegments))
	for left := h.Volumes; left > 0 && err == nil; left -= roundVolumes {
		refs := make([]volumes.Ref, min(left, roundVolumes))
		var writes errgroup.Group
		writes.SetLimit(writers)
		for i := range refs {
			some := make([]*history.Block, segmentBlocks*volumeSegments)
			for j := range some {
				some[j] = h.block()
			}
			writes.Go(func() (err error) {
				refs[i], err = history.WriteVolume(ctx, library, some)
				return err
			})
		}
		if err = writes.Wait(); err == nil {
			err = library.Enter(refs...)
		}
		for more := true; more && err == nil; {
			more, err = library.Gather(ctx)
		}
	}
	return err
}

func (h *History) block() *history.Block {
	h.height++
	batchBlocks := h.genesis.Limits.BatchBlocks
	b := &history.Block{Batch: (h.height-1)/batchBlocks + 1, Summary: &api.BlockSummary{
		Height: h.height, TimeMs: h.began.UnixMilli() + 2000*int64(h.height), FirstTransaction: h.Count(), FinalBatch: h.height / batchBlocks,
	}}
	if h.height%segmentBlocks == 1 {
		b.Frames = []frame.Placed{{First: true, Height: h.height, Bytes: h.traffic.Frame(1)}}
		b.Results, b.Summary.Transactions = new(exchange.Recorder), 1
		h.host.Recorder = b.Results
		h.host.Apply(b.Frames[0], true)
		h.note(b)
	}
	if h.height%batchBlocks == 0 {
		b.Summary.SealedBatch, b.Decided = b.Batch, []*api.GetDisputeResponse{{Batch: &api.Batch{Number: b.Batch}}}
	}
	return b
}
