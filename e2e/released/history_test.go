package released

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/home"
)

// idleNode has nothing more urgent to do than archiving, and no earlier life.
type idleNode struct{ history.Node }

func (idleNode) SigningID() frame.ChainID            { return frame.ChainID{} }
func (idleNode) GiveWay(ctx context.Context) error   { return ctx.Err() }
func (idleNode) RoomInArchive(context.Context) error { return nil }

func TestReleasedHistoryAnswersBeforeAndAfterItIsReindexedAndArchived(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.1.0", "b792e2f", "a1dfb71"} {
		dir := t.TempDir()
		unpack(t, "testdata/"+release+archiveSuffix, dir)
		g, err := home.LoadGenesis(filepath.Join(dir, "verifier0", genesis.FileName))
		require.NoError(t, err)
		folder, err := archive.Open(archive.Config{}, dir)
		require.NoError(t, err)
		open := func(budget int64) *history.Store {
			store, err := history.OpenWith(filepath.Join(dir, "verifier0/data/history"), g.ID(), budget, history.Position{},
				&history.Archiving{Archive: folder, Node: idleNode{}})
			require.NoError(t, err)
			return store
		}

		store := open(1 << 40)
		require.True(t, store.View().Reindexing(), release)
		var stored []*api.Transaction
		for number := uint64(0); number < store.View().End().Transactions; number += 41 {
			tx, err := store.View().ByNumber(number)
			require.NoError(t, err)
			if tx.Id != "" && tx.Effect == api.Effect_EFFECT_APPLIED {
				stored = append(stored, tx)
			}
		}
		wantFound(t, store, stored)
		runUntil(t, store, func() bool { return !store.View().Reindexing() })
		wantFound(t, store, stored)
		require.NoError(t, store.Close())

		store = open(1)
		runUntil(t, store, func() bool { return len(store.Catalog().Refs) > 0 })
		require.NoError(t, store.Skip(history.Position{Height: 1 << 30, Transactions: 1 << 30})) // so that no old segment is among the last two
		store.LeaveFree(history.Room{})
		require.NoFileExists(t, filepath.Join(dir, "verifier0/data/history/00000000.log"), release)
		wantFound(t, store, stored)
		require.NoError(t, store.Close())
	}
}

func runUntil(t *testing.T, store *history.Store, done func() bool) {
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	store.Run(ctx, time.Millisecond, func() {
		if done() {
			stop()
		}
	})
	require.True(t, done(), store.ArchiveFailure())
}

func wantFound(t *testing.T, store *history.Store, stored []*api.Transaction) {
	require.NotEmpty(t, stored)
	view := store.View().WithArchive(t.Context(), nil)
	for _, want := range stored {
		var id merkle.Hash
		require.NoError(t, id.UnmarshalText([]byte(want.Id)))
		byID, err := view.ByID(id)
		require.NoError(t, err)
		bySequence, err := view.BySequence(want.Key, want.Sequence, want.Route == api.Route_ROUTE_FORCED)
		require.NoError(t, err)
		require.True(t, proto.Equal(want, byID) && proto.Equal(want, bySequence), "transaction %d", want.Number)
	}
}
