package sequencer

import (
	"context"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/replication"
)

// unposted reads what a log of a release before 0.2.0 holds beyond the ledger's last chunk.
func (n *node) unposted(ctx context.Context, replay replication.Replay) (replication.Unposted, error) {
	at, err := n.ledger.Cursors(ctx)
	if err != nil {
		return replication.Unposted{}, err
	}
	var garbled error
	replica := backlog.NewReplica(func(err error) { garbled = err })
	if err := replay(replica); err != nil {
		return replication.Unposted{}, err
	}
	var last merkle.Hash
	copy(last[:], at.LastChunkHash)
	from, fits := replica.Log().After(backlog.Link{Number: at.NextChunk - 1, Hash: last})
	found := replication.Unposted{After: last, Fits: fits}
	if !fits {
		return found, garbled
	}
	for _, step := range replica.Log().From(from) {
		if step.Frame != nil {
			found.Frames = append(found.Frames, step.Frame)
		}
	}
	return found, garbled
}
