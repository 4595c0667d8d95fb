package leave

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// rewound tells block 1,000 once, and then blocks 1 to 100, at which it ends the run.
type rewound struct {
	apiconnect.VerifierServiceClient
	asked uint64
	end   context.CancelFunc
}

func (v *rewound) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	at := &api.Position{Height: cmp.Or(v.asked, 1000)}
	if v.asked++; at.Height == 100 {
		v.end()
	}
	return &api.GetVerifierStatusResponse{Position: at}, nil
}

func TestAReplayThatARestoreHasTakenBackIsNotStandingStill(t *testing.T) { // CL462
	synctest.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		defer end()
		r := &run{verifier: &rewound{end: end}}
		r.Network, r.Patience = &client.Network{Genesis: &genesis.Genesis{BlockMillis: 1000}}, 10*time.Second
		require.ErrorIs(t, r.watchdog(ctx), context.Canceled)
	})
}
