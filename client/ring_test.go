package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// askTheLast reads from a ring of 50, in which only the last node to be asked is not frozen.
func askTheLast(t *testing.T) func(patience time.Duration) error {
	t.Helper()
	r := &ring[bool]{role: "verifier", addresses: make([]string, 50), nodes: make([]bool, 50)}
	r.nodes[49] = true
	return func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := ask(ctx, r, func(ctx context.Context, up bool) (_ struct{}, _ bool, err error) {
			if !up {
				<-ctx.Done()
			}
			return struct{}{}, false, ctx.Err()
		})
		return err
	}
}

func TestAReadSoonGetsPastManyFrozenNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := askTheLast(t)
		require.NoError(t, read(4*time.Second))
		require.NoError(t, read(time.Millisecond), "the next read starts with the node that answered")
	})
}

func TestReadsInAHurryDoNotAskTheSameFrozenNodesForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := askTheLast(t)
		for range 49 {
			require.ErrorIs(t, read(hedgeAfter/2), context.DeadlineExceeded)
		}
		require.NoError(t, read(hedgeAfter/2))
	})
}
