package follow

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// Refetcher is for an engine whose blobs are the ledger's state. It works until life ends.
func Refetcher(life context.Context, g *genesis.Genesis, up *ledgerclient.Client) replay.Refetch {
	return func(ctx context.Context, after replay.Checkpoint, through uint64, run func(frame.ChainID, []frame.Placed) error) ([]byte, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(life, cancel)()
		base, err := ledger.Unmarshal(g, after.Blob)
		if err != nil {
			return nil, err
		}
		err = up.FollowState(ctx, base, func(b ledgerclient.Block, effects *ledger.Effects) error {
			if err := run(effects.SigningID, effects.Frames); err != nil || b.Height < through {
				return err
			}
			return errStreamEnded
		})
		if !errors.Is(err, errStreamEnded) {
			return nil, err
		}
		return base.Marshal(), nil
	}
}
