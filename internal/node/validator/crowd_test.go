package validator_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/flood"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// clog keeps node i's room for strangers full, with uploads that stop short of their end.
func (w *world) clog(i int) {
	ctx, stop := context.WithCancel(w.t.Context())
	strangers := new(flood.Flood)
	w.t.Cleanup(strangers.Wait)
	w.t.Cleanup(stop)
	strangers.Start(ctx, w.Addresses[i], 80, flood.Unfinished(apiconnect.LedgerServiceSubmitProcedure, 4<<20))
	w.eventually("the node has no room", func() bool { return strangers.Dialled.Load() > 160 })
}

// Each download keeps a file open, and a node that runs out of descriptors must stop.
func TestUnreadDownloadsHoldOnlySoManyFiles(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(1)
	check(os.WriteFile(filepath.Join(w.Nodes[0].Home, home.OpeningFile), make([]byte, 1<<20), 0o600)) // too large for any buffer
	ctx, stop := context.WithCancel(t.Context())
	strangers, client := new(flood.Flood), serve.NewClient()
	defer strangers.Wait()
	defer stop()
	defer client.CloseIdleConnections()
	strangers.Start(ctx, w.Addresses[0], 2, flood.UnreadGets("/v1/opening"))
	w.eventually("a further download is refused for want of a seat", func() bool {
		response, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, serve.URL(w.Addresses[0])+"/v1/opening", nil)))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body) // an answer that is cut short is asked for again
		return bytes.Contains(text, []byte("downloads open, which is its limit"))
	})
	w.advance(2)
}

// A verifier sends the moves of all its duels in one call. If that were one
// large request, a stranger's uploads could run out its clock (A6).
func TestEveryMoveReachesANodeThatIsFullOfUploads(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(1)
	moves := make([][]byte, w.Genesis.Game.Tables.Duels)
	for i := range moves {
		moves[i] = w.sign(rich, &ledger.Play{Tx: &game.Move{Duel: game.DuelID(i + 1), Hashes: make([]merkle.Hash, w.Genesis.Game.Parts)}})
	}
	w.clog(0)
	// A transaction that is too large to be let in must not take the moves down with it.
	for i, err := range w.up.SubmitEach(t.Context(), append(moves, make([]byte, 400<<10))...)[:len(moves)] {
		if refusal, ok := errors.AsType[*ledgerclient.RefusedError](err); !ok || refusal.Code != "no_duel" {
			t.Fatalf("the pool did not see move %d: %v", i, err)
		}
	}
}

// A node counts the bytes that arrive, and 8 KiB of gzip would unpack to 8 MiB.
func TestCompressedRequestsAreRefused(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	node := apiconnect.NewLedgerServiceClient(client, serve.URL(w.Addresses[0]), connect.WithSendGzip())
	_, err := node.Submit(t.Context(), &api.LedgerSubmitRequest{Transactions: [][]byte{make([]byte, 7<<20)}})
	if connect.CodeOf(err) != connect.CodeUnimplemented {
		t.Errorf("Submit = %v, want a refusal of the compression", err)
	}
}
