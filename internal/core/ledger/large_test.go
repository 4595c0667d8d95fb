package ledger

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkLargestState times a ledger with 3 million balances, with no deed and with the most. Run it with -benchtime 1x.
func BenchmarkLargestState(b *testing.B) {
	for name, deeds := range map[string]uint64{"no deeds": 0, "most deeds": MaxDeeds - 10_000} {
		b.Run(name, func(b *testing.B) {
			w := selling(b)
			w.swell(3_000_000, deeds)
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc>>20), "MiB/memory")

			const blocks, sold = 20, 400
			var applying time.Duration
			for block := range uint64(blocks) {
				sales := make([]Sale, sold)
				for i := range sales {
					sales[i] = w.sale(pauper, deeds+block*sold+uint64(i), 100, 90)
				}
				txs, began := [][]byte{w.purchase(alice, sales...)}, time.Now()
				e, err := w.Apply(txs)
				applying += time.Since(began)
				require.NoError(b, err)
				require.Len(b, e.Bought, sold)
			}
			b.ReportMetric(applying.Seconds()*1000/blocks, "ms/block")

			began := time.Now()
			saved := w.Marshal()
			b.ReportMetric(time.Since(began).Seconds(), "s/encode")
			b.ReportMetric(float64(len(saved))/1e6, "MB/saved")
			began = time.Now()
			_, err := toys.Unmarshal(w.genesis, saved)
			require.NoError(b, err)
			b.ReportMetric(time.Since(began).Seconds(), "s/decode")
		})
	}
}

func (w *world) swell(balances, deeds uint64) {
	for n := range balances {
		var payee Address
		le.PutUint64(payee[:], n)
		w.bank.debit(holding{addressOf(bob), teu}, 1)
		w.bank.credit(holding{payee, teu}, 1)
	}
	for n := range deeds {
		w.recordDeed(Bought{Number: n, Buyer: addressOf(alice), Price: 1, Height: 1})
	}
	w.rehash()
}
