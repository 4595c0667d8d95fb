package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAStakeIsWrittenLikeAnyAmount(t *testing.T) {
	g := &genesis.Genesis{Assets: []genesis.Asset{{Symbol: "USD", Decimals: 2}, {Symbol: "TEU"}}}
	g.Game.MinBond = 100_000
	bond := func() uint64 { return g.Game.MinBond }
	for text, want := range map[string]uint64{"": 0, "1,000 USD": 100_000, "1250.50 usd": 125_050} {
		got, err := (&watchCmd{Key: "k", Stake: text}).stake(g, bond)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for text, why := range map[string]string{
		"100000": `such as "1,000.00 USD"`, "2000 TEU": "not an amount of USD", "999.99 USD": "less than a bond", "-5 USD": "-5",
	} {
		_, err := (&watchCmd{Key: "k", Stake: text}).stake(g, bond)
		require.ErrorContains(t, err, why, text)
	}
}
