package ledgerclient_test

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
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

func TestAChunkThatTakesLongerThanATryStillComes(t *testing.T) {
	d := (&ledger.Chunk{Number: 1, Frames: [][]byte{append(frame.Header{Length: 1, Signatures: 1, Work: 1}.Append(nil), 0)}}).Data()
	body := slices.Concat(d.Pieces()...)
	thin := mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = w.Write(body[:1])
		_ = http.NewResponseController(w).Flush()
		time.Sleep(3 * time.Second)
		_, _ = w.Write(body[1:])
	})
	c := must(ledgerclient.New(validatortest.Genesis(validatortest.Keys(4)), []string{thin, mockNode(t, http.NotFound)}))
	defer c.Close()
	c.SetChunkTimeout(2 * time.Second)
	got, err := c.Chunk(t.Context(), d.Summary)
	require.NoError(t, err)
	require.Equal(t, d.Summary, got.Summary)
}
