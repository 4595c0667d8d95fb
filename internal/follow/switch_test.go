package follow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// Only the release that has an image knows the state after the switch to it.
func TestNothingIsSavedAtASwitchToAnImageThatThisBuildLacks(t *testing.T) {
	g, validator := theChain().genesis, validatortest.Keys(1)[0]
	decree := &ledger.Decree{Action: ledger.ScheduleUpgrade, Upgrade: ledger.Upgrade{Image: merkle.Hash{9}, Height: 3 * g.Game.Window}}
	decree.Votes = []ledger.Vote{decree.Vote(validator, g.ID())}
	base := must(ledger.New(g))
	must(base.Apply([][]byte{ledger.Sign(validator, g.ID(), decree)}))

	core, _ := follow.NewCore(0, follow.Saves{Blocks: 1})
	next := core.Step(follow.Started{Ledger: base})
	for base.Image() == g.Image {
		next = core.Step(follow.Fetched{Block: ledgerclient.Block{Height: base.Height() + 1, PriorState: base.Hash()}})
	}
	require.IsType(t, follow.Halt{}, next)
	require.ErrorIs(t, next.(follow.Halt).Err, ledger.ErrUnknownImage)

	_, err := ledgerclient.Block{Height: base.Height() + 1, PriorState: merkle.Hash{1}}.Apply(base)
	require.ErrorIs(t, err, ledger.ErrUnknownImage, "the cause is named, and not the hash")
}
