package timetable

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/sys/stage"
)

// clockSpan is how long two clocks are taken to keep their distance. Unsteered ones drift by under a millisecond in that.
const clockSpan = 15 * time.Second

// record is what one node's readings add up to. It grows with the blocks, and not with the readings.
type record struct {
	Node
	countUntil time.Duration // a reading from then on is the last whose counters count

	last     *reading
	grown    map[counter]float64
	counted  time.Duration // over which they grew
	accepted [2]float64    // the group's count at first, and at last
	misses   float64       // up to the last reading, since the last chunks are posted after countUntil

	blocks  map[block]arrival
	offsets map[time.Duration]offset // the best of each clockSpan
	outages []span
	seen    time.Duration // the end of the last attempt to read it
	silent  bool          // that failed
}

// arrival is a time by the node's clock, and the clockSpan in which it was read.
type arrival struct {
	unix float64
	read time.Duration
}

// offset is the node's clock at the start of the run. The node read its clock at some moment
// between a question and its answer, so the middle of those is wrong by at most half the round trip.
type offset struct {
	unix  float64
	doubt time.Duration
}

type span struct{ from, to time.Duration }

func newRecord(node Node, countUntil time.Duration) *record {
	return &record{Node: node, countUntil: countUntil, grown: map[counter]float64{}, blocks: map[block]arrival{}, offsets: map[time.Duration]offset{}}
}

// miss notes that the node has given nothing since the last attempt.
func (r *record) miss(now time.Duration) {
	if !r.silent {
		r.outages = append(r.outages, span{from: r.seen})
	}
	r.outages[len(r.outages)-1].to, r.seen, r.silent = now, now, true
}

func (r *record) add(now *reading) {
	before := r.last
	restarted := before != nil && math.Abs(now.started-before.started) > 1 // Linux gives the time of its boot to a second
	if r.silent || restarted {
		r.miss(now.answered)
	}
	r.last, r.seen, r.silent = now, now.answered, false
	r.addBlocks(now)
	if restarted {
		r.misses += now.misses
	} else if before != nil {
		r.misses += now.misses - before.misses
	}
	if before == nil {
		r.accepted = [2]float64{now.accepted, now.accepted}
	} else if before.asked < r.countUntil {
		r.count(before, now, restarted)
	}
}

func (r *record) count(before, now *reading, restarted bool) {
	r.counted += now.answered - before.answered
	r.accepted[1] = max(r.accepted[1], now.accepted)
	for c, total := range now.counters {
		fromZero := restarted
		if c.metric == stage.ProcessorMetric || c.metric == stage.NetworkMetric {
			fromZero = now.machine != before.machine
		}
		if r.grown[c] += total; !fromZero {
			r.grown[c] -= before.counters[c]
		}
	}
}

func (r *record) addBlocks(now *reading) {
	read, doubt := now.asked/clockSpan, (now.answered-now.asked)/2
	if best, known := r.offsets[read]; !known || doubt < best.doubt {
		r.offsets[read] = offset{now.clock - (now.asked + doubt).Seconds(), doubt}
	}
	for b, unix := range now.blocks {
		if _, known := r.blocks[b]; !known { // a node that restarts has some again
			r.blocks[b] = arrival{unix, read}
		}
	}
}

// when returns an arrival's time since the run began, and how wrong that may be.
func (r *record) when(a arrival) (at, doubt time.Duration) {
	o := r.offsets[a.read]
	return time.Duration((a.unix - o.unix) * float64(time.Second)), o.doubt
}

// rate returns how much a counter grew each second.
func (r *record) rate(metric, first, second string) float64 {
	if r.counted == 0 {
		return 0
	}
	return max(0, r.grown[counter{metric, first, second}]) / r.counted.Seconds()
}

func (r *record) wasOut(during span) bool {
	return slices.ContainsFunc(r.outages, func(out span) bool { return out.from < during.to && during.from < out.to })
}
