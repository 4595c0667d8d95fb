package replay

import (
	"cmp"
	"math"
)

// Costs are in bytes of journal crossed, from a cold disk and on a challenger's cores.
const (
	// loadsPerCrossing images can be loaded in the time that a journal of one's size is crossed.
	loadsPerCrossing = 2
	// What a journal changed takes rehashFactor times as long to hash as to cross, until that is
	// all of the state, which can be hashed rehashesPerCrossing times. So no load pays just by the hashing that it saves.
	rehashFactor, rehashesPerCrossing = 32, 3
)

// position is the moment before a stretch of a batch. The zero value is nowhere.
type position struct {
	batch       uint64
	frame, part uint32
	offset      int64 // in the batch's journal
}

func endOf(batch uint64) position { return position{batch: batch + 1} }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.batch, q.batch), cmp.Compare(p.frame, q.frame))
}

// route is a way to a position: perhaps an image to load, and then journals to cross.
type route struct {
	from  position
	loads bool // the image that is there
	cost  int64
}

// route returns the cheapest way for a state that is at one position to get to another, which must be
// listed. If forward, it crosses nothing that comes later. Its from is nowhere if there is none.
//
// A final state loads no image that is the only one, if it can help that: should the file prove damaged,
// nothing would be left to make it again from. Another image is due before crossing costs a few times as much.
func (c *catalog) route(at, to position, forward, final bool) route {
	c.mu.Lock()
	defer c.mu.Unlock()
	best := route{cost: math.MaxInt64}
	if c.find(to.batch-1) == nil {
		return best
	}
	var stateBytes int64
	var before, after position
	n := c.imagesThrough(to.batch - 1)
	if n < len(c.images) {
		after, stateBytes = endOf(c.images[n].batch), c.images[n].bytes
	}
	if n > 0 {
		before, stateBytes = endOf(c.images[n-1].batch), c.images[n-1].bytes
	}
	// Around a lean batch, a watcher may have deleted all but the journals since the last image.
	narrow := c.find(to.batch-1).Lean && n > 0
	for _, r := range []route{{from: at}, {from: before, loads: true}, {from: after, loads: true}} {
		start := c.find(r.from.batch - 1)
		if start == nil || (forward || narrow) && r.from.compare(to) > 0 || narrow && r.from.compare(before) < 0 {
			continue
		}
		distance := c.find(to.batch-1).cost + to.offset - start.cost - r.from.offset
		distance = max(distance, -distance)
		r.cost = distance + min(rehashFactor*distance, stateBytes/rehashesPerCrossing)
		if !r.loads && final && len(c.images) == 1 {
			return r
		} else if r.loads {
			r.cost += stateBytes / loadsPerCrossing
		}
		if r.cost < best.cost {
			best = r
		}
	}
	return best
}

// span is the frames from first up to end of a batch, as far as they are in one part.
type span struct {
	batch            uint64
	part, first, end uint32
}

// spans lists the frames between two positions, whichever is the earlier. It fails if they are no longer listed.
func (c *catalog) spans(from, to position) (spans []span, ok bool) {
	if from.compare(to) > 0 {
		from, to = to, from
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.find(from.batch-1) == nil {
		return nil, false
	}
	for ; from.compare(to) < 0; from = endOf(from.batch) {
		b := c.find(from.batch)
		parts, end := b.Parts, b.Frames
		if from.batch == to.batch {
			parts, end = to.part+1, to.frame
		}
		for part := from.part; part < parts; part++ {
			spans = append(spans, span{from.batch, part, from.frame, end})
		}
	}
	return spans, true
}
