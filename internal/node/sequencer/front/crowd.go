package front

import (
	"context"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// slowCrowd holds back a refusal for want of a ledger, if many clients are getting one.
// It sends each of them to another node, with a new handshake, and every node says the same.
// Advice slows only those who take it, but all of them wait for their answer.
func (d *Desk) slowCrowd(ctx context.Context, sub submission, response *api.SubmitResponse) {
	noLedger := func(answer job.Answer) bool { return answer.Verdict == job.NoLedger }
	// An unknown request may still be at work on its answers.
	if response.Receipts[0].GetRefusal() == nil || !slices.ContainsFunc(sub.Answers, noLedger) {
		return
	}
	until, wait := d.gate.Reconnection(serve.Opened(ctx))
	if deadline, ok := ctx.Deadline(); ok && until.Sub(sub.began) > deadline.Sub(sub.began)/2 {
		until = sub.began.Add(deadline.Sub(sub.began) / 2)
	}
	for _, receipt := range response.Receipts {
		if refusal := receipt.GetRefusal(); refusal.GetCode() == api.Refusal_UNAVAILABLE {
			refusal.RetryAfterMs = max(refusal.RetryAfterMs, uint32(wait.Milliseconds()))
		}
	}
	select {
	case <-time.After(time.Until(until)):
	case <-d.stopping.Done():
	case <-ctx.Done():
	}
}
