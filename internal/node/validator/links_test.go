package validator_test

import (
	"testing"

	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestRelayingCoversACutLink(t *testing.T) {
	w := newWorld(t, 4)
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
