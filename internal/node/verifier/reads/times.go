package reads

import (
	"cmp"

	"github.com/tidewell/quayside/internal/node/verifier/history"
)

// Any time but 0 lies between these, in 1973 and 5138. One in seconds or microseconds does not, and would give a wrong answer in silence.
const earliestMs, latestMs = 1e11, 1e14

// checkTimes checks a request's span of time, either end of which is 0 for none.
func checkTimes(from, to int64) error {
	for _, ms := range [...]int64{from, to} {
		if ms != 0 && (ms < earliestMs || ms > latestMs) {
			return malformed("%d is no time from 1974 on: times count milliseconds since 1970", ms)
		}
	}
	if to != 0 && to < from {
		return malformed("to_time_ms is before from_time_ms")
	}
	return nil
}

// transactionsBetween returns the numbers that history has from first on, in such a span of time, and whether it may lack some.
func transactionsBetween(view history.View, first uint64, fromMs, toMs int64) (from, to uint64, short bool, _ error) {
	from, to, short = max(first, view.Start().Transactions), view.End().Transactions, first < view.Start().Transactions
	if fromMs != 0 {
		at, lacking, err := view.AtTime(fromMs)
		if err != nil {
			return 0, 0, false, err
		}
		from, short = max(from, at.Transactions), short && lacking
	}
	if toMs != 0 {
		at, lacking, err := view.AtTime(toMs)
		if err != nil || lacking {
			return 0, 0, false, cmp.Or(err, history.ErrDropped)
		}
		to = at.Transactions
	}
	return from, to, short, nil
}
