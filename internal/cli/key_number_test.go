package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/user/network"
)

type noKeys struct {
	apiconnect.UnimplementedVerifierServiceHandler
	ledger *validatortest.Cluster
	height uint64 // 0 if it keeps level with the ledger
}

func (noKeys) GetKey(context.Context, *api.GetKeyRequest) (*api.GetKeyResponse, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no such key"))
}

func (v noKeys) GetEscrow(ctx context.Context, _ *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	if v.height > 0 {
		return &api.GetEscrowResponse{Position: &api.Position{Height: v.height}}, nil
	}
	cursors, err := v.ledger.Client().Cursors(ctx)
	if err != nil {
		return nil, err
	}
	return &api.GetEscrowResponse{Position: &api.Position{Height: cursors.Height}}, nil
}

// The verifier is so far ahead that a command need not wait for blocks to believe it.
func TestACancelRefusesAKeyNumberThatDoesNotExist(t *testing.T) {
	refusesAMissingNumber(t, 50, 1_000_000, "5s")
}

// Believing this verifier takes two or three blocks of 2 s, and the command allows it 13 s.
func TestACancelRefusesAMissingKeyNumberAtTheDefaultBlockTime(t *testing.T) { // RU800
	refusesAMissingNumber(t, genesis.Default().BlockMillis, 0, "15s")
}

func refusesAMissingNumber(t *testing.T, blockMillis int, height uint64, timeout string) {
	t.Chdir(t.TempDir())
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	g.BlockMillis = blockMillis
	ledger := validatortest.Start(t, g, keys, validatortest.Opening)
	id := ledger.Genesis.ID()
	only := []string{serveVerifier(t, noKeys{ledger: ledger, height: height}, id, id)}
	require.NoError(t, (&network.Network{Genesis: ledger.Genesis, Ledger: ledger.Addresses, Sequencers: only, Verifiers: only}).Save("."))
	succeed(t, "key", "new", "a.key")
	_, err := ledger.Client().Block(t.Context(), 1)
	require.NoError(t, err)

	_, stderr, code := try(strings.Fields("order cancel-all --force --key a.key --key-number 40000 --network . --timeout " + timeout)...)
	require.Equal(t, 2, code, "it was not refused: %s", stderr)
	require.Contains(t, stderr, "there is no key number 40000")
}
