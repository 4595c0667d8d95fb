package execute

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// turns runs sequenced frames of one block, with a host and a lane for each worker. See [rules.Split].
type turns[H ruler] struct {
	edition[H]
	crew    *crew
	bases   []*host.Base
	lanes   []*state.Writer
	records []paddedRecorder
	step    uint64
	shared  bool // a turn has run since the last cut

	splits  [stageFrames]split[H]
	planned [stageFrames]bool
	splices [stageFrames]events.Splice
	servers [rules.Groups]int // the worker that each group prefers
	tasks   [MaxCores][]int
}

type paddedRecorder struct {
	events.Recorder
	_ [64]byte
}

func newTurns[H ruler](c *crew, lanes []*state.Writer, bases []*host.Base, e edition[H]) *turns[H] {
	t := &turns[H]{edition: e, crew: c, bases: bases, lanes: lanes, records: make([]paddedRecorder, len(lanes))}
	for i := range t.splits {
		t.splits[i] = e.newSplit()
	}
	return t
}

// run applies up to stageFrames, and appends their change to pieces: one for all, or if apart one for each.
func (t *turns[H]) run(pieces []*state.Wave, frames []frame.Placed, authentic []bool, unpacked []decoded.Frame, recorder *events.Recorder, apart bool) []*state.Wave {
	t.recordAs(recorder)
	frames = slices.Clone(frames)
	if frames[0].First {
		t.alone().NewBlock()
		frames[0].First = false
	}
	t.each(len(frames), func(h H, i int) {
		unpacked[i].Decode(&frames[i], authentic[i])
		t.planned[i] = t.splits[i].Plan(h, &unpacked[i], &frames[i], authentic[i])
	})
	t.chooseServers(len(frames), func(i int) []rules.Desk {
		if !t.planned[i] {
			return nil
		}
		return t.splits[i].Desks()
	})
	for i := range frames {
		t.splices[i].Parts = t.splices[i].Parts[:0]
		if t.planned[i] {
			t.runTurn(t.splits[i], &t.splices[i])
			t.runAlone(&t.splices[i], unpacked[i].Turn.Txs, t.splits[i].Finish)
		} else {
			t.runAlone(&t.splices[i], 0, func(h H) { h.Apply(&unpacked[i], &frames[i], authentic[i]) })
		}
		if apart || i == len(frames)-1 {
			pieces = append(pieces, t.cut())
		}
	}
	if recorder != nil {
		t.splice(t.splices[:len(frames)], recorder)
	}
	t.crew.rest()
	return pieces
}

// recordAs gives each worker an empty record of the same kind, or none.
func (t *turns[H]) recordAs(recorder *events.Recorder) {
	for worker, h := range t.bases {
		h.Recorder = nil
		if recorder != nil {
			h.Recorder = &t.records[worker].Recorder
			h.Recorder.NoEvents = recorder.NoEvents
			h.Recorder.Reset()
		}
	}
}

func (t *turns[H]) cut() *state.Wave {
	waves := make([]*state.Wave, len(t.lanes))
	if t.shared {
		t.crew.share(t.deal(len(waves)), func(_, lane int) { waves[lane] = t.lanes[lane].Cut() })
	} else {
		for lane := range waves {
			waves[lane] = t.lanes[lane].Cut()
		}
	}
	t.shared = false
	return state.Join(waves)
}

func (t *turns[H]) runTurn(s split[H], splice *events.Splice) {
	t.shared = true
	t.each(len(t.lanes), s.Draw)
	t.serve(s.Desks(), splice, s.Serve)
	t.close(s)
}

func (t *turns[H]) close(s steps[H]) {
	t.each(len(t.lanes), s.Close)
	if s.Name(t.alone()) {
		t.each(len(t.lanes), s.Lodge)
	}
}

func (t *turns[H]) serve(desks []rules.Desk, splice *events.Splice, serve func(h H, desk int) (places []uint8)) {
	splice.Parts = slices.Grow(splice.Parts[:0], len(desks))[:len(desks)]
	t.step++
	t.crew.share(t.queues(len(desks), func(desk int) int { return t.serverOf(desks[desk].Number) }), func(worker, desk int) {
		h, first := t.hostOf(worker), len(t.records[worker].Txs)
		splice.Parts[desk] = events.Part{From: t.bases[worker].Recorder, FirstTx: first, Places: serve(h, desk)}
	})
}

// runAlone is given what runs a frame from one of its transactions to its end.
func (t *turns[H]) runAlone(splice *events.Splice, first int, run func(H)) {
	h, r := t.alone(), t.bases[0].Recorder
	if r == nil {
		run(h)
		return
	}
	before := len(r.Txs)
	run(h)
	splice.Verdict = r.Frames[len(r.Frames)-1].Verdict
	splice.Parts = append(splice.Parts, events.Part{From: r, FirstTx: before, Places: rules.Places(first, first+len(r.Txs)-before)})
}

// splice appends what the workers have recorded, in the frames' order.
func (t *turns[H]) splice(splices []events.Splice, recorder *events.Recorder) {
	t.each(len(t.lanes), func(_ H, worker int) { t.fillBalances(worker) })
	t.each(len(splices), func(_ H, i int) { splices[i].Measure() })
	for i := range splices {
		splices[i].Reserve(recorder)
	}
	t.each(len(splices), func(_ H, i int) { splices[i].Fill(recorder) })
	alone := &t.records[0]
	recorder.Withdrawals, recorder.Keys = append(recorder.Withdrawals, alone.Withdrawals...), append(recorder.Keys, alone.Keys...)
}

// chooseServers gives each group, the busiest first, to the worker that has least.
func (t *turns[H]) chooseServers(frames int, desksOf func(frame int) []rules.Desk) {
	var work [rules.Groups]int
	var groups []int
	for i := range frames {
		for _, d := range desksOf(i) {
			if d.Number < rules.Groups {
				if work[d.Number] == 0 {
					groups = append(groups, d.Number)
				}
				work[d.Number] += int(d.Work)
			}
		}
	}
	slices.SortFunc(groups, func(a, b int) int { return cmp.Compare(work[b], work[a]) })
	loads := make([]int, len(t.lanes))
	for _, group := range groups {
		t.servers[group] = slices.Index(loads, slices.Min(loads))
		loads[t.servers[group]] += work[group]
	}
}

func (t *turns[H]) serverOf(desk int) int {
	if desk < rules.Groups {
		return t.servers[desk]
	}
	return desk - rules.Groups
}

// alone begins a step that is the caller's only.
func (t *turns[H]) alone() H {
	t.step++
	return t.hostOf(0)
}

func (t *turns[H]) hostOf(worker int) H {
	t.lanes[worker].Step(t.step)
	return t.hosts[worker]
}

// each runs a step of so many tasks.
func (t *turns[H]) each(tasks int, run func(h H, task int)) {
	t.step++
	t.crew.share(t.deal(tasks), func(worker, task int) { run(t.hostOf(worker), task) })
}

func (t *turns[H]) deal(tasks int) []queue {
	return t.queues(tasks, func(task int) int { return task % len(t.lanes) })
}

func (t *turns[H]) queues(tasks int, workerOf func(task int) int) []queue {
	queues := make([]queue, len(t.lanes))
	for worker := range queues {
		t.tasks[worker] = t.tasks[worker][:0]
	}
	for task := range tasks {
		worker := workerOf(task)
		t.tasks[worker] = append(t.tasks[worker], task)
		queues[worker].tasks = t.tasks[worker]
	}
	return queues
}
