package poster

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// pool is a validator that counts the transactions that it takes.
type pool struct {
	away  atomic.Bool
	taken atomic.Int64
}

func (p *pool) serve(t *testing.T) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request api.LedgerSubmitRequest
		body, _ := io.ReadAll(r.Body)
		if p.away.Load() || proto.Unmarshal(body, &request) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		p.taken.Add(int64(len(request.Transactions)))
		w.Header().Set("Content-Type", "application/proto")
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// One validator takes the chunk as the halt begins. Another is cut off for longer than its queue keeps anything.
func TestAValidatorThatWasAwayInAHaltGetsWholeChunksBeforeTheNextBlock(t *testing.T) {
	g := validatortest.Genesis(validatortest.Keys(4))
	g.Limits.ChunkBytes = 0
	var near, far pool
	far.away.Store(true)
	up, err := ledgerclient.New(g, []string{near.serve(t), far.serve(t)})
	require.NoError(t, err)
	defer up.Close()
	data := append(frame.Header{Length: 1, Signatures: 1, Work: 1}.Append(nil), 0)
	body := &ledger.Chunk{Number: 1, Frames: [][]byte{data}}
	log := &backlog.Log{Chunks: []backlog.Chunk{{Link: backlog.Link{Number: 1, Hash: body.Hash()}, Body: body, Size: backlog.SizeOf(data)}}}
	head := &posted.Head{Height: 9, Operator: g.Operator, Limits: g.Limits, Room: backlog.Room{Block: backlog.BlockSize(g.Limits)}}
	p := &Poster{Genesis: g, Chain: g.ID(), Ledger: up, Leading: func() bool { return true }, key: validatortest.Key("operator")}

	require.NoError(t, p.post(t.Context(), log, head))
	time.Sleep(10 * g.BlockTime()) // a busy machine can hide the fault, but not fail the test
	far.away.Store(false)
	require.Eventually(t, func() bool {
		_ = p.post(t.Context(), log, head) // only its arrival counts
		return far.taken.Load() > 0
	}, validatortest.Patience, g.BlockTime())
}

func TestAViewThatLacksOnlyTheLastBlockShownOffersItsChunks(t *testing.T) {
	head := &posted.Head{Height: 9, Limits: validatortest.Genesis(validatortest.Keys(4)).Limits}
	require.True(t, mayBeAwaited(head, 9))
	require.True(t, mayBeAwaited(head, 10), "block 10 cannot be read until its chunk is sent")
	require.False(t, mayBeAwaited(head, 11))
}
