// Package serve is the HTTP plumbing that every role shares.
//
// A node has one client port. It speaks HTTP/1.1 and HTTP/2, in the clear or
// over TLS, and carries the node's Connect service (so also gRPC and gRPC-Web),
// gRPC reflection, /metrics, /healthz, /readyz and /version. Nothing on it
// is administrative, and nothing rests on cookies, so any origin may call it.
package serve

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	connectcors "connectrpc.com/cors"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/rs/cors"
	"golang.org/x/net/netutil"

	"github.com/tidewell/quayside/internal/parallel"
	"github.com/tidewell/quayside/internal/tcp"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = 2 * time.Minute
	// maxConnections bounds the memory that clients' connections take.
	maxConnections = 32_768
	// maxStreams bounds the calls in progress on one connection.
	maxStreams = 1000
	// A peer that is silent for pingAfter is pinged, and dropped pingTimeout later.
	pingAfter   = 5 * time.Second
	pingTimeout = 10 * time.Second
)

// Config says where a node takes clients.
type Config struct {
	Listen  string `toml:"listen" comment:"Address of the client port."`
	TLSCert string `toml:"tls_cert,omitempty" comment:"PEM certificate chain. With tls_key, it turns on TLS."`
	TLSKey  string `toml:"tls_key,omitempty"`
}

// Server is a node's client port. Fill it in, then call Run.
type Server struct {
	Mux      *http.ServeMux
	Metrics  *prometheus.Registry
	services []string
}

// New returns a server whose /readyz reports ready's error, if there is one.
func New(ready func() error) *Server {
	s := &Server{Mux: http.NewServeMux(), Metrics: prometheus.NewRegistry()}
	s.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	s.Mux.Handle("GET /metrics", promhttp.HandlerFor(s.Metrics, promhttp.HandlerOpts{}))
	s.Mux.Handle("GET /healthz", probe(func() error { return nil }))
	s.Mux.Handle("GET /readyz", probe(ready))
	s.describe(ready)
	reflector := grpcreflect.NewReflector(grpcreflect.NamerFunc(func() []string { return s.services }))
	s.Mux.Handle(grpcreflect.NewHandlerV1(reflector))
	s.Mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector))
	return s
}

func probe(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	}
}

// Service mounts what a generated New...Handler function returns.
func (s *Server) Service(path string, handler http.Handler) {
	s.services = append(s.services, strings.Trim(path, "/"))
	s.Mux.Handle(path, handler)
}

// HandlerOptions refuses requests over maxRequestBytes. It also turns compression
// off. Messages are mostly hashes and signatures, which do not shrink, and a
// request that grew after it arrived would pass a node's count of its memory.
func HandlerOptions(maxRequestBytes int) connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestBytes), connect.WithCompression("gzip", nil, nil))
}

// Run serves until ctx ends, which also ends every request, and then returns nil.
func (s *Server) Run(ctx context.Context, cfg Config) error {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	anyOrigin := cors.New(cors.Options{
		AllowedMethods: connectcors.AllowedMethods(),
		AllowedHeaders: connectcors.AllowedHeaders(),
		ExposedHeaders: connectcors.ExposedHeaders(),
		MaxAge:         int(time.Hour.Seconds()),
	})
	server := &http.Server{
		Handler:           anyOrigin.Handler(s.Mux),
		Protocols:         &protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams, SendPingTimeout: pingAfter, PingTimeout: pingTimeout},
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          s.errorLog(log.Writer()),
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	listener, err := listen(cfg.Listen)
	if err == nil {
		defer listener.Close()
		if cfg.TLSCert == "" && cfg.TLSKey == "" {
			err = server.Serve(listener)
		} else if server.TLSConfig, err = s.secure(cfg); err == nil {
			err = server.ServeTLS(takeTurns(listener, server.TLSConfig, max(1, parallel.Cores()/2)), "", "")
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("client port %s: %w", cfg.Listen, err)
}

// listen keeps a quarter of the process's file descriptors from clients, whose
// connections wait past that. A node that cannot open its own files must stop.
func listen(address string) (net.Listener, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	listener, err := tcp.Listen(address)
	if err != nil {
		return nil, err
	}
	return netutil.LimitListener(listener, int(min(files.Cur/4*3, maxConnections))), nil
}
