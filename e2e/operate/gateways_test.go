package operate

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

var signaturesChecked = regexp.MustCompile(`(?m)^quayside_(?:gateway|sequencer)_signatures_total (.*)$`)

// checked adds up the signatures that these nodes have checked since they started.
func (s *site) checked(nodes ...*devnet.Node) (sum float64) {
	s.t.Helper()
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	for _, n := range nodes {
		request, err := http.NewRequestWithContext(s.ctx, http.MethodGet, serve.URL(n.Address)+"/metrics", nil)
		require.NoError(s.t, err)
		response, err := client.Do(request)
		require.NoError(s.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(s.t, err)
		require.NoError(s.t, response.Body.Close())
		count, err := strconv.ParseFloat(string(signaturesChecked.FindSubmatch(text)[1]), 64)
		require.NoError(s.t, err)
		sum += count
	}
	return sum
}

func TestGatewaysJoinARunningClusterAndMayAllBeLost(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 1)
	s.refuses("is also sequencer0's", "configure", "cluster", "--add-gateways", s.Sequencers[0][len("https://"):])
	s.run("configure", "cluster", "--add-gateways", hosts(t, 2))
	s.shell("cp -a cluster/gateway? cluster/network.toml machines; test ! -e machines/gateway0/operator.key")
	grown, err := devnet.Open(s.ctx, devnet.Options{Dir: s.Dir, Binary: s.binary})
	require.NoError(t, err)
	t.Cleanup(grown.Close)
	gateways, sequencers := grown.Of(deploy.Gateway), s.Of(deploy.Sequencer)
	s.start(gateways...)
	s.status(6, "gateway1: no word from sequencer0", "gateway_keys")
	for _, n := range sequencers {
		s.shell("cp cluster/%[1]s/node.toml cluster/%[1]s/tls.* machines/%[1]s", n.Name)
		n.Stop()
		s.start(n)
		s.run("status", "--wait", "3m", "--node", n.Name)
	}
	s.status(0, "gateway0", "passes to sequencer")

	// A client that knew the sequencers would rightly go to one if the machine held the gateways up.
	listed, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	require.Len(t, listed.Gateways, len(gateways))
	listed.Sequencers = nil
	throughGateways, err := client.New(listed)
	require.NoError(t, err)
	t.Cleanup(throughGateways.Close)
	s.payThrough(throughGateways).finish()
	require.NotZero(t, s.checked(gateways...))
	require.Zero(t, s.checked(sequencers...), "sequencers take a gateway's word")

	traffic := s.pay()
	traffic.flows()
	for _, n := range gateways {
		s.restart(n)
		traffic.flows()
	}
	gateways[0].Kill()
	gateways[1].Pause()
	traffic.flows()
	require.NotZero(t, s.checked(sequencers...))
	s.status(6, "gateway0: dial tcp", "gateway1: no answer in time")
	s.start(gateways[0])
	gateways[1].Resume()
	traffic.finish()
	require.NoError(t, grown.Context().Err())
}
