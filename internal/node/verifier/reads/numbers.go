package reads

import (
	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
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
