package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestEveryAccountReadUnderLoadIsWhatItsTradesAndPaymentsLeave(t *testing.T) {
	r, err := Reads(t.Context(), ReadsConfig{
		Reads: 500, Connections: 4, Calls: 1, Protocol: "json", Accounts: 1000, Rate: 500, Duration: 2 * time.Second, Seed: 1,
		BlockTime: 2 * devnettest.BlockTime, Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	require.NoError(t, err)
	require.Equal(t, 1000, r.Checked)
}
