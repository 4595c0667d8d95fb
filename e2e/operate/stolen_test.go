package operate

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/chaos"
	"github.com/tidewell/quayside/internal/node/gateway"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
	"github.com/tidewell/quayside/internal/user/network"
)

// asGateway returns the links that the holder of a key can make, with a gateway's addresses.
func (s *site) asGateway(key ed25519.PrivateKey) *peer.Network {
	var config gateway.Config
	require.NoError(s.t, network.ReadTOML(s.path("cluster", "gateway0", home.ConfigFile), &config))
	var members []peer.Member
	for _, q := range config.Sequencers {
		members = append(members, peer.Member{Name: q.Name, Address: q.Address, Key: q.Key})
	}
	links, err := peer.New(config.Name, key, members, s.Genesis.ID().String())
	require.NoError(s.t, err)
	return links
}

// forge passes the leader a payment from an account's first key, under another key's signature.
func (s *site) forge(links *peer.Network, protocol peer.Protocol, from uint64) job.Verdict {
	leader, err := chaos.Leader(s.ctx, s.Cluster)
	require.NoError(s.t, err)
	ctx, stop := context.WithCancel(s.ctx)
	var linked sync.WaitGroup
	defer linked.Wait()
	defer stop()
	router := forward.NewRouter()
	linked.Go(func() { router.Run(ctx, links, protocol, func() string { return leader.Name }) })

	theft := []frame.Op{{Kind: frame.Transfer, Account: payee, Amount: 500}}
	tx := frame.Sign(seeded.PrivateKey(loadSeed, payee), s.Genesis.ID(), frame.DomainSequenced, from, 0, theft)
	done := make(chan struct{})
	j := &job.Job{Txs: []job.Tx{{Bytes: tx, Key: from}}, Answers: make([]job.Answer, 1), Arrived: time.Now(), First: true}
	j.Done = func(bool) { close(done) }
	router.Route(j)
	<-done
	return j.Answers[0].Verdict
}

// It follows "What a gateway is trusted for", in docs/operators/gateways.md.
func TestAStolenGatewayKeyMovesNoMoneyAndIsReplaced(t *testing.T) {
	devnettest.Parallel(t)
	t.Run("with a verifier's state", func(t *testing.T) { replaceStolenKey(t, true) })
	t.Run("by a replay from genesis", func(t *testing.T) { replaceStolenKey(t, false) })
}

func replaceStolenKey(t *testing.T, verifierIsUp bool) {
	const victim, second = 20, 21
	s := foundWith(t, []string{"--gateways", hosts(t, 1)}, 1)
	stolen, err := keyfile.Read(s.path("cluster", "gateway0", home.KeyFile))
	require.NoError(t, err)
	thief, opening := s.asGateway(stolen), s.cents(s.client, victim)
	s.until("the forgery is refused", func() bool { return s.forge(thief, forward.GatewayProtocol, victim) == job.BadSignature })
	// A sequencer's key does what a gateway's did under release 0.4.0's trust_gateways. A leader does not take its own.
	s.until("the forgery is accepted", func() bool {
		leader, err := chaos.Leader(s.ctx, s.Cluster)
		require.NoError(t, err)
		all := s.Of(deploy.Sequencer)
		follower := all[slices.IndexFunc(all, func(n *devnet.Node) bool { return n.Name != leader.Name })]
		trusted, err := keyfile.Read(s.path("cluster", follower.Name, home.KeyFile))
		require.NoError(t, err)
		return s.forge(s.asGateway(trusted), forward.Protocol, victim).HasTicket()
	})

	s.shell("rm cluster/gateway0/node.key")
	s.run("key", "new", "cluster/gateway0/node.key")
	s.run("configure", "cluster")
	for _, n := range append(s.Of(deploy.Sequencer), s.Of(deploy.Gateway)...) {
		n.Stop()
		s.shell("cp cluster/%[1]s/node.* cluster/%[1]s/tls.* machines/%[1]s", n.Name)
		s.start(n)
		s.run("status", "--wait", "3m", "--node", n.Name)
	}
	require.Equal(t, job.NoLeader, s.forge(thief, forward.GatewayProtocol, second), "the old key is shut out")

	s.until("the forgery's batch is final", func() bool {
		list, _ := s.client.Batches(s.ctx, 1, 1) // nothing else has been posted
		return len(list.GetBatches()) > 0 && list.Batches[0].FinalRoot != ""
	})
	verifier := s.node("verifier0")
	if !verifierIsUp {
		verifier.Stop()
	}
	for _, n := range s.Of(deploy.Sequencer) {
		n.Stop()
		require.NoError(t, os.RemoveAll(filepath.Join(n.DataDir(), "posted.checkpoint")))
		s.start(n)
		s.run("status", "--wait", "3m", "--node", n.Name)
	}
	if !verifierIsUp {
		s.start(verifier)
	}
	s.settle()
	require.Equal(t, opening, s.cents(s.client, victim), "the forgery moved nothing")

	require.NoError(t, keyfile.Write(s.path("victim.key"), seeded.PrivateKey(loadSeed, victim)))
	s.run("transfer", "--key", "victim.key", "--to", fmt.Sprint(payee), "0.01", "USD")
	require.Equal(t, opening-1, s.cents(s.reader(s.Verifiers[0], s.settle().Height), victim), "its owner can use the number that was forged")
}
