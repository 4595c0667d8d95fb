package front

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

const leastRetryMs = 250

// refusals holds those that are the same for every transaction.
var refusals = [job.Verdicts]*api.Refusal{
	job.BadSignature: {Code: api.Refusal_BAD_SIGNATURE,
		Message: "the signature does not hold; check the key's index, and that it was made for this chain's id"},
	job.UnknownKey: {Code: api.Refusal_UNKNOWN_KEY, RetryAfterMs: leastRetryMs,
		Message: "no posted block has made this key; a new key works once it is posted"},
	job.RevokedKey: {Code: api.Refusal_REVOKED_KEY,
		Message: "the key has been revoked, and this transaction has no effect; use another of the account's"},
	job.Overloaded: {Code: api.Refusal_OVERLOADED, RetryAfterMs: leastRetryMs,
		Message: "the sequencers are full; retry later"},
	job.Throttled: {Code: api.Refusal_OVERLOADED, RetryAfterMs: 1000,
		Message: "this connection has sent bad signatures, and is slowed for 10 s"},
	job.NoLeader: {Code: api.Refusal_UNAVAILABLE, RetryAfterMs: leastRetryMs,
		Message: "this node has no leader that is ready; try another node"},
	job.CatchingUp: {Code: api.Refusal_UNAVAILABLE, RetryAfterMs: leastRetryMs,
		Message: "this node is behind the ledger; try another node"},
	job.NoLedger: {Code: api.Refusal_UNAVAILABLE, RetryAfterMs: 1000,
		Message: "the ledger is out of reach or is taking no data; retry later"},
	job.Stopping: {Code: api.Refusal_UNAVAILABLE, RetryAfterMs: leastRetryMs,
		Message: "this node is stopping; try another node"},
	job.Paused: {Code: api.Refusal_PAUSED, RetryAfterMs: 2000,
		Message: "no data is taken for now, because of an upgrade, an amendment, too many undecided batches or a change of sequencers; retry later"},
	job.OldRules: {Code: api.Refusal_OLD_RULES,
		Message: "it needs a later edition of the rules than this chain has; sign it without what is new"},
}

// advise returns the refusal of a verdict. Its wait is spread out, and longer while many are refused.
func (d *Desk) advise(verdict job.Verdict) *api.Refusal {
	usual := refusals[verdict]
	if usual.RetryAfterMs == 0 {
		return usual
	}
	wait := uint32(d.gate.RetryAfter().Milliseconds())
	if usual.RetryAfterMs > leastRetryMs { // its cause lasts that long at least
		wait += usual.RetryAfterMs
	}
	refusal := &api.Refusal{Code: usual.Code, Message: usual.Message, RetryAfterMs: wait}
	if why := d.node.Slowed(); verdict == job.Overloaded && why != "" {
		refusal.Message = "the sequencers are full, since " + why + "; retry later"
	}
	return refusal
}

// unknown returns the response to a request that is not done in time.
func unknown(count int) *api.SubmitResponse {
	return &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{{Status: api.Receipt_UNKNOWN}}, count)}
}

// receipts returns the response to a request that is done.
func (d *Desk) receipts(request *intake.Request) *api.SubmitResponse {
	log, _ := d.node.Log()
	var posted uint64
	if log.ID == request.LogID {
		posted = log.Posted().Ticket
	}
	receipts := make([]api.Receipt, len(request.Answers)) // one allocation for all
	response := &api.SubmitResponse{Receipts: make([]*api.Receipt, len(receipts)), LogId: request.LogID}
	var gap *api.Refusal
	var advised [job.Verdicts]*api.Refusal
	for i, answer := range request.Answers {
		receipt := &receipts[i]
		response.Receipts[i] = receipt
		switch answer.Verdict {
		case job.Unknown:
		case job.Accepted, job.Repeated:
			receipt.Status, receipt.Ticket, receipt.Repeated = api.Receipt_ACCEPTED, answer.Number, answer.Verdict == job.Repeated
			answer.Foresight.Fill(receipt)
			if answer.Number <= posted {
				receipt.Status, receipt.Height = api.Receipt_POSTED, log.MarksFrom(answer.Number)[0].Height
			}
		case job.Used:
			receipt.Status = api.Receipt_USED
		case job.Malformed:
			receipt.Status, receipt.Refusal = api.Receipt_REFUSED, &api.Refusal{Code: api.Refusal_MALFORMED, Message: request.Flaws[i].Error()}
		case job.Gap:
			if gap == nil || gap.ExpectedSequence != answer.Number {
				gap = &api.Refusal{Code: api.Refusal_SEQUENCE_GAP, ExpectedSequence: answer.Number,
					Message: fmt.Sprintf("earlier numbers are missing; send sequence number %d next", answer.Number)}
			}
			receipt.Status, receipt.Refusal = api.Receipt_REFUSED, gap
		case job.TooSoon:
			receipt.Status, receipt.Refusal = api.Receipt_REFUSED, &api.Refusal{Code: api.Refusal_TOO_SOON, RetryAfterMs: leastRetryMs,
				Message: fmt.Sprintf("it could be posted after its last block, that of one of its orders, or that of the account's dead man's switch; "+
					"name block %d or a later one", answer.Number)}
		default:
			if advised[answer.Verdict] == nil {
				advised[answer.Verdict] = d.advise(answer.Verdict)
			}
			receipt.Status, receipt.Refusal = api.Receipt_REFUSED, advised[answer.Verdict]
		}
	}
	return response
}
