package main

import (
	"maps"
	"slices"
	"strings"

	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The floating-point field is written a column at a time, and each column is a
// chain of slow instructions. A processor sees too few at once to find the other
// chains. So this pass interleaves them, as far as sixteen registers allow.

const (
	lookAhead = 60 // how many steps one may move forward; from 30 to 120 measured alike
	perCycle  = 4  // vector instructions that a processor starts together
)

// step is an instruction, after any moves that only set up its operands.
type step struct {
	instructions  []*ir.Instruction
	reads, writes []reg.ID
	loads, stores []operand.Mem
	after         []*step // must stay behind these
	inputs        []*step // and waits for these
	done          int     // the cycle in which its result is ready
	placed        bool
}

func (s *step) last() *ir.Instruction { return s.instructions[len(s.instructions)-1] }

func (s *step) latency() int {
	switch op := s.last().Opcode; {
	case strings.HasPrefix(op, "VFM"):
		return 4
	case len(s.stores) > 0:
		return 8
	default:
		return 3
	}
}

func vectors(registers []reg.Register) (ids []reg.ID) {
	for _, r := range registers {
		if r.Kind() == reg.KindVector {
			ids = append(ids, r.ID())
		}
	}
	return ids
}

func variables(operands []operand.Op) (ms []operand.Mem) {
	for _, op := range operands {
		if m, ok := op.(operand.Mem); ok && m.Symbol.Name == "" {
			ms = append(ms, m)
		}
	}
	return ms
}

func share(a, b []reg.ID) bool {
	return slices.ContainsFunc(a, func(id reg.ID) bool { return slices.Contains(b, id) })
}

// overlap takes any two pointers to be equal. Those of a kernel are equal, or far apart.
func overlap(a, b []operand.Mem) bool {
	return slices.ContainsFunc(a, func(x operand.Mem) bool {
		return slices.ContainsFunc(b, func(y operand.Mem) bool { return x.Disp < y.Disp+32 && y.Disp < x.Disp+32 })
	})
}

func stepsOf(block []*ir.Instruction) (steps []*step) {
	s := new(step)
	for n, i := range block {
		s.instructions = append(s.instructions, i)
		s.reads, s.writes = append(s.reads, vectors(i.InputRegisters())...), append(s.writes, vectors(i.OutputRegisters())...)
		s.loads, s.stores = append(s.loads, variables(i.Inputs)...), append(s.stores, variables(i.Outputs)...)
		if strings.HasPrefix(i.Opcode, "VMOV") && n+1 < len(block) && share(vectors(i.OutputRegisters()), vectors(block[n+1].InputRegisters())) {
			continue
		}
		for _, earlier := range steps {
			if share(s.reads, earlier.writes) || overlap(s.loads, earlier.stores) {
				s.after, s.inputs = append(s.after, earlier), append(s.inputs, earlier)
			} else if share(s.writes, earlier.reads) || share(s.writes, earlier.writes) || overlap(s.stores, earlier.loads) || overlap(s.stores, earlier.stores) {
				s.after = append(s.after, earlier)
			}
		}
		steps, s = append(steps, s), new(step)
	}
	return steps
}

// pressure returns the most registers that are live at once, when the steps run
// in this order and those in live are needed afterwards. It leaves in live those needed before.
func pressure(steps []*step, live map[reg.ID]bool) (most int) {
	for _, s := range slices.Backward(steps) {
		for _, i := range slices.Backward(s.instructions) {
			for _, id := range vectors(i.OutputRegisters()) {
				live[id] = true
				most = max(most, len(live))
				delete(live, id)
			}
			for _, id := range vectors(i.InputRegisters()) {
				live[id] = true
			}
		}
	}
	return max(most, len(live))
}

// interleave reorders a block. In each slot it takes the first step whose inputs are
// ready soonest, among those that leave enough registers for the rest in their order.
func interleave(block []*ir.Instruction) (ordered []*ir.Instruction) {
	steps := stepsOf(block)
	for slot := 0; len(steps) > 0; slot++ {
		window := min(len(steps), lookAhead)
		live := map[reg.ID]bool{} // no kernel keeps a vector in a register beyond its arithmetic
		pressure(steps[window:], live)
		best, soonest := 0, 1<<30
		for n, s := range steps[:window] {
			start := slot / perCycle
			for _, input := range s.inputs {
				start = max(start, input.done)
			}
			if start >= soonest || slices.ContainsFunc(s.after, func(s *step) bool { return !s.placed }) {
				continue
			}
			if n == 0 || pressure(slices.Concat(steps[n:n+1], steps[:n], steps[n+1:window]), maps.Clone(live)) <= avx2.registers {
				best, soonest = n, start
			}
		}
		s := steps[best]
		s.placed, s.done = true, soonest+s.latency()
		slot = max(slot, soonest*perCycle)
		ordered, steps = append(ordered, s.instructions...), slices.Delete(steps, best, best+1)
	}
	return ordered
}

// schedule interleaves each run of vector instructions that does floating-point arithmetic.
func schedule(fn *ir.Function) error {
	isVector := func(n ir.Node) bool {
		i, ok := n.(*ir.Instruction)
		return ok && i.Opcode[0] == 'V' && i.Opcode != "VZEROUPPER"
	}
	for start := 0; start < len(fn.Nodes); start++ {
		var block []*ir.Instruction
		for n := start; isVector(fn.Nodes[n]); n++ {
			block = append(block, fn.Nodes[n].(*ir.Instruction))
		}
		if slices.ContainsFunc(block, func(i *ir.Instruction) bool { return strings.HasPrefix(i.Opcode, "VFM") }) {
			for n, i := range interleave(block) {
				fn.Nodes[start+n] = i
			}
		}
		start += len(block)
	}
	return nil
}
