package sequencer

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestANodeWithoutThePostingKeyIsNotReadyAndAcceptsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	_, keyed, _ := c.roles()
	refuses := func(node int) {
		c.awaitProblem(node, OperatorKeyFile)
		require.False(t, c.status(node).Ready)
		require.Equal(t, api.Refusal_UNAVAILABLE, c.record.submit(c.members[node], false, c.pay(1, 0)).Receipts[0].Refusal.GetCode())
	}
	c.rotateTo("second")
	for i := range c.members {
		refuses(i)
	}
	check(keyfile.Write(filepath.Join(c.members[keyed].home, NextOperatorKeyFile), validatortest.Key("second")))
	c.post(keyed, c.pay(2, 0))
	refuses((keyed + 1) % 3)
	c.giveKey("second")
	c.awaitReady(0, 1, 2)
}
