package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A waypoint is a checkpoint that is kept until its batch is final. Under a long window it has two uses:
//
//   - A week has 20,160 undecided batches, each with a root and a record. Other checkpoints hold only those since the last waypoint.
//   - After damage, or a restore of the ledger, the node goes back to one, and not 8 days to the last final state.

const (
	// waypointBatches is how many lie between two at most: by default, an hour's.
	waypointBatches = 128
	waypointPrefix  = "waypoint-"
)

func waypointPath(data string, batch uint64) string {
	return filepath.Join(data, fmt.Sprint(waypointPrefix, batch))
}

// waypointsIn lists those of a data folder, rising.
func waypointsIn(data string) (batches []uint64) {
	entries, _ := os.ReadDir(data) // what cannot be listed is done without
	for _, entry := range entries {
		number, named := strings.CutPrefix(entry.Name(), waypointPrefix)
		if batch, err := strconv.ParseUint(number, 10, 64); named && err == nil {
			batches = append(batches, batch)
		}
	}
	slices.Sort(batches)
	return batches
}

// trail is the waypoints, as the last stage knows them.
type trail struct {
	patience *disk.Patience
	data     string
	batches  []uint64
	agreed   uint64 // at the last that this run wrote
}

// shorten writes c as a waypoint if one is due, and takes out of it what the last waypoint has.
// One is due after each decision, since an earlier one may need files that are now deleted.
func (t *trail) shorten(c *Checkpoint) error {
	from := slices.Max(append([]uint64{c.Truth.First}, t.batches...))
	if c.sealed && c.long && (c.Batch >= from+waypointBatches || c.Agreed != t.agreed) {
		if err := writeCheckpoint(t.patience, waypointPath(t.data, c.Batch), c); err != nil {
			return err
		}
		from, t.batches, t.agreed = c.Batch, append(t.batches, c.Batch), c.Agreed
	}
	if from > c.Truth.First {
		c.Waypoint, c.Truth, c.Records = from, c.Truth.From(from), c.Records.From(from)
	}
	return nil
}

func (t *trail) dropThrough(batch uint64) (err error) {
	for ; len(t.batches) > 0 && t.batches[0] <= batch; t.batches = t.batches[1:] {
		err = errors.Join(err, disk.RemoveAll(waypointPath(t.data, t.batches[0])))
	}
	return err
}

// lengthen undoes [trail.shorten].
func (r *Replica) lengthen(c *Checkpoint) error {
	if c.Waypoint == 0 {
		return nil
	}
	before, err := readCheckpoint(waypointPath(r.Data, c.Waypoint))
	if err != nil {
		return err
	}
	c.Truth, c.Records = before.Truth.Before(c.Waypoint).Join(c.Truth), before.Records.Before(c.Waypoint).Join(c.Records)
	return nil
}

// rewind makes the last usable waypoint before a batch the node's checkpoint. It returns that, or 0 if there is none.
func (r *Replica) rewind(ctx context.Context, before uint64) (uint64, error) {
	cfg := r.EngineConfig(ctx)
	for _, batch := range slices.Backward(waypointsIn(r.Data)) {
		if batch >= before {
			continue
		}
		c, unread := readCheckpoint(waypointPath(r.Data, batch))
		if _, _, err := replay.Earlier(cfg, batch); unread != nil || err != nil {
			continue
		}
		if err := r.WriteCheckpoint(c); err != nil {
			return 0, err
		}
		return batch, replay.Rewind(cfg, batch)
	}
	return 0, nil
}

// inherit fills an empty node from the data that a restore has set aside, as far as the last waypoint that the ledger still has.
func (r *Replica) inherit(ctx context.Context) (found bool, _ error) {
	for _, data := range slices.Backward(r.Lookout.Aside()) {
		old := r.EngineConfig(ctx)
		old.Dir = filepath.Join(data, filepath.Base(old.Dir))
		for _, batch := range slices.Backward(waypointsIn(data)) {
			c, err := readCheckpoint(waypointPath(data, batch))
			if err != nil || !r.outlivesRestore(ctx, old, batch) {
				continue
			}
			r.Log.Info("going on from before the restore's cut", "batch", batch, "with_files_of", data)
			if err := errors.Join(r.noteStart(c.Agreed), writeCheckpoint(r.patience, waypointPath(r.Data, batch), c), r.WriteCheckpoint(c)); err != nil {
				return false, err
			}
			return true, replay.Inherit(r.EngineConfig(ctx), old.Dir, batch)
		}
	}
	return false, nil
}

func (r *Replica) outlivesRestore(ctx context.Context, old replay.Config, batch uint64) bool {
	at, final, err := replay.Earlier(old, batch)
	if err != nil || !r.Lookout.IsBeforeCut(at.Height) {
		return false
	}
	base, err := ledger.Unmarshal(r.Genesis, at.Blob)
	return err == nil && final <= base.Final().Batch && r.Lookout.StillHas(ctx, base)
}

// removeUnneeded deletes the checkpoints other than c, and the waypoints that are final, later than c or half written.
func (r *Replica) removeUnneeded(c *Checkpoint) error {
	needed := map[string]bool{r.CheckpointPath(c.Batch): true}
	for _, batch := range waypointsIn(r.Data) {
		needed[waypointPath(r.Data, batch)] = c.Truth.First < batch && batch <= c.Batch
	}
	entries, err := os.ReadDir(r.Data)
	for _, entry := range entries {
		path := filepath.Join(r.Data, entry.Name())
		if (strings.HasPrefix(entry.Name(), checkpointPrefix) || strings.HasPrefix(entry.Name(), waypointPrefix)) && !needed[path] {
			err = errors.Join(err, disk.Remove(path))
		}
	}
	return err
}
