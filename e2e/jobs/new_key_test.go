package jobs

import (
	"context"
	"errors"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// The tutorial starts it right after adding its key, which the verifier that it asks may not have yet.
func TestTheMarketMakerWaitsForAKeyThatWasJustAdded(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	w.run(t, 0, "key add --no-limit --key 1.key "+w.run(t, 0, "key new trader.key"))
	const procedure = apiconnect.VerifierServiceFindKeysProcedure
	verifier := apiconnect.NewVerifierServiceClient(call.NewClient(), call.URL(w.cluster.Verifiers[0]))
	var asked atomic.Int32
	network := w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{
		procedure: connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.FindKeysRequest) (*api.FindKeysResponse, error) {
			if asked.Add(1) <= 2 {
				return new(api.FindKeysResponse), nil
			}
			return verifier.FindKeys(ctx, r)
		}),
	})
	w.runMaker(t, "-key trader.key -account 1 -for 100ms"+network)
}

// To change a key's rights, the manual says to revoke it and add it again. A verifier may still show the old entry at work.
func TestAKeyThatWasAddedAgainWorksThoughAVerifierLags(t *testing.T) {
	t.Parallel()
	w := smallChain(t, len(machine.Editions())-1)
	public := w.run(t, 0, "key new bot.key")
	w.changeKeys(t, "key add --no-limit --key 1.key "+public)
	const keys, key = apiconnect.VerifierServiceFindKeysProcedure, apiconnect.VerifierServiceGetKeyProcedure
	v, bot := apiconnect.NewVerifierServiceClient(call.NewClient(), call.URL(w.cluster.Verifiers[0])), must(client.ReadKey(filepath.Join(w.dir, "bot.key")))(t)
	old := must(w.KeyIn(w.ctx, client.AddressOf(bot), 1))(t)
	w.changeKeys(t, "key revoke --key 1.key "+public)
	w.run(t, 0, "send --key .quayside/faucet.key 100 USD --to "+public) // for the fee of --force
	var lags atomic.Bool
	network := w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{
		keys: connect.NewUnaryHandlerSimple(keys, func(ctx context.Context, r *api.FindKeysRequest) (*api.FindKeysResponse, error) {
			if r.PublicKey == old.PublicKey && lags.Swap(false) {
				return &api.FindKeysResponse{Keys: []*api.Key{old}}, nil
			}
			return v.FindKeys(ctx, r)
		}),
		key: behind(key, v.GetKey, &api.GetKeyResponse{Key: old}, nil),
	})
	run := func(code int, line string, wants ...string) {
		t.Helper()
		lags.Store(true)
		w.run(t, code, line+network, wants...)
	}
	const as = " --key bot.key --account 1"
	run(3, "transfer --to 5 1 USD"+as, "revoked")
	run(0, "key add --key 1.key --full-rights "+public)
	w.syncVerifiers(t)

	w.write(t, "one.csv", "account,amount,asset,reference\n5,1,USD,4201\n")
	for _, line := range []string{"pay one.csv", "transfer --to 5 2 USD", "transfer --to 5 4 USD --force", "order cancel-all"} {
		run(0, line+as)
	}
	w.sync(t)
	w.wantBalance(t, firstPayee, riches+700)

	lags.Store(true)
	w.runMaker(t, "-key bot.key -account 1 -for 100ms"+network)

	run(0, "key revoke --key 1.key "+public)
	w.sync(t)
	if _, err := w.KeyIn(w.ctx, client.AddressOf(bot), 1); !errors.Is(err, client.ErrNoAccount) {
		t.Errorf("the key was not revoked: %v", err)
	}
}

func (w *world) runMaker(t *testing.T, flags string) {
	t.Helper()
	cmd := exec.CommandContext(w.ctx, filepath.Join(programs, "marketmaker"), strings.Fields(flags)...)
	cmd.Dir = w.dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "all orders are cancelled")
}
