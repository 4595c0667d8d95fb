package sequencer

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// The link to the leader takes requests and gives no answer, while its heartbeats still come.
func TestARequestThatIsStuckIsAnsweredUnknown(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	leader, follower, _ := c.roles()
	c.post(follower, c.pay(1, 0))
	c.members[follower].toPeer[leader].set(deaf)
	began := time.Now()
	response := c.record.submit(c.members[follower], false, c.pay(1, 1))
	require.Equal(t, api.Receipt_UNKNOWN, response.Receipts[0].Status)
	require.Less(t, time.Since(began), 4*time.Second, "it waited until the link was given up")
	c.members[follower].toPeer[leader].set(passing)
	c.post(follower, c.pay(1, 1))
}

func TestAStoppingNodeAnswersWhatItHasTaken(t *testing.T) {
	t.Parallel()
	c := startSteadyCluster(t)
	c.stop(0, 1, 2)
	for _, m := range c.members {
		m.cfg.abrupt = false
	}
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	leader, follower, _ := c.roles()
	for account, node := range []int{follower, leader} {
		// The request is at the leader, which holds it for the number before.
		early, answer := c.pay(uint64(account), 1), make(chan *api.SubmitResponse)
		checked := c.metric(node, "signatures_total")
		go func() { answer <- c.record.submit(c.members[node], false, early) }()
		c.await("the node has taken it", func() bool { return c.metric(node, "signatures_total") > checked })
		c.members[node].stop()
		c.accept((node+1)%3, c.pay(uint64(account), 0))
		require.NotZero(t, (<-answer).LogId, "the call was cut off")
		require.NoError(t, c.exit(node))
		c.post((node+1)%3, early)
		c.start(node)
		c.awaitReady(0, 1, 2)
	}
}

// A request that met the port as it closed would get no answer. A log that proves to be stray stops a node in the same way.
func TestANodeThatFailsTurnsClientsAwayBeforeItClosesItsPort(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	leader, follower, _ := c.roles()
	m := c.members[follower]
	c.stop(follower)
	m.cfg.abrupt = false
	c.start(follower)
	c.post(follower, c.pay(1, 0))
	sound := time.Now()
	m.disk.FailNextSync(filepath.Join(c.data(follower), "raft", "log")) // a node bears the loss of some other files
	c.accept(leader, c.pay(1, 1))
	c.await("the port is closed", func() bool {
		conn, err := net.Dial("tcp", m.cfg.Listen)
		return err != nil || conn.Close() != nil
	})
	require.GreaterOrEqual(t, time.Since(sound), 250*time.Millisecond)
	require.Error(t, c.exit(follower))
	c.start(follower)
}

// One key sends in turn through every node, and one way is almost a second slower.
func TestOnlyATrueGapIsRefused(t *testing.T) {
	t.Parallel()
	c := startStillCluster(t)
	gap := c.submitWithGap(c.members[0], false, c.pay(1, 1))[0]
	require.Equal(t, api.Refusal_SEQUENCE_GAP, gap.Refusal.GetCode())

	const each = 10
	var senders sync.WaitGroup
	var refused atomic.Int64
	send := func(node int) {
		for n := range each {
			senders.Go(func() {
				if !taken(c.record.submit(c.members[node], false, c.pay(1, uint64(3*n+node))).Receipts[0]) {
					refused.Add(1)
				}
			})
		}
	}
	for _, node := range []int{1, 2} {
		checked := c.metric(node, "signatures_total")
		send(node)
		c.await("the node has taken them", func() bool { return c.metric(node, "signatures_total") >= checked+each })
		c.awaitTurn(node)
	}
	c.awaitGap()
	c.pass(gapWait - time.Millisecond)
	c.awaitTurn(0)
	send(0)
	senders.Wait()
	require.Zero(t, refused.Load())
}

func (c *cluster) metric(node int, name string) (value float64) {
	response, err := http.Get(serve.URL(c.members[node].cfg.Listen) + "/metrics")
	check(err)
	defer response.Body.Close()
	_, line, _ := strings.Cut(string(must(io.ReadAll(response.Body))), "\n"+metricPrefix+name+" ")
	must(fmt.Sscan(line, &value))
	return value
}
