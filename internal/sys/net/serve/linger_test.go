package serve_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// kept is an HTTP/1.1 connection that has made a call to a node, whose port has since closed.
type kept struct {
	net.Conn
	answers *bufio.Reader
}

func keptThroughAStop(t *testing.T, linger time.Duration) kept {
	n := start(t, func(s *serve.Server) { s.Drain, s.Linger = patience, linger })
	conn, err := net.Dial("tcp", n.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	k := kept{conn, bufio.NewReader(conn)}
	last, err := k.call()
	require.NoError(t, err)
	require.False(t, last)
	n.stop()
	require.Eventually(t, func() bool { return n.get(t.Context(), "/healthz", "") == 0 }, patience, poll)
	return k
}

// call reports whether the answer says that it is the connection's last.
func (k kept) call() (last bool, _ error) {
	if _, err := io.WriteString(k, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n"); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(k.answers, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.Close, err
}

func TestAnOpenConnectionGetsALastAnswerAfterThePortHasClosed(t *testing.T) { // POST-4
	last, err := keptThroughAStop(t, patience).call()
	require.NoError(t, err)
	require.True(t, last)
}

func TestARequestThatCrossesTheCloseOfItsConnectionIsAnswered(t *testing.T) { // POST-4, PC13
	model := httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	model.Close()
	for name, tc := range map[string]struct{ used, secure bool }{
		"it has made a call": {used: true}, "it has made none": {}, "it has, over TLS": {true, true}, "it has not, over TLS": {secure: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var taken atomic.Bool
			s := serve.New(chain, func() error { return nil })
			s.Drain, s.Linger = patience, time.Second
			s.Mux.HandleFunc("/pay", func(http.ResponseWriter, *http.Request) { taken.Store(true) })
			address, err := serve.FreeAddress()
			require.NoError(t, err)
			cfg, dial := serve.Config{Listen: address}, new(net.Dialer).DialContext
			if tc.secure {
				cfg.TLSCert, cfg.TLSKey = writeKeyPair(t, model.TLS.Certificates[0])
				dial = (&tls.Dialer{Config: model.Client().Transport.(*http.Transport).TLSClientConfig}).DialContext
			}
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			done := make(chan error, 1)
			go func() { done <- s.Run(ctx, cfg) }()
			connect := func() (k kept) {
				require.Eventually(t, func() bool { k.Conn, err = dial(t.Context(), "tcp", address); return err == nil }, patience, poll)
				t.Cleanup(func() { _ = k.Close() })
				require.NoError(t, k.SetDeadline(time.Now().Add(patience)))
				return kept{k.Conn, bufio.NewReader(k.Conn)}
			}
			k := connect()
			first := k
			if !tc.used {
				first = connect() // whose answer shows that the earlier one has been accepted
			}
			_, err = first.call()
			require.NoError(t, err)

			stop()
			_, _ = k.answers.Peek(1) // the link holds the request until the node is done with the connection
			_, _ = io.WriteString(k, "POST /pay HTTP/1.1\r\nHost: node\r\nContent-Length: 2\r\n\r\n{}")
			response, err := http.ReadResponse(k.answers, nil)
			require.NoError(t, err, "the request got no answer")
			defer response.Body.Close()
			var refusal struct{ Code string }
			require.NoError(t, json.NewDecoder(response.Body).Decode(&refusal))
			require.Equal(t, "unavailable", refusal.Code)
			require.Equal(t, chain.String(), response.Header.Get(call.ChainHeader))
			require.NoError(t, <-done)
			require.False(t, taken.Load(), "a request that was refused was also taken")
		})
	}
}

func TestARequestThatCrossesTheEndOfANodesLastWordsIsAnswered(t *testing.T) { // POST-4, SQ500
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error, 1)
	go func() { done <- serve.Config{Listen: address}.SayWhy(ctx, chain, io.ErrShortWrite) }()
	var k kept
	require.Eventually(t, func() bool { k.Conn, err = net.Dial("tcp", address); return err == nil }, patience, poll)
	defer k.Close()
	k.answers = bufio.NewReader(k.Conn)
	_, err = k.call()
	require.NoError(t, err)

	stop()
	_, _ = k.answers.Peek(1) // the link holds the request until the node is done with the connection
	_, _ = io.WriteString(k, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")
	response, err := http.ReadResponse(k.answers, nil)
	require.NoError(t, err, "the request got no answer")
	require.NoError(t, response.Body.Close())
	require.NoError(t, <-done)
}

func writeKeyPair(t *testing.T, pair tls.Certificate) (certFile, keyFile string) {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "pair.pem")
	both := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, both, 0o600))
	return path, path
}

func TestTheFarewellCutsOffNoCallInProgress(t *testing.T) {
	began, release := make(chan struct{}, 2), make(chan struct{})
	n := start(t, func(s *serve.Server) {
		s.Drain, s.Linger = patience, poll
		s.Mux.HandleFunc("/held", func(http.ResponseWriter, *http.Request) {
			began <- struct{}{}
			<-release
		})
	})
	statuses := make(chan int, 2)
	go func() { statuses <- n.get(t.Context(), "/held", "") }() // over HTTP/2
	var connections [2]kept
	for i := range connections {
		conn, err := net.Dial("tcp", n.address)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
		connections[i] = kept{conn, bufio.NewReader(conn)}
		_, err = connections[i].call()
		require.NoError(t, err)
	}
	idle, busy := connections[0], connections[1]
	_, err := io.WriteString(busy, "GET /held HTTP/1.1\r\nHost: node\r\n\r\n")
	require.NoError(t, err)
	_, _ = <-began, <-began
	n.stop()
	_, _ = io.Copy(io.Discard, idle.answers)
	close(release)
	response, err := http.ReadResponse(busy.answers, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, [2]int{http.StatusOK, http.StatusOK}, [2]int{response.StatusCode, <-statuses})
}

func TestAStopDoesNotWaitToSayGoodbyeToAStalledReader(t *testing.T) { // SQ115
	const goodbye = 5 * time.Second // that package tls allows
	model := httptest.NewTLSServer(nil)
	model.Close()
	s, full := serve.New(chain, func() error { return nil }), make(chan time.Time, 1)
	s.Drain = 0
	s.Mux.HandleFunc("/feed", func(_ http.ResponseWriter, r *http.Request) {
		socket := serve.SocketOf(r)
		for wrote := 1; wrote > 0; { // until not even an alert fits
			_ = socket.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			wrote, _ = socket.Write(make([]byte, 1<<20))
		}
		full <- time.Now()
		<-r.Context().Done()
	})
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	cfg := serve.Config{Listen: address}
	cfg.TLSCert, cfg.TLSKey = writeKeyPair(t, model.TLS.Certificates[0])
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error, 1)
	go func() { done <- s.Run(ctx, cfg) }()
	var conn net.Conn
	require.Eventually(t, func() bool {
		conn, err = tls.Dial("tcp", address, model.Client().Transport.(*http.Transport).TLSClientConfig)
		return err == nil
	}, patience, poll)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET /feed HTTP/1.1\r\nHost: node\r\n\r\n")
	require.NoError(t, err)

	since := <-full
	stop()
	require.NoError(t, <-done)
	require.Less(t, time.Since(since), goodbye)
}
