package load

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/lab/timetable"
)

// Result is what a load measured. A request is one transaction.
type Result struct {
	Started  time.Time `json:"started"`  // when the schedule began
	Requests int64     `json:"requests"` // on the schedule
	// OpsPerS counts operations that a verifier replayed within [Grace]. It divides
	// by the duration, or by the time of the last acceptance if that is later.
	OpsPerS float64 `json:"ops_per_s"`
	OKShare float64 `json:"ok_share"`

	// Waits run from when a request was due, over all requests. One that was never
	// served counts as having waited for the duration and the grace.
	AcceptedP50Ms  float64 `json:"accepted_p50_ms"`
	AcceptedP99Ms  float64 `json:"accepted_p99_ms"`
	AcceptedP999Ms float64 `json:"accepted_p999_ms"`
	AcceptedMaxMs  float64 `json:"accepted_max_ms"`
	PostedP50Ms    float64 `json:"posted_p50_ms"`
	PostedP99Ms    float64 `json:"posted_p99_ms"`
	PostedP999Ms   float64 `json:"posted_p999_ms"`
	PostedMaxMs    float64 `json:"posted_max_ms"`
	ReplayedP50Ms  float64 `json:"replayed_p50_ms"`
	ReplayedP99Ms  float64 `json:"replayed_p99_ms"`
	// An outcome is known from the receipt if that is what was posted, and else from a verifier.
	OutcomeP50Ms float64 `json:"outcome_p50_ms"`
	OutcomeP99Ms float64 `json:"outcome_p99_ms"`
	CancelP99Ms  float64 `json:"cancel_p99_ms"`
	// The seconds in which the requests that were served waited longest.
	AcceptedSlowest []SlowSecond `json:"accepted_slowest"`
	PostedSlowest   []SlowSecond `json:"posted_slowest"`
	// Seconds has every second, with Config.Series.
	Seconds []Second `json:"series,omitempty"`

	Refused   int64            `json:"refused"` // attempts, of which a request may have several
	RefusedBy map[string]int64 `json:"refused_by"`
	Unknown   int64            `json:"unknown"`  // attempts with no clear answer
	GivenUp   int64            `json:"given_up"` // requests that ended refused
	// Unaccounted requests ended neither posted nor refused.
	Unaccounted int64 `json:"unaccounted"`
	Trades      int64 `json:"trades"`
	Deposits    int64 `json:"deposits"`
	// OutcomesTold counts the receipts that had outcomes, and OutcomesChanged those that were posted with others.
	OutcomesTold    int64 `json:"outcomes_told"`
	OutcomesChanged int64 `json:"outcomes_changed"`
	// Misses is the most that any sequencer counted, with Config.Timed.
	Misses int64 `json:"misses"`
	// LogIDs counts the ids that the sequencers' log had: one, unless most of them restarted together.
	LogIDs int `json:"log_ids"`
	// Reconnections counts connections that were closed at the end of their lifetime.
	Reconnections int64 `json:"reconnections,omitempty"`

	VerifierLagMaxBlocks uint64   `json:"verifier_lag_max_blocks"`
	VerifierLags         []uint64 `json:"verifier_lags"` // the worst of each
	BlockIntervalMeanMs  float64  `json:"block_interval_mean_ms"`
	BlockIntervalMaxMs   float64  `json:"block_interval_max_ms"`
	BlockTxsMax          int      `json:"block_txs_max"`
	BytesPerTx           float64  `json:"bytes_per_tx"`

	// Time is where the cluster's time went, with Config.Timed.
	Time *timetable.Table `json:"time,omitempty"`

	RootsCompared    int `json:"roots_compared"`    // batches that every verifier had replayed
	AccountsCompared int `json:"accounts_compared"` // on every verifier, with the load's own books

	Violations int64    `json:"violations"`
	Examples   []string `json:"violation_examples,omitempty"`
	// Unchecked names the checks that could not be made, which is no pass.
	Unchecked []string `json:"unchecked,omitempty"`
}

const maxExamples = 10

func (r *Result) violate(format string, args ...any) {
	if r.Violations++; len(r.Examples) < maxExamples {
		r.Examples = append(r.Examples, fmt.Sprintf(format, args...))
	}
}

// Err says why the run does not pass, if it does not.
func (r *Result) Err() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("%d wrong answers, such as: %s", r.Violations, strings.Join(r.Examples, "; "))
	case r.Unaccounted != 0:
		return fmt.Errorf("%d of %d requests ended neither posted nor refused", r.Unaccounted, r.Requests)
	case len(r.Unchecked) > 0:
		return fmt.Errorf("some answers could not be checked: %s", strings.Join(r.Unchecked, "; "))
	}
	return nil
}

func (r *Result) String() string {
	var table string
	if r.Time != nil {
		table = r.Time.String() + "\n\n"
	}
	return table + fmt.Sprintf(`%.0f operations a second posted and replayed, %.2f%% of them ok, with %d trades and %d deposits
accepted in %.1f ms at the median, %.1f ms at p99; posted in %.0f ms and %.0f ms, %.0f ms at p99.9 and %.0f ms at most
replayed in %.0f ms at the median, %.0f ms at p99
outcomes known in %.1f ms and %.1f ms, and those of cancels in %.1f ms at p99; %d receipts had them, %d changed, after %d misses
%d requests: %d given up after %d refusals, %d unaccounted; %d violations
blocks every %.0f ms with up to %d ledger transactions; %.1f posted bytes a transaction; verifiers up to %d blocks behind`,
		r.OpsPerS, 100*r.OKShare, r.Trades, r.Deposits,
		r.AcceptedP50Ms, r.AcceptedP99Ms, r.PostedP50Ms, r.PostedP99Ms, r.PostedP999Ms, r.PostedMaxMs, r.ReplayedP50Ms, r.ReplayedP99Ms,
		r.OutcomeP50Ms, r.OutcomeP99Ms, r.CancelP99Ms, r.OutcomesTold, r.OutcomesChanged, r.Misses,
		r.Requests, r.GivenUp, r.Refused, r.Unaccounted, r.Violations,
		r.BlockIntervalMeanMs, r.BlockTxsMax, r.BytesPerTx, r.VerifierLagMaxBlocks)
}
