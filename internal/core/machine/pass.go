package machine

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/state"
)

// bookmarkSteps is the width of a part in a frame's first split. All later
// splits lie inside one such part, so they run no more steps than this.
const bookmarkSteps = FrameSteps / 64

// pass is one run through a frame.
type pass struct {
	machine
	witness   witness
	patches   []Patch // those still to come
	bookmarks *bookmarks
}

// Passes are used again, since each has its own RAM and a copy of the witness.
var passes = sync.Pool{New: func() any { return &pass{witness: witness{state: new(state.Partial)}} }}

func (r *Run) start() *pass {
	p := passes.Get().(*pass)
	p.witness.frame, p.patches, p.bookmarks = &r.frame, r.patches, r.bookmarks
	p.witness.state.CopyFrom(r.frame.State)
	p.image, p.world, p.pastEnd = r.image, &p.witness, r.frame.Index >= r.frame.Batch.Count
	p.phase, p.result = atBoundary, r.root
	return p
}

func (p *pass) recycle() {
	*p = pass{ram: p.ram, witness: witness{state: p.witness.state, writes: p.witness.writes[:0]}}
	passes.Put(p)
}

// startNear starts from the last bookmark that is not past the given step.
func (r *Run) startNear(step uint32) *pass {
	p := r.start()
	marks := r.bookmarks.all()
	if marks = marks[:min(len(marks), int(step/bookmarkSteps))]; len(marks) == 0 {
		return p
	}
	for _, mark := range marks {
		for i := range mark.writes {
			p.witness.state.Set(mark.writes[i].index, &mark.writes[i].value)
		}
	}
	last := marks[len(marks)-1]
	p.boot()
	p.core, p.end, p.step = last.core, last.end, uint32(len(marks))*bookmarkSteps
	for n, page := range &last.pages {
		if page != nil {
			copy(p.ram.edit(abi.RAMBase+uint64(n)*pageSize, pageSize), page[:])
		}
	}
	for len(p.patches) > 0 && p.patches[0].step < p.step {
		p.patches = p.patches[1:]
	}
	return p
}

// seek moves forward to just before the given step, and leaves bookmarks on the way.
func (p *pass) seek(step uint32) error {
	if step > FrameSteps {
		return fmt.Errorf("step %d is past the end of a frame, %d", step, FrameSteps)
	}
	for next := (p.step/bookmarkSteps + 1) * bookmarkSteps; next <= min(step, lastStep) && p.phase != halted; next += bookmarkSteps {
		if err := p.runTo(next); err != nil {
			return err
		}
		p.bookmarks.add(p)
		p.witness.writes = p.witness.writes[:0]
	}
	return p.runTo(step)
}

func (p *pass) runTo(step uint32) error {
	for ; len(p.patches) > 0 && p.patches[0].step < step; p.patches = p.patches[1:] {
		p.advance(p.patches[0].step + 1)
		p.patches[0].apply(&p.machine)
	}
	p.advance(step)
	return p.witness.err()
}

// bookmark is a paused pass. It shares what it can with the one before it.
type bookmark struct {
	core
	end    End
	pages  [ramPages]*[pageSize]byte // nil for one that has always been zero
	writes []write                   // since the one before
}

// bookmarks holds one for every bookmarkSteps, as far as any pass has gone, until the machine halts.
type bookmarks struct {
	mu    sync.Mutex
	marks []*bookmark
}

func (b *bookmarks) all() []*bookmark {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.marks
}

// add keeps a pass that is at a multiple of bookmarkSteps, if it is the first to get there.
func (b *bookmarks) add(p *pass) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p.pastEnd || int(p.step/bookmarkSteps) != len(b.marks)+1 {
		return
	}
	mark := &bookmark{core: p.core, end: p.end, writes: slices.Clone(p.witness.writes)}
	if len(b.marks) > 0 {
		mark.pages = b.marks[len(b.marks)-1].pages
	}
	p.ram.settle()
	for n, before := range &mark.pages {
		if before == nil {
			before = new([pageSize]byte)
		}
		if page := (*[pageSize]byte)(p.ram.page(n)); *page != *before {
			mark.pages[n] = new(*page)
		}
	}
	b.marks = append(b.marks, mark)
}
