package client

import (
	"encoding/binary"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

func canned(status int, contentType, body string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		w.Header().Set(call.ChainHeader, ChainID{}.String())
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	})
}

func TestANullAmongAnErrorsDetailsIsPassedOver(t *testing.T) {
	_, err := among(t, canned(404, "application/json", `{"code":"not_found","details":[null]}`)).TransactionNumbered(t.Context(), 1)
	require.True(t, IsNotFound(err), err)
}

func TestAnAnswerThatDoesNotDecodeStopsNoSigner(t *testing.T) {
	node := &fakeSequencer{script: always(false)}
	c := among(t, canned(200, "application/proto", "\x0a\x02\x08"), handler(apiconnect.NewSequencerServiceHandler(node)))
	s := signerOf(t, c)
	c.sequencers.turn.Store(0)
	require.NoError(t, post(t.Context(), s, Transfer(1, 0, 5)))
	node.want(t, Transfer(1, 0, 5))
}

func TestAMessageThatDoesNotDecodeEndsNoFeed(t *testing.T) {
	c := among(t, canned(200, "application/connect+proto", "\x00\x00\x00\x00\x01\xff"), handler(apiconnect.NewVerifierServiceHandler(fakeVerifier{height: 9})))
	for _, err := range c.WatchTrades(t.Context(), 0, Filter{}) {
		require.NoError(t, err)
		break
	}
}

func TestALongErrorIsNotDecoded(t *testing.T) {
	for details, decoded := range map[int]bool{10: true, 100_000: false} {
		told := `{"code":"not_found","details":[` + strings.Repeat("{},", details) + `{}]}`
		last, mux := `{"error":`+told+"}", http.NewServeMux()
		mux.Handle("/", canned(404, "application/json", told))
		mux.Handle(apiconnect.VerifierServiceWatchTradesProcedure,
			canned(200, "application/connect+proto", "\x00\x00\x00\x00\x00"+string(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(last))))+last))
		c := among(t, mux)
		node := apiconnect.NewVerifierServiceClient(call.Pin(c.http, c.chain), c.verifiers.addresses[0], call.Bounded(maxAnswerBytes))
		_, err := node.GetKey(t.Context(), new(api.GetKeyRequest))
		require.Equal(t, decoded, connect.IsWireError(err))
		feed, err := node.WatchTrades(t.Context(), new(api.WatchTradesRequest))
		require.NoError(t, err)
		require.Equal(t, []bool{true, false}, []bool{feed.Receive(), feed.Receive()})
		require.Error(t, feed.Err())
		require.Equal(t, decoded, connect.IsWireError(feed.Err()))
	}
}
