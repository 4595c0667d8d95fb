package call

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALineKeepsItsConnectionUntilThatFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); string(body) {
		case "freeze":
			<-r.Context().Done()
		case "close":
			w.Header().Set("Connection", "close")
		}
		_, _ = io.WriteString(w, r.RemoteAddr)
	}))
	defer server.Close()
	line := &Line{Timeout: time.Minute}
	defer line.CloseIdleConnections()
	send := func(body string) (from string, _ error) {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, strings.NewReader(body))
		response, err := line.Do(request)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		return string(text), err
	}
	connections := map[string]bool{}
	for _, body := range []string{"a", "b", "close", "c", "freeze", "d"} {
		if line.Timeout = time.Minute; body == "freeze" {
			line.Timeout = 10 * time.Millisecond
		}
		from, err := send(body)
		require.Equal(t, body == "freeze", err != nil, "%s: %v", body, err)
		if err == nil {
			connections[from] = true
		}
	}
	require.Len(t, connections, 3)
}
