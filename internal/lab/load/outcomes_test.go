package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// toldRun has each receipt come after 5 ms with the outcomes that tell gives it, and a verifier say "ok" of all after 3 s.
func toldRun(t *testing.T, tell func(Request) []string) *Result {
	t.Helper()
	r := newRig(t, 1)
	r.tape.record(t.Context(), r.tally.requests/2, reelBytes)
	for ; !r.done(); r.clock += time.Millisecond {
		batch, response := r.batch(r.clock, true), &api.SubmitResponse{LogId: 1}
		r.tally.take(Sent{At: r.clock, Requests: batch})
		for _, request := range batch {
			receipt := r.admit(request, false)
			receipt.Outcomes = tell(request)
			response.Receipts = append(response.Receipts, receipt)
		}
		r.tally.take(Answered{At: r.clock + 5*time.Millisecond, Requests: batch, Response: response})
		r.settle(batch, response.GetReceipts())
	}
	r.tally.take(Replayed{At: 3 * time.Second, Outcomes: r.block(1)})
	return r.tally.result()
}

func TestAnOutcomeIsKnownFromItsReceiptOnlyIfItIsThenPosted(t *testing.T) {
	right := toldRun(t, func(Request) []string { return []string{"ok"} })
	require.Less(t, right.OutcomeP99Ms, 7.0)
	require.Equal(t, [2]int64{right.Requests, 0}, [2]int64{right.OutcomesTold, right.OutcomesChanged})

	silent := toldRun(t, func(Request) []string { return nil })
	require.InDelta(t, 2000, silent.OutcomeP50Ms, 5)
	require.Zero(t, silent.OutcomesTold)

	wrong := toldRun(t, func(Request) []string { return []string{"insufficient_funds"} })
	require.InDelta(t, 2000, wrong.OutcomeP50Ms, 5)
	require.Equal(t, wrong.Requests, wrong.OutcomesChanged)
}

func TestCancelsAreTimedApart(t *testing.T) {
	r := toldRun(t, func(request Request) []string {
		if request.Cancels {
			return []string{"ok"}
		}
		return nil
	})
	require.InDelta(t, 6, r.CancelP99Ms, 1)
	require.Greater(t, r.OutcomeP99Ms, 2000.0)
}

func TestAnOutcomeThatChangesWithNoMissIsAWrongAnswer(t *testing.T) {
	r := toldRun(t, func(Request) []string { return []string{"ok", "ok"} })
	r.noteMisses(1)
	require.NoError(t, r.Err())
	r.noteMisses(0)
	require.ErrorContains(t, r.Err(), "no sequencer counted a miss")
}
