package liar

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
)

// A forgery is the Story of a real, false state. It is true up to one step, and
// from there on runs the true rules on the state that the lie made.
type forgery struct {
	cast.Divergence // the truth before the lie's frame; noise where no duel with the truth can go
	claim           Claim
	frame           uint32
	run             *machine.Run   // of that frame, with the lie
	frameRoots      []merkle.Hash  // after that frame and each later one
	shadow          *exchange.Host // the false state after the last batch replayed

	mu      sync.Mutex
	entries map[uint64]game.Entry
}

// forge carries out a plot, natively and in the machine, and checks that the two agree.
// It returns nil if the machine has no step at which to tell it.
func (w *world) forge(b *batch, p *plot, truth cast.Story) (*forgery, error) {
	honest, err := w.trace.Run(b.number, uint32(p.frame))
	if err != nil {
		return nil, err
	}
	calls, err := honest.Calls()
	if err != nil {
		return nil, err
	}
	step, ok := p.step(calls)
	if !ok {
		return nil, nil
	}
	f := &forgery{frame: uint32(p.frame), shadow: exchange.NewHost(p.state.Clone())}
	patches, touched := f.play(b, p, step)
	for _, call := range calls {
		touched = append(touched, call.Index)
	}
	in := honest.Frame()
	in.State = p.state.Witness(touched)
	if f.run, err = machine.NewRun(in); err != nil {
		return nil, err
	}
	f.run = f.run.Tampered(patches...)
	end, err := f.run.Result()
	if err != nil {
		return nil, err
	}
	f.frameRoots = []merkle.Hash{f.shadow.State.Root()}
	if end.Root != f.frameRoots[0] {
		return nil, fmt.Errorf("the lie gives %s natively and %s in the machine", f.frameRoots[0], end.Root)
	}
	for i := p.frame + 1; i < len(b.frames); i++ {
		b.run(f.shadow, i, i+1)
		f.frameRoots = append(f.frameRoots, f.shadow.State.Root())
	}

	entry, _ := truth.Claim(b.number)
	if entry.Root == f.shadow.State.Root() {
		return nil, nil // later frames have undone the lie
	}
	entry.Root = f.shadow.State.Root()
	f.entries = map[uint64]game.Entry{b.number: entry}
	f.claim = Claim{Batch: b.number, Root: entry.Root, Position: position(f.frame, step), Story: p.story}
	f.Divergence = cast.Divergence{Story: truth, At: position(f.frame, 0), Orphans: b.number + 1}
	return f, nil
}

// play runs the lie's frame on the shadow state. It returns the patches that make
// the machine do the same at step, and the cells that it will need.
func (f *forgery) play(b *batch, p *plot, step uint32) (patches []machine.Patch, touched []state.Index) {
	store := f.shadow.State
	store.Watch(func(i state.Index) { touched = append(touched, i) })
	defer store.Watch(nil)
	mischief := func(do func(*exchange.Host)) {
		if do == nil {
			return
		}
		was, from := store.Clone(), len(touched)
		do(f.shadow)
		for _, i := range slices.Clone(touched[from:]) {
			if *store.Get(i) != *was.Get(i) {
				patches = append(patches, machine.WriteCell(step, i, *store.Get(i)))
			}
		}
	}
	mischief(p.before)
	f.shadow.Apply(b.frames[p.frame], p.forced || b.verdicts[p.frame] == exchange.Applied)
	mischief(p.after)
	if p.forced {
		patches = append(patches, machine.ForceVerdict(step, true))
	}
	return patches, touched
}

// extend builds the next batch's root on the false state.
func (f *forgery) extend(b *batch) {
	parent := f.shadow.State.Root()
	b.run(f.shadow, 0, len(b.frames))
	entry := game.Entry{Batch: b.number, Parent: parent, Root: f.shadow.State.Root()}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries[b.number] = entry
}

// Claim implements cast.Story.
func (f *forgery) Claim(batch uint64) (game.Entry, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	entry, ok := f.entries[batch]
	return entry, ok
}

// Hashes implements player.Trace.
func (f *forgery) Hashes(batch uint64, positions []uint64) ([]merkle.Hash, error) {
	hashes, err := f.Divergence.Hashes(batch, positions)
	if err != nil || batch < f.claim.Batch {
		return hashes, err
	}
	if later, _ := f.Claim(batch); batch > f.claim.Batch { // a period's trace must end at the root that was backed
		for i, at := range positions {
			if at == machine.BatchSteps {
				hashes[i] = later.Root
			}
		}
		return hashes, nil
	}
	var steps []uint32
	first := 0
	for i, at := range positions {
		index, step := uint32(at/machine.FrameSteps), uint32(at%machine.FrameSteps)
		switch {
		case index < f.frame || index == f.frame && step == 0:
			first = i + 1
		case index == f.frame:
			steps = append(steps, step)
		case step == 0:
			hashes[i] = f.frameRoots[min(int(index-f.frame), len(f.frameRoots))-1]
		}
	}
	if len(steps) == 0 {
		return hashes, nil
	}
	inFrame, err := f.run.Hashes(steps)
	copy(hashes[first:], inFrame)
	return hashes, err
}

// Prove implements player.Trace.
func (f *forgery) Prove(batch, at uint64) ([]byte, error) {
	if batch == f.claim.Batch && at/machine.FrameSteps == uint64(f.frame) {
		return f.run.Prove(uint32(at % machine.FrameSteps))
	}
	return f.Divergence.Prove(batch, at)
}
