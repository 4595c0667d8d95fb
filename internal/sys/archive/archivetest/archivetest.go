// Package archivetest runs a real S3-compatible store for a test: SeaweedFS, on loopback.
package archivetest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	bucket, accessKey, secretKey = "quayside", "test-access", "test-secret"
	startPatience                = 90 * time.Second
)

// Server is a store with one empty bucket, behind a proxy that can misbehave.
type Server struct {
	Config archive.Config
	fault  atomic.Pointer[Fault]
}

// Fault answers a request in place of the store.
type Fault func(w http.ResponseWriter, r *http.Request, store http.Handler)

// Down refuses every request.
func Down(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	w.WriteHeader(http.StatusServiceUnavailable)
}

// Hung answers no request.
func Hung(_ http.ResponseWriter, r *http.Request, _ http.Handler) {
	_, _ = io.Copy(io.Discard, r.Body) // or the server would not notice the client leave
	<-r.Context().Done()
}

// Forgetful confirms writes, and drops them.
func Forgetful(w http.ResponseWriter, r *http.Request, store http.Handler) {
	if r.Method == http.MethodPut {
		_, _ = io.Copy(io.Discard, r.Body)
		return
	}
	store.ServeHTTP(w, r)
}

// Set gives the store a fault from now on, or none if that is nil.
func (s *Server) Set(fault Fault) { s.fault.Store(&fault) }

// Start runs a store until the test ends. It waits about 20 s for it, so call it once. Outside CI, it skips the test if SeaweedFS is not installed.
func Start(t testing.TB) *Server {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("weed is not installed (conda-forge's seaweedfs), so no S3-compatible store is tested")
	}
	require.NoError(t, err, "CI must install seaweedfs")
	store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: launch(t, weed)})
	store.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	s := new(Server)
	s.Set(nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := *s.fault.Load(); fault != nil {
			fault(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	t.Cleanup(func() {
		s.Set(Down)
		proxy.CloseClientConnections()
	})
	s.Config = archive.Config{Location: proxy.URL + "/" + bucket + "/a/prefix", AccessKey: accessKey, SecretKey: secretKey}
	return s
}

// launch returns the address of a store that takes writes.
func launch(t testing.TB, weed string) (address string) {
	dir := t.TempDir()
	identities := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(identities), 0o600))
	args := []string{
		"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.electionTimeout=200ms", "-master.heartbeatInterval=50ms", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} { // the last is the S3 port
			var err error
			address, err = serve.FreeAddress()
			require.NoError(t, err)
			_, port, _ := net.SplitHostPort(address)
			args = append(args, fmt.Sprintf("-%s.%s=%s", service, flag, port))
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", service, port)) }) // no flag moves these
		}
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	require.NoError(t, err)
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), weed, args...)
	cmd.Dir, cmd.Stderr = dir, log
	cmd.Env = []string{"HOME=" + dir, "TMPDIR=" + dir, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it has been killed

	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	require.NoError(t, err)
	// A new store takes one write, and then none for 15 s.
	for written, deadline := 0, time.Now().Add(startPatience); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // the write tells
		if _, err = client.PutObject(t.Context(), bucket, "ready", strings.NewReader("?"), 1, minio.PutObjectOptions{}); err == nil {
			written++
		}
		if written == 2 {
			return address
		}
	}
	said, _ := os.ReadFile(log.Name())
	t.Fatalf("SeaweedFS takes no write: %v\n%s", err, said)
	return ""
}
