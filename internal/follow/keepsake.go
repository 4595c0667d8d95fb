package follow

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A keepsake is a snapshot that a verifier keeps for itself, named by the block at which it was made.
// After a restore that loses blocks, it starts from the last one before the cut, and not from block 1.
// It is checked like a stranger's, and so needs no checksum.
const (
	keepsakesDir = "keepsakes"
	maxKeepsakes = 6
	// recentKeepsakes more are kept, with none left out, where the ledger prunes. It can then be followed only from one near the cut.
	recentKeepsakes = 6
)

type keepsake struct {
	height uint64
	path   string
}

// keepsakesIn lists those of some data folders, the newest first.
func keepsakesIn(folders ...string) (found []keepsake) {
	for _, data := range folders {
		entries, _ := os.ReadDir(filepath.Join(data, keepsakesDir)) // what cannot be listed is done without
		for _, entry := range entries {
			if height, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
				found = append(found, keepsake{height, filepath.Join(data, keepsakesDir, entry.Name())})
			}
		}
	}
	slices.SortFunc(found, func(a, b keepsake) int { return cmp.Compare(b.height, a.height) })
	return found
}

// LastKeepsake returns the height of the newest in a data folder, or 0.
func LastKeepsake(data string) uint64 { return append(keepsakesIn(data), keepsake{})[0].height }

// WriteKeepsake saves a snapshot in a data folder, and deletes one of the others if they are too many.
func WriteKeepsake(data string, height uint64, ledgerPrunes bool, snapshot func(io.Writer) error) error {
	dir := filepath.Join(data, keepsakesDir)
	next := filepath.Join(dir, "next") // so that crashes leave one stray file at most
	if err := disk.MkdirAll(dir); err != nil {
		return err
	}
	if err := disk.Replace(next, 0o644, snapshot); err != nil {
		return err
	}
	err := cmp.Or(disk.Rename(next, filepath.Join(dir, strconv.FormatUint(height, 10))), disk.SyncDir(dir))
	recent := 0
	if ledgerPrunes {
		recent = recentKeepsakes
	}
	for kept := keepsakesIn(data); err == nil && len(kept) > recent+maxKeepsakes; kept = keepsakesIn(data) {
		err = disk.Remove(kept[recent+leastMissed(kept[recent:])].path)
	}
	return err
}

// KeptBefore returns the block of the newest keepsake's state that a restore to cut would leave final, or 0.
func KeptBefore(g *genesis.Genesis, data string, cut uint64) (height uint64) {
	aside, _ := filepath.Glob(filepath.Join(data, asidePrefix+"*"))
	for _, kept := range keepsakesIn(append(aside, data)...) {
		height = max(height, kept.finalBy(g, cut))
	}
	return height
}

// finalBy returns the block of a keepsake's state, or 0 unless that can be read and was final before cut.
func (k keepsake) finalBy(g *genesis.Genesis, cut uint64) (height uint64) {
	file, err := os.Open(k.path)
	if err != nil {
		return 0
	}
	defer file.Close()
	r := bufio.NewReaderSize(file, SnapshotPieceBytes)
	vouchers, _ := readVouchers(r, cut) // with none, it is not final
	_, _, _ = replay.ReadExport(r, g.ID(), func(at replay.Checkpoint) error {
		if slices.ContainsFunc(vouchers, func(v Voucher) bool { return v.Proof.Batch == at.Batch }) {
			height = at.Height
		}
		return io.EOF // the cells are not needed
	})
	return height
}

// leastMissed chooses the keepsake whose neighbours are the nearest in the ratio of their ages. The
// opening state counts as the oldest. So the way back to one stays within some multiple of what a restore loses.
func leastMissed(kept []keepsake) (least int) {
	all := append(slices.Clip(kept), keepsake{})
	age := func(i int) float64 { return float64(2*all[0].height - all[1].height - all[i].height) } // when the next is due
	gap := func(i int) float64 { return age(i+1) / age(i-1) }
	least = 1
	for i := 2; i < len(kept); i++ {
		if gap(i) < gap(least) {
			least = i
		}
	}
	return least
}

// Aside returns the folders of the histories that restores have lost, the oldest first.
func (l *Lookout) Aside() []string { return *l.aside.Load() }

// SigningIDOf returns that of the history in such a folder. If that is lost, it counts as from before any restore.
func SigningIDOf(g *genesis.Genesis, aside string) frame.ChainID {
	encoded, _ := memoryFormat.ReadBytes(filepath.Join(aside, memoryFile)) // nothing decodes to an error
	saved, _, _ := decodeMemory(g, encoded)
	return cmp.Or(saved.signingID, g.ID())
}

// IsBeforeCut reports whether the last restore has kept a block at a greater height.
func (l *Lookout) IsBeforeCut(height uint64) bool { return height+1 < restoreOf(l.Eras.List()).First }

// StillHas reports whether a state from before the cut is of the ledger's present history. It waits until a ledger node can say.
func (l *Lookout) StillHas(ctx context.Context, state *ledger.State) bool {
	for {
		err := l.CheckState(ctx, state)
		if !errors.Is(err, ledgerclient.ErrUnreachable) || !clock.Sleep(ctx, lookInterval) {
			return err == nil
		}
	}
}

// Keepsakes returns as a source those that the node has set aside, if there are any.
func (l *Lookout) Keepsakes(g *genesis.Genesis) []Source {
	kept := keepsakesIn(*l.aside.Load()...)
	if len(kept) == 0 {
		return nil
	}
	return []Source{keepsakes{&verifier{genesis: g, chain: l.Client, up: l.Client, address: "this node's own keepsakes"}, kept}}
}

type keepsakes struct {
	*verifier
	kept []keepsake
}

// Snapshot asks for no block past the cut, since a restored ledger makes none until a challenger has started.
func (k keepsakes) Snapshot(ctx context.Context, after uint64) (Start, error) {
	var refusals error
	for _, kept := range k.kept {
		start, err := k.open(ctx, kept.path, after)
		if err == nil {
			return start, nil
		}
		refusals = errors.Join(refusals, err)
	}
	return Start{}, refusals
}

func (k keepsakes) open(ctx context.Context, path string, after uint64) (Start, error) {
	file, err := os.Open(path)
	if err != nil {
		return Start{}, err
	}
	defer file.Close()
	return k.read(ctx, file, after, restoreOf(k.up.Eras.List()).First-1, func() {})
}
