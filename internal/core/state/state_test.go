package state

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// model is the definition of the state, with none of the store's layout.
type model map[Index]Cell

func (m model) root() merkle.Hash {
	row, blank := map[Index]merkle.Hash{}, new(Cell).Leaf()
	for i, cell := range m {
		row[i] = cell.Leaf()
	}
	at := func(i Index) merkle.Hash {
		if hash, ok := row[i]; ok {
			return hash
		}
		return blank
	}
	for range Depth {
		above := map[Index]merkle.Hash{}
		for i := range row {
			above[i/2] = merkle.Pair(at(i&^1), at(i|1))
		}
		row, blank = above, merkle.Pair(blank, blank)
	}
	return at(0)
}

// randomIndex favours the edges of groups, pages, chunks and regions.
func randomIndex(rng *rand.Rand) Index {
	offset := []uint64{0, 250, 65530, 200000, 1 << 24}[rng.IntN(5)] + rng.Uint64N([]uint64{12, 700}[rng.IntN(2)])
	return At([]uint64{0, 1, 6, OutboxRegion}[rng.IntN(4)], offset)
}

func scribble(rng *rand.Rand, s *Store, m model, writes int) {
	for range writes {
		i := randomIndex(rng)
		cell := m[i]
		for range rng.IntN(6) {
			cell[rng.IntN(CellBytes)] = byte(rng.Uint32())
		}
		if rng.IntN(8) == 0 {
			cell = Cell{}
		}
		m[i] = cell
		s.Set(i, &cell)
	}
}

// record returns what some writes to a store change.
func record(s *Store, write func(*Store)) Journal {
	w := s.Recorder()
	write(w.Store())
	return w.Cut().AppendTo(nil)
}

func filled(seed uint64, writes int) (*rand.Rand, *Store, model) {
	rng, s, m := rand.New(rand.NewPCG(seed, 0)), New(), model{}
	scribble(rng, s, m, writes)
	return rng, s, m
}

func agree(t *testing.T, s *Store, m model) {
	t.Helper()
	root := m.root()
	if got := s.Root(); got != root {
		t.Errorf("root is %v, want %v", got, root)
	}
	for i, cell := range m {
		if *s.Get(i) != cell || !VerifyCell(root, i, &cell, s.Prove(i)) {
			t.Errorf("cell %#x has the wrong value or proof", i)
			return
		}
	}
}

func TestClonesAgreeWithTheModelAndNotWithEachOther(t *testing.T) {
	if New().Root() != (model{}).root() || EmptyRoot() != New().Root() {
		t.Error("the empty root is wrong")
	}
	for seed := range uint64(24) {
		rng, first, firstModel := filled(seed, 30)
		stores, models := []*Store{first}, []model{firstModel}
		for range 80 {
			switch i := rng.IntN(len(stores)); rng.IntN(8) {
			case 0:
				twin := []func() *Store{stores[i].Clone, stores[i].Copy, stores[i].CopyCells}[rng.IntN(3)]()
				stores, models = append(stores, twin), append(models, maps.Clone(models[i]))
			case 1:
				agree(t, stores[i], models[i])
			case 2:
				if len(stores) > 1 {
					stores[i].Release()
					stores, models = slices.Delete(stores, i, i+1), slices.Delete(models, i, i+1)
				}
			case 3:
				from := rng.IntN(len(stores))
				if err := stores[i].LoadImage(imageOf(t, stores[from])); err != nil {
					t.Fatal(err)
				}
				models[i] = maps.Clone(models[from])
			default:
				scribble(rng, stores[i], models[i], rng.IntN(20))
			}
		}
		for i := range stores {
			agree(t, stores[i], models[i])
			if read, err := ReadSnapshot(bytes.NewReader(snapshotOf(t, stores[i]))); err != nil || read.Root() != stores[i].Root() {
				t.Errorf("seed %d: the snapshot of store %d has another root, or %v", seed, i, err)
			}
		}
	}
}

func TestClonesMayBeMadeAndWrittenAtOnce(t *testing.T) {
	_, s, m := filled(1, 300)
	var wg sync.WaitGroup
	for seed := range uint64(4) {
		wg.Go(func() {
			twin, twinModel := s.Clone(), maps.Clone(m)
			agree(t, s, m)
			scribble(rand.New(rand.NewPCG(seed, 1)), twin, twinModel, 200)
			agree(t, twin, twinModel)
			twin.Release()
		})
	}
	wg.Wait()
}

func TestJournalsMoveAStateBothWays(t *testing.T) {
	for seed := range uint64(6) {
		rng, s, m := filled(seed, int(seed)*40)
		if seed%2 == 0 {
			s.Root()
		}
		before, follower, byLevel := maps.Clone(m), s.Clone(), s.Clone()
		if seed%3 == 0 {
			follower, byLevel = s.CopyCells(), s.Copy()
		}
		journals, want := make([]Journal, 40), make([]merkle.Hash, 40)
		for i := range journals {
			journals[i] = record(s, func(s *Store) { scribble(rng, s, m, rng.IntN(3)*rng.IntN(30)) })
			want[i] = s.Root()
		}
		early, _ := byLevel.PatchRoots(journals[:25])
		late, err := byLevel.PatchRoots(journals[25:])
		if err != nil || !slices.Equal(append(early, late...), want) {
			t.Fatalf("seed %d: PatchRoots gave wrong roots, or %v", seed, err)
		}
		if err := errors.Join(follower.Patch(journals...), s.Patch(slices.Concat(journals...))); err != nil {
			t.Fatal(err)
		}
		agree(t, follower, m)
		agree(t, byLevel, m)
		agree(t, s, before)
		scribble(rng, byLevel, m, 50)
		agree(t, byLevel, m)
	}
}

// The live run of cells crosses three chunks, and for a while fills one.
func TestAQueueKeepsOnlyItsLivePages(t *testing.T) {
	const written, live = 150_000, 300
	s, follower, m := New(), New(), model{}
	var journal Journal
	w := s.Recorder()
	for n, cleared := Index(0), Index(0); n < written; n++ {
		journal = w.Cut().AppendTo(journal)
		w.Set(Outbox+n, &Cell{1})
		for i := 0; i < 3 && n > written/2 && cleared+live <= n; i, cleared = i+1, cleared+1 {
			w.Set(Outbox+cleared, new(Cell))
		}
		if n%20_000 == 0 {
			s.Root()
		}
	}
	for n := Index(written - live); n < written; n++ {
		m[Outbox+n] = Cell{1}
	}
	if err := follower.Patch(w.Cut().AppendTo(journal)); err != nil {
		t.Fatal(err)
	}
	for _, store := range []*Store{s.Copy(), s, follower} {
		agree(t, store, m)
		for _, c := range store.chunks[:2] {
			if c.pages != [chunkPages]*page(slices.Repeat([]*page{&zeroPage}, chunkPages)) || c.trees != [chunkPages]*pageTree{} {
				t.Errorf("the chunk at %#x still holds pages", c.first)
			}
		}
	}
}

func TestCopyOfFullChunksIsIndependent(t *testing.T) {
	s := New()
	for i := range Index(3 << chunkLevel) {
		s.Set(i, &Cell{byte(i), byte(i >> 8), 1})
	}
	root, twin, shared := s.Root(), s.Copy(), s.Clone()
	if shared.Set(70_001, new(Cell)); *shared.Get(70_001) != (Cell{}) || shared.Root() == root || *s.Get(70_001) == (Cell{}) {
		t.Error("a write to a clone's full chunk was lost, or reached the original")
	}
	twin.Set(70_000, new(Cell))
	changed := twin.Root()
	twin.Set(70_000, s.Get(70_000))
	if changed == root || s.Root() != root || twin.Root() != root {
		t.Error("the copy and its original are not equal and apart")
	}
}

func TestTruncatedJournalChangesNothing(t *testing.T) {
	rng, s, m := filled(1, 0)
	journal := record(s, func(s *Store) { scribble(rng, s, m, 20) })
	if err := s.Patch(journal[:len(journal)-1]); !errors.Is(err, ErrJournal) {
		t.Errorf("Patch = %v, want %v", err, ErrJournal)
	}
	agree(t, s, m)
}

func TestWitnessFollowsTheStore(t *testing.T) {
	rng, s, m := filled(2, 300)
	var touched []Index
	twin := s.Clone()
	twin.Watch(func(i Index) { touched = append(touched, i) })
	scribble(rng, twin, m, 60)
	twin.Get(Cells - 1)
	twin.Watch(nil)

	witness := s.Witness(touched)
	untouched := witness.Clone()
	for _, i := range touched {
		if !VerifyCell(witness.Root(), i, witness.Get(i), witness.Prove(i)) {
			t.Fatalf("the proof of cell %#x fails", i)
		}
		witness.Set(i, twin.Get(i))
	}
	if witness.Root() != m.root() || untouched.Root() != s.Root() || witness.Get(At(9, 9)) != nil {
		t.Error("the witness has the wrong root, or a cell that nobody touched")
	}
}

func TestProofsHoldOnlyWhereTheyWereMade(t *testing.T) { // faults B1 and B2
	s := New()
	cells := []Cell{{1}, {2}, {3}, {3}, {5}, {6}, {7}}
	for n := range cells {
		s.Set(Outbox+Index(n), &cells[n])
	}
	root := s.Root()
	for first := range cells {
		for n := 1; first+n <= len(cells); n++ {
			at, run := Outbox+Index(first), cells[first:][:n]
			proof := s.ProveRange(at, n)
			if !VerifyRange(root, at, run, proof) {
				t.Fatalf("the proof of %d cells from %d fails", n, first)
			}
			for name, accepted := range map[string]bool{
				"index + 2^depth":    VerifyRange(root, at+Cells, run, proof),
				"another region":     VerifyRange(root, Index(first), run, proof),
				"a repeated last":    VerifyRange(root, at, append(slices.Clone(run), run[n-1]), proof),
				"no cells":           VerifyRange(root, at, nil, proof),
				"a short path":       VerifyRange(root, at, run, proof[:len(proof)-1]),
				"a long path":        VerifyRange(root, at, run, append(slices.Clone(proof), root)),
				"past the last cell": VerifyRange(root, Cells-1, cells, proof),
			} {
				if accepted {
					t.Errorf("%d cells from %d: accepted %s", n, first, name)
				}
			}
		}
	}
	path, left, right := s.Prove(Outbox), cells[0].Leaf(), cells[1].Leaf()
	inner := Cell(append(left[:], right[:]...))
	if VerifyCell(root, Outbox/2, &inner, path[1:]) || VerifyRange(root, Outbox/2, []Cell{inner}, path[1:]) {
		t.Error("an inner node passed as a cell")
	}
	if VerifyCell(root, Outbox+Cells, &cells[0], path) {
		t.Error("spare index bits were ignored")
	}
}

func snapshotOf(t testing.TB, s *Store) []byte {
	var file bytes.Buffer
	if err := s.WriteSnapshot(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestSnapshotRoundTrip(t *testing.T) {
	_, s, m := filled(3, 500)
	file := snapshotOf(t, s)
	read, err := ReadSnapshot(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	agree(t, read, m)
	for size := 0; size < len(file); size += 97 {
		if _, err := ReadSnapshot(bytes.NewReader(file[:size])); !errors.Is(err, ErrSnapshot) {
			t.Fatalf("the first %d bytes gave %v, want %v", size, err, ErrSnapshot)
		}
	}
}

func FuzzReadSnapshot(f *testing.F) {
	_, s, _ := filled(4, 3)
	f.Add(snapshotOf(f, s))
	f.Fuzz(func(t *testing.T, file []byte) {
		s, err := ReadSnapshot(bytes.NewReader(file))
		root, hashErr := HashSnapshotWithin(bytes.NewReader(file), 0, func(*Store) ([]Extent, error) { return []Extent{{End: Cells}}, nil })
		if (err == nil) != (hashErr == nil) || err == nil && root != s.Root() {
			t.Errorf("hashing it gave another root, or %v where reading gave %v", hashErr, err)
		}
		if err != nil {
			return
		}
		again, err := ReadSnapshot(bytes.NewReader(snapshotOf(t, s)))
		if err != nil || again.Root() != s.Root() {
			t.Errorf("writing and reading again changed the root, or gave %v", err)
		}
	})
}

func FuzzPatch(f *testing.F) {
	rng, s, m := filled(1, 0)
	f.Add([]byte(record(s, func(s *Store) { scribble(rng, s, m, 6) })))
	f.Fuzz(func(t *testing.T, journal []byte) {
		roots, err := New().PatchRoots([]Journal{journal, journal})
		if err == nil && roots[1] != EmptyRoot() {
			t.Error("a journal did not undo itself")
		}
	})
}

// Many journals over few cells make several tiles, and more versions of a group than one flush holds.
func TestSurveyOfABusyChunk(t *testing.T) {
	rng, s, _ := filled(7, 100)
	followers := []*Store{s.Clone(), s.Copy()}
	journals, want := make([]Journal, 400), make([]merkle.Hash, 400)
	for n := range journals {
		journals[n] = record(s, func(s *Store) {
			for range 100 {
				s.Edit(Index(rng.Uint64N(1 << rng.IntN(chunkLevel+1))))[rng.IntN(CellBytes)]++
			}
		})
		want[n] = s.Root()
	}
	for _, follower := range followers {
		if roots, err := follower.PatchRoots(journals); err != nil || !slices.Equal(roots, want) {
			t.Errorf("the roots are wrong, or %v", err)
		}
	}
}

// A page that is empty in passing, or at the end, is freed, and its hashes must not be lost with it.
func TestPagesThatEmptyKeepTheirRoots(t *testing.T) {
	for _, last := range []Cell{{}, {8: 1}} {
		const end = Outbox + pageCells - 1
		leader, m := New(), model{end: {1}, Outbox: {3}}
		leader.Set(end, &Cell{1})
		leader.Set(Outbox, &Cell{3})
		followers := []*Store{leader.Clone(), leader.Copy()}
		first, between := record(leader, func(s *Store) { s.Set(Outbox, new(Cell)) }), leader.Root()
		second := record(leader, func(s *Store) { s.Set(end, &last) })
		agree(t, followers[1].Clone(), m)
		for _, s := range append(followers, leader.Clone(), leader) {
			if s.Get(Outbox)[0] != 0 {
				if roots, err := s.PatchRoots([]Journal{first, second}); err != nil || roots[0] != between {
					t.Fatalf("the root between is wrong, or %v", err)
				}
			}
			s.Set(Outbox, &Cell{2})
			agree(t, s, model{Outbox: {2}, end: last})
		}
	}
}
