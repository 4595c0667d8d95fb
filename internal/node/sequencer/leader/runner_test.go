package leader_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// A new preview that lacked what has been run, and is in no frame yet, would be wrong about the next block too.
func TestAPreviewThatIsRebuiltUnderLoadMissesNothingBetweenTheStages(t *testing.T) {
	t.Parallel()
	const payers, misleader, rebuilds, jobsAtOnce, mostUnposted = 16, 16, 5, 4, 1 << 16
	g, population := roomyGenesis(), workload.NewPopulation(1, payers+1)
	g.BlockMillis, g.Image = 100, machine.OfEdition(lastWithoutClock).Hash() // which a user can mislead
	r := startRig(t, g, population, false)
	unsigned := func(key, sequence uint64, ops ...frame.Op) []byte { // the rig checks no signature
		return append(frame.AppendBody(nil, key, sequence, ops), make([]byte, frame.SignatureSize)...)
	}

	var enough atomic.Bool
	loaded := make(chan bool)
	go func() {
		defer close(loaded)
		room := make(chan struct{}, jobsAtOnce)
		for n := uint64(0); !enough.Load(); {
			if n > r.leader.replica.Log().Posted().Ticket+mostUnposted || r.leader.view.Hurries() { // a preview that falls far behind is rebuilt too
				time.Sleep(time.Millisecond)
				continue
			}
			room <- struct{}{}
			j := &job.Job{Answers: make([]job.Answer, 4*frame.MaxSignatures), First: true, Done: func(bool) { <-room }}
			for range j.Answers {
				key, sequence := n%payers, n/payers
				j.Txs, n = append(j.Txs, job.Tx{Bytes: unsigned(key, sequence, frame.Op{Kind: frame.Transfer, Account: key, Amount: 1}), Key: key, Sequence: sequence}), n+1
			}
			r.orderer.Order(j)
		}
	}()
	defer func() {
		enough.Store(true)
		<-loaded
	}()

	var sequence, misled uint64
	for misled < rebuilds { // by a payment to an account in the block that opens it, unless a block ends between the two
		var opened uint64
		r.leader.view.Read(func(posted exchange.View) { opened = posted.AccountCount() })
		r.accept(t, unsigned(misleader, sequence, openAccount))
		r.accept(t, unsigned(misleader, sequence+1, frame.Op{Kind: frame.Transfer, Account: opened, Amount: 1}))
		sequence += 2
		r.awaitPosted(r.leader.replica.Log().Tickets)
		r.leader.view.Read(func(posted exchange.View) { misled += 1 - posted.Balance(opened, 0).Available })
		height := r.leader.view.Ran().Height
		require.Eventually(t, func() bool { return r.leader.preview.Feed.Checked() > height+2 }, time.Minute, time.Millisecond)
	}
	require.Equal(t, 1+misled, r.leader.preview.Rebuilds())
}

func TestALeaderAcceptsNewKeysWhileThePostedStatesRunIsStuck(t *testing.T) {
	v := startVenue(t)
	view := v.leader.view
	view.Read(func(exchange.View) {
		first := v.accept(v.crowd(1, 1)...)[0]
		require.Eventually(t, func() bool { return v.leader.replica.Log().Posted().Ticket == first && view.Hurries() }, time.Minute, time.Millisecond)
		require.Len(t, v.accept(v.crowd(20, 1)...), 20)
	})
	require.Len(t, v.replay(), 1+21)
}
