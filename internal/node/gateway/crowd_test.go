package gateway

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

func TestACrowdThatIgnoresAdviceReconnectsSlowlyWhileTheLedgerIsAway(t *testing.T) {
	const clients, spell = 100, 2 * time.Second
	// Two cores afford 128 a second. The line's own length and each client's last attempt come on top.
	const most = 800
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	leader := &willing{population: workload.NewPopulation(1, 100), refusal: job.NoLedger}
	address, chain := startGateway(t, leader)
	tx := frame.Sign(leader.population.PrivateKey(1), chain, frame.DomainSequenced, 1, 0, []frame.Op{{Kind: frame.CancelAll}})

	var connections atomic.Int64
	var crowd sync.WaitGroup
	end := time.Now().Add(spell)
	for range clients {
		crowd.Go(func() {
			for time.Now().Before(end) {
				http := call.NewClient()
				response, err := apiconnect.NewSequencerServiceClient(http, call.URL(address)).Submit(t.Context(),
					&api.SubmitRequest{ChainId: chain[:], Transactions: [][]byte{tx}})
				http.CloseIdleConnections()
				if !assert.NoError(t, err) || !assert.Equal(t, api.Refusal_UNAVAILABLE, response.Receipts[0].GetRefusal().GetCode()) {
					return
				}
				connections.Add(1)
			}
		})
	}
	crowd.Wait()
	t.Logf("%d connections", connections.Load())
	require.Less(t, int(connections.Load()), most)
}
