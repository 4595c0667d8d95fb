package bench

import (
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/hostile"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func TestReplayRunsEveryTransaction(t *testing.T) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		result, err := Replay(t.Context(), ReplayConfig{Edition: exchange.Edition, Accounts: 500, Txs: 3000, Mix: mix, Seed: 1, Progress: t.Logf})
		if err != nil || result.Txs != 3000 || result.OKShare < 0.5 || result.TxPerS <= 0 {
			t.Errorf("%s: Replay = %+v, %v", mix, result, err)
		}
	}
}

// An attack whose operations failed would look cheaper than it is.
func TestReplayAttacksDoTheirWork(t *testing.T) {
	edition := uint32(exchange.Edition)
	run := func(accounts int, attack hostile.Config) ReplayResult {
		block := ledger.Load{Frames: 20, Signatures: 300, Work: 3 * frame.MaxFrameWork}
		result, err := Replay(t.Context(), ReplayConfig{Edition: edition, Accounts: accounts, Txs: 1, Hostile: attack, Block: block, BlockBytes: 1 << 20, Seed: 1, Progress: t.Logf})
		if err != nil {
			t.Fatalf("%+v: %v", attack, err)
		}
		return result
	}
	for _, attack := range []hostile.Attack{
		hostile.Transfers, hostile.Keys, hostile.Withdrawals, hostile.References, hostile.Aliases,
		hostile.Sweeps, hostile.Cancels, hostile.Singles, hostile.Queues, hostile.Takers, hostile.Replaces, hostile.Grants,
	} {
		result := run(6000, hostile.Config{Attack: attack, ForgedEvery: 1, FreshKeys: attack == hostile.Cancels})
		if result.OKShare < 0.99 || result.Txs != attackBlocks*300 {
			t.Errorf("%s: Replay = %+v", attack, result)
		}
	}
	run(500, hostile.Config{Attack: hostile.Signatures, ForgedEvery: 3})
	run(500, hostile.Config{Attack: hostile.Young, ForgedEvery: 1})
	if result := run(500, hostile.Config{Attack: hostile.Dust, ForgedEvery: 1}); result.OKShare < 0.99 {
		t.Errorf("dust: Replay = %+v", result)
	}
	edition = 3 // the last in which what has expired is free
	if result := run(500, hostile.Config{Attack: hostile.Signatures, ForgedEvery: 1, Padding: true}); result.OKShare > 0 || result.BytesPerTx < 500 {
		t.Errorf("padding: Replay = %+v", result)
	}
}
