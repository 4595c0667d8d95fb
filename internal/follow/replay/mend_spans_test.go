package replay

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// A key can be made and used within one block, if the first frame lies between the two.
func TestBatchesWhoseFirstFramesAreInMidBlockAreMendedFromTheLedger(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, cfg := newHostileChainWith(t, 8*seed+3, true), small(t.TempDir())
			e, last := must(Create(cfg, c.opening.Clone(), Checkpoint{Root: c.root(0)})), uint64(len(c.batches)-1)
			for n := uint64(1); n <= last; n++ {
				c.play(e, n, make([]*exchange.Recorder, len(c.blocks)))
				check(t, e.Checkpoint(n, nil))
			}
			check(t, e.Close())

			files := readDirectory(cfg.Dir)
			maps.DeleteFunc(files, func(name string, _ []byte) bool {
				batch, _ := batchOf(name)
				return batch > 0 && (filepath.Ext(name) == ".frames" || filepath.Ext(name) == ".journal" || strings.HasPrefix(name, "images/"))
			})
			cfg = small(files.write(t))
			cfg.Refetch = func(_ context.Context, after Checkpoint, through uint64, run func(frame.ChainID, []frame.Placed) error) ([]byte, error) {
				for _, block := range c.blocks[after.Height:through] {
					if err := run(testChain, block.frames); err != nil {
						return nil, err
					}
				}
				return nil, nil
			}
			e = must(Open(cfg))
			defer func() { check(t, e.Close()) }()
			for n := uint64(1); n <= last; n++ {
				require.Equal(t, c.batches[n].roots, must(e.allRoots(n)), "batch %d", n)
			}
		})
	}
}
