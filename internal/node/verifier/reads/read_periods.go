package reads

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

func (s *Service) tellPeriods(out *api.ListBatchesResponse, recorded history.View, judge disputelog.Judge, view *replica.LedgerView, r *api.ListBatchesRequest, limit int) (err error) {
	out.Position, out.Freshness = s.stamp(view.Position)
	out.Batches, out.Partial, err = s.listPeriods(recorded, judge, view, r.From, limit)
	out.FinalBatch = view.Final.Batch
	return cmp.Or(err, allowPartial(out.Partial, r.Partial || r.From == 0))
}

// listPeriods lists the last batch of up to limit periods: from that of a batch on, or with 0 the latest.
func (s *Service) listPeriods(recorded history.View, judge disputelog.Judge, view *replica.LedgerView, from uint64, limit int) (list []*api.Batch, partial bool, _ error) {
	number := from
	if from == 0 {
		number = view.Sealed
		defer func() { slices.Reverse(list) }()
	}
	for number >= 1 && number <= view.Sealed && len(list) < limit {
		last, err := s.lastOfPeriod(recorded, judge, view, number)
		switch {
		case err != nil || last == nil && from == 0:
			return list, true, err
		case last == nil:
			number, partial = view.Floor+1, true
		case from == 0:
			list, number = append(list, last), cmp.Or(last.PeriodFirst, last.Number)-1
		default:
			list, number = append(list, last), last.Number+1
		}
	}
	return list, partial, nil
}

// lastOfPeriod returns nil if history lacks it.
func (s *Service) lastOfPeriod(recorded history.View, judge disputelog.Judge, view *replica.LedgerView, number uint64) (*api.Batch, error) {
	if period := view.Outline(number); period != nil {
		return judge.Batch(period, history.ListedRoots), nil
	}
	found, err := recorded.Batches(number, number, false, 1)
	if len(found) == 0 {
		return nil, err
	} else if found[0].PeriodLast > number {
		return s.lastOfPeriod(recorded, judge, view, found[0].PeriodLast)
	}
	s.Retract(found[0])
	return found[0], nil
}
