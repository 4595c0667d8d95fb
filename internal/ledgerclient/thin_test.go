package ledgerclient_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestABlockThatTakesLongerThanATryStillComes(t *testing.T) {
	cluster, ctx := start(t, 1)
	direct := must(ledgerclient.New(cluster.Genesis, cluster.Addresses))
	defer direct.Close()
	must(direct.Block(ctx, 1))
	body := fetch(cluster.Addresses[0], "/v1/blocks/1")
	thin := mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body[:1])
		_ = http.NewResponseController(w).Flush()
		time.Sleep(500 * time.Millisecond)
		_, _ = w.Write(body[1:])
	})
	c := must(ledgerclient.New(cluster.Genesis, []string{thin}))
	defer c.Close()
	c.SetBlockTimeout(200 * time.Millisecond)
	block, err := c.Block(ctx, 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, block.Height)
}
