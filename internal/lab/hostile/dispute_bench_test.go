package hostile

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/execute"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// BenchmarkDisputedFrame finds what a duel in one of an attack's frames can cost, and reports the most of each kind.
// An iteration is a block, of which it tries a few frames.
func BenchmarkDisputedFrame(b *testing.B) {
	const apart = 100 // frames
	eachAttack(b, func(b *testing.B, a arena) {
		x, most := execute.NewUnrecorded(a.store), map[string]float64{"ns/op": 0}
		for height := uint64(3); b.Loop(); height++ {
			a.draftBlock()
			for i, d := range a.drafts {
				placed := frame.Placed{First: i == 0, Height: height, Bytes: d.forge()}
				if i%apart == apart/2 && d.work > 0 && !d.forged {
					placed.Bytes = d.declare(a.Population.SignFrame(a.Chain, d.signers, d.bodies, d.work))
					for unit, cost := range duelCosts(b, a.store, placed) {
						most[unit] = max(most[unit], cost)
					}
				}
				x.Run([]frame.Placed{placed}, []bool{!d.forged}, nil)
			}
		}
		for unit, cost := range most {
			b.ReportMetric(cost, unit)
		}
	})
}

// duelCosts times a move that reads a frame's saved witness and splits the frame.
func duelCosts(b *testing.B, store *state.Store, placed frame.Placed) map[string]float64 {
	// A state of only those cells gives a witness of the same shape, and is quick to hash.
	cells, sparse := exchange.CellsUsed(new(state.Trial), store, placed), state.New()
	for _, i := range cells {
		sparse.Set(i, store.Get(i))
	}
	saved, steps := state.PlanWitness(cells)(sparse), make([]uint32, 64)
	for i := range steps {
		steps[i] = uint32((i + 1) * machine.FrameSteps / len(steps))
	}
	began := time.Now()
	witness, err := state.DecodePartial(saved)
	require.NoError(b, err)
	batch := machine.Batch{Frames: merkle.NewTree([]merkle.Hash{placed.Leaf()}).RootOver(1), Count: 1}
	run, err := machine.NewRun(machine.Frame{Batch: batch, Placed: placed, State: witness})
	require.NoError(b, err)
	_, err = run.Hashes(steps)
	require.NoError(b, err)
	took := time.Since(began)
	end, err := run.Result()
	require.NoError(b, err)
	require.Empty(b, end.Void)
	return map[string]float64{
		"cells": float64(len(cells)), "witness-MB": float64(len(saved)) / 1e6, "million-steps": float64(end.Steps) / 1e6, "move-ms": took.Seconds() * 1e3,
	}
}
