package ledgerclient_test

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestAReaderStaysWithTheNodeThatOutranThoseWhoseArchivesHang(t *testing.T) { // GM202
	cluster, ctx := start(t, 1)
	direct := must(ledgerclient.New(cluster.Genesis, cluster.Addresses))
	defer direct.Close()
	must(direct.Block(ctx, 1))
	body := fetch(cluster.Addresses[0], "/v1/blocks/1")
	sound := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body)
	}
	var failing, hung atomic.Bool
	nodes := []string{mockNode(t, sound)}
	for range 3 {
		nodes = append(nodes, mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			if !failing.Load() {
				sound(w, r)
				return
			}
			hung.Store(true)
			<-r.Context().Done()
		}))
	}
	c := must(ledgerclient.New(cluster.Genesis, nodes))
	defer c.Close()
	waits := func() bool {
		_, err := c.Block(ctx, 1)
		require.NoError(t, err, "every read went back to the nodes that hang")
		return hung.Swap(false)
	}
	waits() // these nodes tell no tip, and a reader asks a second one only for a block that it knows to exist
	for failing.Store(true); !waits(); {
		c.Rotate()
	}
	for reads := 1; waits(); reads++ {
		t.Logf("read %d went back to a node that hangs", reads)
	}
}
