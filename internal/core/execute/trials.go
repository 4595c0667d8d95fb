package execute

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// Once trials have put off one in mostUnfunded of a few frames' transactions, the next aloneFrames are tried on one core, which keeps more in turns.
	mostUnfunded, aloneFrames = 8, 256
	// splicedFrames are recorded at a time.
	splicedFrames = 4
)

// triesNext reports whether the next frames are for [turns.try].
func (t *turns[H]) triesNext(frames int) bool {
	rested := t.resting == 0
	t.resting = max(0, t.resting-frames)
	return rested
}

// try is [Executor.TryTurns] for up to stageFrames of a plan, from the first on. It returns how many it ran.
func (t *turns[H]) try(plan Plan, first int, at *frame.Placed, unpacked []decoded.Frame, recorder *events.Recorder) (ran int) {
	stage := plan.Frames[first:min(first+stageFrames, len(plan.Frames))]
	for len(t.trials) < len(stage) {
		t.trials = append(t.trials, t.newTrial())
	}
	t.each(len(stage), func(h H, i int) {
		unpacked[i].DecodeTxs(stage[i])
		t.trials[i].Plan(h, &unpacked[i], stage[i], at, plan.Unposted)
	})
	t.chooseServers(len(stage), func(i int) []rules.Desk { return t.trials[i].Desks() })
	defer t.crew.rest()
	defer t.cut()
	var orders [splicedFrames][]int
	var turns [splicedFrames]int
	for ran < len(stage) && t.resting == 0 {
		trials, txs, unfunded := t.trials[ran:min(ran+splicedFrames, len(stage))], 0, 0
		t.recordAs(recorder)
		for i, trial := range trials {
			orders[i], turns[i] = t.tryFrame(trial, &t.splices[i], plan.Unposted, orders[i][:0])
			txs, unfunded = txs+len(orders[i]), unfunded+trial.Unfunded()
		}
		t.splice(t.splices[:len(trials)], recorder)
		for i := range trials {
			plan.Tried(first+ran+i, orders[i], turns[i])
		}
		ran += len(trials)
		if unfunded*mostUnfunded > txs {
			t.resting = aloneFrames
		}
	}
	return ran
}

func (t *turns[H]) tryFrame(trial trial[H], splice *events.Splice, unposted *rules.Unposted, order []int) (_ []int, turn int) {
	t.each(len(t.lanes), trial.Draw)
	order, turn = trial.Choose(order)
	t.serve(trial.Desks(), splice, trial.Serve)
	t.close(trial)
	t.runAlone(splice, turn, func(h H) { trial.Finish(h, order[turn:]) })
	for i := 0; unposted != nil && i < len(t.records); i++ { // the next frame's draws can already reach them
		unposted.Add(t.records[i].Credits)
		t.records[i].Credits = t.records[i].Credits[:0]
	}
	return order, turn
}
