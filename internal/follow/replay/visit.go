package replay

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// visit is a probe's work in one batch.
type visit struct {
	*Engine
	probe    *cursor
	batch    batch
	survey   survey
	tree     *merkle.Tree // over the stretches, once it is needed
	inside   *stretch     // nil unless the probe is in one
	part     *openPart    // the last that it was in
	decoding errgroup.Group

	frameBuffer, journalBuffer, changeBuffer *[]byte
}

// openPart is both files of a part. A mob's duels can be in all of its stretches.
type openPart struct {
	*wave
	number, first uint32
	journal       []byte
}

// stretch is one that a probe has entered.
type stretch struct {
	*wave
	start position
	// changes has each frame's, or nil until that has been run again.
	changes []state.Journal
	passed  uint32 // frames, by the probe
}

// startOf returns the start of a frame's stretch, or past the last stretch the batch's end.
func (v *visit) startOf(frame uint32) position {
	stretch := v.disk.stretch()
	if n := frame / stretch; int(n) < len(v.survey) {
		return position{v.batch.number, n * stretch, v.survey[n].part, v.survey[n].offset}
	}
	return endOf(v.batch.number)
}

// enter puts the probe before a frame.
func (v *visit) enter(f uint32) (*stretch, error) {
	if at := v.startOf(f); v.inside == nil || v.inside.start != at {
		if err := v.leave(); err != nil {
			return nil, err
		}
		var reading sync.WaitGroup
		var unread error
		part := v.part
		if part == nil || part.number != at.part {
			v.part = nil
			reading.Go(func() { part, unread = v.readPart(at.part) })
		}
		err := v.approach(at)
		reading.Wait()
		if err := cmp.Or(err, unread); err != nil {
			return nil, err
		}
		if v.part == nil {
			if err := v.addJournal(part); err != nil {
				return nil, err
			}
		}
		v.part = part
		v.inside, v.probe.at = v.stretchAt(at), position{}
	}
	return v.inside, v.pass(f - v.inside.start.frame)
}

// leave puts the probe at the start of a stretch again: this one, or else the next.
func (v *visit) leave() error {
	s := v.inside
	if s == nil {
		return nil
	}
	to, frames := s.start, uint32(0)
	if !s.mustRun(s.passed) {
		to, frames = v.startOf(s.start.frame+v.disk.stretch()), uint32(len(s.frames))
	}
	err := v.pass(frames)
	if err == nil {
		v.probe.at = to
	}
	v.inside = nil
	return err
}

// mustRun reports whether the change of any frame from one on is unknown.
func (s *stretch) mustRun(first uint32) bool {
	return slices.ContainsFunc(s.changes[first:], func(j state.Journal) bool { return j == nil })
}

// approach is [Engine.seek], with no reading while the probe stays in the part that is open.
func (v *visit) approach(to position) error {
	from := v.probe.at
	if v.part == nil || from.batch != to.batch || from.part != to.part || to.part != v.part.number {
		err := v.seek(v.probe, to, false)
		if err == nil && from.compare(to) < 0 {
			v.readOn(v.probe)
		}
		return err
	}
	journals, _ := decodeJournals(v.part.journal, min(from.frame, to.frame), max(from.frame, to.frame)) // it has been checked
	v.probe.at = position{}
	if err := v.probe.store.Patch(journals...); err != nil {
		return errors.Join(disk.ErrDamaged, err)
	}
	v.probe.at = to
	return nil
}

// readPart returns one with no journal, which is good until the next call.
func (v *visit) readPart(number uint32) (*openPart, error) {
	p, stretch := &openPart{number: number}, v.disk.stretch()
	byPart := func(s surveyed, part uint32) int { return cmp.Compare(s.part, part) }
	first, _ := slices.BinarySearchFunc(v.survey, number, byPart)
	end, _ := slices.BinarySearchFunc(v.survey, number+1, byPart)
	err := v.scribe.read(v.disk.framesFile(v.batch.number, number), v.frameBuffer, func(body []byte) (ok bool) {
		p.wave, p.first, ok = decodeFrames(body)
		return ok && p.first == uint32(first)*stretch && p.first+uint32(len(p.frames)) == min(uint32(end)*stretch, v.batch.Frames)
	})
	return p, err
}

// addJournal completes a part. The probe has usually just read that file, and will need it again.
func (v *visit) addJournal(p *openPart) error {
	r := <-v.takeRead(v.probe, span{batch: v.batch.number, part: p.number})
	if r.err != nil {
		return r.err
	}
	*v.journalBuffer = append((*v.journalBuffer)[:0], r.body...)
	p.journal = *v.journalBuffer
	if v.probe.ahead != nil {
		v.probe.keep(v.disk.journalFile(v.batch.number, p.number), r, v.stride().files)
	}
	return nil
}

// stretchAt returns one of the open part's, which is good until the next call.
func (v *visit) stretchAt(at position) *stretch {
	end := min(at.frame+v.disk.stretch(), v.batch.Frames)
	s := &stretch{start: at, wave: v.part.cut(at.frame-v.part.first, end-v.part.first)}
	decode := func(body []byte) (ok bool) {
		s.changes, ok = decodeChanges(body, at.frame, end)
		return ok
	}
	if !v.answers.read(answerKey{at.batch, at.frame, changesKind}, v.changeBuffer, decode) {
		decode(v.part.journal)
	}
	return s
}

// pass takes the probe, in either direction, to where that many of the stretch's frames have run.
func (v *visit) pass(frames uint32) error {
	s := v.inside
	for s.passed != frames {
		first, end := min(s.passed, frames), max(s.passed, frames)
		unknown := s.changes[first] == nil
		if n := slices.IndexFunc(s.changes[first:end], func(j state.Journal) bool { return (j == nil) != unknown }); n > 0 {
			end = first + uint32(n)
		}
		if unknown {
			copy(s.changes[first:], v.probe.run(s.cut(first, end)))
		} else if err := v.probe.store.Patch(s.changes[first:end]...); err != nil {
			v.inside = nil
			return errors.Join(disk.ErrDamaged, err)
		}
		s.passed = min(end, frames)
	}
	return nil
}

// rootBefore surveys a frame's whole stretch, if it must.
func (v *visit) rootBefore(f uint32) (root merkle.Hash, _ error) {
	if root, ok := v.KnownRoot(v.batch.number, f); ok {
		return root, nil
	}
	first := f - f%v.disk.stretch()
	s, err := v.enter(first)
	if err != nil {
		return root, err
	}
	root, ran := v.probe.store.Root(), s.mustRun(0)
	if err := v.pass(uint32(len(s.frames))); err != nil {
		return root, err
	}
	after, err := v.probe.store.Survey(s.changes)()
	if err != nil {
		return root, errors.Join(disk.ErrDamaged, err)
	}
	want := v.batch.Root
	if next := int(f/v.disk.stretch()) + 1; next < len(v.survey) {
		want = v.survey[next].root
	}
	last := len(after) - 1 // which is known, and vouches for the rest
	if err := v.expectRoot(after[last], want, v.batch.number, first+s.passed); err != nil {
		return root, err
	}
	roots := append([]merkle.Hash{root}, after[:last]...)
	v.answers.saveRoots(v.batch.number, first, roots)
	if ran {
		v.answers.save(answerKey{v.batch.number, first, changesKind}, slices.Concat(appendJournals(nil, first, s.changes)...))
	}
	return roots[f-first], nil
}

// witness returns one that has its state once the visit is over. All moves wait for the probe, so that only copies out the bytes.
func (v *visit) witness(f uint32) (*Witness, error) {
	want, err := v.rootBefore(f)
	if err != nil {
		return nil, err
	}
	s, err := v.enter(f)
	if err != nil {
		return nil, err
	}
	p := v.probe
	var hashing sync.WaitGroup
	hashing.Go(func() { p.store.Root() })
	w := v.place(s.wave, f)
	write := state.PlanWitness(exchange.CellsUsed(&p.trial, p.store, w.Frame))
	hashing.Wait()
	if err := v.expectRoot(p.store.Root(), want, v.batch.number, f); err != nil {
		return nil, err
	}
	cells := write(p.store)
	v.answers.saveWitness(v.batch.number, f, &w, cells)
	v.decoding.Go(func() (err error) {
		if w.State, err = state.DecodePartial(cells); err != nil {
			return err
		}
		return v.expectRoot(w.State.Root(), want, v.batch.number, f)
	})
	return &w, nil
}

// place returns a witness that has all but its state.
func (v *visit) place(stretch *wave, f uint32) Witness {
	if v.tree == nil {
		tops := make([]merkle.Hash, len(v.survey))
		for i := range tops {
			tops[i] = v.survey[i].frames
		}
		v.tree = merkle.NewTree(tops)
	}
	if stretch.leaves == nil {
		stretch.hashFrames()
	}
	n, within := int(f/v.disk.stretch()), int(f%v.disk.stretch())
	path := append(merkle.NewTree(stretch.leaves).Prove(within), v.tree.Prove(n)...)
	placed := stretch.frames[within]
	placed.Bytes = slices.Clone(placed.Bytes)
	return Witness{Frame: placed, Path: path, Frames: v.tree.RootOver(int(v.batch.Frames)), Count: v.batch.Frames}
}
