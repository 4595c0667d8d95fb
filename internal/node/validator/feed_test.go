package validator_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// feed posts as three sequencers do: 32 chunks a block, of that many bytes in all.
// The function that it returns gives how long each chunk so far took to be posted, and stops it.
func (w *world) feed(blockBytes int) (finish func() []time.Duration) {
	const sequencers, chunks, frameBytes = 3, 32, 10_000
	ctx, cancel := context.WithCancel(w.t.Context())
	var tasks sync.WaitGroup
	w.t.Cleanup(func() { cancel(); tasks.Wait() })
	var feeders []*data.Feeder
	for place := range sequencers {
		up := w.Client()
		up.Identify(operator)
		feeder := data.NewFeeder(up, w.Genesis.BlockTime(), data.Nearest(place, sequencers))
		feeders = append(feeders, feeder)
		tasks.Go(func() { feeder.Run(ctx) })
	}
	var (
		made   sync.Map // by hash
		posted atomic.Uint64
		waits  []time.Duration
	)
	reader := w.Client()
	reader.Reuse(func(of ledger.Summary) *ledger.Data {
		p, _ := made.Load(of.Hash)
		return p.(data.Posting).Data
	})
	tasks.Go(func() {
		_ = reader.Follow(ctx, 1, func(b ledgerclient.Block) error { // until the context ends
			for _, d := range b.Data {
				p, _ := made.LoadAndDelete(d.Hash)
				waits = append(waits, time.Since(p.(data.Posting).Since))
				posted.Store(d.Number)
			}
			return nil
		})
	})
	tasks.Go(func() {
		one := append(frame.Header{Length: frameBytes - frame.HeaderSize, Signatures: 1, Work: 1}.Append(nil), make([]byte, frameBytes-frame.HeaderSize)...)
		var last ledger.Summary
		var waiting []data.Posting
		for tick, id := time.Tick(w.Genesis.BlockTime()/chunks), w.Genesis.ID(); ctx.Err() == nil; <-tick {
			d := (&ledger.Chunk{Number: last.Number + 1, Prev: last.Hash, Frames: slices.Repeat([][]byte{one}, blockBytes/chunks/frameBytes)}).Data()
			last = d.Summary
			waiting = append(waiting, data.Posting{Label: d.Sign(operator, id), Data: d, Since: time.Now()})
			made.Store(d.Hash, waiting[len(waiting)-1])
			for waiting[0].Label.Number <= posted.Load() {
				waiting = waiting[1:]
			}
			for _, feeder := range feeders {
				feeder.Post(waiting[:min(len(waiting), 3*chunks)])
			}
		}
	})
	return func() []time.Duration {
		cancel()
		tasks.Wait()
		return waits
	}
}

func highCaps(g *genesis.Genesis) {
	g.BlockMillis = 2000
}

// BenchmarkReferences runs seven validators as processes, for b.N blocks. Use -benchtime=14x.
func BenchmarkReferences(b *testing.B) {
	for _, c := range []struct{ megabytes, readers int }{{2, 1}, {38, 1}, {85, 1}, {100, 1}, {4, 200}} {
		b.Run(fmt.Sprintf("MB=%d/readers=%d", c.megabytes, c.readers), func(b *testing.B) {
			w := newWorld(b, 7, highCaps)
			nodes := w.spawnAll()
			finish := w.feed(c.megabytes * 1e6)
			w.advance(3)
			measure(b, w, nodes[0], c.readers)
			var seconds, proposals, uploaded, fetched, lacked float64
			for i := range nodes {
				seconds += w.metric(i, "quayside_ledger_decide_seconds_sum")
				proposals += w.metric(i, "quayside_ledger_decide_seconds_count")
				uploaded += w.metric(i, `quayside_ledger_chunk_bytes_total{source="upload"}`)
				fetched += w.metric(i, `quayside_ledger_chunk_bytes_total{source="peer"}`)
				lacked += w.metric(i, "quayside_ledger_chunks_lacked_total")
			}
			b.ReportMetric(seconds/proposals, "decide-s")
			b.ReportMetric(fetched/uploaded, "fetched/uploaded")
			b.ReportMetric(lacked, "lacked")
			b.ReportMetric(slices.Max(finish()).Seconds(), "slowest-posted-s")
		})
	}
}

// BenchmarkLoss takes validators away just before their turns, and brings them back. Use -benchtime=7x.
func BenchmarkLoss(b *testing.B) {
	for _, how := range []string{"killed", "frozen"} {
		b.Run(how, func(b *testing.B) { benchmarkLoss(b, how == "frozen") })
	}
}

func benchmarkLoss(b *testing.B, frozen bool) {
	w := newWorld(b, 7, func(g *genesis.Genesis) { g.BlockMillis = 2000 })
	nodes := w.spawnAll()
	proposer := func(height uint64) int {
		address := must(w.up.Block(b.Context(), height)).Record.Block.ProposerAddress
		return slices.IndexFunc(validatortest.Keys(7), func(key ed25519.PrivateKey) bool { return bytes.Equal(cometKey(key).PubKey().Address(), address) })
	}
	w.advance(9)
	var turns [7]int
	for height := w.state.Height() - 6; height <= w.state.Height(); height++ {
		turns[height%7] = proposer(height)
	}
	var longestLost, longestBack time.Duration
	last := time.Now()
	blocks := func(count int, longest *time.Duration) {
		w.followUntil("blocks", func(ledgerclient.Block, *ledger.Effects) bool {
			*longest, last, count = max(*longest, time.Since(last)), time.Now(), count-1
			return count == 0
		})
	}
	for turn := 0; b.Loop(); turn++ {
		victims := []int{turns[(w.state.Height()+1)%7], turns[(w.state.Height()+2)%7]}
		w.up = w.Client(turns[(w.state.Height()+3)%7])
		time.Sleep(time.Duration(turn%7) * 300 * time.Millisecond) // into the pause before their turns
		for _, i := range victims {
			check(nodes[i].Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGKILL}[frozen]))
		}
		blocks(3, &longestLost)
		for _, i := range victims {
			nodes[i].kill()
			nodes[i] = w.spawn(i, 0)
		}
		blocks(5, &longestBack)
	}
	b.ReportMetric(longestLost.Seconds(), "longest-lost-s")
	b.ReportMetric(longestBack.Seconds(), "longest-back-s")
}
