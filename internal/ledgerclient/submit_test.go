package ledgerclient_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestSubmitReachesSlowNodesInOrderWithoutWaiting(t *testing.T) {
	release, received := make(chan struct{}), make(chan []byte, 3000)
	var quick atomic.Int64
	node := func(take func([]byte)) string {
		return mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			rewrite(must(io.ReadAll(r.Body)), &api.LedgerSubmitRequest{}, func(m *api.LedgerSubmitRequest) {
				if len(m.Transactions) > 1024 {
					t.Errorf("a request has %d transactions", len(m.Transactions))
				}
				for _, tx := range m.Transactions {
					take(tx)
				}
			})
			w.Header().Set("Content-Type", "application/proto")
		})
	}
	g := validatortest.Genesis(validatortest.Keys(4))
	up := must(ledgerclient.New(g, []string{node(func([]byte) { quick.Add(1) }), node(func(tx []byte) { <-release; received <- tx })}))
	defer up.Close()
	var all [][]byte
	for _, count := range []int{1, 2500, 3, 7} {
		var txs [][]byte
		for range count {
			txs = append(txs, fmt.Append(nil, len(all)+len(txs)))
		}
		all = append(all, txs...)
		if err := up.Submit(t.Context(), txs...); err != nil || quick.Load() != int64(len(all)) {
			t.Fatalf("Submit = %v, with %d of %d at the quick node", err, quick.Load(), len(all))
		}
	}
	close(release)
	for _, want := range all {
		if got := <-received; !bytes.Equal(got, want) {
			t.Fatalf("the slow node got %s in place of %s", got, want)
		}
	}
	if err := must(ledgerclient.New(g, []string{must(serve.FreeAddress())})).Submit(t.Context(), all...); !errors.Is(err, ledgerclient.ErrUnreachable) {
		t.Errorf("with no node up: %v", err)
	}
}

// mostTries is how many fit in a span, if each pause is at least half of one that doubles from 20 ms up to longest.
func mostTries(span, longest time.Duration) (tries int64) {
	for pause := 20 * time.Millisecond; span >= 0; pause = min(2*pause, longest) {
		tries, span = tries+1, span-pause/2
	}
	return tries
}

func TestANodeThatWasAwayGetsWhatIsRecentAndNothingStale(t *testing.T) {
	var away atomic.Bool
	var refused map[string]*atomic.Int64
	received := make(chan string, 9)
	g := validatortest.Genesis(validatortest.Keys(4))
	open := func(blockMillis int) *ledgerclient.Client {
		g.BlockMillis = blockMillis
		counts := map[string]*atomic.Int64{"a": {}, "b": {}, "c": {}}
		refused = counts
		up := must(ledgerclient.New(g, []string{mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			rewrite(must(io.ReadAll(r.Body)), &api.LedgerSubmitRequest{}, func(m *api.LedgerSubmitRequest) {
				if away.Load() {
					for _, tx := range m.Transactions {
						counts[string(tx)].Add(1)
					}
					if len(m.Transactions) == 0 {
						t.Error("an empty request was sent")
					}
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				for _, tx := range m.Transactions {
					received <- string(tx)
				}
				w.Header().Set("Content-Type", "application/proto")
			})
		})}))
		t.Cleanup(up.Close)
		return up
	}
	for blockMillis, want := range map[int][]string{60_000: {"a", "b", "c"}, 30: {"c"}} {
		up := open(blockMillis)
		away.Store(true)
		began := time.Now()
		for _, tx := range []string{"a", "b"} {
			if err := up.Submit(t.Context(), []byte(tx)); !errors.Is(err, ledgerclient.ErrUnreachable) {
				t.Fatalf("while the node is away: %v", err)
			}
		}
		time.Sleep(300 * time.Millisecond)
		longest := map[int]time.Duration{60_000: 500 * time.Millisecond, 30: 50 * time.Millisecond}[blockMillis]
		for tx, count := range refused {
			got, kept := count.Load(), min(time.Since(began), 2*g.BlockTime())
			if most := mostTries(kept, longest); got > most {
				t.Errorf("with blocks of %d ms, the node was sent %s %d times in %v while it was away, and not at most %d", blockMillis, tx, got, kept, most)
			}
		}
		away.Store(false)
		_ = up.Submit(t.Context(), []byte("c")) // the last refusal may still be on its way
		for _, tx := range want {
			if got := <-received; got != tx {
				t.Errorf("with blocks of %d ms, the node got %s in place of %s", blockMillis, got, tx)
			}
		}
		up.Close()
		received = make(chan string, 9)
	}
}

func TestAChunkIsSentAgainOnlyToNodesThatMayLackIt(t *testing.T) {
	var counts [2]atomic.Int64
	var addresses []string
	for i := range counts {
		addresses = append(addresses, mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			var answer api.LedgerSubmitResponse
			rewrite(must(io.ReadAll(r.Body)), &api.LedgerSubmitRequest{}, func(m *api.LedgerSubmitRequest) {
				for index, tx := range m.Transactions {
					if counts[i].Add(1); i == 1 && tx[1] == 'b' {
						answer.Refusals = append(answer.Refusals, &api.LedgerRefusal{Index: uint32(index), Code: "pool_full"})
					}
				}
			})
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(must(proto.Marshal(&answer)))
		}))
	}
	chunk := func(name byte) []byte {
		return append([]byte{byte(ledger.KindChunk)}, bytes.Repeat([]byte{name}, ledger.TxOverhead)...)
	}
	submit := func(node, blockMillis int, between time.Duration) (sent int64, results []error) {
		g := validatortest.Genesis(validatortest.Keys(4))
		g.BlockMillis = blockMillis
		up := must(ledgerclient.New(g, addresses[node:node+1]))
		defer up.Close()
		counts[node].Store(0)
		up.SubmitEach(t.Context(), chunk('a'), chunk('b'))
		time.Sleep(between)
		results = up.SubmitEach(t.Context(), chunk('a'), chunk('b'), chunk('c'))
		return counts[node].Load(), results
	}
	if sent, results := submit(0, 60_000, 0); sent != 3 || errors.Join(results...) != nil {
		t.Errorf("a node that takes all was sent %d of 3 chunks: %v", sent, results)
	}
	if sent, results := submit(1, 60_000, 0); sent != 4 || results[0] != nil || results[1] == nil || results[2] != nil {
		t.Errorf("a node that refuses the second was sent %d chunks, want 4: %v", sent, results)
	}
	if sent, _ := submit(0, 30, 200*time.Millisecond); sent != 5 {
		t.Errorf("after many blocks, a node was sent %d chunks, want all 5", sent)
	}
}

func TestABacklogRepeatedDuringAHaltLeavesNoHole(t *testing.T) {
	var halted atomic.Bool
	received := make(chan byte, 1000)
	g := validatortest.Genesis(validatortest.Keys(4))
	g.BlockMillis = 60_000
	up := must(ledgerclient.New(g, []string{mockNode(t, func(w http.ResponseWriter, r *http.Request) {
		rewrite(must(io.ReadAll(r.Body)), &api.LedgerSubmitRequest{}, func(m *api.LedgerSubmitRequest) {
			if halted.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			for _, tx := range m.Transactions {
				received <- tx[1]
			}
			w.Header().Set("Content-Type", "application/proto")
		})
	})}))
	defer up.Close()
	halted.Store(true)
	var backlog [][]byte
	for number := range byte(20) { // 100 MiB in all, and 10 without the repeats
		backlog = append(backlog, append([]byte{byte(ledger.KindChunk)}, bytes.Repeat([]byte{number}, 512<<10)...))
		if err := up.Submit(t.Context(), backlog...); !errors.Is(err, ledgerclient.ErrUnreachable) {
			t.Fatalf("during the halt: %v", err)
		}
	}
	halted.Store(false)
	for got, patience := map[byte]bool{}, time.After(30*time.Second); len(got) < len(backlog); {
		select {
		case number := <-received:
			got[number] = true
		case <-patience:
			t.Fatalf("the node got %d of %d chunks", len(got), len(backlog))
		}
	}
}
