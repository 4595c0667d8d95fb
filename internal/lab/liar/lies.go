package liar

import (
	"fmt"
	"math/rand/v2"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
)

// Lie is what a liar gets wrong.
type Lie string

// Lies about money. Each root is that of a real state, in which someone gains.
// All the stakes tell the same one.
const (
	InventedWithdrawal Lie = "invented-withdrawal" // half of an escrow, to the liar, who tries to have it paid
	MovedCent          Lie = "moved-cent"          // one unit from one account to another
	WrongFill          Lie = "wrong-fill"          // a fill goes to an order that was behind in the queue
	ForgedSignature    Lie = "forged-signature"    // a transfer with a bad signature is applied; the liar posts one through the inbox
)

// Lies at a place in the trace. Each stake has a root of its own.
const (
	WrongFirstStep Lie = "first-step"
	WrongLastStep  Lie = "last-step"      // of all 2^42
	WrongHalt      Lie = "halt"           // a frame's last real step
	InPadding      Lie = "padding"        // the step after it
	InHostCall     Lie = "host-call"      // any of the heaviest frame
	InHeaviest     Lie = "heaviest-frame" // anywhere in the frame that declares the most work
	Scattered      Lie = "scattered"      // each stake in a different frame, while there are frames
	Mixed          Lie = "mixed"          // half scattered, and half the others of this group
)

// Lies lists every lie.
func Lies() []Lie {
	return []Lie{
		InventedWithdrawal, MovedCent, WrongFill, ForgedSignature,
		WrongFirstStep, WrongLastStep, WrongHalt, InPadding, InHostCall, InHeaviest, Scattered, Mixed,
	}
}

// places knows the spots in one batch's trace that a lie can aim at.
type places struct {
	batch    *batch
	steps    uint64
	heaviest uint32 // the frame
	end      machine.End
	calls    []machine.HostCall
}

func (w *world) placesIn(b *batch) (*places, error) {
	p := &places{batch: b, steps: w.ledger.Game().Params().Steps()}
	for i := range b.frames {
		if p.work(uint32(i)) > p.work(p.heaviest) {
			p.heaviest = uint32(i)
		}
	}
	run, err := w.trace.Run(b.number, p.heaviest)
	if err != nil {
		return nil, err
	}
	if p.end, err = run.Result(); err != nil {
		return nil, err
	}
	p.calls, err = run.Calls()
	return p, err
}

func (p *places) work(index uint32) uint64 {
	_, work := frame.Cost(p.batch.frames[index].Kind, p.batch.frames[index].Bytes)
	return uint64(work)
}

func position(index, step uint32) uint64 { return uint64(index)*machine.FrameSteps + uint64(step) }

// choose returns where the batch's nth liar, of count, goes wrong.
func (p *places) choose(lie Lie, nth, count int, r *rand.Rand) (at uint64, story string) {
	if lie == Mixed {
		others := []Lie{WrongFirstStep, WrongLastStep, WrongHalt, InPadding, InHostCall, InHeaviest}
		lie = Scattered
		if r.IntN(2) == 0 {
			lie = others[r.IntN(len(others))]
		}
	}
	switch lie {
	case WrongFirstStep:
		return 0, "the batch's first step has a wrong result"
	case WrongLastStep:
		return p.steps - 1, "every step is right but the very last"
	case WrongHalt:
		return position(p.heaviest, p.end.Steps-1), fmt.Sprintf("frame %d halts with a wrong root", p.heaviest)
	case InPadding:
		return position(p.heaviest, p.end.Steps), fmt.Sprintf("frame %d changes after it has halted", p.heaviest)
	case InHostCall:
		return position(p.heaviest, p.calls[r.IntN(len(p.calls))].Step), fmt.Sprintf("a host call in frame %d has a wrong result", p.heaviest)
	case InHeaviest:
		return position(p.heaviest, r.Uint32N(p.end.Steps)), fmt.Sprintf("a step of frame %d, the heaviest, has a wrong result", p.heaviest)
	default:
		// A frame's length is not known without running it, so it is scaled from the heaviest's.
		index := uint32(nth * len(p.batch.frames) / count)
		steps := 1 + uint64(p.end.Steps)*p.work(index)/max(p.work(p.heaviest), 1)
		return position(index, uint32(r.Uint64N(steps))), fmt.Sprintf("a step of frame %d has a wrong result", index)
	}
}
