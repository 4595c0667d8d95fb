package founding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestAFileKeepsItsClosedMarketsAndTheGenesisAssets(t *testing.T) {
	issuer, err := genesis.ParseAddress(key(3))
	require.NoError(t, err)
	const march = "name,decimals,supply,base,quote,lot,tick\nUSD,2,1000,,,,\nMAR,0,50,,,,\nMAR-USD,,,MAR,USD,1,0.01\n"
	founded := new(genesis.Genesis)
	_, err = ReadCatalog(file(t, march), 0, founded)
	require.NoError(t, err)
	founded.Markets[0].Status = frame.Closed
	added := AddTo(genesis.Catalog{Assets: founded.Assets, Markets: founded.Markets}, 0, issuer)
	_, err = added.ReadFile(file(t, march+"APR,0,50,,,,\n"))
	require.NoError(t, err)
	require.Len(t, added.Changes, 1)
}
