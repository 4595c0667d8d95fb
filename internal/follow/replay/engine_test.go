package replay

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

const (
	testAccounts = 300
	batchBlocks  = 2
)

var testChain = frame.ChainID{7}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// story is posted data with the roots that a plain run gives, which is told
// which frames are authentic.
type story struct {
	opening *state.Store
	blocks  [][]frame.Placed // the block at height h is blocks[h-1]
	batches []storyBatch     // by number
}

type storyBatch struct {
	frames    []frame.Placed
	authentic []bool
	roots     []merkle.Hash // before each frame, and after the last
}

func (s *story) root(batch uint64) merkle.Hash {
	roots := s.batches[batch].roots
	return roots[len(roots)-1]
}

func blobOf(batch uint64) []byte { return fmt.Appendf(nil, "chain at %d", batch) }

// newStory mixes trading with forged and garbled frames (fault V4). Every block
// opens an account, whose key signs in that block, too early, and in the next.
func newStory(batches int) *story {
	rng, population := rand.New(rand.NewPCG(1, 2)), workload.NewPopulation(1, testAccounts)
	generator := must(population.NewGenerator(workload.Config{Chain: testChain, Mix: workload.Exchange}))
	s := &story{opening: state.New()}
	must(exchange.Open(s.opening, workload.Setup(), population.Opening()))
	s.batches = []storyBatch{{roots: []merkle.Hash{s.opening.Root()}}}
	host := exchange.NewHost(s.opening.Clone())
	var lastForced []byte
	for height := range batches * batchBlocks {
		if height%batchBlocks == 0 {
			s.batches = append(s.batches, storyBatch{roots: []merkle.Hash{host.State.Root()}})
		}
		var block []frame.Placed
		add := func(kind frame.Kind, data []byte, authentic bool) {
			f, b := frame.Placed{Kind: kind, First: len(block) == 0, Bytes: data}, &s.batches[len(s.batches)-1]
			host.Apply(f, authentic)
			block, b.frames = append(block, f), append(b.frames, f)
			b.authentic, b.roots = append(b.authentic, authentic), append(b.roots, host.State.Root())
		}
		private, index := seeded.PrivateKey(2, uint64(height)), exchange.NewView(host.State).KeyCount()
		deposit := frame.DepositItem{Account: frame.NewAccount, PublicKey: [32]byte(private.Public().(ed25519.PublicKey)), Amount: 900}
		add(frame.Deposit, deposit.Append(nil), true)
		pay := []frame.Op{{Kind: frame.Transfer, Account: 1, Amount: 5}}
		add(frame.Forced, frame.Sign(private, testChain, frame.DomainForced, index, 0, pay), false)
		if lastForced != nil {
			add(frame.Forced, lastForced, true)
		}
		lastForced = frame.Sign(private, testChain, frame.DomainForced, index, 0, pay)
		add(frame.Forced, frame.Sign(population.PrivateKey(5), frame.ChainID{8}, frame.DomainForced, 5, 0, pay), false) // fault E3
		for range 3 {
			data := generator.Frame(1 + rng.IntN(20))
			forged := slices.Clone(data)
			forged[frame.HeaderSize+rng.IntN(len(data)-frame.HeaderSize)] ^= 1
			add(frame.Sequenced, forged, false)
			add(frame.Sequenced, data[:rng.IntN(len(data))], false)
			add(frame.Sequenced, data, true)
		}
		s.blocks = append(s.blocks, block)
	}
	return s
}

var shared = sync.OnceValue(func() *story { return newStory(24) })

// small makes a batch span several parts, and an image and a shelf due every few batches.
func small(dir string) Config {
	return Config{Dir: dir, Chain: testChain, partWeight: 100_000, stretchFrames: 4, imageBatches: 3, shelfBatches: 4}
}

func (s *story) create(t *testing.T, cfg Config) *Engine {
	e, err := Create(cfg, s.opening.Clone(), Checkpoint{Root: s.root(0), Blob: blobOf(0)})
	check(t, err)
	t.Cleanup(func() { _ = e.Close() })
	return e
}

// play seals the batches from first to last, each prepared whole before any of it is applied.
func (s *story) play(t *testing.T, e *Engine, first, last uint64, save bool) {
	t.Helper()
	for batch := first; batch <= last; batch++ {
		var prepared []*Block
		for height := (batch-1)*batchBlocks + 1; height <= batch*batchBlocks; height++ {
			prepared = append(prepared, e.Prepare(height, s.blocks[height-1]))
		}
		for _, b := range prepared {
			check(t, e.Apply(b, nil, nil))
		}
		if root, err := e.Seal(batch); err != nil || root != s.root(batch) {
			t.Fatalf("Seal(%d) = %v, %v; want %v", batch, root, err, s.root(batch))
		}
		if save {
			check(t, e.Checkpoint(batch, blobOf(batch)))
		}
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

func (s *story) finalize(t *testing.T, e *Engine, batch uint64) {
	t.Helper()
	e.Finalize(batch)
	eventually(t, "the final state", func() (reached bool) {
		check(t, e.ReadFinal(func(at Checkpoint, store *state.Store) {
			if at.Root != s.root(at.Batch) || !state.VerifyCell(at.Root, 0, store.Get(0), store.Prove(0)) || !bytes.Equal(at.Blob, blobOf(at.Batch)) {
				t.Errorf("the final state at %+v is wrong", at)
			}
			reached = at.Batch >= batch
		}))
		return reached
	})
}

// allRoots returns the root before each frame of a batch, and then its own.
func (e *Engine) allRoots(batch uint64) ([]merkle.Hash, error) { return e.rootsEvery(batch, 1) }

func (e *Engine) rootsEvery(batch uint64, step uint32) ([]merkle.Hash, error) {
	count, _, _ := e.End(batch)
	var frames []uint32
	for f := uint32(0); f <= count; f += step {
		frames = append(frames, f)
	}
	return e.FrameRoots(batch, frames)
}

// dispute checks the batch's frame roots, and that every witness is enough to run its frame.
func (s *story) dispute(e *Engine, batch uint64) error {
	want := s.batches[batch]
	if roots, err := e.allRoots(batch); err != nil {
		return err
	} else if !slices.Equal(roots, want.roots) {
		return fmt.Errorf("batch %d has the wrong frame roots", batch)
	}
	frames := []uint32{uint32(len(want.frames) - 1), 0}
	for f := int(batch % 3); f < len(want.frames); f += 3 {
		frames = append(frames, uint32(f))
	}
	witnesses, err := e.Witnesses(batch, frames)
	for i, w := range witnesses {
		f := int(frames[i])
		if w.State.Root() != want.roots[f] || w.Frame.Leaf() != want.frames[f].Leaf() || int(w.Count) != len(want.frames) ||
			!merkle.Verify(w.Frames, w.Frame.Leaf(), f, len(want.frames), w.Path) || runOn(w, want.authentic[f]) != want.roots[f+1] {
			return fmt.Errorf("the witness of batch %d, frame %d is wrong", batch, f)
		}
	}
	return err
}

// runOn runs a frame on a store that is filled from its witness as cells are
// first touched, and returns the witness's root afterwards.
func runOn(w Witness, authentic bool) merkle.Hash {
	store, loaded := state.New(), map[state.Index]bool{}
	store.Watch(func(i state.Index) {
		if !loaded[i] {
			loaded[i] = true
			store.Set(i, w.State.Get(i))
		}
	})
	exchange.NewHost(store).Apply(w.Frame, authentic)
	for i := range loaded {
		w.State.Set(i, store.Get(i))
	}
	return w.State.Root()
}

func TestDisputesInEveryBatchWhileReplayGoesOn(t *testing.T) {
	t.Parallel()
	for _, watcher := range []bool{false, true} {
		cfg := small(t.TempDir())
		cfg.Watcher = watcher
		disputeEveryBatch(t, cfg)
	}
}

func disputeEveryBatch(t *testing.T, cfg Config) {
	s := shared()
	e := s.create(t, cfg)
	s.play(t, e, 1, 12, true)
	s.finalize(t, e, 2)
	var disputes sync.WaitGroup
	for _, n := range rand.New(rand.NewPCG(3, 4)).Perm(10) {
		disputes.Go(func() {
			if err := s.dispute(e, uint64(3+n)); err != nil {
				t.Error(err)
			}
		})
	}
	s.play(t, e, 13, 16, false)
	check(t, s.dispute(e, 16)) // sealed, and not yet saved
	disputes.Wait()
	for _, batch := range []uint64{0, 2, 17} {
		if _, err := e.allRoots(batch); !errors.Is(err, ErrNotHeld) {
			t.Errorf("FrameRoots(%d) = %v, want %v", batch, err, ErrNotHeld)
		}
	}
	if _, err := e.Witnesses(5, []uint32{1000}); err == nil {
		t.Error("got a witness for a frame that does not exist")
	}
	check(t, e.Close())
}

func TestReadsSeeWholeBlocks(t *testing.T) {
	s := shared()
	x, published := s.create(t, small(t.TempDir())), uint64(0)
	var readers sync.WaitGroup
	readers.Go(func() {
		for last := uint64(0); last < uint64(len(s.blocks)); {
			x.Read(func(height uint64, store *state.Store) {
				if height != published || height%batchBlocks == 0 && store.Root() != s.root(height/batchBlocks) {
					t.Errorf("at height %d, with %d published, the state is wrong", height, published)
				}
				last = height
			})
		}
	})
	for i, block := range s.blocks {
		check(t, x.Apply(x.Prepare(uint64(i+1), block), nil, func() { published++ }))
	}
	readers.Wait()
}

func TestSeveralBlocksGivenAsOne(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	check(t, e.Apply(e.Prepare(1, slices.Concat(s.blocks[:3*batchBlocks]...)), nil, nil))
	if must(e.Seal(1)) != s.root(3) {
		t.Error("the root is wrong")
	}
}

func TestAuthenticateNamesTheValidFrames(t *testing.T) {
	s := shared()
	host := exchange.NewHost(s.opening.Clone())
	for i, block := range s.blocks[:batchBlocks] {
		want := s.batches[1].authentic[i*len(s.blocks[0]):][:len(block)]
		if got := Authenticate(testChain, host.State, block[1:]); !slices.Equal(got, want[1:]) { // after the deposit
			t.Errorf("block %d: got %v, want %v", i+1, got, want[1:])
		}
		for f := range block {
			host.Apply(block[f], want[f])
		}
	}
}

type directory map[string][]byte

// readDirectory leaves out the files that vanish meanwhile.
func readDirectory(dir string) directory {
	files, tree := directory{}, os.DirFS(dir)
	_ = fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := fs.ReadFile(tree, name); err == nil {
			files[name] = content
		}
		return nil
	})
	return files
}

// bytes adds up the files of some kinds.
func (d directory) bytes(kinds ...string) (total int) {
	for name, content := range d {
		if slices.Contains(kinds, filepath.Ext(name)) {
			total += len(content)
		}
	}
	return total
}

func (d directory) write(t *testing.T) string {
	dir := t.TempDir()
	for name, content := range d {
		check(t, os.MkdirAll(filepath.Join(dir, filepath.Dir(name)), 0o700))
		check(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

// settle waits until all that the engine has queued has been written.
func settle(t testing.TB, e *Engine) {
	eventually(t, "the image", func() bool { return !e.imaging.Load() })
	for _, s := range []*scribe{e.scribe, e.answers.scribe} {
		written := make(chan struct{})
		s.queue(func() error {
			close(written)
			return nil
		})
		<-written
	}
}

// playSlowly leaves time for every image that is due.
func (s *story) playSlowly(t *testing.T, e *Engine, first, last uint64) {
	for batch := first; batch <= last; batch++ {
		s.play(t, e, batch, batch, true)
		settle(t, e)
	}
}

func (s *story) resume(t *testing.T, dir string, want uint64) {
	t.Helper()
	e, err := Open(small(dir))
	check(t, err)
	defer e.Close()
	if at := e.Resumed(); at.Batch != want || at.Height != want*batchBlocks || at.Root != s.root(want) || !bytes.Equal(at.Blob, blobOf(want)) {
		t.Fatalf("resumed at %+v, want batch %d", at, want)
	}
	s.play(t, e, want+1, want+1, true)
	check(t, s.dispute(e, max(want, 1)))
	s.finalize(t, e, want+1)
}

func TestCrashDuringCreateLeavesAnEmptyDirectory(t *testing.T) { // fault R3
	s, dir := shared(), t.TempDir()
	check(t, s.create(t, small(dir)).Close())
	if _, err := Create(small(dir), s.opening.Clone(), Checkpoint{Root: s.root(0)}); err == nil {
		t.Error("Create overwrote an engine")
	}
	check(t, os.Rename(filepath.Join(dir, "first"), filepath.Join(dir, "first.tmp")))
	if _, err := Open(small(dir)); !errors.Is(err, ErrEmpty) {
		t.Errorf("Open = %v, want %v", err, ErrEmpty)
	}
	s.play(t, s.create(t, small(dir)), 1, 1, true)
}

func TestFailedWriteStopsTheEngine(t *testing.T) {
	s, dir := shared(), t.TempDir()
	e := s.create(t, Config{Dir: dir, Chain: testChain})
	check(t, os.Mkdir(e.disk.journalFile(1, 0).path+".tmp", 0o700))
	check(t, e.Apply(e.Prepare(1, s.blocks[0]), nil, nil))
	_, _ = e.Seal(1) // the write may or may not have failed yet
	if err := e.Checkpoint(1, nil); err == nil || !errors.Is(e.Close(), err) {
		t.Errorf("Checkpoint = %v, and Close = %v", err, e.Close())
	}
}

func TestImportChecksTheRoot(t *testing.T) { // fault V2
	s := shared()
	e := s.create(t, small(t.TempDir()))
	s.play(t, e, 1, 4, true)
	s.finalize(t, e, 3)
	var export bytes.Buffer
	check(t, e.Export(&export))
	errNotFinal := errors.New("not the final root")
	load := func(dir string, file []byte, root merkle.Hash) (*Engine, error) {
		return importInto(small(dir), bytes.NewReader(file), func(at Checkpoint) error {
			if at.Root != root {
				return errNotFinal
			}
			return nil
		})
	}

	dir, file := t.TempDir(), export.Bytes()
	if _, err := load(dir, file, s.root(4)); !errors.Is(err, errNotFinal) {
		t.Errorf("Import = %v, want %v", err, errNotFinal)
	}
	for at := 0; at < len(file); at += 1 + at/16 {
		changed := slices.Clone(file)
		changed[at] ^= 1
		if _, err := load(dir, changed, s.root(3)); err == nil {
			t.Fatalf("Import took a snapshot with byte %d changed", at)
		}
	}
	if len(readDirectory(dir)) > 0 {
		t.Error("a refused snapshot left files")
	}
	imported, err := load(dir, file, s.root(3))
	check(t, err)
	s.play(t, imported, 4, 4, true)
	check(t, imported.Close())
	s.resume(t, dir, 4)
}

func FuzzDecodeFiles(f *testing.F) {
	for _, content := range readDirectory("testdata/released") {
		f.Add(content[min(len(content), 16+labelBytes):len(content)-4], uint32(7))
	}
	lone := &wave{frames: []frame.Placed{{Bytes: []byte{1}}}, authentic: []bool{true}, journal: state.Journal{2}}
	filed := &filing{Lean: true, write: func(_ file, pieces ...[]byte) error {
		f.Add(slices.Concat(pieces...), uint32(1))
		return nil
	}}
	must(0, errors.Join(filed.add(lone), filed.end()))
	f.Fuzz(func(t *testing.T, data []byte, frames uint32) {
		decodeJournals(data, 0, frames)
		decodeChanges(data, 0, frames%100)
		decodeFrames(data)
		convertJournal2(data)
		new(Witness).decode(data, frames)
		for _, decode := range []func([]byte, uint32) ([]*wave, bool){decodePart1, decodePart2} {
			waves, ok := decode(data, frames)
			left := int(frames)
			for _, w := range waves {
				left -= len(w.frames)
			}
			if ok && left != 0 {
				t.Error("the waves do not cover the frames")
			}
		}
	})
}
