package serve_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// streamsAllowed returns how many calls at once the node offers a new connection.
func (n *node) streamsAllowed() uint32 {
	conn, err := net.Dial("tcp", n.address)
	require.NoError(n.t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(n.t, err)
	first, err := http2.NewFramer(nil, conn).ReadFrame()
	require.NoError(n.t, err)
	streams, _ := first.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams)
	return streams
}

func TestAWastefulAddressGetsFewStreams(t *testing.T) {
	n := start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/reject", func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(http.StatusBadRequest)
		})
	})
	require.Greater(t, n.streamsAllowed(), uint32(budget.WastefulStreams))
	client, upload := call.NewClient(), make([]byte, 2<<20)
	defer client.CloseIdleConnections()
	require.Eventually(t, func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, call.URL(n.address)+"/reject", bytes.NewReader(upload))
		if response, err := client.Do(request); err == nil {
			_ = response.Body.Close()
		}
		return n.streamsAllowed() == budget.WastefulStreams
	}, patience, poll)
	require.Equal(t, http.StatusOK, n.get(t.Context(), "/large", ""))
}
