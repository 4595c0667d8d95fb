package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/leader"
)

func TestALeaderAcceptsNoFasterThanItsGroupAsks(t *testing.T) {
	const rate, jobs = 1000, 8
	t.Parallel()
	g, population := roomyGenesis(), workload.NewPopulation(1, 1000)
	requests := makeRequests(population, g.ID(), g.Setup().Edition, workload.Transfers, jobs*txsPerJob)
	r := startRig(t, g, population, false, func(o *leader.Options) { o.Rate = func() uint64 { return rate } })
	began := time.Now()
	r.offer(t, requests, 0)
	require.GreaterOrEqual(t, time.Since(began), (jobs-1)*txsPerJob*time.Second/rate)
}
