package founding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

func TestATypedSupplyOrLotWithTwoReadingsIsNotListed(t *testing.T) { // CL152
	catalog := genesis.Catalog{Assets: []genesis.Asset{{Symbol: "USD", Decimals: 2, Supply: 1e9}, {Symbol: "LAX", Supply: 1e9}}}
	added := AddTo(catalog, amount.Typed, genesis.Address{1})
	require.ErrorContains(t, added.Add(Row{Name: "SHA", Decimals: "0", Supply: "5.000"}), "ambiguous")
	require.ErrorContains(t, added.Add(Row{Name: "LAX-USD", Base: "LAX", Quote: "USD", Lot: "1.000", Tick: "0.01"}), "ambiguous")
	require.NoError(t, added.Add(Row{Name: "LAX-USD", Base: "LAX", Quote: "USD", Lot: "1,000", Tick: "0.01"}))
}
