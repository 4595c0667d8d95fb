package bench

import (
	"testing"

	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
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

// An attack whose operations failed would look cheaper than it is.
func TestReplayAttacksDoTheirWork(t *testing.T) {
	limits := genesis.Limits{BlockFrames: 20, BlockSignatures: 300, BlockWork: 2 * frame.MaxFrameWork}
	for _, attack := range []ReplayAttack{AttackTransfers, AttackKeys, AttackSweeps, AttackCancels} {
		cfg := ReplayConfig{Accounts: 6000, Txs: 1, Attack: attack, ForgedEvery: 1, Limits: limits, Seed: 1, Progress: t.Logf}
		if result, err := Replay(t.Context(), cfg); err != nil || result.OKShare < 0.99 || result.Txs != attackBlocks*300 {
			t.Errorf("%s: Replay = %+v, %v", attack, result, err)
		}
	}
	cfg := ReplayConfig{Accounts: 500, Txs: 1, Attack: AttackSignatures, ForgedEvery: 3, Limits: limits, Seed: 1, Progress: t.Logf}
	if _, err := Replay(t.Context(), cfg); err != nil {
		t.Error(err)
	}
	cfg.Attack, cfg.ForgedEvery = AttackDust, 1
	if result, err := Replay(t.Context(), cfg); err != nil || result.OKShare < 0.99 {
		t.Errorf("dust: Replay = %+v, %v", result, err)
	}
}
