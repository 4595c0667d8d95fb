//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Scratch is a decoded frame, and how far it has been fetched for.
type Scratch struct {
	turnScratch
	*decoded.Frame
	scout *Host
	lookahead
	current uint32 // the operation that was last read
}

func (s *Scratch) transactions(frame.Kind, []byte) (entries []frame.Entry, edition uint32, wellFormed bool) {
	return s.Entries, s.Edition, s.WellFormed
}

func (s *Scratch) operations(tx int, _ []byte) opReader {
	r := s.unscouted(tx, nil)
	r.scouts = true
	return r
}

func (s *Scratch) unscouted(tx int, _ []byte) opReader {
	return opReader{frame: s, next: s.FirstOps[tx], end: s.FirstOps[tx] + uint32(s.Entries[tx].Ops)}
}

// opReader walks the operations of one transaction.
type opReader struct {
	frame     *Scratch
	next, end uint32
	scouts    bool
}

// Next is [frame.OpReader.Next], but leaves junk in the fields that the operation lacks.
func (r *opReader) Next(op *frame.Op) bool {
	if r.next == r.end {
		return false
	}
	s := r.frame
	if r.next >= s.scouted && r.scouts {
		s.scout.scoutWindow(s, r.next)
	}
	s.OpAt(r.next, op)
	s.current = r.next
	r.next++
	return true
}

// hashStep is [frame.OpReader.StepHash], which the decoder has worked out.
func hashStep(ops *opReader, hash *[32]byte) { *hash = ops.frame.StepHash(ops.next) }
