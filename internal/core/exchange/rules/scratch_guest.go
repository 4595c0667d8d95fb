//go:build guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/hostcall"
)

// Scratch is memory for [Execute], too large for the guest's stack. Every part
// is written before it is read, so it can be used again without clearing.
type Scratch struct {
	Turn    frame.Turn
	entries [frame.MaxSignatures]frame.Entry
	turnScratch
}

type opReader = frame.OpReader

// hashStep is [frame.OpReader.StepHash].
func hashStep(ops *opReader, hash *[32]byte) {
	var hasher hostcall.Hasher
	var sum [64]byte
	hasher.Write(ops.Step())
	hasher.Sum(&sum)
	copy(hash[:], sum[:])
}

// transactions returns those of a signed frame, and the first edition that can read them all.
func (s *Scratch) transactions(kind frame.Kind, data []byte) (entries []frame.Entry, edition uint32, wellFormed bool) {
	reader := frame.NewReader(kind, data)
	count := 0
	for count < len(s.entries) && reader.Next(&s.entries[count]) {
		count++
	}
	if !reader.Done() {
		return nil, 0, false
	}
	reader.ReadExtras(s.entries[:count])
	s.Turn = reader.Turn()
	return s.entries[:count], reader.Edition(), true
}

func (s *Scratch) operations(tx int, data []byte) opReader { return s.entries[tx].OpReader(data) }
func (s *Scratch) unscouted(tx int, data []byte) opReader  { return s.operations(tx, data) }
