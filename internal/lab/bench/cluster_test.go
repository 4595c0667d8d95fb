package bench

import (
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/lab/load"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestAClusterUnderFaultsAccountsForEveryRequest(t *testing.T) {
	recorded, lastNode := map[[2]uint64]bool{}, map[uint64]int{}
	var sendersMoved, feedMoved bool
	r, err := Cluster(t.Context(), ClusterConfig{
		Accounts: 5000, Rate: 1000, Duration: 12 * time.Second, OpsPerTx: 2, Mix: workload.Exchange, Seed: 1, Faults: true, fullPriority: true,
		Ledgers: 5, Verifiers: 2, Genesis: load.Genesis(2 * devnettest.BlockTime), Binary: devnettest.Binary(t), Progress: t.Logf,
		Record: func(e load.Event) {
			switch e := e.(type) {
			case load.Sent:
				for _, request := range e.Requests {
					node, known := lastNode[request.Key]
					sendersMoved = sendersMoved || known && node != e.Node
					recorded[[2]uint64{request.Key, request.Sequence}], lastNode[request.Key] = true, e.Node
				}
			case load.Replayed:
				feedMoved = feedMoved || e.Node != 0
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	if len(r.Faults) != 3 || !sendersMoved || !feedMoved {
		t.Errorf("the faults did not touch the load: %+v, senders moved %v, feed moved %v", r.Faults, sendersMoved, feedMoved)
	}
	if posted := r.Requests - r.GivenUp; r.Requests != 6000 || int64(len(recorded)) < posted {
		t.Errorf("%d requests, %d posted and %d recorded, want 6000 and a record of each", r.Requests, posted, len(recorded))
	}
	if r.OKShare < 0.9 || r.Trades == 0 || r.Deposits == 0 || r.RootsCompared == 0 || r.AccountsCompared == 0 {
		t.Errorf("some part of the load or its checks did not run: %+v", r.Result)
	}
	checkTimeTable(t, r)
}

func TestShortLivedConnectionsLoseNoRequest(t *testing.T) {
	const connections = 50
	r, err := Cluster(t.Context(), ClusterConfig{
		Accounts: 5000, Rate: 200, Duration: 4 * time.Second, OpsPerTx: 1, Mix: workload.Exchange, Seed: 1,
		Connections: connections, Single: true, Lifetime: 500 * time.Millisecond,
		Ledgers: 1, Verifiers: 1, Genesis: load.Genesis(2 * devnettest.BlockTime), Binary: devnettest.Binary(t), Progress: t.Logf,
	})
	if err != nil {
		t.Fatal(err)
	}
	if r.Requests != 800 || r.GivenUp != 0 || r.Reconnections < connections {
		t.Errorf("%d requests, %d given up and %d reconnections; want 800, none, and at least %d", r.Requests, r.GivenUp, r.Reconnections, connections)
	}
}
