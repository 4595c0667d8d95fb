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
	nodes := []string{mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body)
	})}
	var hung atomic.Int32
	for range 3 {
		nodes = append(nodes, mockNode(t, func(_ http.ResponseWriter, r *http.Request) {
			hung.Add(1)
			<-r.Context().Done()
		}))
	}
	c := must(ledgerclient.New(cluster.Genesis, nodes))
	defer c.Close()
	must(c.Block(ctx, 1))
	c.Rotate()
	const reads = 40
	for range reads {
		must(c.Block(ctx, 1))
	}
	require.Less(t, int(hung.Load()), 2*reads, "most reads went back to the nodes that hang")
}
