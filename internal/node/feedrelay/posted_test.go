package feedrelay

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

// BenchmarkEncodeBlock times what comes before a block's first write, with as many events as 40,000 operations a second give.
func BenchmarkEncodeBlock(b *testing.B) {
	const readers, parts, partEvents = 14_000, 30, 4000
	busy, whole := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, 1_000_000), new(block)
	for range parts {
		accounts := map[uint64]*api.AccountEvents{}
		for i := range uint64(partEvents) {
			account := busy.Uint64()
			if accounts[account] == nil {
				accounts[account] = new(api.AccountEvents)
			}
			accounts[account].OrderEvents = append(accounts[account].OrderEvents, &api.OrderEvent{Kind: "rested", Account: account, Transaction: i << 20})
		}
		require.NoError(b, whole.add(happened(nil, accounts).Events))
	}
	p := &posted{topics: map[channel]*topic{}}
	for account := range uint32(readers) {
		for _, c := range []channel{{kind: orders, number: account}, {kind: payments, number: account}} {
			p.topics[c] = &topic{channel: c, name: "orders/12345"}
		}
	}
	for b.Loop() {
		whole.height++
		require.NotEmpty(b, p.eventPosts(whole, time.Now()))
	}
}
