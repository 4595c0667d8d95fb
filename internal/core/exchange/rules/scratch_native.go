//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Scratch is a decoded frame, and how far it has been fetched for.
type Scratch struct {
	*decoded.Frame
	scout   *Host // it fetches for the operations from scouted on, when they are reached
	scouted uint32
}

func (s *Scratch) transactions(frame.Kind, []byte) (entries []frame.Entry, edition uint32, wellFormed bool) {
	return s.Entries, s.Edition, s.WellFormed
}

func (s *Scratch) operations(tx int, _ []byte) opReader {
	return opReader{s, s.FirstOps[tx], s.FirstOps[tx] + uint32(s.Entries[tx].Ops)}
}

// opReader walks the operations of one transaction.
type opReader struct {
	frame     *Scratch
	next, end uint32
}

// Next is [frame.OpReader.Next], but leaves junk in the fields that the operation lacks.
func (r *opReader) Next(op *frame.Op) bool {
	if r.next == r.end {
		return false
	}
	s := r.frame
	if r.next >= s.scouted {
		s.scouted = min(r.next+scoutOps, s.Ops())
		s.scout.scoutRange(s, r.next, s.scouted)
	}
	s.OpAt(r.next, op)
	r.next++
	return true
}
