package jobs

import (
	"context"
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
	w.run(t, 0, "key add --key 1.key "+w.run(t, 0, "key new trader.key"))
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
	cmd := exec.CommandContext(w.ctx, filepath.Join(programs, "marketmaker"), strings.Fields("-key trader.key -account 1 -for 100ms"+network)...)
	cmd.Dir = w.dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "all orders are cancelled")
}
