package archive_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/clock"
)

func behind(t *testing.T, handler http.HandlerFunc) *archive.Archive {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return open(t, archive.Config{Location: server.URL + "/bucket", Region: "here", AccessKey: "key", SecretKey: "secret"})
}

func TestAProxysOwnPageSaysNothingOfTheStore(t *testing.T) { // ER103
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		a := behind(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(status)
			_, _ = io.WriteString(w, "<html><body>No backend is configured here.</body></html>")
		})
		_, err := a.List(t.Context(), "dir")
		require.ErrorIs(t, err, archive.ErrDown, status)
		require.ErrorIs(t, a.Probe(t.Context(), archive.File{Name: "file", Size: page}), archive.ErrDown, status)
	}
}

func TestAStoreMayTakeLongToConfirmAnUpload(t *testing.T) { // ER103
	t.Parallel()
	const patience = time.Second
	var stored atomic.Pointer[[]byte]
	a := behind(t, func(w http.ResponseWriter, r *http.Request) {
		switch content := stored.Load(); {
		case r.Method == http.MethodPut:
			if sent, _ := io.ReadAll(r.Body); clock.Sleep(r.Context(), 2*patience) {
				stored.Store(&sent)
			}
		case content == nil:
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		default:
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(*content))
		}
	})
	a.Patience = patience
	put(t, a, "file", noise(page))
}

func TestAnObjectThatTheStoreCannotReadIsDamaged(t *testing.T) { // ER103
	a := behind(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
	})
	require.ErrorIs(t, a.Probe(t.Context(), archive.File{Name: "file", Size: page}), archive.ErrDamaged)
}
