package sequencer

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/vouch"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// passAsGateway gives the leader a job, as a holder of the gateway's key can.
func (c *cluster) passAsGateway(txs ...job.Tx) []job.Verdict {
	return c.passAs("gateway", forward.GatewayProtocol, nil, txs...)
}

// passAs gives the leader a job under the named key.
func (c *cluster) passAs(key string, protocol peer.Protocol, voucher []byte, txs ...job.Tx) (verdicts []job.Verdict) {
	leader, _, _ := c.roles()
	to := c.members[leader].cfg.Peers[leader]
	links := must(peer.New("g", validatortest.Key(key), []peer.Member{{Name: to.Name, Address: to.Address, Key: to.Key}}, c.genesis.ID().String()))
	ctx, stop := context.WithCancel(c.t.Context())
	var linked sync.WaitGroup
	defer linked.Wait()
	defer stop()
	router := forward.NewRouter()
	linked.Go(func() { router.Run(ctx, links, protocol, func() string { return to.Name }) })
	c.await("the leader takes its jobs", router.Connected)
	done := make(chan struct{})
	j := &job.Job{Txs: txs, Answers: make([]job.Answer, len(txs)), Voucher: voucher, Arrived: time.Now(), Done: func(bool) { close(done) }}
	router.Route(j)
	<-done
	for _, answer := range j.Answers {
		verdicts = append(verdicts, answer.Verdict)
	}
	return verdicts
}

func TestAGatewaysForgeriesVoidNobodysPayment(t *testing.T) { // SQ102
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	honest, forged := c.pay(1, 0), c.pay(2, 0)
	forged[len(forged)-40] ^= 1
	got := c.passAsGateway(
		job.Tx{Bytes: honest, Key: 1}, // with a false challenge
		job.Tx{Bytes: forged, Key: 2},
		job.Tx{Bytes: c.pay(3, 1<<40), Key: 3}, // with a false number
	)
	require.Equal(t, []job.Verdict{job.Accepted, job.BadSignature, job.Gap}, got)
	require.Equal(t, []job.Verdict{job.BadSignature}, c.passAsGateway(job.Tx{Bytes: []byte{1}, Key: 4}))
	require.Equal(t, []job.Verdict{job.BadSignature},
		c.passAs("gateway", forward.GatewayProtocol, make([]byte, forward.VoucherSize), job.Tx{Bytes: forged, Key: 2}), "with a false voucher")
	all := [][]byte{honest, c.pay(2, 0), c.pay(3, 0)}
	c.post(0, all...)
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK, exchange.OK}, c.outcomesOf(all...))
}

func TestANumberThatWasPostedWithNoEffectIsFreeAgain(t *testing.T) { // SQ101
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	_, follower, _ := c.roles()
	load := c.startLoad(2, 4, time.Millisecond) // so that the log is never empty by itself
	load.advance(20)

	early := c.pay(1, 5)
	tx := must(frame.ParseTx(early))
	message := frame.AppendMessage(nil, c.record.chain, frame.DomainSequenced, tx.Body)
	challenge := sig.ChallengeOf((*[32]byte)(tx.Signature[:]), new(c.population.PublicKey(1)), message)
	require.Equal(t, []job.Verdict{job.Accepted}, c.passAs(c.members[follower].cfg.Name, forward.Protocol, nil, job.Tx{Bytes: early, Key: 1, Challenge: challenge}))
	c.await("the leader has the posted state's number", func() bool { next, err := c.nextSequence(0, 1); return err == nil && next == 0 })
	require.Equal(t, api.Receipt_POSTED, c.post(0, c.pay(1, 0))[0].Status)
	load.advance(20)
	load.stop()
	require.Equal(t, []exchange.Outcome{exchange.OK}, c.outcomesOf(c.pay(1, 0)))
}

func TestAGatewayIsNotGivenASeal(t *testing.T) {
	t.Parallel()
	to := startClusterWith(t, steadilyGated)
	s := to.members[0].cfg.Peers[0]
	for key, want := range map[string]int{"gateway": 0, "s1": 64} {
		links := must(peer.New("g", validatortest.Key(key), []peer.Member{{Name: s.Name, Address: s.Address, Key: s.Key}}, to.genesis.ID().String()))
		conn := must(links.Dial(t.Context(), s.Name, vouch.SealProtocol))
		seal, _ := io.ReadAll(conn)
		require.Len(t, seal, want)
		require.NoError(t, conn.Close())
	}
}

func TestAGatewaysKeyCannotHoldAnyNumberOfLinks(t *testing.T) {
	t.Parallel()
	const tried, symptom = 512, "one key's links were all served"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ872", Symptom: symptom}, func(t *testing.T) {
		c := startClusterWith(t, steadilyGated)
		s := c.members[0].cfg.Peers[0]
		links := must(peer.New("g", validatortest.Key("gateway"), []peer.Member{{Name: s.Name, Address: s.Address, Key: s.Key}}, c.genesis.ID().String()))
		conns := make([]net.Conn, tried)
		for i := range conns {
			c.await("a link opens", func() bool {
				conns[i], _ = links.Dial(t.Context(), s.Name, vouch.Protocol)
				return conns[i] != nil
			})
			defer conns[i].Close()
		}
		served := 0
		for _, conn := range conns {
			_, _ = conn.Write(make([]byte, 4)) // an empty batch; the read shows a failure
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				served++
			}
		}
		require.Less(t, served, tried, symptom)
	})
}
