package replay

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/rules"
	"github.com/tidewell/quayside/internal/state"
)

// probeLife is how long the probe is kept after the last sign of a duel. It
// outlasts a rival who uses all its clock, with the default blocks and game.
const probeLife = 5 * time.Minute

// probe is the state that witnesses come from. It exists only during a dispute.
type probe struct {
	state   state.Flat
	at      position         // in a final batch, such as 0, if the state must first be loaded
	expired <-chan time.Time // nil while there is no state
}

func (p *probe) release() {
	p.state.Release()
	p.at, p.expired = position{}, nil
}

// ExpectDuel says that witnesses may soon be wanted, and returns at once. The engine
// then finds the memory for them, which can take a second, and keeps it for some minutes.
func (e *Engine) ExpectDuel() {
	if !e.pace.expected.Swap(true) {
		e.wakeArchivist()
	}
}

func (a *archivist) readyProbe() {
	if p := &a.probe; p.expired == nil {
		a.loadProbe()
		p.state.Witness(func(*state.Store) {})
	}
	a.probe.expired = time.After(probeLife)
}

func (a *archivist) loadProbe() {
	base := a.base()
	a.probe.state.Load(base.store)
	a.probe.at = base.at
}

// approach puts the probe at or before a position that follows the final state.
// It starts afresh from the base if it is the shorter way.
func (a *archivist) approach(to position) error {
	p, afterFinal := &a.probe, startOf(a.final.at.Batch+1)
	loadCostInParts := p.state.Bytes() / (2 * partBytes)
	if p.at.compare(afterFinal) < 0 || len(a.spans(a.base().at, to))+loadCostInParts < len(a.spans(p.at, to)) {
		a.loadProbe()
	}
	if p.expired = time.After(probeLife); p.at.compare(to) <= 0 {
		return nil
	}
	back := a.spans(to, p.at)
	p.at = to
	return a.visit(back, func(s span, part *part) error { return p.state.Patch(part.changes(s.first, s.end)...) })
}

// sweep calls found with each of some rising frames of a batch, and its witness. The probe stops at the last.
func (a *archivist) sweep(b *batch, frames []uint32, found func(frame.Placed, *state.Partial)) error {
	p, last := &a.probe, position{b.Batch, int(frames[len(frames)-1])}
	if err := a.approach(position{b.Batch, int(frames[0])}); err != nil {
		return err
	}
	spans := a.spans(p.at, position{b.Batch, last.frame + 1})
	p.at = last
	return a.visit(spans, func(s span, part *part) error {
		at := s.first
		for ; s.batch == b && int(frames[0]) < s.offset+s.end; frames = frames[1:] {
			next := int(frames[0]) - s.offset
			if err := p.state.Patch(part.changes(at, next)...); err != nil {
				return err
			}
			f := part.frames[next]
			at, f.Bytes = next, slices.Clone(f.Bytes)
			if found(f, p.state.Witness(func(s *state.Store) { touchAll(s, f) })); len(frames) == 1 {
				return nil
			}
		}
		return p.state.Patch(part.changes(at, s.end)...)
	})
}

// touchAll runs a frame as if it were authentic, which touches all that a skipped frame would.
func touchAll(store *state.Store, f frame.Placed) {
	var key [32]byte
	host, reader := rules.NewHost(store), frame.NewReader(f.Kind, f.Bytes)
	for tx := (frame.Entry{}); reader.Next(&tx); {
		rules.SignerKey(host, f.First, tx.Key, &key)
	}
	host.Apply(f, true)
}
