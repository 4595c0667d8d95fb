package reads

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// checkHistory refuses a number that was told in another history, if a restore can reuse it. Even one below the restore's cut
// may be another's: a history can fork before it is cut, and a second restore can drop the first one's era.
func checkHistory(signingID string, reusable bool, chain, current frame.ChainID) error {
	named := chain
	if signingID != "" && (named.UnmarshalText([]byte(signingID)) != nil || !named.Of(chain)) {
		return malformed("signing_id %.48q is no signing id of chain %s", signingID, chain)
	}
	switch {
	case named == current, !reusable:
		return nil
	case named.Follows(current, chain):
		return shortOfRestore()
	}
	return refuseForGood(connect.CodeFailedPrecondition, "that number may be older than a restore of the ledger, which lost transactions and gave "+
		"their numbers to others. Check what you have kept against a statement. For a number from since then, name the signing id %s", current)
}

// checkNumber is [checkHistory] for a look-up.
func (s *Service) checkNumber(signingID string) error {
	current, _ := s.Lookout.SigningID()
	return checkHistory(signingID, true, s.ID, current)
}

// isBySavedNumber reports whether a look-up's number can be from before a restore. Clients of 0.3.0 name no history, but give a
// deposit's height only while they await one that they have just sent, and check that the answer is that deposit.
func isBySavedNumber(r *api.GetTransactionRequest) bool {
	awaited := r.GetDeposit() > 0 && r.AfterHeight > 0 && r.SigningId == ""
	return r.GetId() == "" && r.GetKeySequence() == nil && !awaited
}

// maxTold is how many withdrawals a connection is remembered to have been told of, at 8 bytes each.
const maxTold = 256

// told lists the latest withdrawals whose numbers a connection has learnt in one history.
type told struct {
	mu      sync.Mutex
	numbers []uint64
}

type toldUnder frame.ChainID

// noteTold lets a client that names no history go on to follow or sell the withdrawals that it has just made.
func (s *Service) noteTold(ctx context.Context, tx *api.Transaction) {
	current, _ := s.Lookout.SigningID()
	for _, op := range tx.Operations {
		if op.Withdrawal != nil && current != s.ID {
			kept, _ := serve.Notes(ctx).LoadOrStore(toldUnder(current), new(told))
			kept.(*told).add(op.Withdrawal.Number)
		}
	}
}

func (t *told) add(number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.numbers, number) {
		t.numbers = append(t.numbers[max(0, len(t.numbers)+1-maxTold):], number)
	}
}

func (t *told) has(number uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.numbers, number)
}

// checkWithdrawal is [Service.checkNumber], but takes a bare number that this connection was told in the present history.
func (s *Service) checkWithdrawal(ctx context.Context, r *api.GetWithdrawalRequest) error {
	refusal := s.checkNumber(r.SigningId)
	if refusal == nil || r.SigningId != "" || r.AtLeast.GetHeight() == 0 {
		return refusal
	}
	current, _ := s.Lookout.SigningID()
	if kept, ok := serve.Notes(ctx).Load(toldUnder(current)); ok && kept.(*told).has(r.Number) {
		return nil
	}
	// The caller has read before, so another node may have told it. This code makes it ask them all.
	return refuse(connect.CodeOutOfRange, "this node cannot tell whether withdrawal %d is from before a restore of the ledger, which gave lost "+
		"numbers to others. Upgrade the client, and for a number from since then, name the signing id %s", r.Number, current)
}
