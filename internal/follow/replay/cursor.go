package replay

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/sys/disk"
)

var errNoImage = fmt.Errorf("%w: no image leads", disk.ErrDamaged)

// cursor is a whole state that moves through the sealed batches: the final state, or a probe.
type cursor struct {
	store *state.Store
	at    position // nowhere while it is between two, or after a failure there
	trial state.Trial
	ahead map[file]<-chan journalRead // for its next crossing
}

func (e *Engine) newCursor() *cursor {
	c := &cursor{store: state.New()}
	c.store.Throttle(e.spread)
	return c
}

// stateAt takes a cursor to a position, and mends any damaged file on the way.
func (e *Engine) stateAt(c *cursor, to position) error {
	c.ahead = nil
	return e.mending(c, func() error { return e.seek(c, to, false) })
}

// stateAfter is [Engine.stateAt] for the end of a batch, and checks the root there.
func (e *Engine) stateAfter(c *cursor, number uint64) error {
	b, _ := e.catalog.batch(number)
	if err := e.stateAt(c, endOf(number)); err != nil {
		return err
	}
	return e.expectRoot(c.store.Root(), b.Root, number, b.Frames)
}

func (e *Engine) expectRoot(root, want merkle.Hash, batch uint64, frames uint32) error {
	if root != want {
		return fmt.Errorf("%s: %w: after %d frames of batch %d it is %v, and should be %v", e.disk.Dir, ErrWrongRoot, frames, batch, root, want)
	}
	return nil
}

// seek takes a cursor to a position, from where it is or from the image before or after, whichever costs least.
func (e *Engine) seek(c *cursor, to position, forward bool) error {
	r := e.catalog.route(c.at, to, forward, c == e.final.cursor)
	if r.from == (position{}) {
		if to.batch <= e.catalog.marks().first {
			return notHeld(to.batch)
		}
		return fmt.Errorf("%s: %w to batch %d", e.disk.Dir, errNoImage, to.batch)
	}
	if r.loads {
		c.at = position{}
		if err := e.loadImage(c.store, r.from.batch-1); err != nil {
			return err
		}
		c.at = r.from
	}
	spans, listed := e.catalog.spans(c.at, to)
	if !listed { // pruned just now
		return e.seek(c, to, forward)
	}
	var onward []span
	if c.ahead != nil && c.at.compare(to) < 0 {
		onward = e.spansAfter(to)
	}
	if err := e.cross(c, spans, onward); err != nil {
		return err
	}
	c.at = to
	return nil
}

// Buffers are used again, since at full speed they would be most of the garbage.
var fileBuffers = sync.Pool{New: func() any { return new([]byte) }}

// journalRead is a file's body, and the memory that it is in.
type journalRead struct {
	body   []byte
	buffer *[]byte
	err    error
}

func (e *Engine) readJournal(f file) <-chan journalRead {
	done := make(chan journalRead, 1)
	go func() {
		r := journalRead{buffer: fileBuffers.Get().(*[]byte)}
		decode := func(body []byte) (ok bool) {
			r.body = body
			_, ok = decodeJournals(body, 0, 0)
			return ok
		}
		if e.stride().uncached && !e.scribe.holds(f) {
			r.err = f.readUncached(r.buffer, decode)
		} else {
			r.err = e.scribe.read(f, r.buffer, decode)
		}
		done <- r
	}()
	return done
}

// spansAfter lists the first few that follow a position, from its own part on.
func (e *Engine) spansAfter(at position) []span {
	spans, _ := e.catalog.spans(at, endOf(min(at.batch+1, e.catalog.marks().sealed)))
	return spans[:min(len(spans), e.stride().files)]
}

// readOn starts to read the journals that follow a cursor, so that the disk works while a sweep hashes.
func (e *Engine) readOn(c *cursor) {
	ahead := map[file]<-chan journalRead{}
	for _, s := range e.spansAfter(c.at) {
		ahead[e.disk.journalFile(s.batch, s.part)] = e.takeRead(c, s)
	}
	c.ahead = ahead
}

// takeRead returns the reading of a span's file, which it starts unless that has been done.
func (e *Engine) takeRead(c *cursor, s span) <-chan journalRead {
	f := e.disk.journalFile(s.batch, s.part)
	if started := c.ahead[f]; started != nil {
		delete(c.ahead, f)
		return started
	}
	return e.readJournal(f)
}

// keep saves a reading for the next [Engine.takeRead].
func (c *cursor) keep(f file, r journalRead, most int) {
	if len(c.ahead) > most { // it is going backward
		clear(c.ahead)
	}
	done := make(chan journalRead, 1)
	done <- r
	c.ahead[f] = done
}

// cross applies the journals of some spans, a pile at a time. XOR does not care about order, so going back is the same work as going forward.
// Its reading runs on into the onward ones, or the disk would be idle during the last piles.
func (e *Engine) cross(c *cursor, spans, onward []span) error {
	var (
		reads    []<-chan journalRead
		journals []state.Journal
		buffers  []*[]byte
		bytes    int
		stride   = e.stride()
	)
	for i := range spans {
		for len(reads) < min(len(spans), i+stride.files) {
			reads = append(reads, e.takeRead(c, spans[len(reads)]))
		}
		last := spans[len(spans)-1]
		for _, s := range onward[:min(len(onward), max(0, i+stride.files-len(spans)))] {
			if s.batch != last.batch || s.part != last.part {
				c.ahead[e.disk.journalFile(s.batch, s.part)] = e.takeRead(c, s)
			}
		}
		r := <-reads[i]
		if err := cmp.Or(e.Err(), r.err); err != nil {
			return err
		}
		some, _ := decodeJournals(r.body, spans[i].first, spans[i].end) // it has been checked
		journals, buffers, bytes = append(journals, some...), append(buffers, r.buffer), bytes+cap(*r.buffer)
		if bytes < stride.pileBytes && i < len(spans)-1 {
			continue
		}
		c.at = position{}
		if err := c.store.Patch(journals...); err != nil {
			return errors.Join(disk.ErrDamaged, err)
		}
		if i == len(spans)-1 && c.ahead != nil { // a sweep goes on from that file
			c.keep(e.disk.journalFile(spans[i].batch, spans[i].part), r, stride.files)
			buffers = buffers[:len(buffers)-1]
		}
		for _, buffer := range buffers {
			fileBuffers.Put(buffer)
		}
		journals, buffers, bytes = journals[:0], buffers[:0], 0
	}
	return nil
}

// run takes the cursor's cells through a wave's frames, and leaves it nowhere. It returns the change that each makes.
func (c *cursor) run(w *wave) (journals []state.Journal) {
	c.at = position{}
	writer := c.store.Recorder()
	host := exchange.NewHostOn(writer.Store(), writer)
	for i, f := range w.frames {
		host.Apply(f, w.authentic[i])
		journals = append(journals, writer.Cut().AppendTo(state.Journal{}))
	}
	return journals
}
