package validator_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewell/quayside/internal/core/ledger"
)

// A move to a checkpoint that is cut short leaves later blocks and their chunks on the disk.
// The node then finds a peer that has pruned nothing, and is stopped just as it reaches them.
func TestChunksOfBlocksThatCameEarlyAreKeptUntilTheNodeReachesThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	var withheld atomic.Uint64 // from this block on, and from validators alone
	for _, n := range w.Nodes {
		n.Hooks.Hasty = func() bool { return true }
		n.Hooks.Serve = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				height, _ := strconv.ParseUint(strings.TrimPrefix(r.URL.Path, "/v1/blocks/"), 10, 64)
				if from := withheld.Load(); from > 0 && height >= from && r.URL.RawQuery != "" {
					http.Error(out, "not now", http.StatusServiceUnavailable)
					return
				}
				next.ServeHTTP(out, r)
			})
		}
	}
	w.StartAll()
	w.Stop(3)
	w.advance(ledger.ReceiptBlocks + 5)
	w.upload(w.split((&chunker{id: w.state.ID()}).next(1000)), 0, 1, 2)
	block := w.awaitChunk(1)
	w.advance(40) // more than gossip reaches
	w.serves(block, 0)
	for _, path := range append(w.chunkFiles(0), filepath.Join(w.Data(0), "blocks", "0", fmt.Sprint(block.Height))) {
		copied := strings.Replace(path, w.Data(0), w.Data(3), 1)
		check(os.MkdirAll(filepath.Dir(copied), 0o700))
		check(os.WriteFile(copied, must(os.ReadFile(path)), 0o600))
	}

	withheld.Store(block.Height)
	w.Restart(3)
	w.eventually("it has the block before", func() bool { return w.status(3).GetHeight() >= block.Height-1 })
	w.Stop(3)
	withheld.Store(0)
	w.StartAll()
	w.serves(block, 3)
}
