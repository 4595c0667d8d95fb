package validator

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	maxRequestBytes = 8 << 20
	// pieceBytes of a block or file are sent at a time, so a slow reader is charged for no more.
	pieceBytes = 64 << 10
	// maxOpenFiles bounds the downloads of each standing that are read from the disk.
	maxOpenFiles = 64
)

func (n *node) mount(server *serve.Server) {
	s := &service{node: n, outlines: newOutlines(), headerLoads: budget.NewTurns(maxHeaderLoads), submits: budget.NewTurns(parallel.Cores() / 2),
		scans: budget.NewTurns(parallel.Cores() / 4)}
	n.files = budget.NewSeats(maxOpenFiles, "downloads")
	n.archiveReads = budget.NewSeats(maxArchiveReads, "reads of its archive")
	server.Standing, server.Duels = n.standing, n.duelsOf
	reads := connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
		if spec.IdempotencyLevel != connect.IdempotencyNoSideEffects { // its answer must never be refused
			return nil
		}
		return []connect.HandlerOption{connect.WithInterceptors(s.scans.Answers())}
	})
	path, calls := apiconnect.NewLedgerServiceHandler(s, serve.HandlerOptions(max(maxRequestBytes, 2*n.genesis.Limits.TxBytes)), reads)
	server.Service(path, light.SignAnswers(calls, n.key, n.id))
	server.Mux.HandleFunc("GET /v1/blocks/{height}", n.serveBlock)
	chunks := newChunkService(n, s.submits)
	server.Mux.HandleFunc("POST /v1/offers", chunks.serveOffer)
	server.Mux.HandleFunc("POST /v1/chunks", chunks.serveUpload)
	server.Mux.HandleFunc("GET /v1/chunks/{number}/{hash}", chunks.serveChunk)
	server.Mux.HandleFunc("GET /v1/checkpoint", func(w http.ResponseWriter, r *http.Request) {
		n.seated(w, r, func() { n.sendCheckpoint(w) })
	})
	server.Mux.HandleFunc("GET "+follow.AnchorPath, n.serveAnchor)
	server.Mux.HandleFunc("GET /v1/act", n.serveVotes)
	server.Mux.HandleFunc("GET "+ledgerclient.AdvertsPath, n.advertise())
	server.Mux.HandleFunc("GET /v1/genesis", func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, genesis.FileName, time.Time{}, bytes.NewReader(n.genesisText))
	})
	server.Mux.HandleFunc("GET /v1/opening", func(w http.ResponseWriter, r *http.Request) {
		n.seated(w, r, func() { http.ServeFile(w, r, n.opening) })
	})
	server.Metrics.MustRegister(statusCollector{n})
	if wrap := n.hooks.Serve; wrap != nil {
		wrapped := wrap(server.Mux)
		server.Mux = http.NewServeMux()
		server.Mux.Handle("/", wrapped)
	}
}

// standing gives room of their own to the validators and the operator, and to whoever could defend the chain.
func (n *node) standing(key [32]byte) budget.Standing {
	n.app.mu.RLock()
	defer n.app.mu.RUnlock()
	return ledgerclient.StandingOf(n.app.state, key)
}

// duelsOf does not wait while a block is applied, since a challenger's calls would wait with it.
func (n *node) duelsOf(key [32]byte) (count int, known bool) {
	if n.listed.has(key) {
		count = listedDuels
	}
	if !n.app.mu.TryRLock() {
		return count, count > 0
	}
	defer n.app.mu.RUnlock()
	return count + n.app.state.Game().DuelsOf(game.Key(key)), true
}

// seated runs a download that keeps a file open, if there is a seat for it.
func (n *node) seated(w http.ResponseWriter, r *http.Request, download func()) {
	leave, err := n.files.Take(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusTooManyRequests)
		return
	}
	defer leave()
	download()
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
	withData := r.URL.RawQuery != ledgerclient.WithoutData
	archived := n.readArchived(r.Context(), height, withData, func(b *oldblocks.Block) error { return n.sendArchived(w, b, withData) })
	n.refuse(w, n.either(height, archived, func() (err error) {
		// A block's chunks leave memory in order, so the first speaks for all.
		if b := n.store.cached(height); b != nil && (!withData || len(b.labels) == 0 || n.chunks.InMemory(b.labels[0].Hash) != nil) {
			return n.sendBlock(w, height, withData)
		}
		n.seated(w, r, func() { err = n.sendBlock(w, height, withData) })
		return err
	}))
}

func (n *node) sendBlock(w http.ResponseWriter, height int64, withData bool) error {
	defer stage.Start("serve").Wait(stage.Sending).Stop()
	return n.store.stream(height, func(record storedRecord) error {
		if withData && len(record.labels) > 0 {
			n.sendWithData(w, height, record)
		} else {
			n.send(w, record.size, record)
		}
		return nil
	})
}

func (n *node) sendCheckpoint(w http.ResponseWriter) {
	if err := n.disk.readSaved(n.id, func(_ int64, size int, encoded io.Reader) error {
		n.send(w, size, encoded)
		return nil
	}); err != nil {
		http.Error(w, n.readFailed(err).Error(), http.StatusServiceUnavailable)
	}
}

func (n *node) send(w http.ResponseWriter, size int, content io.Reader) {
	beginDownload(w, size)
	n.sendPart(w, size, content)
}

// beginDownload states a length. A reader that gets less asks again.
// It has no deadline, or a thin link would never bring it. A reader that stalls runs out of [budget.ReaderPatience].
func beginDownload(w http.ResponseWriter, size int) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(size))
}

func (n *node) sendPart(w io.Writer, size int, content io.Reader) (whole bool) {
	sent, _ := io.CopyBuffer(w, io.LimitReader(content, int64(size)), make([]byte, min(size+1, pieceBytes)))
	n.metrics.served.Add(float64(sent))
	return sent == int64(size)
}

// readFailed stops the node for a file that it cannot read, and returns what the
// client is told. Running out of descriptors is the clients' doing, and passes.
func (n *node) readFailed(err error) error {
	if !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
		n.fail(err)
	}
	return errors.New("this node cannot use its disk; ask another node")
}
