package workload_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func largestShare(counts map[uint64]int) float64 {
	total := 0
	for _, count := range counts {
		total += count
	}
	return float64(slices.Max(slices.Collect(maps.Values(counts)))) / float64(total)
}

func TestHotTrafficHasItsSharesAndSucceeds(t *testing.T) {
	p := workload.NewPopulation(6, 20_000)
	hot := func(part workload.Part, shard, shards int) *workload.Generator {
		return generator(t, p, workload.Config{Mix: workload.Exchange, Skew: workload.Hot, Part: part, Shard: shard, Shards: shards})
	}
	hottest := hot(workload.HotSender, 0, 1)
	for name, turns := range map[string][]*workload.Generator{
		"whole":   {hot(workload.Everyone, 0, 1)},
		"sharded": {hottest, hot(workload.Others, 0, 3), hot(workload.Others, 1, 3), hottest, hot(workload.Others, 2, 3)},
	} {
		h := open(t, p)
		h.Recorder = &exchange.Recorder{NoEvents: true}
		senders, markets, receivers := map[uint64]int{}, map[uint64]int{}, map[uint64]int{}
		const frames, each = 1500, 100
		for turn := range frames {
			data := turns[turn%len(turns)].Frame(each)
			h.Apply(frame.Placed{Bytes: data}, true)
			r := frame.NewReader(frame.Sequenced, data)
			for tx := (frame.Entry{}); r.Next(&tx); {
				senders[tx.Key]++
				parsed, err := frame.ParseBody(tx.Body(data))
				if err != nil {
					t.Fatal(err)
				}
				for _, op := range parsed.AppendOps(nil) {
					switch op.Kind {
					case frame.PlaceOrder:
						markets[uint64(op.Market)]++
					case frame.Transfer:
						receivers[op.Account]++
					}
				}
			}
		}
		for want, counts := range map[float64]map[uint64]int{0.4: senders, 0.7: markets, 0.9: receivers} {
			if got := largestShare(counts); math.Abs(got-want) > 0.01 {
				t.Errorf("%s: a share is %.3f, want %v", name, got, want)
			}
		}
		ok := 0
		for _, outcome := range h.Recorder.Outcomes {
			if outcome == exchange.OK {
				ok++
			}
		}
		t.Logf("%s: %d of %d ok", name, ok, frames*each)
		if ok < frames*each*97/100 {
			t.Errorf("%s: only %d of %d operations were ok", name, ok, frames*each)
		}
	}
}
