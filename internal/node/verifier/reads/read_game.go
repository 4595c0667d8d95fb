package reads

import (
	"context"
	"errors"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

// A batch is told from the chronicle until history has it, and from history after that.

// ListBatches implements the API.
func (s *Service) ListBatches(ctx context.Context, r *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	limit, err := limitOf(r.Limit, 100, 1000)
	if err == nil {
		err = s.awaitLedger(ctx, r.AtLeast)
	}
	if err != nil {
		return nil, err
	}
	out := new(api.ListBatchesResponse)
	judge, _, view := s.Judge() // first, since history then has every batch that this view has dropped
	return out, s.withHistory(ctx, nil, func(recorded history.View) (err error) {
		if r.From != 0 && !r.Disputed && !r.Partial { // a hole then shows, and is refused
			recorded = recorded.WithGaps()
		}
		if r.Periods && !r.Disputed && view.Params.IsLong() {
			return s.tellPeriods(out, recorded, judge, view, r, limit)
		}
		first, last := window(r.From, limit, view.Sealed)
		stored := limit
		if r.Disputed { // they may be anywhere
			first, last = max(r.From, 1), view.Sealed
			if r.From != 0 {
				stored = math.MaxInt
			}
		}
		if out.Batches, err = recorded.Batches(first, min(last, view.Floor), r.Disputed, stored); err != nil {
			return err
		}
		for _, b := range out.Batches {
			s.Retract(b)
		}
		if first <= min(last, view.Floor) {
			lacking, err := s.lacksBatches(recorded, first, r.Disputed)
			if err != nil {
				return err
			}
			out.Partial = lacking || !r.Disputed && uint64(len(out.Batches)) <= min(last, view.Floor)-first
		}
		out.Batches = append(out.Batches, undecidedBatches(view, judge, first, last, r.Disputed)...)
		if extra := len(out.Batches) - limit; extra > 0 && r.From == 0 {
			out.Batches = out.Batches[extra:]
		} else if extra > 0 {
			out.Batches = out.Batches[:limit]
		}
		out.FinalBatch = view.Final.Batch
		out.Position, out.Freshness = s.stamp(view.Position)
		out.Partial = out.Partial && (r.From != 0 || len(out.Batches) < limit)
		return allowPartial(out.Partial, r.Partial || r.From == 0 && !r.Disputed) // the latest show by their numbers where they start
	})
}

// undecidedBatches lists those of a run that the chronicle has.
func undecidedBatches(v *replica.LedgerView, judge disputelog.Judge, first, last uint64, disputed bool) (list []*api.Batch) {
	for number := max(first, v.Floor+1); number <= last; number++ {
		period := v.Outline(number)
		if disputed {
			number = period.Number
		}
		if b := judge.BatchIn(period, number, history.ListedRoots); b.InvalidRoots > 0 || !disputed {
			list = append(list, b)
		}
	}
	return list
}

// lacksBatches reports whether history lacks the first batch of a list. A list of disputed batches cannot show
// a hole by its length, so that also needs the batch that the node started from.
func (s *Service) lacksBatches(recorded history.View, first uint64, disputed bool) (bool, error) {
	needed := []uint64{first}
	if batch := s.trusted.Load(); disputed && batch > first {
		needed = append(needed, batch)
	}
	for _, batch := range needed {
		if found, err := recorded.Batches(batch, batch, false, 1); len(found) == 0 {
			return true, err
		}
	}
	return false, nil
}

// GetDispute implements the API.
func (s *Service) GetDispute(ctx context.Context, r *api.GetDisputeRequest) (out *api.GetDisputeResponse, _ error) {
	limit, err := limitOf(r.Limit, 256, disputelog.MaxListed)
	if err == nil {
		err = s.awaitLedger(ctx, r.AtLeast)
	}
	if err == nil {
		out, err = s.dispute(ctx, r.Batch, r.Stake)
	}
	if err != nil {
		return nil, err
	}
	if r.Stake != nil {
		out.Duels = slices.DeleteFunc(out.Duels, func(d *api.Duel) bool { return d.Higher != *r.Stake && d.Lower != *r.Stake })
	}
	out.Rivals, out.Duels = out.Rivals[:min(limit, len(out.Rivals))], out.Duels[:min(limit, len(out.Duels))]
	return out, nil
}

func (s *Service) dispute(ctx context.Context, batch uint64, stake *uint64) (out *api.GetDisputeResponse, err error) {
	var view *replica.LedgerView
	err = s.heavy(ctx, func() error {
		story, judge, seen := s.Story(batch)
		if view = seen; story != nil && stake != nil {
			out = judge.DisputeOf(story, game.StakeID(*stake))
		} else if story != nil {
			out = judge.Dispute(story)
		}
		return nil
	})
	switch {
	case err != nil || out != nil:
	case view.Sealed == 0:
		err = s.notFound(view.Height, "there is no batch %d: as of block %d, none is sealed", batch, view.Height)
	case batch == 0 || batch > view.Sealed:
		err = s.notFound(view.Height, "there is no batch %d: as of block %d, batches 1 to %d are sealed", batch, view.Height, view.Sealed)
	case batch > view.Final.Batch:
		err = connect.NewError(connect.CodeOutOfRange, follow.ErrEarly)
	default:
		out, err = s.storedDispute(ctx, batch)
	}
	if err != nil {
		return nil, err
	}
	s.Retract(out.Batch)
	out.Position, out.Freshness = s.stamp(view.Position)
	return out, nil
}

// storedDispute returns the story of a final batch's period.
func (s *Service) storedDispute(ctx context.Context, batch uint64) (out *api.GetDisputeResponse, _ error) {
	err := s.withHistory(ctx, nil, func(recorded history.View) (err error) {
		recorded = recorded.WithGaps()
		out, err = recorded.Dispute(batch)
		last := out.GetBatch().GetPeriodLast()
		if last > batch {
			out, err = recorded.Dispute(last)
		}
		if errors.Is(err, history.ErrNotFound) {
			return history.ErrDropped
		}
		return err
	})
	return out, err
}
