package operate

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/user/network"
)

// laidOut is a site whose nodes never start.
func laidOut(t *testing.T) *site {
	t.Helper()
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: devnettest.Binary(t)}
	s.run("init", "cluster", "--ledger", hosts(t, 5), "--sequencers", hosts(t, 1), "--verifiers", hosts(t, 3))
	return s
}

func TestAValidatorWhoseKeyIsLostCanBeGivenASuccessor(t *testing.T) {
	t.Parallel()
	s := laidOut(t)
	s.shell("%s key show cluster/ledger2/node.key | tr A-F a-f >lost; rm cluster/ledger2/node.key", s.binary)
	s.run("configure", "cluster", "--add-ledger", hosts(t, 1))
	s.shell("grep -f lost cluster/ledger5/node.toml; grep -f lost cluster/ledger0/node.toml")
	s.refuses("ledger2 is still a validator", "configure", "cluster", "--remove", "ledger2")
}

func TestEarlierClientsCanReadTheDescriptionOnceANodeIsRemoved(t *testing.T) {
	t.Parallel()
	s := laidOut(t)
	for _, name := range []string{"verifier0", "verifier1"} {
		s.run("configure", "cluster", "--remove", name)
	}
	var earlier struct{ Ledger, Sequencers, Verifiers, Gateways []string } // all the settings that 0.2.0 takes
	require.NoError(t, network.ReadTOML(s.path("cluster", network.FileName), &earlier))
	n, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	require.Equal(t, map[string]string{"verifier2": earlier.Verifiers[0]}, maps.Collect(deploy.Listed(n, deploy.Verifier)))
}

func TestALostSequencersKeyStopsNoOtherChange(t *testing.T) {
	t.Parallel()
	s := laidOut(t)
	s.shell("%s key show cluster/sequencer0/node.key | tr A-F a-f >lost; rm cluster/sequencer0/node.key", s.binary)
	s.run("configure", "cluster", "--add-gateways", hosts(t, 1))
	s.shell("grep -f lost cluster/gateway0/node.toml && grep -f lost cluster/sequencer0/node.toml")
}

func TestTheLastChallengerCannotBeRemoved(t *testing.T) {
	t.Parallel()
	s := laidOut(t)
	n, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	all := slices.Sorted(maps.Keys(maps.Collect(deploy.Listed(n, deploy.Challenger))))
	const why = "no node would challenge a false root"
	s.refuses(why, "configure", "cluster", "--remove", strings.Join(all, ","), "--add-challengers", hosts(t, 1))
	remove := func(names ...string) { // as the command does once it has seen that the others are ready
		s.refuses("no other verifier is ready", "configure", "cluster", "--remove", strings.Join(names, ","))
		now, err := network.Load(s.path("cluster"))
		require.NoError(t, err)
		_, err = deploy.Configure(s.path("cluster"), now, deploy.Changes{Remove: names, Eras: era.NewList(now.Genesis)})
		require.NoError(t, err)
	}
	remove(all[1:]...)
	s.refuses(why, "configure", "cluster", "--remove", all[0])

	s.run("configure", "cluster", "--add-verifiers", hosts(t, 1))
	remove(all[0])
	s.refuses(why, "configure", "cluster", "--remove", "verifier3")
}
