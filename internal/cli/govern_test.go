package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestADraftNamesThePendingChangeThatItReplaces(t *testing.T) {
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	g.Limits.Floor = genesis.Floor{} // so that the default caps are a change
	cluster := validatortest.Start(t, g, keys, validatortest.Opening)
	t.Chdir(t.TempDir())
	t.Setenv("QUAYSIDE_NETWORK", ".")
	require.NoError(t, (&network.Network{Genesis: g, Ledger: cluster.Addresses}).Save("."))
	decree := func(args ...string) string {
		stdout, stderr, code := try(append([]string{"decree"}, args...)...)
		require.Zero(t, code, stderr)
		return stdout
	}

	const pendingFor = 1_000_000
	require.NotContains(t, decree("caps", "first.json", "--at", fmt.Sprint(pendingFor)), "replaces")
	decree("vote", "first.json", "--home", cluster.Nodes[0].Home)
	decree("send", "first.json")
	require.Contains(t, decree("caps", "second.json"), fmt.Sprintf("It replaces all of the change of the game that is pending for block %d.", pendingFor))
	require.NotContains(t, decree("cancel", "cancel.json", "--game"), "replaces")
}
