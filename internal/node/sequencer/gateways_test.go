package sequencer

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/gateway"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// startGateway runs one with the named key, and returns its place among the members. A gated cluster lists "gateway".
func (c *cluster) startGateway(key string) int {
	m := &member{home: c.t.TempDir(), toPeer: map[int]*proxy{}, done: make(chan error, 1)}
	m.cfg.Listen = must(serve.FreeAddress())
	m.SequencerServiceClient = c.dial(m)
	check(os.WriteFile(filepath.Join(m.home, genesis.FileName), must(c.genesis.Marshal()), 0o600))
	check(keyfile.Write(filepath.Join(m.home, home.KeyFile), validatortest.Key(key)))
	cfg := gateway.Config{Config: m.cfg.Config, Name: "g"}
	for i, s := range c.members[:3] {
		m.toPeer[i] = newProxy(c.t, s.cfg.PeerListen)
		cfg.Sequencers = append(cfg.Sequencers, gateway.Sequencer{
			Name: s.cfg.Name, Address: m.toPeer[i].address, API: s.cfg.Listen, Key: s.cfg.Peers[i].Key,
		})
	}
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	go func() { m.done <- gateway.Run(ctx, m.home, cfg, slog.New(slog.DiscardHandler)) }()
	at := len(c.members)
	c.members = append(c.members, m)
	c.t.Cleanup(func() {
		stop()
		check(c.exit(at))
		c.members = c.members[:at]
	})
	return at
}

func (c *cluster) refusalOf(node int, tx []byte) api.Refusal_Code {
	return c.record.submit(c.dial(c.members[node]), false, tx).Receipts[0].Refusal.GetCode()
}

func TestAGatewayAnswersAsASequencerDoes(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, steadilyGated, neverLate)
	g := c.startGateway("gateway")
	c.awaitReady(g)
	feed := c.openFeed(g, &api.WatchProvisionalRequest{Accounts: []uint64{1}})
	marks := must(c.members[g].WatchPosted(t.Context(), &api.WatchPostedRequest{}))

	first := c.post(g, c.pay(1, 1), c.pay(1, 0))
	again := c.post(0, c.pay(1, 0))[0]
	if first[1].Ticket != 1 || first[1].Repeated || again.Ticket != 1 || again.Height != first[1].Height {
		t.Errorf("the gateway gave %v, and a sequencer %v", first, again)
	}
	if got := c.post(g, c.pay(1, 0), c.sign(1, 1, frame.Op{Kind: frame.CancelAll})); !got[0].Repeated || got[1].Status != api.Receipt_USED {
		t.Errorf("a resend and a rival got %v", got)
	}
	feed.until(func() bool { return len(feed.txs) == 2 })
	for marks.Receive() && marks.Msg().Ticket < 2 {
		continue
	}
	if mark := marks.Msg(); mark.Ticket != 2 || mark.Height != first[0].Height || mark.LogId != c.status(0).Posted.LogId {
		t.Errorf("the gateway's mark is %v, after receipts %v: %v", mark, first, marks.Err())
	}
	if next, err := c.nextSequence(g, 1); next != 2 || err != nil {
		t.Errorf("next sequence = %d, %v; want 2", next, err)
	}

	forged := c.pay(2, 0)
	forged[len(forged)-40] ^= 1
	stranger := frame.Sign(c.population.PrivateKey(5), c.record.chain, frame.DomainSequenced, accounts, 0, []frame.Op{{Kind: frame.CancelAll}})
	for want, tx := range map[api.Refusal_Code][]byte{
		api.Refusal_BAD_SIGNATURE: forged, api.Refusal_UNKNOWN_KEY: stranger, api.Refusal_MALFORMED: {1}, api.Refusal_SEQUENCE_GAP: c.pay(3, 1<<40),
	} {
		if got := c.refusalOf(g, tx); got != want {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	wrong := must(c.members[g].WatchProvisional(t.Context(), &api.WatchProvisionalRequest{Markets: []uint32{frame.MaxMarkets}}))
	if wrong.Receive() || connect.CodeOf(wrong.Err()) != connect.CodeInvalidArgument {
		t.Errorf("a feed of no such market ended with %v", wrong.Err())
	}
}

func TestAGatewayLearnsNewKeysAndIsNeverBehindOnRevocations(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	g, key := c.startGateway("gateway"), validatortest.Key("new")
	signed := func(sequence uint64) []byte {
		return frame.Sign(key, c.record.chain, frame.DomainSequenced, accounts, sequence, []frame.Op{{Kind: frame.CancelAll}})
	}
	c.post(g, c.sign(1, 0, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(key)}))
	c.post(g, signed(0))
	leader, _, _ := c.roles()
	revoked := c.post(leader, c.sign(1, 1, frame.Op{Kind: frame.RevokeKey, Key: accounts}))[0].Height
	c.await("the leader has run the revocation", func() bool { return c.status(leader).LedgerHeight >= revoked })

	got := c.record.submit(c.members[g], true, c.pay(2, 0), signed(1), signed(0), c.pay(2, 1)).Receipts
	if got[1].Refusal.GetCode() != api.Refusal_REVOKED_KEY || got[2].Status != api.Receipt_POSTED ||
		got[0].Status != api.Receipt_POSTED || got[3].Ticket != got[0].Ticket+1 {
		t.Errorf("a revoked key's next and last transactions, between two good ones, got %v", got)
	}
	if code := c.refusalOf(g, signed(1)); code != api.Refusal_REVOKED_KEY {
		t.Errorf("alone, it got %v", code)
	}
}

func TestAGatewayThatIsCutOffOrLosesItsLeaderCostsOnlyTime(t *testing.T) {
	t.Parallel()
	onBoth(t, steadilyGated, shippedGated, cutOffAGatewayAndThenItsLeader)
}

func cutOffAGatewayAndThenItsLeader(t *testing.T, c *cluster, steady bool) {
	g := c.startGateway("gateway")
	c.post(g, c.pay(1, 0))
	links := func(to condition) {
		for _, link := range c.members[g].toPeer {
			link.set(to)
		}
	}

	links(deaf)
	if got := c.record.submit(c.members[g], false, c.pay(1, 1)).Receipts[0]; !steady && got.Refusal.GetCode() == api.Refusal_UNAVAILABLE {
		// An election had left it with no leader, so it must have passed nothing on.
		c.await("the refused number is still free", func() bool { next, err := c.nextSequence(0, 1); return err == nil && next == 1 })
	} else if got.Status != api.Receipt_UNKNOWN {
		t.Errorf("what reached the leader, and whose answer was lost, got %v", got)
	}
	c.await("the gateway turns clients away", func() bool { return c.refusalOf(g, c.pay(2, 0)) == api.Refusal_UNAVAILABLE })
	if status := c.status(g); status.Ready || len(status.Problems) == 0 {
		t.Errorf("cut off, it says %v", status)
	}
	c.post(0, c.pay(1, 1), c.pay(1, 2))
	links(passing)
	c.post(g, c.pay(1, 3))

	leader, _, _ := c.roles()
	c.isolate(leader, frozen) // the gateway still hears it
	c.post(g, c.pay(1, 4))
	c.isolate(leader, passing)

	before := c.status(g).Posted.LogId
	c.stop(0, 1, 2)
	c.start(0, 1, 2)
	c.post(g, c.pay(1, 5))
	if now := c.status(g).Posted.LogId; now == before {
		t.Errorf("the gateway's marks are still of log %x", now)
	}
}

func TestAGatewayThatIsNotListedSaysSo(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, shippedGated)
	g := c.startGateway("unlisted")
	c.await("it names the cause", func() bool { return strings.Count(strings.Join(c.status(g).Problems, " "), "gateway_keys") == 3 })
	if code := c.refusalOf(g, c.pay(1, 0)); code != api.Refusal_UNAVAILABLE || c.status(g).Ready {
		t.Errorf("it answered %v, and says %v", code, c.status(g))
	}
}

// Each key sends a transaction and a rival, each once, so a refusal is all that its sender ever hears. The audit then
// requires that nothing refused is posted, and that no ticket has two owners.
func TestAGatewayThatLosesAnswersAndLeadersRefusesNothingThatItPassedOn(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, shippedGated)
	g := c.startGateway("gateway")
	c.awaitReady(g)
	through := c.members[g]
	var accepted atomic.Int64
	var stopped atomic.Bool
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stopped.Store(true)
	for key := range uint64(reserved - 1) {
		senders.Go(func() {
			var least, amount uint64
			for ; !stopped.Load(); time.Sleep(5 * time.Millisecond) {
				next, err := through.NextSequence(t.Context(), &api.NextSequenceRequest{Keys: []uint64{key}})
				if err != nil {
					continue
				}
				sequence := next.Sequences[0]
				if sequence < least {
					t.Errorf("key %d was told to use %d, after %d was accepted", key, sequence, least-1)
				}
				for range 2 {
					amount++
					tx := c.sign(key, sequence, frame.Op{Kind: frame.Transfer, Account: key + 1, Amount: amount})
					if taken(c.record.submit(through, false, tx).Receipts[0]) {
						least = sequence + 1
						accepted.Add(1)
					}
				}
			}
		})
	}
	advance := func() {
		goal := accepted.Load() + 100
		c.await("the gateway is served", func() bool { return accepted.Load() >= goal })
	}
	for round, outcome := range []condition{severed, passing, severed, passing} {
		advance()
		leader, a, b := c.roles()
		through.toPeer[leader].set(deaf) // it takes what is sent, and its answers are lost
		c.await("the gateway has lost its leader", func() bool { return c.status(g).Leader != c.members[leader].cfg.Name })
		if round < 2 { // the next leader comes too late for what waits
			c.await("the gateway turns clients away", func() bool {
				return c.record.submit(through, false, c.pay(reserved, 1<<40)).Receipts[0].Refusal.GetCode() == api.Refusal_UNAVAILABLE ||
					c.status(g).Leader != "" // an election came first
			})
		}
		c.isolate(leader, severed)
		through.toPeer[leader].set(outcome)
		c.roles(a, b)
		advance()
		c.isolate(leader, passing)
		through.toPeer[leader].set(passing)
		c.awaitReady(0, 1, 2)
	}
}

func TestFollowersCheckAGatewaysSignaturesForTheLeader(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, steadilyGated)
	g, key := c.startGateway("gateway"), validatortest.Key("new")
	c.post(g, c.sign(1, 0, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(key)}))
	revoked := c.post(g, c.sign(1, 1, frame.Op{Kind: frame.RevokeKey, Key: accounts}))[0].Height
	leader, a, b := c.roles()
	c.await("the leader has run the revocation", func() bool { return c.status(leader).LedgerHeight >= revoked })

	var sequence uint64
	send := func(last []byte, want api.Refusal_Code) {
		var txs [][]byte
		for range 511 {
			txs, sequence = append(txs, c.pay(2, sequence)), sequence+1
		}
		got := c.record.submit(c.members[g], true, append(txs, last)...).Receipts
		require.Equal(t, api.Receipt_POSTED, got[510].Status, got[510])
		require.Equal(t, want, got[511].Refusal.GetCode())
	}
	late := frame.Sign(key, c.record.chain, frame.DomainSequenced, accounts, 0, []frame.Op{{Kind: frame.CancelAll}})
	sparedBy := func(follower int, last []byte, want api.Refusal_Code) bool {
		checked, vouched := c.metric(leader, "rechecked_total"), c.metric(follower, "vouched_total")
		send(last, want)
		return c.metric(leader, "rechecked_total") == checked && c.metric(follower, "vouched_total") > vouched
	}
	for _, pair := range [][2]int{{a, b}, {b, a}} {
		c.members[g].toPeer[pair[0]].set(frozen)
		c.await("the other follower spares the leader", func() bool { return sparedBy(pair[1], late, api.Refusal_REVOKED_KEY) })
		c.members[g].toPeer[pair[0]].set(passing)
	}
	forged := c.pay(3, 0)
	forged[len(forged)-40] ^= 1
	send(forged, api.Refusal_BAD_SIGNATURE)
}
