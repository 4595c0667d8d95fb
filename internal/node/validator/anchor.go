package validator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// A node that prunes keeps a listed verifier's snapshot, its anchor, and every later block. So any image of its disk can rebuild
// the exchange. An honest verifier gives none past a false root, so the blocks that show one stay too.
// Under a long window every node keeps one, since verifiers that start early have no final state to give.

const (
	// anchorLookBlocks pass between two looks at whether a later anchor is due.
	anchorLookBlocks = 5
	// anchorComplaints is how many tries in a row fail for each that is logged.
	anchorComplaints = 12
	// objectionPatience is how long a verifier gets to say that it needs the blocks.
	objectionPatience = 10 * time.Second
)

func (d storage) anchor() string { return filepath.Join(string(d), "snapshot") }

// anchored lowers the first block that pruning would leave. A node that lists no verifier has nobody to ask for an anchor.
func (n *node) anchored(oldest int64) int64 {
	if len(n.cfg.Verifiers) == 0 {
		return oldest
	}
	return min(oldest, int64(n.anchor.Load())+1)
}

func (n *node) anchorIsDue() bool {
	n.app.mu.RLock()
	defer n.app.mu.RUnlock()
	params, sealed := n.app.state.Game().Params(), n.app.state.Final().SealedAt
	if params.IsLong() {
		return sealed > n.anchor.Load()
	}
	return n.cfg.KeepBlocks != 0 && sealed > n.anchor.Load()+params.Window
}

func (n *node) keepAnchor(ctx context.Context) error {
	n.anchor.Store(n.checkAnchor(ctx))
	if len(n.cfg.Verifiers) == 0 {
		return nil
	}
	caller, err := ledgerclient.New(n.genesis, []string{n.cfg.Listen})
	if err != nil {
		return err
	}
	defer caller.Close()
	caller.Identify(n.key)
	var sources []follow.AnchorSource
	for _, address := range n.cfg.Verifiers {
		sources = append(sources, follow.NewAnchorSource(n.genesis, ownChain{n}, caller, address))
	}
	objections := make([]error, len(sources))
	for failures := 0; clock.Sleep(ctx, anchorLookBlocks*n.genesis.BlockTime()); {
		if !n.anchorIsDue() {
			continue
		}
		_ = caller.Eras.Learn(n.eras.list().Handovers()...) // the node has checked them
		if err := n.moveAnchor(ctx, sources, objections); err == nil {
			failures = 0
		} else if failures++; failures%anchorComplaints == 0 {
			n.log.Warn("no later snapshot can be had from the listed verifiers, so nothing after this block is pruned", "height", n.anchor.Load(), "error", err)
		}
	}
	return nil
}

// moveAnchor puts the source that gave one first, so that a slow one is not waited for each time.
func (n *node) moveAnchor(ctx context.Context, sources []follow.AnchorSource, objections []error) (refusals error) {
	n.hearObjections(ctx, objections)
	if err := errors.Join(objections...); err != nil {
		return err
	}
	for i, source := range sources {
		var height uint64
		err := disk.Replace(n.disk.anchor(), 0o600, func(w io.Writer) (err error) {
			height, err = source.Copy(ctx, w, n.anchor.Load())
			return err
		})
		if err == nil {
			n.anchor.Store(height)
			sources[0], sources[i] = source, sources[0]
			return nil
		}
		refusals = errors.Join(refusals, err)
	}
	return refusals
}

// hearObjections notes why each listed verifier needs the blocks after the anchor. One that is silent keeps its last word.
func (n *node) hearObjections(ctx context.Context, objections []error) {
	ctx, cancel := context.WithTimeout(ctx, objectionPatience)
	defer cancel()
	client := call.NewClient()
	defer client.CloseIdleConnections()
	var calls sync.WaitGroup
	for i, address := range n.cfg.Verifiers {
		calls.Go(func() {
			verifier := apiconnect.NewVerifierServiceClient(client, call.URL(address), call.Bounded(verifierAnswerBytes))
			switch s, _ := verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}); {
			case s.GetChainId() != n.id.String() || s.Position == nil:
			case s.Diverged: // another could hide that behind its snapshot
				objections[i] = fmt.Errorf("%s says that a false root is final after batch %d", address, s.AgreedBatch)
			case n.cfg.KeepBlocks != 0 && n.store.oldestHeight() <= 1 && slices.Contains(s.Alerts, s.HistoryNote): // the alert short_history
				objections[i] = fmt.Errorf("%s needs every block to refill its history", address)
			default:
				objections[i] = nil
			}
		})
	}
	calls.Wait()
}

// checkAnchor returns the block of the anchor on the disk, or 0 unless it is whole and the node's blocks lead on from it.
func (n *node) checkAnchor(ctx context.Context) uint64 {
	file, err := os.Open(n.disk.anchor())
	if err != nil {
		return 0
	}
	defer file.Close()
	height, err := follow.CheckAnchor(ctx, n.genesis, ownChain{n}, file)
	if err != nil && ctx.Err() == nil {
		n.log.Warn("this node's snapshot of the exchange cannot be used, and will be fetched again", "error", err)
	}
	return height
}

func (n *node) serveAnchor(w http.ResponseWriter, r *http.Request) {
	n.seated(w, r, func() {
		if height := n.anchor.Load(); height == 0 {
			http.Error(w, "this node keeps no snapshot", http.StatusNotFound)
		} else {
			w.Header().Set(follow.AnchorHeader, strconv.FormatUint(height, 10))
			w.Header().Set("Content-Type", "application/octet-stream")
			http.ServeFile(w, r, n.disk.anchor())
		}
	})
}

// ownChain is the node's blocks as a [follow.Chain]. A peer's word would not show that this disk has them.
type ownChain struct{ n *node }

// Block leaves out the data. It waits for one that is about to be made.
func (c ownChain) Block(ctx context.Context, height uint64) (ledgerclient.Block, error) {
	soon, cancel := context.WithTimeout(ctx, 2*c.n.genesis.BlockTime())
	defer cancel()
	_ = c.n.store.await(soon, int64(height)) // it is judged below
	if height > uint64(c.n.store.Height()) || height < uint64(c.n.store.oldestHeight()) && !c.n.store.keepsAll {
		return ledgerclient.Block{}, fmt.Errorf("this node lacks block %d", height)
	}
	record, err := c.n.record(ctx, int64(height))
	if err != nil {
		return ledgerclient.Block{}, err
	}
	return ledgerclient.NewBlock(record), nil
}

func (c ownChain) CheckState(ctx context.Context, state *ledger.State) error {
	next, err := c.Block(ctx, state.Height()+1)
	if err == nil && next.PriorState != state.Hash() {
		return ledgerclient.ErrStateMismatch
	}
	return err
}
