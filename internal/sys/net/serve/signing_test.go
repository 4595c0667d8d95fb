package serve

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

func TestAnAnswerNamesASigningIDThatTheNodeLearntDuringTheCall(t *testing.T) {
	id := frame.ChainID{7}
	for name, answer := range map[string]func(http.ResponseWriter){
		"status": func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		"body":   func(w http.ResponseWriter) { _, _ = io.WriteString(w, "{}") },
		"flush":  func(w http.ResponseWriter) { w.(http.Flusher).Flush() },
	} {
		known, answered := false, httptest.NewRecorder()
		service := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			known = true
			answer(w)
		})
		NameSigningID(service, func() (frame.ChainID, bool) { return id, known }).ServeHTTP(answered, new(http.Request))
		response := answered.Result()
		require.NoError(t, response.Body.Close())
		require.Equal(t, id.String(), response.Header.Get(call.SigningHeader), name)
	}
}
