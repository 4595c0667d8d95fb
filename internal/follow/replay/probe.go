package replay

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// probeLife is how long the probe is kept after the last sign of a duel. It
// outlasts a rival who uses all its clock, with the default blocks and game.
const probeLife = 5 * time.Minute

// probe is the state that witnesses and the roots within a wave come from. It exists only during a dispute.
type probe struct {
	cursor
	trial   state.Trial
	expired <-chan time.Time // nil while there is no dispute
}

func (p *probe) release() {
	p.cursor.release()
	*p = probe{}
}

// DuelBytes returns about how much more memory the engine takes in a dispute.
func (e *Engine) DuelBytes() (bytes int) {
	e.Read(func(_ uint64, store *state.Store) { bytes = store.Bytes() })
	hashes := bytes / 8
	if bytes > e.disk.wholeBytes() {
		bytes /= 4 // a branch: the words that a window has changed
	}
	return bytes + hashes + e.WitnessRoom()
}

// ExpectDuel says that witnesses may soon be wanted, and returns at once. The engine
// then makes the probe, which can take a second, and keeps it for some minutes.
func (e *Engine) ExpectDuel() {
	if !e.pace.expected.Swap(true) {
		e.wakeArchivist()
	}
}

func (a *archivist) readyProbe() {
	if a.probe.expired = time.After(probeLife); a.probe.store == nil {
		a.shortcut(&a.probe.cursor, a.base().at)
	}
}

// approach puts the probe at or before a frame of an undecided batch.
func (a *archivist) approach(b *batch, frame int) error {
	p, to := &a.probe, position{b.Batch, frame}
	p.expired = time.After(probeLife)
	if a.shortcut(&p.cursor, to); p.at.compare(to) <= 0 {
		return nil
	}
	// Only its part says where the frame's wave starts.
	return a.move(&p.cursor, position{b.Batch, a.spans(to, position{b.Batch, frame + 1})[0].offset})
}

// sweep takes the probe to the start of each wave that has any of some rising frames of a batch, and
// leaves it at the last. There it calls stop with those frames, counted within the wave. stop must put the probe back.
func (a *archivist) sweep(b *batch, frames []uint32, stop func(w *wave, frames []int) error) error {
	p := &a.probe
	if err := a.approach(b, int(frames[0])); err != nil {
		return err
	}
	pile := pile{store: p.store}
	return a.visit(a.spans(p.at, position{b.Batch, int(frames[len(frames)-1]) + 1}), func(s span, part *part) error {
		waves, passed, first := part.between(s.first, s.end), 0, s.offset+s.first
		for n, w := range waves {
			var wanted []int
			for ; s.batch == b && len(frames) > 0 && int(frames[0]) < first+len(w.frames); frames = frames[1:] {
				wanted = append(wanted, int(frames[0])-first)
			}
			if len(wanted) > 0 {
				if err := cmp.Or(pile.add(waves[passed:n]), pile.apply()); err != nil {
					return err
				}
				passed, p.at = n, position{b.Batch, first}
				if err := stop(w, wanted); err != nil || len(frames) == 0 {
					return err
				}
			}
			first += len(w.frames)
		}
		return pile.add(waves[passed:])
	})
}

// rerun takes the probe's cells through a wave's frames from first up to end, and returns the change that each made.
func (p *probe) rerun(w *wave, first, end int) ([]state.Journal, error) {
	if len(w.frames) == 1 {
		journals := []state.Journal{w.journal}[first:end]
		return journals, p.store.Patch(journals...)
	}
	var writer *state.Writer
	if p.store.IsBranch() { // it cannot be edited in place
		writer = p.trial.Start(p.store)
	} else {
		writer = p.store.Recorder()
	}
	host, journals := exchange.NewHostOn(writer.Store(), writer), make([]state.Journal, 0, end-first)
	for i := first; i < end; i++ {
		host.Apply(w.frames[i], w.authentic[i])
		journals = append(journals, writer.Cut().AppendTo(nil))
	}
	if p.store.IsBranch() {
		return journals, p.store.Patch(journals...)
	}
	return journals, nil
}

// findRoots learns the root before each of some rising frames, and all the others of their waves.
func (a *archivist) findRoots(b *batch, frames []uint32) error {
	p := &a.probe
	return a.sweep(b, frames, func(w *wave, _ []int) error {
		a.learnRoot(b, p.at.frame, p.store.Root())
		journals, err := p.rerun(w, 0, len(w.frames))
		if err != nil {
			return err
		}
		roots, err := p.store.Survey(journals)()
		if err != nil {
			return err
		}
		for i := len(roots) - 1; i >= 0 && a.Err() == nil; i-- { // the last is known, and vouches for the rest
			a.learnRoot(b, p.at.frame+i+1, roots[i])
		}
		return p.store.Patch(w.journal)
	})
}

// findWitnesses calls found with each of some rising frames, and its witness.
func (a *archivist) findWitnesses(b *batch, frames []uint32, found func(frame.Placed, *state.Partial)) error {
	p := &a.probe
	return a.sweep(b, frames, func(w *wave, wanted []int) error {
		var passed []state.Journal
		for _, next := range wanted {
			journals, err := p.rerun(w, len(passed), next)
			if err != nil {
				return err
			}
			f := w.frames[next]
			passed, f.Bytes = append(passed, journals...), slices.Clone(f.Bytes)
			var running sync.WaitGroup
			running.Go(func() { touchAll(p.trial.Start(p.store).Store(), f) })
			a.learnRoot(b, p.at.frame+next, p.store.Root())
			running.Wait()
			found(f, p.store.Witness(p.trial.Used()))
		}
		return p.store.Patch(passed...)
	})
}

// touchAll runs a frame as if it were authentic, which touches all that a skipped frame would.
func touchAll(store *state.Store, f frame.Placed) {
	var key [32]byte
	host, reader := exchange.NewHost(store), frame.NewReader(f.Kind, f.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		exchange.SignerKey(host, f.First, tx.Key, &key)
	}
	host.Apply(f, true)
}
