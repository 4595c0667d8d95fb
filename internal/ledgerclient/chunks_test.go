package ledgerclient_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// A validator cannot go on until it has a block's chunks. A peer that gives each
// one just before another would be asked must not get to do that for all of them.
func TestAPeerThatIsSlowWithOneChunkIsNotAskedFirstForTheNext(t *testing.T) { // assumption A2
	g := validatortest.Genesis(validatortest.Keys(4))
	g.BlockMillis = 2000
	d := (&ledger.Chunk{Number: 1, Frames: [][]byte{append(frame.Header{Length: 1, Signatures: 1, Work: 1}.Append(nil), 0)}}).Data()
	var slow, delayed atomic.Int32
	var addresses []string
	for node := range int32(4) {
		addresses = append(addresses, mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
			if slow.CompareAndSwap(0, node+1); slow.Load() == node+1 { // whichever the client favours
				delayed.Add(1)
				time.Sleep(g.BlockTime() / 6)
			}
			_, _ = w.Write(slices.Concat(d.Pieces()...))
		}))
	}
	client := must(ledgerclient.New(g, addresses))
	defer client.Close()
	for range 4 {
		_, err := client.Chunk(t.Context(), d.Summary)
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, delayed.Load())
}

// A validator that gets no bytes gives up its turn, and one on a thin link must not.
func TestHalfAChunkCountsAsDataAndARefusalDoesNot(t *testing.T) { // assumption A2
	var has atomic.Bool
	client := must(ledgerclient.New(validatortest.Genesis(validatortest.Keys(4)), []string{mockNode(t, func(w http.ResponseWriter, r *http.Request) {
		if !has.Load() {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Length", "2")
		_, _ = w.Write([]byte{0})
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})}))
	defer client.Close()
	of := ledger.Summary{Number: 1, Bytes: 2}
	_, err := client.Chunk(t.Context(), of)
	require.ErrorContains(t, err, "404")
	require.Zero(t, client.LastData())

	has.Store(true)
	go func() { _, _ = client.Chunk(t.Context(), of) }() // it ends with the test
	require.Eventually(t, func() bool { return !client.LastData().IsZero() }, validatortest.Patience, time.Millisecond)
}

// A late validator fetches a chunk for consensus, and meanwhile begins to catch up. The second copy would share its link with the next block.
func TestADownloadEndsOnceTheOwnerHasTheChunk(t *testing.T) { // assumption A2
	d := (&ledger.Chunk{Number: 1, Frames: [][]byte{append(frame.Header{Length: 1, Signatures: 1, Work: 1}.Append(nil), 0)}}).Data()
	var held atomic.Pointer[ledger.Data]
	client := must(ledgerclient.New(validatortest.Genesis(validatortest.Keys(4)), []string{mockNode(t, func(_ http.ResponseWriter, r *http.Request) {
		held.Store(d)
		<-r.Context().Done()
	})}))
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), ledgerclient.ChunkTimeout)
	defer cancel()
	got, err := client.Gather(ctx, []ledger.Label{{Summary: d.Summary}}, func(ledger.Summary) *ledger.Data { return held.Load() })
	require.NoError(t, err)
	require.NoError(t, ctx.Err(), "the download ran until its time was up")
	require.Equal(t, []*ledger.Data{d}, got)
}

// The honest peers have no seat for a moment. The one that hangs would then keep a validator waiting in silence, and it would lose its turn.
func TestPeersThatRefusedAChunkAreAskedAgainWhileOneHangs(t *testing.T) { // assumption A2
	d := (&ledger.Chunk{Number: 1, Frames: [][]byte{append(frame.Header{Length: 1, Signatures: 1, Work: 1}.Append(nil), 0)}}).Data()
	addresses := []string{mockNode(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
	for range 2 {
		var asked atomic.Int32
		addresses = append(addresses, mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
			if asked.Add(1) <= 2 {
				http.Error(w, "no seat", http.StatusTooManyRequests)
				return
			}
			_, _ = w.Write(slices.Concat(d.Pieces()...))
		}))
	}
	client := must(ledgerclient.New(validatortest.Genesis(validatortest.Keys(4)), addresses))
	defer client.Close()
	got, err := client.Chunk(t.Context(), d.Summary)
	require.NoError(t, err)
	require.Equal(t, d.Summary, got.Summary)
}
