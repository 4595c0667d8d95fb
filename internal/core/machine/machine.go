// Package machine runs the exchange's rules one RV64IM instruction at a time,
// so that the base ledger can settle a dispute by running a single step.
//
// A batch is a trace of 2^42 steps. Position p is step p mod 2^24 of frame
// p / 2^24, and names the state before that step. Every frame goes the same way:
//
//	step           state before it                   its hash
//	0              nothing but the state root        the root itself
//	1 .. n         running: pc, registers, RAM       H(tag ‖ all of it)
//	n+1 .. 2^24-1  halted, with the frame's result   H(tag ‖ result)
//
// Step 0 boots a fresh machine, step n halts it, a halted machine steps to
// itself, and the last step leaves only the result, which is the next frame's
// state root. So a verifier knows the hash at every frame boundary from native
// replay, and emulates only the frame in dispute. A frame that traps or is
// still running at its last step is void: its result is the root that it
// started from. A frame past the batch's end boots straight to halted.
//
// One interpreter does three jobs, over three kinds of world. Running, it has
// a witness of the state. Proving, it has the same and writes down whatever
// the step reads. Checking, it has only what was written down, and verifies
// each piece against the hashes in the machine's state. A proof thus holds
// exactly what its step reads, in the order read, and has one valid encoding.
package machine

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
)

// The shape of a batch's trace.
const (
	StepBits   = 24
	FrameSteps = 1 << StepBits
	MaxFrames  = 1 << 18
	BatchSteps = MaxFrames * FrameSteps

	lastStep = FrameSteps - 1
)

// Split returns the frame that a position is in, and its step in that frame.
func Split(position uint64) (index, step uint32) {
	return uint32(position >> StepBits), uint32(position & lastStep)
}

// Position is the inverse of [Split]. Step [FrameSteps] is the next frame's step 0.
func Position(index, step uint32) uint64 { return uint64(index)<<StepBits + uint64(step) }

// Batch is what the ledger knows of a sealed batch.
type Batch struct {
	Chain  frame.ChainID
	Frames merkle.Hash // the root of the list tree over the frames' leaves
	Count  uint32
}

// world is everything outside the processor. Its methods cannot fail: a world
// that lacks an answer gives zeros, and reports that in err.
type world interface {
	root() merkle.Hash
	cell(i state.Index) state.Cell
	setCell(i state.Index, value *state.Cell)
	frameInfo() abi.FrameInfo
	framePage(n int) []byte // nil if the frame has no such page
	err() error
}

// phase is the first byte of a machine's encoding, and so of a proof.
type phase uint8

const (
	atBoundary phase = iota + 1
	running
	halted
)

const (
	registers = 32
	// discard is a register that nothing reads.
	discard = registers
)

// core is what a machine's hash covers, apart from the roots of RAM and of the state.
type core struct {
	phase phase
	pc    uint64
	x     [256]uint64 // longer than registers, so that any byte is an index
	label uint32
	// result is the frame's result if it ended now: the root that it started
	// from, until the guest halts.
	result merkle.Hash
}

type machine struct {
	core
	image   *Image
	world   world
	ram     *memory
	pastEnd bool   // the batch has no such frame
	step    uint32 // steps taken in this frame

	// These are for whoever runs the machine. No step depends on them.
	end    End
	onCall func(abi.Call) // sees each host call before it is made
}

// advance runs until m has taken the given number of steps, or its world fails.
func (m *machine) advance(to uint32) {
	for m.step < to && m.world.err() == nil {
		switch {
		case m.step == 0:
			m.boot()
		case m.step == lastStep:
			if m.phase == running {
				m.end = End{Steps: lastStep, Void: "ran out of steps"}
			}
			m.phase, m.step = atBoundary, FrameSteps
		case m.phase == halted:
			m.step = min(to, lastStep)
		default:
			m.execute(min(to, lastStep))
		}
	}
}

func (m *machine) boot() {
	m.step = 1
	if m.pastEnd {
		m.phase, m.end = halted, End{Steps: 1}
		return
	}
	if m.ram == nil {
		m.ram = new(memory)
	}
	m.phase, m.pc, *m.ram = running, abi.CodeBase, *zeroMemory()
}

// halt ends the frame with the state as it stands.
func (m *machine) halt() {
	m.phase, m.result, m.end = halted, m.world.root(), End{Steps: m.step}
}

// trap ends the frame and discards all that it did.
func (m *machine) trap(reason string) {
	m.phase, m.end = halted, End{Steps: m.step, Void: reason}
}

// hashTag makes the preimage of a mid-frame hash 51 or 375 bytes long. A state
// root's is always 64, so neither can pass as the other.
const hashTag = "quayside/machine/1"

func (m *machine) hash() merkle.Hash {
	if m.phase == atBoundary {
		return m.result
	}
	return hashOf(m.appendTo(nil))
}

func hashOf(encoding []byte) merkle.Hash {
	return sha256.Sum256(append([]byte(hashTag), encoding...))
}

// appendTo appends the machine's encoding, with which every proof starts.
func (m *machine) appendTo(dst []byte) []byte {
	dst = append(dst, byte(m.phase))
	if m.phase == atBoundary {
		return dst // the checker has the root already: it is the hash
	}
	dst = append(dst, m.result[:]...)
	if m.phase == halted {
		return dst
	}
	dst = binary.LittleEndian.AppendUint64(dst, m.pc)
	dst = binary.LittleEndian.AppendUint32(dst, m.label)
	for _, value := range m.x[1:registers] {
		dst = binary.LittleEndian.AppendUint64(dst, value)
	}
	return appendHashes(dst, m.ram.root(), m.world.root())
}

// decode is the inverse of [machine.appendTo].
func decode(r *reader) (c core, ramRoot, stateRoot merkle.Hash) {
	c.phase = phase(r.byte())
	if c.phase == atBoundary {
		return c, ramRoot, stateRoot
	}
	c.result = r.hash()
	if c.phase == halted {
		return c, ramRoot, stateRoot
	}
	if c.phase != running {
		r.fail("it starts with the unknown phase %d", c.phase)
	}
	c.pc, c.label = r.uint64(), r.uint32()
	for i := 1; i < registers; i++ {
		c.x[i] = r.uint64()
	}
	return c, r.hash(), r.hash()
}

func appendHashes(dst []byte, hashes ...merkle.Hash) []byte {
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}
