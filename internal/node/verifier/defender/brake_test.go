package defender

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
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

func TestABrakeNamesTheLimitFromEdition3(t *testing.T) { // GM114
	g := genesis.Default()
	b := brakeman{Defender: &Defender{Replica: &replica.Replica{Genesis: g, Ledger: replica.NewLatest[replica.LedgerView]()}, cfg: Config{Stake: 7}}}
	require.EqualValues(t, 7, b.most())
	g.Image = retired.Images()[2].Hash
	require.Zero(t, b.most())
	b.Ledger.Set(&replica.LedgerView{Edition3: true})
	require.EqualValues(t, 7, b.most())
}
