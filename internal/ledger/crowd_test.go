package ledger_test

import (
	"errors"
	"fmt"
	"net"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/game"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/uplink"
)

// clog fills node i's room for request bodies, with uploads that stop short of their end.
func (w *world) clog(i int) {
	const each = 4 << 20
	body, probe := make([]byte, each), &api.LedgerSubmitRequest{Transactions: [][]byte{make([]byte, 160<<10)}}
	for size := each; size >= 130<<10; {
		conn := must(net.Dial("tcp", w.Addresses[i]))
		w.t.Cleanup(func() { _ = conn.Close() })
		must(fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/proto\r\nContent-Length: %d\r\n\r\n",
			apiconnect.LedgerServiceSubmitProcedure, size+1))
		_, _ = conn.Write(body[:size]) // the node hangs up on one that does not fit
		wide := &api.LedgerSubmitRequest{Transactions: [][]byte{body[:size]}}
		if _, err := w.api(i).Submit(w.t.Context(), wide); err != nil {
			size = size * 3 / 4
		}
	}
	w.eventually("the node has no room", func() bool {
		_, err := w.api(i).Submit(w.t.Context(), probe)
		return connect.CodeOf(err) == connect.CodeResourceExhausted
	})
}

// A verifier sends the moves of all its duels in one call. If that were one
// large request, a stranger's uploads could run out its clock (A6).
func TestEveryMoveReachesANodeThatIsFullOfUploads(t *testing.T) {
	w := newWorld(t, 1)
	w.StartAll()
	w.advance(1)
	moves := make([][]byte, w.Genesis.Game.Heard-1)
	for i := range moves {
		moves[i] = w.sign(rich, &chain.Play{Tx: &game.Move{Duel: game.DuelID(i + 1), Hashes: make([]merkle.Hash, w.Genesis.Game.Parts)}})
	}
	w.clog(0)
	// A transaction that is too large to be let in must not take the moves down with it.
	for i, err := range w.up.SubmitEach(t.Context(), append(moves, make([]byte, 400<<10))...)[:len(moves)] {
		if refusal, ok := errors.AsType[*uplink.RefusedError](err); !ok || refusal.Code != "no_duel" {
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
