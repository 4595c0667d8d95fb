package replay

import (
	"cmp"
	"fmt"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// readAhead is how many parts are read, checked and decompressed at once, beside the one in use.
func readAhead() int { return max(4, parallel.Cores()/2) }

// position is the moment before a frame of a batch. A state rests only where a wave starts.
type position struct {
	batch uint64
	frame int
}

func startOf(batch uint64) position { return position{batch: batch} }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.batch, q.batch), cmp.Compare(p.frame, q.frame))
}

// cursor is a state that journals move through the sealed batches.
type cursor struct {
	store *state.Store
	at    position
}

func (c *cursor) release() {
	if c.store != nil {
		c.store.Release()
	}
	*c = cursor{}
}

// span is the frames from first up to end of one part, whose frame 0 is the batch's offset.
type span struct {
	batch              *batch
	part               int
	offset, first, end int
}

// spans lists the frames between two positions, whichever is the earlier.
func (e *Engine) spans(from, to position) (spans []span) {
	if from.compare(to) > 0 {
		from, to = to, from
	}
	for n := from.batch; startOf(n).compare(to) < 0; n++ {
		b, offset := e.batch(n), 0
		for i, info := range b.parts {
			s := span{batch: b, part: i, offset: offset, end: int(info.Frames)}
			if n == from.batch {
				s.first = max(0, from.frame-offset)
			}
			if n == to.batch {
				s.end = min(s.end, to.frame-offset)
			}
			if s.first < s.end {
				spans = append(spans, s)
			}
			offset += int(info.Frames)
		}
	}
	return spans
}

// visit calls use with the part of each span, in order. The part is good only during the call.
func (e *Engine) visit(spans []span, use func(span, *part) error) error {
	type result struct {
		part *part
		err  error
	}
	reads := make([]chan result, 0, len(spans))
	for i, s := range spans {
		for len(reads) < min(len(spans), i+1+readAhead()) {
			next, done := spans[len(reads)], make(chan result, 1)
			reads = append(reads, done)
			go func() {
				defer e.cores.lend(1)()
				if p := e.scribe.unwritten(partKey{next.batch.Batch, next.part}); p != nil {
					done <- result{part: p}
					return
				}
				p, err := e.disk.readPart(next.batch, next.part)
				done <- result{p, err}
			}()
		}
		read := <-reads[i]
		if err := cmp.Or(e.Err(), read.err); err != nil {
			return err
		}
		if err := use(s, read.part); err != nil {
			return err
		}
		read.part.recycle()
	}
	return nil
}

// move takes the cursor to a position. XOR does not care about order, so going
// back is the same work as going forward.
func (e *Engine) move(c *cursor, to position) error {
	spans := e.spans(c.at, to)
	c.at = to
	pile := pile{store: c.store}
	if err := e.visit(spans, func(s span, p *part) error { return pile.add(p.between(s.first, s.end)) }); err != nil {
		return err
	}
	return pile.apply()
}

// pileBytes of journal change most pages of a busy state many times, so that they share the cost of reaching one.
const pileBytes = 64 << 20

// pile gathers the journals of several parts for one patch.
type pile struct {
	store           *state.Store
	journals, spare []state.Journal
	bytes           int
}

// add takes the journals away from some waves that were read, and leaves them other memory to read into.
func (p *pile) add(waves []*wave) error {
	for _, w := range waves {
		p.journals, p.bytes, w.journal = append(p.journals, w.journal), p.bytes+len(w.journal), nil
		if last := len(p.spare) - 1; last >= 0 {
			w.journal, p.spare = p.spare[last], p.spare[:last]
		}
	}
	if p.bytes < pileBytes {
		return nil
	}
	return p.apply()
}

func (p *pile) apply() error {
	err := p.store.Patch(p.journals...)
	p.spare = append(p.spare, p.journals...)
	p.journals, p.bytes = p.journals[:0], 0
	return err
}

// moveToEnd takes the cursor to the end of a batch, and checks its root there.
func (e *Engine) moveToEnd(c *cursor, batch uint64) error {
	if err := e.move(c, startOf(batch+1)); err != nil {
		return err
	}
	if err := checkRoot(c.store, e.batch(batch).Checkpoint); err != nil {
		return fmt.Errorf("%s: %w: %w", e.disk.Dir, disk.ErrDamaged, err)
	}
	return nil
}
