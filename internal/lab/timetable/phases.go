package timetable

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// Phase is when the nodes of one role had taken each block that far, counted from when any node first had the block.
type Phase struct {
	Role   string      `json:"role"`
	Phase  stage.Phase `json:"phase"`
	Nodes  int         `json:"nodes"`
	Blocks int         `json:"blocks"`
	Half   Spread      `json:"half"`
	Most   Spread      `json:"ninety_percent"`
	Last   Spread      `json:"last"`
	// Usual is who was most often last, in UsualBlocks. Worst is who was in the worst block.
	Usual       Laggard `json:"usual_laggard"`
	UsualBlocks int     `json:"usual_laggard_blocks"`
	Worst       Laggard `json:"worst_laggard"`
}

// Spread is a time over all blocks.
type Spread struct {
	MedianMs float64 `json:"median_ms"`
	WorstMs  float64 `json:"worst_ms"`
}

// finish is when a node had finished with a block.
type finish struct {
	node *Usage
	at   time.Duration
}

func (t *Table) addPhases(duration time.Duration) {
	firsts := map[uint64]time.Duration{} // by height
	for _, u := range t.Nodes {
		for b, a := range u.record.blocks {
			at, doubt := u.record.when(a)
			if first, known := firsts[b.height]; !known || at < first {
				firsts[b.height] = at
			}
			t.ClockDoubtMs = max(t.ClockDoubtMs, millis(doubt))
		}
	}
	maps.DeleteFunc(firsts, func(_ uint64, first time.Duration) bool { return first < 0 || first > duration })
	for _, role := range []deploy.Role{deploy.Ledger, deploy.Sequencer, deploy.Verifier, deploy.Challenger} {
		for _, phase := range []stage.Phase{stage.Stored, stage.Fetched, stage.Executed, stage.Recorded} {
			if p, happened := t.phase(role, phase, firsts); happened {
				t.Phases = append(t.Phases, p)
			}
		}
	}
}

func (t *Table) phase(role deploy.Role, phase stage.Phase, firsts map[uint64]time.Duration) (_ Phase, happened bool) {
	var nodes []*Usage
	finishes := map[uint64][]finish{}
	for _, u := range t.Nodes {
		if heights := u.record.heights(phase); u.record.Role == role && len(heights) > 0 {
			nodes = append(nodes, u)
			for height := range firsts {
				finishes[height] = append(finishes[height], finish{u, u.record.finished(phase, heights, height)})
			}
		}
	}
	p := Phase{Role: roleName(role), Phase: phase, Nodes: len(nodes), Blocks: len(finishes)}
	var half, most, last []time.Duration
	var worst time.Duration
	lags := map[Laggard]int{}
	for _, height := range slices.Sorted(maps.Keys(finishes)) {
		first, all := firsts[height], finishes[height]
		slices.SortStableFunc(all, func(a, b finish) int { return cmp.Compare(a.at, b.at) })
		slowest := rank(all, 1)
		half, most, last = append(half, rank(all, 0.5).at-first), append(most, rank(all, 0.9).at-first), append(last, slowest.at-first)
		laggard := Laggard{slowest.node.Name, whyLast(slowest.node, nodes, phase, span{first, slowest.at})}
		if lags[laggard]++; lags[laggard] > p.UsualBlocks {
			p.Usual, p.UsualBlocks = laggard, lags[laggard]
		}
		if slowest.at-first >= worst {
			p.Worst, worst = laggard, slowest.at-first
		}
	}
	if len(finishes) > 0 {
		p.Half, p.Most, p.Last = spreadOf(half), spreadOf(most), spreadOf(last)
	}
	return p, len(finishes) > 0
}

// heights returns, in order, those that the node was seen to take through a phase.
func (r *record) heights(phase stage.Phase) (heights []uint64) {
	for b := range r.blocks {
		if b.phase == phase {
			heights = append(heights, b.height)
		}
	}
	slices.Sort(heights)
	return heights
}

// finished returns when a node had a block, given its heights. If it went past that unseen, as one does that catches up,
// this is when it had the next that was seen. If it never got there, this is when it was last asked.
func (r *record) finished(phase stage.Phase, heights []uint64, height uint64) time.Duration {
	next, _ := slices.BinarySearch(heights, height)
	if next == len(heights) {
		return r.seen
	}
	at, _ := r.when(r.blocks[block{phase, heights[next]}])
	return at
}

// rank returns the first of sorted that has at least that share at or before it.
func rank[T any](sorted []T, share float64) T {
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

func spreadOf(times []time.Duration) Spread {
	slices.Sort(times)
	return Spread{millis(rank(times, 0.5)), millis(rank(times, 1))}
}

func millis(d time.Duration) float64 { return math.Round(d.Seconds()*1e4) / 10 }
