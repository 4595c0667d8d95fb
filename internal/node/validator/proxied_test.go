package validator_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// behindBodyLimit returns a client that reaches node 0 through a proxy which refuses a body of over most bytes.
func (w *world) behindBodyLimit(t *testing.T, most int64) *ledgerclient.Client {
	node := httputil.NewSingleHostReverseProxy(must(url.Parse(serve.URL(w.Addresses[0]))))
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if r.ContentLength > most {
			answer.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			node.ServeHTTP(answer, r)
		}
	}))
	proxy.Config.Protocols = new(http.Protocols)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Start()
	t.Cleanup(proxy.Close)
	up := must(ledgerclient.New(w.Genesis, []string{proxy.URL}))
	t.Cleanup(up.Close)
	return up
}

func TestAChunkThatIsTooLargeForAProxyIsPostedAllTheSame(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	for number, most := range []int64{250_000, 20_000} {
		up, next := w.behindBodyLimit(t, most), w.split(c.next(300_001))
		w.eventually("the node takes the chunk", func() bool {
			answer, _ := up.Upload(t.Context(), 0, next.Label, next.data)
			return answer.Code == ledgerclient.Held
		})
		w.serves(w.awaitChunk(uint64(number)+1), 0)
	}
}

func TestOnlyItsSenderCanAddToAChunkAndOnlyInOrder(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.StartAll()
	w.followUntil("a block", func(ledgerclient.Block, *ledger.Effects) bool { return true })
	c := chunker{id: w.state.ID()}
	next := w.split(c.next(1000))
	frames := slices.Concat(next.data.Pieces()...)
	send := func(name string, offset int, piece []byte) int {
		address := fmt.Sprintf("%s/v1/chunks?upload=%s&offset=%d", serve.URL(w.Addresses[0]), name, offset)
		answer, err := http.Post(address, "", bytes.NewReader(append(next.Append(nil), piece...)))
		require.NoError(t, err)
		defer answer.Body.Close()
		return answer.StatusCode
	}
	require.Equal(t, http.StatusBadRequest, send("", 0, frames[:400]))
	require.Equal(t, http.StatusOK, send("own", 0, frames[:400]))
	require.Equal(t, http.StatusConflict, send("other", 400, make([]byte, 100)))
	require.Equal(t, http.StatusConflict, send("other", -1, frames))
	require.Equal(t, http.StatusOK, send("own", 400, frames[400:]))
	w.serves(w.awaitChunk(1), 0)
}
