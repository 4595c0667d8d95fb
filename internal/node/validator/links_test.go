package validator_test

import (
	"net"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// throttle returns an address that leads to target, at so many bytes a second each way.
func throttle(t *testing.T, target string, rate int) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	pump := func(to, from net.Conn) {
		defer to.Close()
		buffer := make([]byte, 16<<10)
		for {
			n, err := from.Read(buffer)
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
			time.Sleep(time.Duration(n) * time.Second / time.Duration(rate))
		}
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			if callee, err := net.Dial("tcp", target); err == nil {
				go pump(callee, caller)
				go pump(caller, callee)
			} else {
				_ = caller.Close()
			}
		}
	}()
	return listener.Addr().String()
}

func TestBlocksTooLargeForTheLinksDoNotHaltTheLedger(t *testing.T) { // fault C2
	w := newWorld(t, 4, wholeChunks)
	for _, n := range w.Nodes {
		for i, peer := range n.Config.Peers {
			n.Config.Peers[i].Address = throttle(t, peer.Address, 3<<20)
		}
	}
	w.StartAll()
	c := chunker{id: w.state.ID()}
	var chunks [][]byte
	for range 50 { // eight seconds' worth, where a round has a fifth of one
		chunks = append(chunks, c.next(500_000))
	}
	check(w.up.Submit(t.Context(), chunks[1:]...))
	check(w.up.Submit(t.Context(), chunks[0]))
	w.followUntil("some of the data", func(ledgerclient.Block, *ledger.Effects) bool {
		posted, _ := w.state.LastChunk()
		return posted >= 3
	})
}

func TestRelayingCoversACutLink(t *testing.T) {
	w := newWorld(t, 4, wholeChunks)
	// Nodes 0 and 1 cannot dial each other, and neither can fetch a block from anyone.
	nowhere := must(serve.FreeAddress())
	for _, n := range w.Nodes[:2] {
		n.Config.Peers[0].Address = nowhere
		for i := range n.Config.Peers {
			n.Config.Peers[i].API = nowhere
		}
	}
	w.StartAll()
	finish := w.post(1, 200_000)
	w.advance(12)
	finish()
	w.agree(0, 1)
}
