package history

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
)

// tinyBudget makes a segment of each block, and a volume of every two.
const tinyBudget = 48 << 10

// chain is some blocks, as the ledger has them. Each makes final the batch of the block two before it.
type chain struct {
	*source
	blocks []*Block
	whole  *Store // has them all on its own disk
}

func newChain(t testing.TB, blocks int) *chain {
	c := &chain{source: newSource(50, workload.Exchange), whole: open(t, 1<<30)}
	return c.grow(t, blocks, 0)
}

func (c *chain) grow(t testing.TB, blocks int, lateMs int64) *chain {
	for range blocks {
		b := c.block(1)
		b.Batch = c.at.Height
		b.Summary.TimeMs, b.Summary.FinalBatch = int64(c.at.Height)*2000+lateMs, max(c.at.Height, 2)-2
		if b.Summary.FinalBatch > 0 {
			b.Decided = []*api.GetDisputeResponse{{Batch: &api.Batch{Number: b.Summary.FinalBatch, FinalRoot: "true"}}}
		}
		c.blocks = append(c.blocks, b)
		add(t, c.whole, copyOf(b))
	}
	return c
}

func copyOf(b *Block) *Block {
	b = new(*b)
	b.Summary = proto.CloneOf(b.Summary)
	return b
}

func (*chain) SigningID() frame.ChainID            { return testChain }
func (*chain) GivenUp(uint64, frame.ChainID) bool  { return false }
func (*chain) TrustedFinal() uint64                { return 0 }
func (*chain) GiveWay(ctx context.Context) error   { return ctx.Err() }
func (*chain) RoomInArchive(context.Context) error { return nil }

func (c *chain) OnChain(_ context.Context, b *api.BlockSummary, _ frame.ChainID) (bool, error) {
	return b.TimeMs == c.blocks[b.Height-1].Summary.TimeMs, nil
}

// startedAfter is a node that has started from a snapshot of that batch.
type startedAfter struct {
	*chain
	batch int
}

func (n startedAfter) TrustedFinal() uint64 { return uint64(n.batch) }

// keeper is a store with an archive, whose background work the test does. It is also a [Lender].
type keeper struct {
	*Store
	t *testing.T
}

func newFolder(t testing.TB) *archive.Archive {
	return must(archive.Open(archive.Config{}, t.TempDir()))
}

// keeper returns one with an empty disk, which starts after a block.
func (c *chain) keeper(t *testing.T, folder *archive.Archive, after int, lenders ...Lender) keeper {
	store := must(OpenWith(t.TempDir(), testChain, tinyBudget, c.blocks[after].before(),
		&Archiving{Archive: folder, Secret: []byte{byte(len(lenders))}, Lenders: lenders, Node: startedAfter{c, after}, Fanout: 3}))
	t.Cleanup(func() { _ = store.Close() })
	return keeper{store, t}
}

// tend does all the background work that is due, and returns the first failure.
func (k keeper) tend() error {
	for busy := true; busy; {
		busy = false
		for _, c := range k.chores {
			more, err := k.step(k.t.Context(), c)
			busy = busy || more && err == nil
		}
	}
	return k.ArchiveFailure()
}

// follow appends blocks as a node does that starts with the first: it cannot tell the stories of earlier batches.
func (k keeper) follow(blocks []*Block) keeper {
	for _, b := range blocks {
		if b = copyOf(b); b.Summary.FinalBatch < blocks[0].Summary.Height {
			b.Decided = nil
		}
		add(k.t, k.Store, b)
		_ = k.tend() // the test judges how it ends
	}
	return k
}

func (k keeper) Catalog(context.Context) (Catalog, error) { return k.Store.Catalog(), nil }

func (k keeper) Story(ctx context.Context, batch uint64) (*api.GetDisputeResponse, error) {
	return k.View().WithArchive(ctx, nil).Dispute(batch)
}

func (k keeper) LowestStory(ctx context.Context, after, below uint64) (uint64, error) {
	return k.View().WithArchive(ctx, nil).LowestStory(after, below)
}

func (k keeper) Blocks(ctx context.Context, span Gap) iter.Seq2[segmentlog.Record, error] {
	return func(yield func(segmentlog.Record, error) bool) {
		for r, err := range k.View().WithArchive(ctx, nil).Records(span) {
			var own segmentlog.Record
			if err == nil {
				own, own.Payload = *r, slices.Clone(r.Payload)
			}
			if !yield(own, err) {
				return
			}
		}
	}
}

// readAll tries every kind of read. It returns the errors of those that fail, and fails the test if any answer is wrong.
func (c *chain) readAll(t *testing.T, store *Store) (failures []error) {
	t.Helper()
	got, want := store.View().WithArchive(t.Context(), nil), c.whole.View()
	same := func(read func(View) (proto.Message, error)) {
		t.Helper()
		wanted, _ := read(want)
		answer, err := read(got)
		if err != nil && err != ErrNotFound { //nolint:errorlint // it is not wrapped
			failures = append(failures, err)
		} else if !proto.Equal(wanted, answer) {
			t.Fatalf("want %.300v\ngot %.300v", wanted, answer)
		}
	}
	for number := uint64(0); number < c.at.Transactions; number += 67 {
		var id merkle.Hash
		tx := must(want.ByNumber(number))
		require.NoError(t, id.UnmarshalText([]byte(tx.Id)))
		same(func(v View) (proto.Message, error) { return v.ByNumber(number) })
		same(func(v View) (proto.Message, error) { return v.ByID(id) })
		same(func(v View) (proto.Message, error) { return v.ByID(merkle.Hash{byte(number)}) })
		same(func(v View) (proto.Message, error) { return v.BySequence(tx.Key, tx.Sequence, false) })
		same(func(v View) (proto.Message, error) { return v.Statement(c.holdings(tx.Account), number, 20) })
		same(func(v View) (proto.Message, error) { return v.Outcomes(number, true) })
		same(func(v View) (proto.Message, error) { return usualReads(v, tx) })
	}
	same(func(v View) (proto.Message, error) {
		blocks, err := v.Blocks(1, c.at.Height)
		return &api.ListBlocksResponse{Blocks: blocks}, err
	})
	same(func(v View) (proto.Message, error) {
		batches, err := v.Batches(1, c.at.Height, false, 1000)
		return &api.ListBatchesResponse{Batches: batches}, err
	})
	return failures
}

func (s *source) holdings(account uint64) Holdings {
	now, _ := exchange.NewView(s.host.State).Account(account)
	h := Holdings{Account: account, At: s.at.Transactions, Amounts: make([]uint64, workload.Setup().Assets)}
	for _, b := range now.Balances {
		h.Amounts[b.Asset] = b.Total()
	}
	return h
}

func (c *chain) check(k keeper) error {
	checker := k.Checker()
	for _, b := range c.blocks {
		if err := cmp.Or(checker.Check(k.t.Context(), b), checker.CheckStories(k.t.Context(), b.Decided)); err != nil {
			return err
		}
	}
	return checker.Commit(k.t.Context())
}

func TestOldHistoryLeavesTheDiskAndStillAnswers(t *testing.T) {
	t.Parallel()
	c := newChain(t, 40)
	k := c.keeper(t, newFolder(t), 0).follow(c.blocks)
	require.NoError(t, k.tend())
	require.Less(t, k.View().Bytes(), int64(2*tinyBudget))
	require.Empty(t, c.readAll(t, k.Store))
	require.Equal(t, 2, k.Store.Catalog().Refs[0].Level)
	_, err := k.View().ByNumber(0)
	require.ErrorIs(t, err, ErrArchived)
}

func TestAViewOutlivesItsSegments(t *testing.T) {
	t.Parallel()
	c := newChain(t, 20)
	k := c.keeper(t, newFolder(t), 0).follow(c.blocks[:1])
	early := k.View().WithArchive(t.Context(), nil)
	k.follow(c.blocks)
	require.True(t, proto.Equal(must(c.whole.View().ByNumber(7)), must(early.ByNumber(7))))
}

func TestAnArchiveThatIsAwayCostsOnlyOldReadsAndLosesNothing(t *testing.T) {
	t.Parallel()
	c, folder := newChain(t, 40), newFolder(t)
	k, dir := c.keeper(t, folder, 0).follow(c.blocks[:15]), folder.String()
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	require.ErrorIs(t, k.follow(c.blocks).tend(), archive.ErrDown)
	failures := c.readAll(t, k.Store)
	require.NotEmpty(t, failures)
	for _, err := range failures {
		require.ErrorIs(t, err, archive.ErrDown)
	}
	must(k.View().ByNumber(c.blocks[15].Summary.FirstTransaction))

	require.NoError(t, os.Remove(dir))
	require.NoError(t, os.Rename(dir+".away", dir))
	require.NoError(t, k.tend())
	k.LeaveFree(Room{})
	require.Less(t, k.View().Bytes(), int64(2*tinyBudget))
	require.Empty(t, c.readAll(t, k.Store))
}

func TestAFullDiskCostsNoBlockThatTheArchiveLacks(t *testing.T) {
	t.Parallel()
	c, folder := newChain(t, 24), newFolder(t)
	full := Room{Reserve: 1 << 61, Floor: 1 << 61}
	k, dir := c.keeper(t, folder, 0).follow(c.blocks[:6]), folder.String()
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	k.follow(c.blocks[:15]).LeaveFree(full)
	k.follow(c.blocks[:20])
	recorded := Gap{To: c.blocks[15].before()}
	require.True(t, k.View().Sound().Covers(recorded))
	require.NoError(t, k.Failure())
	require.Equal(t, c.blocks[20].before(), k.View().Start(), "it must deny nothing of the blocks that it left out")
	require.Empty(t, k.Gaps())
	require.ErrorIs(t, k.Filler().Append(copyOf(c.blocks[15])), segmentlog.ErrNoRoom)

	require.NoError(t, os.Remove(dir))
	require.NoError(t, os.Rename(dir+".away", dir))
	require.NoError(t, k.tend())
	k.LeaveFree(full)
	require.False(t, k.OutOfRoom(), "the archive has taken all that waited")

	k.LeaveFree(Room{})
	k.archiver.Lenders = []Lender{c.keeper(t, newFolder(t), 0).follow(c.blocks)}
	require.NoError(t, k.follow(c.blocks).tend())
	require.Empty(t, c.readAll(t, k.Store))
}

func TestANewcomerHasAllHistoryWithoutReplayAndThenChecksIt(t *testing.T) {
	t.Parallel()
	c, shared := newChain(t, 40), newFolder(t)
	lender := c.keeper(t, shared, 0).follow(c.blocks)
	for after, folder := range map[int]*archive.Archive{13: newFolder(t), 36: shared} {
		k := c.keeper(t, folder, after, lender).follow(c.blocks[after:])
		require.NoError(t, k.tend())
		require.Empty(t, k.Gaps())
		require.Empty(t, c.readAll(t, k.Store))
		unchecked, uncopied := k.Borrowed()
		require.Equal(t, segmentlog.Spans{{To: c.blocks[after].before()}}, unchecked)
		require.Empty(t, uncopied)

		require.NoError(t, c.check(k))
		unchecked, _ = k.Borrowed()
		require.Empty(t, unchecked)
	}
	require.Empty(t, c.readAll(t, lender.Store))
}

func TestANewcomerGetsAStoryThatItsLenderStoredLate(t *testing.T) {
	t.Parallel()
	c, told := newChain(t, 14), newChain(t, 14)
	told.blocks[3].Decided, told.blocks[12].Decided = nil, append(told.blocks[3].Decided, told.blocks[12].Decided...)
	k := c.keeper(t, newFolder(t), 10, c.keeper(t, newFolder(t), 0).follow(told.blocks)).follow(c.blocks[10:])
	require.Empty(t, c.readAll(t, k.Store))
}

func TestALendersLieIsFoundAndAllThatItLentIsForgotten(t *testing.T) {
	t.Parallel()
	c := newChain(t, 12)
	invent := func(batch uint64) func(*Block) {
		return func(b *Block) {
			b.Decided = append(b.Decided, &api.GetDisputeResponse{Batch: &api.Batch{Number: batch, FinalRoot: "true", InvalidRoots: 1}})
		}
	}
	for name, lie := range map[string]func(*Block){
		"an amount":      func(b *Block) { b.Results.Events[5].Amount++ },
		"an outcome":     func(b *Block) { b.Results.Outcomes[9]++ },
		"a time":         func(b *Block) { b.Summary.TimeMs++ },
		"a root":         func(b *Block) { b.Decided[0].Batch.FinalRoot = "false" },
		"a late dispute": invent(1), "an early one": invent(5), "one of the future": invent(99),
	} {
		told := newChain(t, 12)
		lie(told.blocks[4])
		k := c.keeper(t, newFolder(t), 10, c.keeper(t, newFolder(t), 0).follow(told.blocks)).follow(c.blocks[10:])
		require.ErrorIs(t, c.check(k), ErrFalse, name)
		require.NoError(t, k.tend())
		require.True(t, segmentlog.Spans(k.Gaps()).Covers(Gap{To: c.blocks[10].before()}), name)
	}
}

func TestAStoryOfABatchThatIsDecidedLaterKeepsItsBlockOnTrust(t *testing.T) {
	t.Parallel()
	c, told := newChain(t, 12), newChain(t, 12)
	told.blocks[9].Decided = append(told.blocks[9].Decided, &api.GetDisputeResponse{Batch: &api.Batch{Number: 10, FinalRoot: "false"}})
	k := c.keeper(t, newFolder(t), 10, c.keeper(t, newFolder(t), 0).follow(told.blocks)).follow(c.blocks[10:])
	require.NoError(t, (&chain{blocks: c.blocks[:10]}).check(k))
	require.ErrorIs(t, c.check(k), ErrFalse)
}

func TestAnEmptiedNodeRecallsItsArchiveAsFarAsARestoreKeptIt(t *testing.T) {
	t.Parallel()
	for _, after := range []int{0, 9, 25} {
		lost, folder := newChain(t, 30), newFolder(t)
		require.NoError(t, lost.keeper(t, folder, 0).follow(lost.blocks).tend())

		const cut = 15
		c := newChain(t, cut)
		c.traffic.Frame(7) // from here on the transactions differ
		c.grow(t, 20, 1)
		k := c.keeper(t, folder, after).follow(c.blocks[after:])
		unchecked, _ := k.Borrowed()
		require.Equal(t, segmentlog.Spans{{To: c.blocks[cut].before()}}, unchecked)
		filler := k.Filler()
		for _, b := range c.blocks[cut:max(cut, after)] {
			require.NoError(t, filler.Append(copyOf(b)))
		}
		require.NoError(t, filler.Flush())
		require.Empty(t, k.Gaps())
		for number := uint64(0); number < c.at.Transactions; number += 100 {
			require.True(t, proto.Equal(must(c.whole.View().ByNumber(number)), must(k.View().WithArchive(t.Context(), nil).ByNumber(number))))
		}
		require.NoError(t, c.check(k))
	}
}

func TestALostVolumeIsBorrowedAgain(t *testing.T) {
	t.Parallel()
	c, folder := newChain(t, 20), newFolder(t)
	k := c.keeper(t, folder, 0, keeper{c.whole, t}).follow(c.blocks)
	require.NoError(t, os.Remove(must(filepath.Glob(filepath.Join(folder.String(), "history/*/0/1-*-0-0.*")))[0]))
	require.ErrorIs(t, c.readAll(t, k.Store)[0], archive.ErrMissing)
	_ = k.tend() // which finds the gap
	require.NoError(t, k.tend())
	k.LeaveFree(Room{})
	require.Empty(t, c.readAll(t, k.Store))
}

func TestALostVolumeIsFoundThoughNobodyReadsIt(t *testing.T) {
	t.Parallel()
	c, folder := newChain(t, 20), newFolder(t)
	k := c.keeper(t, folder, 0).follow(c.blocks)
	require.NoError(t, os.Remove(must(filepath.Glob(filepath.Join(folder.String(), "history/*/0/1-*-0-0.*")))[0]))
	for range c.blocks {
		_ = k.tend() // each looks for one volume
	}
	require.ErrorIs(t, k.ArchiveFailure(), archive.ErrMissing)
	require.Len(t, k.Gaps(), 1)
}

func TestAStoryThatComesLateDisplacesNoLaterDispute(t *testing.T) {
	store, s := open(t, 1<<30), newSource(50, workload.Transfers)
	var final uint64
	for _, batch := range []uint64{3, 4, 5, 1, 6, 2} {
		final = max(final, batch)
		b := s.block(1)
		b.Summary.FinalBatch, b.Decided = final, []*api.GetDisputeResponse{{Batch: &api.Batch{Number: batch, InvalidRoots: 1}}}
		add(t, store, b)
	}
	for limit := 1; limit <= 6; limit++ {
		found := must(store.View().Batches(1, 6, true, limit))
		require.Len(t, found, limit)
		require.EqualValues(t, 7-limit, found[0].Number)
	}
}

func folderBytes(dir string) (sum int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error { // the sum shows a failure
		sum += must(entry.Info()).Size()
		return nil
	})
	return sum
}

// BenchmarkArchive moves one full volume to a folder, and looks transactions up in it: blocks of 80,000, among 3 million accounts.
func BenchmarkArchive(b *testing.B) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		b.Run(string(mix), func(b *testing.B) {
			c, folder := &chain{source: newSource(3_000_000, mix)}, newFolder(b)
			store := must(OpenWith(b.TempDir(), testChain, 16<<30, Position{}, &Archiving{Archive: folder, Node: c}))
			defer store.Close()
			for store.View().Bytes() < VolumeBytes {
				add(b, store, c.block(800))
			}
			all, library := Gap{To: c.at}, store.archiver.library
			b.Run("move", func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, library.Add(b.Context(), all, store.View().Records(all)))
				}
				b.ReportMetric(float64(c.at.Transactions)*float64(b.N)/b.Elapsed().Seconds(), "tx/s")
				b.ReportMetric(float64(store.View().Bytes())/float64(c.at.Transactions), "local-B/tx")
				b.ReportMetric(float64(folderBytes(folder.String()))/float64(c.at.Transactions), "B/tx")
			})
			require.NoError(b, store.log.Load().Reopen(all))
			b.Run("find", func(b *testing.B) {
				view := store.View().WithArchive(b.Context(), nil)
				for b.Loop() {
					var id merkle.Hash
					_ = id.UnmarshalText([]byte(must(view.ByNumber(rand.Uint64N(c.at.Transactions))).Id))
					must(view.ByID(id))
				}
			})
			b.Run("statement", func(b *testing.B) {
				view, slowest := store.View().WithArchive(b.Context(), nil), time.Duration(0)
				for b.Loop() {
					holdings, began := c.holdings(must(view.ByNumber(rand.Uint64N(c.at.Transactions))).Account), time.Now()
					must(view.Statement(holdings, 0, 1000))
					slowest = max(slowest, time.Since(began))
				}
				b.ReportMetric(slowest.Seconds()*1000, "slowest-ms")
			})
		})
	}
}
