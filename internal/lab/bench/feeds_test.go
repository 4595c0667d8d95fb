package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestReadersOfAKilledRelayEndWithWhatTheVerifierHas(t *testing.T) {
	r, err := Feeds(t.Context(), FeedsConfig{
		Connections: 50, Books: 12, BooksEach: 2, Pace: "100ms", Accounts: 1000, Rate: 500, Duration: 2 * time.Second, AfterKill: time.Second, Seed: 1,
		Cold: true, Ledgers: 1, BlockTime: 2 * devnettest.BlockTime, Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	require.NoError(t, err)
	require.NotZero(t, r.EventsChecked)
	require.NotZero(t, r.ResumeS)
}
