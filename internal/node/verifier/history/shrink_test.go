package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
)

func TestEveryPageIsShrunkAndComesBack(t *testing.T) {
	records, _ := new(blockEncoder).pages(newSource(1000, workload.Exchange).block(50))
	for _, r := range records {
		shrunk, _ := shrink(r)
		require.Equal(t, shrunkPageRecord, shrunk.Kind)
		require.Equal(t, &r, must(restore(&shrunk)))
	}
}

func FuzzShrunkPage(f *testing.F) {
	records, _ := new(blockEncoder).pages(newSource(10, workload.Exchange).block(1))
	f.Add(records[0].Payload)
	shrunk, _ := shrink(records[0])
	f.Add(shrunk.Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = restore(&segmentlog.Record{Kind: shrunkPageRecord, Payload: payload}) // it need only not panic
		shrunk, _ := shrink(segmentlog.Record{Kind: pageRecord, Payload: payload})
		require.Equal(t, payload, must(restore(&shrunk)).Payload)
	})
}

// BenchmarkShrink reports the bytes of a transaction's record: plain, compressed, and shrunk first.
func BenchmarkShrink(b *testing.B) {
	for _, mix := range []workload.Mix{workload.Transfers, workload.Exchange} {
		s := newSource(3_000_000, mix)
		s.block(8000)
		block := s.block(800)
		records, _ := new(blockEncoder).pages(block)
		count := float64(block.Summary.Transactions)
		for name, shrinks := range map[string]bool{"whole": false, "shrunk": true} {
			chunks := make([][]byte, len(records))
			b.Run(string(mix)+"/"+name+"/write", func(b *testing.B) {
				var plain, stored int
				for b.Loop() {
					plain, stored = 0, 0
					for i, r := range records {
						form, dense := r, 0
						if shrinks {
							form, dense = shrink(r)
						}
						chunks[i] = volumes.EncodeChunk([]segmentlog.Record{form}, dense)
						plain, stored = plain+len(r.Payload), stored+len(chunks[i])
					}
				}
				b.ReportMetric(float64(plain)/count, "plain-B/tx")
				b.ReportMetric(float64(stored)/count, "B/tx")
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/count, "ns/tx")
			})
			b.Run(string(mix)+"/"+name+"/read-page", func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					must(restore(&must(volumes.DecodeChunk(chunks[i%len(chunks)]))[0]))
				}
			})
		}
	}
}
