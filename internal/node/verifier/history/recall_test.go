package history

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// hide takes files out of an archive, and returns what puts them back beside any new ones.
func hide(t *testing.T, folder *archive.Archive, pattern string) (back func()) {
	hidden := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(folder.String(), "history/*", pattern))) {
		hidden[path] = must(os.ReadFile(path))
		require.NoError(t, os.Remove(path))
	}
	require.NotEmpty(t, hidden)
	return func() {
		for path, content := range hidden {
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}

// linger does the background work of many blocks.
func (k keeper) linger() {
	for range 2 * retryBlocks {
		_ = k.tend() // the test judges how it ends
	}
}

func TestAnEmptiedNodeRecallsAnArchiveThatComesLate(t *testing.T) { // ER105
	t.Parallel()
	for _, late := range []string{"heads/*/*/*", "0/*"} {
		c, folder := newChain(t, 24), newFolder(t)
		require.NoError(t, c.keeper(t, folder, 0).follow(c.blocks[:22]).tend())
		back := hide(t, folder, late)
		k := c.keeper(t, folder, 22).follow(c.blocks[22:])
		back()
		k.linger()
		_, err := k.View().WithArchive(t.Context(), nil).ByNumber(5)
		require.NoError(t, err, late)
	}
}

// gone is a lender that has given its catalog, and gives no file.
type gone struct{ keeper }

func (gone) ReadFile(context.Context, archive.File, int64, int64) ([]byte, error) {
	return nil, archive.ErrDown
}

func TestAnEmptiedNodePrefersItsOwnArchiveToALenders(t *testing.T) { // ER105
	t.Parallel()
	c, own := newChain(t, 20), newFolder(t)
	lender := c.keeper(t, newFolder(t), 0)
	lender.archiver.library.Fanout = 2 // so that its files differ
	require.NoError(t, lender.follow(c.blocks).tend())
	require.NoError(t, c.keeper(t, own, 0, lender).follow(c.blocks).tend())

	k := c.keeper(t, own, 16, gone{lender}).follow(c.blocks[16:])
	require.NoError(t, k.tend())
	require.Empty(t, c.readAll(t, k.Store))
}

func TestALostVolumeHidesNothingElseFromAReaderOrABorrower(t *testing.T) { // ER106
	t.Parallel()
	c, folder := newChain(t, 20), newFolder(t)
	lender := c.keeper(t, folder, 0)
	lender.archiver.library.Fanout = 64 // so that no directory says which volume has an id
	lender.follow(c.blocks)
	hide(t, folder, "0/[5-7]-*-0-0.*")
	lender.linger()
	lost := lender.Gaps()
	require.Len(t, lost, 1)

	var id merkle.Hash
	require.NoError(t, id.UnmarshalText([]byte(must(c.whole.View().ByNumber(5)).Id)))
	_, err := lender.View().WithArchive(t.Context(), nil).ByID(id)
	require.NoError(t, err)
	_, err = lender.View().WithArchive(t.Context(), nil).ByNumber(lost[0].From.Transactions)
	require.ErrorIs(t, err, archive.ErrMissing)
	require.Equal(t, lost, c.keeper(t, newFolder(t), 19, lender).follow(c.blocks[19:]).Gaps())
}

func TestASilentLenderIsPassedOverAndThenAskedLast(t *testing.T) { // ER106
	t.Parallel()
	var rota volumes.Rota
	for round := range 2 {
		_, err := volumes.Ask(t.Context(), &rota, []bool{true, false}, func(ctx context.Context, silent bool) (bool, error) {
			if silent && round > 0 {
				t.Error("it was asked first again")
			} else if silent {
				<-ctx.Done()
			}
			return true, ctx.Err()
		})
		require.NoError(t, err)
	}
}

func TestHistoryThatWasSetAsideIsTakenBackAsFarAsTheCut(t *testing.T) { // ER104
	t.Parallel()
	const cut = 10
	lost, c := newChain(t, 16), newChain(t, cut)
	require.NoError(t, lost.whole.Sync())
	c.traffic.Frame(7) // from here on the transactions differ
	c.grow(t, 6, 1)
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(lost.whole.dir)))
	aside := &Aside{Dir: dir, Chain: testChain, Node: c}
	require.Empty(t, c.readAll(t, c.keeper(t, newFolder(t), 6, aside).follow(c.blocks[6:]).Store))
	require.Equal(t, []Gap{{From: c.blocks[cut].before(), To: c.blocks[14].before()}}, c.keeper(t, newFolder(t), 14, aside).follow(c.blocks[14:]).Gaps())
}
