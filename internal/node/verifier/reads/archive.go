package reads

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/history/lending"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// Keeping says where a node keeps its history.
type Keeping struct {
	// BudgetBytes of it stay on the node's disk. With no Archive, the rest is dropped.
	BudgetBytes int64
	Archive     *archive.Archive
	// Secret returns what tells this node's catalogs in the archive from others'. It is called with the data folder locked.
	Secret func() ([]byte, error)
	// Lenders are the addresses of verifiers whose history the node takes on trust.
	Lenders []string
	// DisputeBytes returns how much of the node's disk a dispute can take.
	DisputeBytes func() int64
}

// keeper is what history's background work sees of the node: it is a [history.Node].
type keeper struct {
	*Historian
	http *http.Client // for lenders
}

func (k keeper) archiving() (*history.Archiving, error) {
	if k.keeping.Archive == nil {
		return nil, nil
	}
	secret, err := k.keeping.Secret()
	a := &history.Archiving{Archive: k.keeping.Archive, Secret: secret, Node: k}
	for _, folder := range k.Lookout.Aside() {
		a.Lenders = append(a.Lenders, &history.Aside{Dir: filepath.Join(folder, history.Dir), Chain: k.ID, SigningID: follow.SigningIDOf(k.Genesis, folder), Node: k})
	}
	for _, address := range k.keeping.Lenders {
		a.Lenders = append(a.Lenders, lending.NewLender(k, address))
	}
	return a, err
}

func (k keeper) run(ctx context.Context) error {
	defer k.http.CloseIdleConnections()
	k.History.Run(ctx, k.Genesis.BlockTime(), k.publishHistory)
	return ctx.Err()
}

// Do calls a lender. One that has missed a restore would offer the lost history.
func (k keeper) Do(request *http.Request) (*http.Response, error) {
	newest := k.Up.Eras.List().Newest()
	pin := &call.SigningPin{Chain: newest.Chain}
	if _, err := pin.Take(newest.SigningID[:]); err != nil {
		return nil, err
	}
	return call.Pin(pin.Hold(k.Up.Identified(k.http)), k.ID).Do(request)
}

func (k keeper) SigningID() frame.ChainID {
	id, _ := k.Lookout.SigningID()
	return id
}

func (k keeper) GivenUp(height uint64, signingID frame.ChainID) bool {
	return k.Up.Eras.List().At(height).SigningID.Follows(signingID, k.ID)
}

// OnChain goes by the block's time, which also tells a branch that no act has declared. Of a pruned block only the acts are known.
func (k keeper) OnChain(ctx context.Context, summary *api.BlockSummary, signingID frame.ChainID) (bool, error) {
	if k.GivenUp(summary.Height, signingID) {
		return false, nil
	}
	b, err := k.Up.Block(ctx, summary.Height)
	if errors.Is(err, ledgerclient.ErrPruned) {
		return true, nil
	}
	return err == nil && b.Time.UnixMilli() == summary.TimeMs, err
}

func (k keeper) TrustedFinal() uint64 { return min(k.trusted.Load(), k.Ledger.Get().Final.Batch) }

func (k keeper) GiveWay(ctx context.Context) error {
	for k.Pressed().Late {
		if !clock.Sleep(ctx, historyPatience) {
			break
		}
	}
	return ctx.Err()
}

// RoomInArchive guards an archive on the node's own disk, since that cannot give way to a dispute as the rest of history does.
func (k keeper) RoomInArchive(ctx context.Context) error {
	need := k.DiskReserve() + k.keeping.DisputeBytes() + 2*min(history.VolumeBytes, k.keeping.BudgetBytes)
	held := min(k.ballast().Bytes(), k.keeping.DisputeBytes())
	if free, err := disk.FreeBytes(k.Data); err == nil && free+held < need && k.keeping.Archive.SharesDiskWith(ctx, k.Data) {
		return fmt.Errorf("%s is on this node's disk, of which %d GB must stay free; move it to another disk or a store", k.keeping.Archive, need/1e9+1)
	}
	return nil
}

// borrowedNote says which blocks' history is taken on trust, or returns "" if none is.
func (h *Historian) borrowedNote() string {
	unchecked, uncopied := h.History.Borrowed()
	var note string
	if len(unchecked) > 0 {
		note = fmt.Sprintf("the history of blocks %d to %d is taken on trust%s", unchecked[0].From.Height+1, unchecked[len(unchecked)-1].To.Height, h.checkNote("its"))
	}
	if len(uncopied) > 0 {
		note = joinNotes(note, fmt.Sprintf("the archive's files from block %d on are still being copied or looked over", uncopied[0].From.Height+1))
	}
	return note
}
