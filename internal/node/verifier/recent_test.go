package verifier

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
)

type dissenter struct {
	apiconnect.UnimplementedVerifierServiceHandler
}

func (dissenter) ListBatches(_ context.Context, r *api.ListBatchesRequest) (*api.ListBatchesResponse, error) {
	return &api.ListBatchesResponse{Batches: []*api.Batch{{Number: r.From, TrueRoot: merkle.Hash{1}.String()}}}, nil
}

// stateAfter waits for p to offer a state from a later block. A node writes its images in the background.
func (w *week) stateAfter(p *peer, height uint64) (recent follow.Start) {
	w.until("it has a later image", func() bool {
		var err error
		if recent, err = follow.OwnVerifiers(w.g, w.up, []string{p.config.Listen})[0].Snapshot(w.t.Context(), height); err != nil {
			require.ErrorContains(w.t, err, "its last final state is of block")
		}
		return err == nil
	})
	return recent
}

func TestASequencerTakesARecentStateUnlessItsVerifiersDisagree(t *testing.T) {
	t.Parallel()
	w := newWeek(t, shortDay)
	p := w.challenger("honest").start()
	w.runTo(1)

	_, handler := apiconnect.NewVerifierServiceHandler(dissenter{})
	other := httptest.NewUnstartedServer(handler)
	other.Config.Protocols = new(http.Protocols)
	other.Config.Protocols.SetUnencryptedHTTP2(true)
	other.Start()
	defer other.Close()
	addresses := []string{p.config.Listen, other.URL}

	recent := w.stateAfter(p, 0)
	require.Equal(t, must(p.ListBatches(t.Context(), &api.ListBatchesRequest{From: recent.Batch})).Batches[0].TrueRoot, recent.Cells.Root().String())
	for _, sources := range [][]follow.Source{follow.Verifiers(w.g, w.up, addresses[:1]), follow.OwnVerifiers(w.g, w.up, addresses)} {
		_, err := sources[0].Snapshot(t.Context(), 0)
		require.ErrorContains(t, err, "its last final state is of block 0")
	}
}
