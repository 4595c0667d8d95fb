package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

// wordsHeld counts the words of a branch's deltas.
func wordsHeld(s *Store) (words int) {
	for _, k := range s.family.allForks() {
		k.mu.Lock()
		k.pay()
		k.mu.Unlock()
		for _, d := range k.deltasOf(s) {
			if d != nil {
				words += len(d.words)
			}
		}
	}
	return words
}

func cellsKept(s *Store) (cells int) {
	for _, c := range s.chunks {
		cells += c.fork.kept.count
	}
	return cells
}

// Branches follow the journal at their own pace, and branch again, while the
// trunk is written, cloned and rebased. It is most useful under the race detector.
func TestBranchesHoldStillWhileTheTrunkMoves(t *testing.T) {
	type round struct {
		journal Journal
		after   model
	}
	const rounds = 40
	rng, trunk, m := filled(5, 100)
	var wg sync.WaitGroup
	feeds := make([]chan round, 3)
	for n := range feeds {
		feed, branch := make(chan round, rounds), trunk.Branch()
		feeds[n] = feed
		wg.Go(func() {
			for r := range feed {
				var err error
				switch n {
				case 0:
					err = branch.Patch(r.journal)
				case 1:
					_, err = branch.PatchRoots([]Journal{r.journal})
				default:
					old := branch
					branch = old.Branch()
					old.Release()
					err = branch.Patch(r.journal)
				}
				if err != nil {
					t.Error(err)
				}
				agree(t, branch, r.after)
			}
		})
	}
	for range rounds {
		var journal Journal
		trunk.Record(&journal)
		for range 20 {
			scribble(rng, trunk, m, 1)
			switch rng.IntN(20) {
			case 0:
				trunk.Rebase(nil)
				wg.Go(trunk.chunks[0].fork.lockAndPay)
			case 1:
				agree(t, trunk, m)
			case 2:
				scribble(rng, trunk.Clone(), maps.Clone(m), 20)
			}
		}
		for _, feed := range feeds {
			feed <- round{journal, maps.Clone(m)}
		}
	}
	for _, feed := range feeds {
		close(feed)
	}
	wg.Wait()
}

func TestABranchHoldsOnlyItsDifference(t *testing.T) {
	const cells, changed = 100_000, 5000
	rng, trunk := rand.New(rand.NewPCG(6, 0)), New()
	for i := range Index(cells) {
		trunk.Set(i, &Cell{1, 63: 1})
	}
	behind, root := trunk.Branch(), trunk.Root()
	var journal Journal
	trunk.Record(&journal)
	for _, i := range rng.Perm(cells)[:changed] {
		trunk.Set(Index(i), &Cell{2, 63: 1})
		trunk.Set(Index(i), &Cell{3, 63: 1})
	}
	if cellsKept(trunk) != changed {
		t.Errorf("the trunk keeps %d cells, want %d", cellsKept(trunk), changed)
	}
	trunk.Rebase(nil)
	if cellsKept(trunk) != 0 || wordsHeld(behind) != changed || behind.Clone().Root() != root {
		t.Errorf("the trunk keeps %d cells and the branch %d words, want 0 and %d; or the branch moved", cellsKept(trunk), wordsHeld(behind), changed)
	}
	if err := behind.Patch(journal); err != nil || wordsHeld(behind) != 0 || behind.Root() != trunk.Root() {
		t.Errorf("a branch that caught up holds %d words, or has another root, or %v", wordsHeld(behind), err)
	}
	trunk.Set(9, &Cell{4})
	trunk.Rebase(nil)
	trunk.Set(Outbox, &Cell{5})
	behind.Set(At(3, 0), &Cell{6})
	if trunk.Rebase(behind); wordsHeld(behind) != 0 || behind.Root() != trunk.Root() {
		t.Errorf("a level branch holds %d words, or has another root", wordsHeld(behind))
	}
	behind.Release()
	if trunk.Set(0, new(Cell)); cellsKept(trunk) != 0 {
		t.Error("a trunk with no branches keeps cells")
	}
}

// A page that is empty in passing, or at the end, is freed, and its hashes must not be lost with it.
func TestPagesThatEmptyKeepTheirRoots(t *testing.T) {
	for _, last := range []Cell{{}, {8: 1}} {
		trunk, m := New(), model{pageCells - 1: {1}}
		trunk.Set(pageCells-1, &Cell{1})
		followers := []*Store{trunk.Clone(), trunk.Branch()}
		var journal Journal
		trunk.Record(&journal)
		trunk.Set(pageCells-1, &last)
		agree(t, followers[1].Clone(), m)
		for _, s := range followers {
			if _, err := s.PatchRoots([]Journal{journal}); err != nil {
				t.Fatal(err)
			}
			s.Set(0, &Cell{2})
			agree(t, s, model{0: {2}, pageCells - 1: last})
		}
	}
}

func FuzzDelta(f *testing.F) {
	seed := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(seed)
	f.Add(slices.Concat(seed, seed[:2400]))
	f.Fuzz(func(t *testing.T, data []byte) {
		var ds deltas
		var want, got page
		var run []change
		for ; len(data) >= 3; data = data[3:] {
			c := change{cell: uint16(data[0]), word: data[1] % cellWords, xor: uint64(data[2] % 4)}
			c.applyTo(&want[c.cell])
			if run = append(run, c); data[2] == 0 || len(run) > 2*manyChanges || data[1] < 2 {
				ds.apply(run)
				run = nil
			}
		}
		ds.apply(run)
		ds.xorInto(0, got[:5])
		if ds.xorInto(5, got[5:]); got != want || (ds[0] == nil) != (want == zeroPage) {
			t.Error("the delta is not the sum of its changes")
		}
	})
}
