package operate

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/user/amount"
	"github.com/tidewell/quayside/internal/user/network"
)

// copyOut gives the machines what configure has written, and returns the nodes that are new.
func (s *site) copyOut() []*devnet.Node {
	s.shell("cp -a cluster/. machines")
	described, err := network.Load(s.path("machines"))
	require.NoError(s.t, err)
	return s.Adopt(described)
}

func TestAVerifierJoinsAndTheSequencersAreReplacedUnderLoad(t *testing.T) {
	devnettest.Parallel(t)
	s := foundWith(t, []string{"--gateways", hosts(t, 1)}, 1)
	listed, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	listed.Sequencers = nil
	throughGateway, err := client.New(listed)
	require.NoError(t, err)
	t.Cleanup(throughGateway.Close)
	traffic := s.payThrough(throughGateway)

	t.Log("a verifier joins, and stakes once it has a bond")
	s.run("configure", "cluster", "--add-verifiers", hosts(t, 1))
	s.start(s.copyOut()...)
	s.status(6, "verifier1: this node")
	number, symbol, _ := strings.Cut(amount.Of(s.Genesis.Assets).Format(genesis.BondAsset, 2*s.Genesis.Game.MinBond), " ")
	s.run("send", "--key", "cluster/faucet.key", "--to", s.run("key", "show", "cluster/verifier1/node.key"), number, symbol)
	s.settle()

	t.Log("three sequencers become five")
	old, five := s.Of(deploy.Sequencer), hosts(t, 5)
	s.refuses("may still accept", "configure", "cluster", "--sequencers", five)
	s.run("configure", "cluster", "--close-sequencers")
	s.copyOut()
	for _, n := range old {
		n.Stop()
		s.start(n)
	}
	s.status(7, "has posted all that it accepted")
	s.run("configure", "cluster", "--sequencers", five)
	for _, n := range old {
		n.Kill()
	}
	s.Nodes = slices.DeleteFunc(s.Nodes, func(n *devnet.Node) bool { return slices.Contains(old, n) })
	s.start(s.copyOut()...)
	s.restart(s.node("gateway0"))
	require.Len(t, s.Of(deploy.Sequencer), 5)
	traffic.flows()
	s.node("sequencer3").Kill()
	s.node("sequencer4").Kill()
	traffic.flows()
	s.start(s.Of(deploy.Sequencer)...)
	s.client = s.dial()
	traffic.finish()
}
