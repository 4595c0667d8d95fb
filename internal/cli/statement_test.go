package cli

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// quietAccount has no entries in transactions 5 to 8, which are all that its verifier keeps.
type quietAccount struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (quietAccount) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return &api.GetAccountResponse{Position: &api.Position{}}, nil
}

func (quietAccount) GetStatement(_ context.Context, r *api.GetStatementRequest) (*api.GetStatementResponse, error) {
	return &api.GetStatementResponse{Position: &api.Position{}, From: 5, Next: 9, Partial: r.From == nil}, nil
}

func statementWith(flags string) []string {
	return strings.Fields("statement --network cluster --account 0 --out s.csv " + flags)
}

func TestAStatementDoesNotGoOnFromANumberOfBeforeARestore(t *testing.T) { // LV5
	id := foundWithVerifier(t, quietAccount{}, 1)
	refuse(t, "the ledger was restored", statementWith("--from 5")...)
	refuse(t, "the ledger was restored", statementWith("--from 5 --signing-id "+strings.Repeat("0", len(id)))...)
	require.NoFileExists(t, "s.csv")
	refuse(t, "add --from 5 --signing-id "+id, statementWith("")...)
	require.Contains(t, succeed(t, statementWith("--from 5 --signing-id "+id)...), "--from 9 --signing-id "+id+".")
	require.Contains(t, succeed(t, statementWith("--from 0 --json")...), id)
}

func TestAStatementTakesABareNumberOnAChainThatWasNeverRestored(t *testing.T) {
	id := foundWithVerifier(t, quietAccount{}, 0)
	require.Contains(t, succeed(t, statementWith("--from 5")...), "starts with --from 9.")
	succeed(t, statementWith("--from 5 --signing-id "+id)...)
	refuse(t, "goes with --from", statementWith("--signing-id "+id)...)
	refuse(t, "--signing-id", statementWith("--from 5 --signing-id 12")...)
}

func TestAStatementDoesNotOpenInTheFuture(t *testing.T) { // CL152
	foundWithVerifier(t, wholeHistory{}, 0)
	refuse(t, "opening balances are not known yet", statementWith("--since 2200-01")...)
	require.NoFileExists(t, "s.csv")
}

type wholeHistory struct{ quietAccount }

func (wholeHistory) GetStatement(context.Context, *api.GetStatementRequest) (*api.GetStatementResponse, error) {
	return &api.GetStatementResponse{Position: &api.Position{}, From: 9, Next: 9, TimeMs: 1}, nil
}
