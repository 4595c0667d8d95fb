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
// trunk is written, patched, cloned and rebased. It is most useful under the race detector.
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
		for range 20 {
			journal = append(journal, record(trunk, func(s *Store) { scribble(rng, s, m, 1) })...)
			switch rng.IntN(20) {
			case 0:
				trunk.Rebase()
				wg.Go(trunk.chunks[0].fork.lockAndPay)
			case 1:
				agree(t, trunk, m)
			case 2:
				scribble(rng, trunk.Clone(), maps.Clone(m), 20)
			case 3, 4:
				patch := record(trunk.Clone(), func(s *Store) { scribble(rng, s, m, 5) })
				if journal = append(journal, patch...); trunk.Patch(patch) != nil {
					t.Error("the trunk refused a patch")
				}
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
	journal := record(trunk, func(s *Store) {
		for _, i := range rng.Perm(cells)[:changed] {
			s.Set(Index(i), &Cell{2, 63: 1})
			s.Set(Index(i), &Cell{3, 63: 1})
		}
	})
	if cellsKept(trunk) != changed {
		t.Errorf("the trunk keeps %d cells, want %d", cellsKept(trunk), changed)
	}
	trunk.Rebase()
	if cellsKept(trunk) != 0 || wordsHeld(behind) != changed || behind.Clone().Root() != root {
		t.Errorf("the trunk keeps %d cells and the branch %d words, want 0 and %d; or the branch moved", cellsKept(trunk), wordsHeld(behind), changed)
	}
	if err := behind.Patch(journal); err != nil || wordsHeld(behind) != 0 || behind.Root() != trunk.Root() {
		t.Errorf("a branch that caught up holds %d words, or has another root, or %v", wordsHeld(behind), err)
	}
	behind.Release()
	if trunk.Set(0, new(Cell)); cellsKept(trunk) != 0 {
		t.Error("a trunk with no branches keeps cells")
	}
}

func TestALargePatchOwesItsBranchesOnlySoMuch(t *testing.T) {
	trunk := New()
	trunk.Set(0, &Cell{1})
	behind, root, twin := trunk.Branch(), trunk.Root(), trunk.Clone()
	journal := record(twin, func(s *Store) {
		for i := range Index(3 * maxOwedChanges) {
			s.Set(i, &Cell{2, 63: 1})
		}
	})
	if err := trunk.Patch(journal); err != nil || trunk.Root() != twin.Root() {
		t.Fatalf("the trunk has the wrong root, or %v", err)
	}
	if owed := trunk.chunks[0].fork.moved.count; owed > 2*maxOwedChanges || cellsKept(trunk) != 0 {
		t.Errorf("the trunk owes %d changes and keeps %d cells", owed, cellsKept(trunk))
	}
	if behind.Clone().Root() != root {
		t.Error("the branch moved")
	}
}

// A page that is empty in passing, or at the end, is freed, and its hashes must not be lost with it.
func TestPagesThatEmptyKeepTheirRoots(t *testing.T) {
	for _, last := range []Cell{{}, {8: 1}} {
		const end = Outbox + pageCells - 1
		trunk, m := New(), model{end: {1}, Outbox: {3}}
		trunk.Set(end, &Cell{1})
		trunk.Set(Outbox, &Cell{3})
		followers := []*Store{trunk.Clone(), trunk.Branch()}
		first, between := record(trunk, func(s *Store) { s.Set(Outbox, new(Cell)) }), trunk.Root()
		second := record(trunk, func(s *Store) { s.Set(end, &last) })
		agree(t, followers[1].Clone(), m)
		for _, s := range append(followers, trunk.Clone(), trunk) {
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
