package bench

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/ops/devnet"
)

// audited calls drive. In a run with faults it also records what clients see,
// and adds what an audit of that finds to the result's violations.
func (c *ClusterConfig) audited(cluster *devnet.Cluster, result *ClusterResult, drive func() error) error {
	if !c.Faults {
		return drive()
	}
	ctx, dir := cluster.Context(), filepath.Join(cluster.Dir, chaos.RecordDir)
	recorder, err := audit.NewRecorder(dir, cluster.Network)
	if err != nil {
		return err
	}
	also := c.Record
	c.Record = func(e load.Event) {
		recorder.Load(e)
		if also != nil {
			also(e)
		}
	}
	reading, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	readers.Go(func() { recorder.Observe(reading, c.Seed) })
	err = drive()
	stop()
	readers.Wait()
	if err = errors.Join(err, recorder.Close()); err != nil {
		return err
	}

	c.Progress("Auditing the record.")
	if err := audit.Fetch(ctx, dir); err != nil {
		return err
	}
	if result.Audit, err = audit.JudgeDir(ctx, dir); err != nil {
		return err
	}
	result.Violations += result.Audit.Violations()
	return result.Audit.Err(audit.PostedIsInBlock, audit.ReadsTrue, audit.FeedsWhole)
}
