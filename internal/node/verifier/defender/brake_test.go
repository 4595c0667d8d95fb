package defender

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
)

func TestABrakeIsHeldToTheLimitByThePresentBond(t *testing.T) { // GM110
	g := genesis.Default()
	b := brakeman{Defender: &Defender{Replica: &replica.Replica{Genesis: g, Ledger: replica.NewLatest[replica.LedgerView]()}, cfg: Config{Stake: g.Game.MinBond}}}
	for bond, want := range map[uint64]bool{0: true, g.Game.MinBond: true, g.Game.MinBond + 1: false} {
		_, _, able := b.means(bond)
		require.Equal(t, want, able, bond)
	}
}
