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
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/user/network"
)

// noKeys is far enough ahead that a command need not wait for blocks to believe it, for which a cancel has only a second.
type noKeys struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (noKeys) GetKey(context.Context, *api.GetKeyRequest) (*api.GetKeyResponse, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no such key"))
}

func (noKeys) GetEscrow(context.Context, *api.GetEscrowRequest) (*api.GetEscrowResponse, error) {
	return &api.GetEscrowResponse{Position: &api.Position{Height: 1_000_000}}, nil
}

func TestACancelRefusesAKeyNumberThatDoesNotExist(t *testing.T) {
	t.Chdir(t.TempDir())
	keys := validatortest.Keys(1)
	ledger := validatortest.Start(t, validatortest.Genesis(keys), keys, validatortest.Opening)
	id := ledger.Genesis.ID()
	only := []string{serveVerifier(t, noKeys{}, id, id)}
	require.NoError(t, (&network.Network{Genesis: ledger.Genesis, Ledger: ledger.Addresses, Sequencers: only, Verifiers: only}).Save("."))
	succeed(t, "key", "new", "a.key")
	_, err := ledger.Client().Block(t.Context(), 1)
	require.NoError(t, err)

	_, stderr, code := try(strings.Fields("order cancel-all --force --key a.key --key-number 40000 --network .")...)
	require.Equal(t, 2, code, stderr)
	require.Contains(t, stderr, "there is no key number 40000")
}
