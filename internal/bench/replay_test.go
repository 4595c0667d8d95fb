package bench

import (
	"testing"

	"github.com/tidewell/quayside/internal/workload"
)

func TestReplayRunsEveryTransaction(t *testing.T) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		result, err := Replay(t.Context(), ReplayConfig{Accounts: 500, Txs: 3000, Mix: mix, Seed: 1, Progress: t.Logf})
		if err != nil || result.Txs != 3000 || result.OKShare < 0.5 || result.TxPerS <= 0 {
			t.Errorf("%s: Replay = %+v, %v", mix, result, err)
		}
	}
}
