package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestThePageAndItsFilesAreEmbedded(t *testing.T) {
	for path, want := range map[string]struct {
		status int
		kind   string
	}{
		"/":        {http.StatusOK, "text/html"},
		"/app.js":  {http.StatusOK, "javascript"},
		"/app.css": {http.StatusOK, "text/css"},
		"/web.go":  {http.StatusNotFound, "text/plain"},
	} {
		got := httptest.NewRecorder()
		Explorer().ServeHTTP(got, httptest.NewRequest(http.MethodGet, path, nil))
		if kind := got.Header().Get("Content-Type"); got.Code != want.status || !strings.Contains(kind, want.kind) {
			t.Errorf("%s: %d %s, want %v", path, got.Code, kind, want)
		}
		if !strings.Contains(got.Header().Get("Content-Security-Policy"), "default-src 'self'") {
			t.Errorf("%s may load from other hosts", path)
		}
	}
}
