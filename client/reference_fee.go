package client

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// Others can raise the fee for a reference while a payment is on its way. So one that names no highest fee is signed for
// the fee that its client has last read. If it meets a higher one it answers "state_full", and the client reads again.
type referenceFee struct {
	units   atomic.Uint64
	current atomic.Bool
}

func (f *referenceFee) learn(units uint64) {
	f.units.Store(units)
	f.current.Store(true)
}

func (f *referenceFee) doubtAfter(tx *api.Transaction) {
	if slices.ContainsFunc(tx.Operations, func(op *api.Operation) bool { return op.Reference != "" && op.Outcome == "state_full" }) {
		f.current.Store(false)
	}
}

func isUncapped(op Op) bool { return usesReference(op) && !op.Capped }

// usesReference is false for a release or a return, which only names one.
func usesReference(op Op) bool {
	return op.HasReference() && (op.Kind == frame.Transfer || op.Kind == frame.Earmark)
}

func capAll(ops []Op, fee uint64) []Op {
	if !slices.ContainsFunc(ops, isUncapped) {
		return ops
	}
	ops = slices.Clone(ops)
	for i, op := range ops {
		if isUncapped(op) && op.Kind == frame.Earmark {
			ops[i] = CapFee(op, earmarkPlaces*fee)
		} else if isUncapped(op) {
			ops[i] = CapFee(op, fee)
		}
	}
	return ops
}

// learnFee reads the fee if the operations need it. A payment does not depend on the verifiers, so without them the last fee stands.
func (s *Signer) learnFee(ctx context.Context, ops []Op) {
	if s.toldEdition >= frame.CapsEdition && !s.client.referenceFee.current.Load() && slices.ContainsFunc(ops, isUncapped) {
		_ = s.client.Briefly(ctx, func(ctx context.Context) error {
			_, err := s.client.References(ctx, 0, nil)
			return err
		})
	}
}

// capped returns the operations to sign next. The caller holds the lock.
func (s *Signer) capped(ops []Op) []Op {
	if s.toldEdition < frame.CapsEdition {
		return ops
	}
	if s.next >= s.foretold {
		s.fee = s.client.referenceFee.units.Load()
	}
	return capAll(ops, s.fee)
}
