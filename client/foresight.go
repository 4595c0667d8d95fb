package client

import (
	"context"
	"errors"

	"github.com/tidewell/quayside/api"
)

// ErrUnforeseen means that a transaction is accepted, and its receipt gave no outcomes. [Sent.Outcome] has them once it is posted.
var ErrUnforeseen = errors.New("the sequencers gave no outcomes with the receipt")

// Foresight is what a transaction did when the sequencers accepted it. It is the operator's word.
// Posting changes it only after an outage, which resets the provisional feed.
type Foresight struct {
	Outcomes []string // one for each operation, such as "ok"
	Fills    []*api.ProvisionalFill
	asOf     uint64
	log      uint64
}

// WithdrawnBy reports whether a reset, from any sequencer's provisional feed, means that the transaction may have had other outcomes.
func (f *Foresight) WithdrawnBy(reset *api.ProvisionalReset) bool {
	return reset != nil && (reset.Height > f.asOf || reset.LogId != f.log)
}

// Foreseen waits as [Sent.Accepted] does, and returns the outcomes and fills that came with the receipt. It fails with [ErrUnforeseen]
// before edition 4 of the rules, while the sequencers are unsure of the ledger, and if the only answer came long after it was posted.
func (s *Sent) Foreseen(ctx context.Context) (*Foresight, error) {
	if err := s.Accepted(ctx); err != nil {
		return nil, err
	}
	if s.foresight.Outcomes == nil {
		return nil, ErrUnforeseen
	}
	return &s.foresight, nil
}

// foresee keeps a receipt's outcomes, unless a caller can have been answered, or they are those of a transaction that took its place.
func (f *flight) foresee(receipt *api.Receipt, log uint64) {
	if !f.accepted && !f.settled && !f.sent.withdrawn {
		f.sent.foresight = Foresight{receipt.Outcomes, receipt.Fills, receipt.AsOf, log}
	}
}
