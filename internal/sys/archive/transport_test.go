package archive_test

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

func internalError(w http.ResponseWriter) {
	http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
}

// lockedBucket is a store of one file that demands its checksum, as Object Lock does. Fault answers in its place if it returns true.
func lockedBucket(t *testing.T, fault func(http.ResponseWriter, *http.Request) bool) *archive.Archive {
	var stored atomic.Pointer[[]byte]
	return behind(t, func(w http.ResponseWriter, r *http.Request) {
		switch content := stored.Load(); {
		case fault(w, r):
		case r.Method == http.MethodPut:
			sent, _ := io.ReadAll(r.Body)
			if sum := md5.Sum(sent); r.Header.Get("Content-MD5") != base64.StdEncoding.EncodeToString(sum[:]) {
				http.Error(w, "<Error><Code>InvalidRequest</Code></Error>", http.StatusBadRequest)
			} else {
				stored.Store(&sent)
			}
		case r.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
		case content == nil || !strings.Contains(r.URL.Path, "file"):
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		default:
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(*content))
		}
	})
}

func TestAnObjectThatTheStoreCannotReadIsDamaged(t *testing.T) { // ER103
	var lost atomic.Bool
	a := lockedBucket(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			lost.Store(false)
		} else if lost.Load() && strings.Contains(r.URL.Path, "file") {
			internalError(w)
			return true
		}
		return false
	})
	require.Equal(t, 30*time.Second, a.UnreadableAfter, "it must come to that by default too")
	a.Persistence, a.UnreadableAfter = 0, time.Nanosecond
	f := put(t, a, "file", noise(page))
	lost.Store(true)
	require.ErrorIs(t, a.Probe(t.Context(), f), archive.ErrPassing, "one failure shows nothing")
	require.ErrorIs(t, a.Probe(t.Context(), f), archive.ErrDamaged)
	put(t, a, "file", noise(page))
}

func TestAStoresPassingErrorsAreRiddenOutAndAreNoDamage(t *testing.T) {
	for name, fail := range map[string]func(http.ResponseWriter, *http.Request){
		"internal error": func(w http.ResponseWriter, _ *http.Request) { internalError(w) },
		"slow down": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		},
		"request timeout": func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>RequestTimeout</Code></Error>", http.StatusBadRequest)
		},
		"a proxy's 404": http.NotFound,
		"reset":         func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"a body that ends early": func(w http.ResponseWriter, r *http.Request) {
			span := r.Header.Get("Range")
			if span == "" {
				panic(http.ErrAbortHandler)
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Range", strings.Replace(span, "=", " ", 1)+"/999999")
			w.WriteHeader(http.StatusPartialContent)
			_, _ = w.Write([]byte{1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var requests atomic.Int64
			var down atomic.Bool
			a := lockedBucket(t, func(w http.ResponseWriter, r *http.Request) bool {
				fails := down.Load() || requests.Add(1)%4 != 0
				if fails {
					fail(w, r)
				}
				return fails
			})
			a.ForCommand()
			f := put(t, a, "file", noise(3*page))
			_, err := a.List(t.Context(), "dir")
			require.NoError(t, err)

			down.Store(true)
			a.Persistence, a.UnreadableAfter = 0, time.Nanosecond
			for range 3 {
				require.ErrorIs(t, a.Check(t.Context(), f), archive.ErrPassing)
			}
		})
	}
}

func TestACommandAsksAgainOfAStoreThatHungOnce(t *testing.T) {
	var hung atomic.Bool
	a := lockedBucket(t, func(_ http.ResponseWriter, r *http.Request) bool {
		first := !hung.Swap(true)
		if first {
			<-r.Context().Done()
		}
		return first
	})
	a.ForCommand()
	a.Patience = time.Second
	put(t, a, "file", noise(page))
}
