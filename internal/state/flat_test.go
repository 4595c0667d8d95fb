package state

import (
	"errors"
	"maps"
	"slices"
	"testing"
)

// witnessAgrees has a flat state give a witness of some writes, and checks it against the model.
func witnessAgrees(t *testing.T, f *Flat, m model, seed uint64) {
	t.Helper()
	rng, _, _ := filled(seed, 0)
	after, read := maps.Clone(m), []Index{Cells - 1, randomIndex(rng), randomIndex(rng)}
	witness := f.Witness(func(s *Store) {
		scribble(rng, s, after, 30)
		for _, i := range read {
			if *s.Get(i) != after[i] {
				t.Errorf("cell %#x reads wrong", i)
			}
		}
	})
	root := m.root()
	for _, i := range slices.Concat(read, slices.Collect(maps.Keys(after))) {
		if witness.Has(i) && (*witness.Get(i) != m[i] || !VerifyCell(root, i, witness.Get(i), witness.Prove(i))) {
			t.Fatalf("cell %#x has the wrong value or proof", i)
		}
	}
	for i, cell := range after {
		if cell != m[i] {
			witness.Set(i, &cell)
		}
	}
	if witness.Root() != after.root() {
		t.Fatal("the witness has the wrong root after its writes")
	}
}

func TestAFlatStateAgreesWithTheModelWhereverItMoves(t *testing.T) {
	var f Flat
	defer f.Release()
	witnessAgrees(t, &f, model{}, 0)
	for seed := range uint64(4) {
		rng, s, m := filled(seed, 20*int(seed))
		opening, models, journals := s.Branch(), []model{maps.Clone(m)}, make([]Journal, 8)
		for i := range journals {
			s.Record(&journals[i])
			scribble(rng, s, m, []int{0, 3, 30, 6000}[rng.IntN(4)])
			models = append(models, maps.Clone(m))
		}
		f.Load(opening) // over whatever the last seed left
		for at, moves := 0, 0; moves < 8; moves++ {
			to := rng.IntN(len(models))
			if err := f.Patch(journals[min(at, to):max(at, to)]...); err != nil {
				t.Fatal(err)
			}
			if at = to; moves%3 > 0 {
				witnessAgrees(t, &f, models[at], rng.Uint64())
			}
		}
		opening.Release()
	}
}

func FuzzFlatPatch(f *testing.F) {
	rng, s, m := filled(1, 0)
	var journal Journal
	s.Record(&journal)
	scribble(rng, s, m, 6)
	f.Add([]byte(journal))
	f.Add([]byte(journal[:len(journal)-1]))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), 500)] // each change may take a tile
		var flat Flat
		defer flat.Release()
		store := New()
		if want, got := store.Patch(data), flat.Patch(data); errors.Is(got, ErrJournal) != (want != nil) {
			t.Fatalf("a store gives %v, and a flat state %v", want, got)
		}
		if flat.Witness(func(*Store) {}).Root() != store.Root() {
			t.Fatal("the roots differ")
		}
	})
}
