package leader_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// Small requests are joined into frames, and large ones are not. The venue requires that each gets the outcomes of a whole allowance.
func TestFromEdition4FramesDeclareLessThanTheirGas(t *testing.T) {
	v := startVenue(t)
	generator := must(v.population.NewGenerator(workload.Config{Chain: v.genesis.ID(), Mix: workload.Exchange, Edition: exchange.Edition}))
	var gas, declared uint32
	for _, count := range slices.Concat(slices.Repeat([]int{3}, 100), slices.Repeat([]int{1500}, 5)) {
		txs := make([][]byte, count)
		for i := range txs {
			txs[i] = generator.Next(nil).Bytes
			gas += exchange.FixedWork(new(must(frame.ParseTx(txs[i])).Entry))
		}
		v.accept(txs...)
		if count > 3 {
			v.awaitPosted(v.leader.replica.Log().Tickets)
		}
	}
	v.replay()
	v.making.Lock()
	defer v.making.Unlock()
	for _, placed := range v.frames {
		_, work := frame.Cost(placed.Kind, placed.Bytes)
		var extras uint32
		reader, entries := frame.NewReader(placed.Kind, placed.Bytes), []frame.Entry(nil)
		for entry := (frame.Entry{}); reader.Next(&entry); {
			entries = append(entries, entry)
		}
		reader.ReadExtras(entries)
		for _, entry := range entries {
			extras += entry.Extra
		}
		declared += work - extras
	}
	require.Less(t, declared, gas)
}
