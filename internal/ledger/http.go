package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/uplink"
)

const (
	maxRequestBytes = 8 << 20
	// intakeBytes bounds the bodies of all requests in progress. Each request's
	// first freeBytes do not count, so a flood of large ones cannot keep out a move.
	intakeBytes = 256 << 20
	freeBytes   = uplink.SureBytes
	// A client has readTimeout to send a request, and writeTimeout to take a block.
	readTimeout  = pollWait + 5*time.Second // in HTTP/1.1 it also ends a request that waits
	writeTimeout = 30 * time.Second
)

var errBusy = errors.New("this node is taking in too much at once; send again shortly")

func (n *node) mount(server *serve.Server) {
	s := &service{node: n, headerLoads: make(chan struct{}, maxHeaderLoads)}
	path, handler := apiconnect.NewLedgerServiceHandler(s, serve.HandlerOptions(max(maxRequestBytes, 2*n.genesis.Limits.TxBytes)))
	server.Service(path, &intake{next: handler})
	server.Mux.HandleFunc("GET /v1/blocks/{height}", n.serveBlock)
	server.Mux.HandleFunc("GET /v1/checkpoint", n.serveCheckpoint)
	server.Mux.HandleFunc("GET /v1/genesis", func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, genesis.FileName, time.Time{}, bytes.NewReader(n.genesisText))
	})
	server.Mux.HandleFunc("GET /v1/opening", func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, n.opening) })
	server.Metrics.MustRegister(statusCollector{n})
}

// serveBlock waits for the block. All who wait are woken by its commit, and are
// sent the same bytes from memory.
func (n *node) serveBlock(w http.ResponseWriter, r *http.Request) {
	height, err := strconv.ParseInt(r.PathValue("height"), 10, 64)
	if err != nil || height < 1 {
		http.Error(w, "the height must be a whole number; the first block is 1", http.StatusBadRequest)
		return
	}
	waiting, cancel := context.WithTimeout(r.Context(), pollWait)
	defer cancel()
	if n.store.await(waiting, height) != nil {
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	err = n.store.stream(height, func(size int, record io.Reader) error {
		n.send(w, size, record)
		return nil
	})
	if errors.Is(err, errPruned) {
		http.Error(w, fmt.Sprintf("%v; its oldest is %d", err, n.store.oldestHeight()), http.StatusGone)
	} else if err != nil {
		http.Error(w, n.readFailed(err).Error(), http.StatusServiceUnavailable)
	}
}

func (n *node) serveCheckpoint(w http.ResponseWriter, _ *http.Request) {
	if err := n.disk.readSaved(n.id, func(_ int64, size int, encoded io.Reader) error {
		n.send(w, size, encoded)
		return nil
	}); err != nil {
		http.Error(w, n.readFailed(err).Error(), http.StatusServiceUnavailable)
	}
}

func (n *node) send(w http.ResponseWriter, size int, content io.Reader) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(writeTimeout)) // both protocols have deadlines
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(size))
	sent, _ := io.Copy(w, content) // a reader that gets less than the stated length asks again
	n.metrics.served.Add(float64(sent))
}

// readFailed stops the node for a file that it cannot read, and returns what the
// client is told. Running out of descriptors is the clients' doing, and passes.
func (n *node) readFailed(err error) error {
	if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		n.fail(err)
	}
	return errors.New("this node cannot read its disk; ask another node")
}

// intake bounds the memory that requests take. It counts bytes as they arrive, so
// a request that stalls holds only what it has really sent, and not for long.
type intake struct {
	next http.Handler
	held atomic.Int64
}

func (i *intake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(readTimeout)) // both protocols have deadlines
	body := &meteredBody{ReadCloser: r.Body, intake: i}
	defer func() { i.held.Add(-body.charged) }()
	r.Body = body
	i.next.ServeHTTP(w, r)
}

type meteredBody struct {
	io.ReadCloser
	intake        *intake
	read, charged int64
}

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += int64(n); b.read > freeBytes {
		b.charged += int64(n)
		if b.intake.held.Add(int64(n)) > intakeBytes {
			return n, connect.NewError(connect.CodeResourceExhausted, errBusy)
		}
	}
	return n, err
}
