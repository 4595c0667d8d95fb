package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// everyNumber has a withdrawal and a transaction under any number.
type everyNumber struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (everyNumber) GetWithdrawal(context.Context, *api.GetWithdrawalRequest) (*api.GetWithdrawalResponse, error) {
	return &api.GetWithdrawalResponse{Position: &api.Position{}, Withdrawal: &api.Payout{}, Paid: true}, nil
}

func (everyNumber) GetTransaction(context.Context, *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
	return &api.GetTransactionResponse{Position: &api.Position{}, Transaction: &api.Transaction{}}, nil
}

func TestANumberNeedsItsSigningIDOnARestoredChain(t *testing.T) { // LV113
	for _, line := range []string{"withdrawal 0 --wait --network cluster", "tx 0 --network cluster"} {
		foundWithVerifier(t, everyNumber{}, 0)
		succeed(t, strings.Fields(line)...)
		id := foundWithVerifier(t, everyNumber{}, 1)
		refuse(t, "add --signing-id "+id, strings.Fields(line)...)
		succeed(t, strings.Fields(line+" --signing-id "+id)...)
	}
}
