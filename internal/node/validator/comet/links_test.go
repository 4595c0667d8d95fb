package comet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/flood"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestIdleStrangersKeepNoValidatorOutAndCutNoLink(t *testing.T) {
	const crowd = 3 * maxInbound
	g, keys := testGenesis(3)
	var all []*links
	for _, key := range keys {
		l := must(openLinks(membersOf(g), "chain", key, must(serve.FreeAddress()), idle(), quietLog()))
		must(0, l.Start())
		t.Cleanup(l.close)
		all = append(all, l)
	}
	node, early, late := all[0], all[1], all[2]
	join := func(l *links) {
		require.Eventually(t, func() bool {
			_ = l.DialPeerWithAddress(node.NetAddress()) // the node's list of peers is the answer
			return node.Peers().Has(l.self)
		}, time.Minute, 10*time.Millisecond)
	}
	join(early)
	strangers := &flood.Flood{Sources: 1}
	t.Cleanup(strangers.Wait)
	strangers.Start(t.Context(), node.NetAddress().DialString(), crowd, flood.Kind{})
	require.Eventually(t, func() bool { return strangers.Dialled.Load() >= crowd }, time.Minute, 10*time.Millisecond)
	join(late)
	require.True(t, node.Peers().Has(early.self))
}
