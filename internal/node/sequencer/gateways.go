package sequencer

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/intake"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/news"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/vouch"
)

// admitGateways opens three protocols to the gateways' keys, and no other.
func (n *node) admitGateways(nodeKey ed25519.PrivateKey, members []peer.Member) {
	if n.cfg.TrustGateways {
		n.log.Warn("trust_gateways no longer has any effect, so delete it from node.toml: followers now check gateways' signatures for the leader")
	}
	n.seals = vouch.NewSeals(nodeKey, n.signingID, members)
	n.notary = vouch.NewNotary(n.seals, n.signingID, intake.GatewayCores(), n.cannotVouch)
	n.network.Handle(vouch.SealProtocol, n.seals.Serve)
	for _, key := range n.cfg.GatewayKeys {
		n.network.AdmitGuest(key)
	}
	n.network.HandleGuests(news.Protocol, n.serveNews)
	n.network.HandleGuests(forward.GatewayProtocol, n.serveGateway)
	n.network.HandleGuests(vouch.Protocol, func(ctx context.Context, conn net.Conn) { n.notary.Serve(ctx, conn, peer.KeyOf(conn)) })
}

func (n *node) serveNews(ctx context.Context, conn net.Conn) {
	defer n.gate.Spread.Forget(conn)
	news.Serve(ctx, conn, func(ask news.Ask) *news.Report {
		n.reach.hearGateway(!ask.Unlinked)
		n.gate.Spread.Hear(conn, ask.Room)
		return n.report(ask)
	})
}

// Reserve implements [intake.Node]. The leader's cores are the limit of the whole cluster, and a follower may lead next.
func (a admission) Reserve() float64 {
	if a.session.Load() != nil {
		return 0.5
	}
	return 0.25
}

// serveGateway orders a gateway's jobs.
func (n *node) serveGateway(_ context.Context, conn net.Conn) {
	s := n.session.Load()
	if s == nil {
		return
	}
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	forward.Serve(ctx, conn, forward.Screen(ctx, s.orderer, n.gate.Rechecker(peer.KeyOf(conn)).Recheck), n.seals.Inspector())
}

// cannotVouch keeps a follower's cores for the rules when it is behind. A leader would only have to check the same batch later.
func (n *node) cannotVouch() bool {
	return n.view.Ran() == nil || !n.view.Synced() || n.view.Lost() != nil || n.session.Load() == nil && (n.view.Hurries() || n.logLags())
}

// keepNotary gets the peers' seals, and each key that is posted, until ctx ends.
func (n *node) keepNotary(ctx context.Context) {
	if len(n.cfg.GatewayKeys) == 0 {
		return
	}
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { n.seals.Fetch(ctx, n.network) })
	for ctx.Err() == nil {
		executed := n.view.Executed.Next()
		if n.view.Ran() == nil || n.notary.Learn(n.view.Signers()) {
			select {
			case <-executed:
			case <-ctx.Done():
			}
		}
	}
}

// barred reports whether a revocation keeps tx from having any effect. A spent number still goes to
// the leader, so this refusal always means that the transaction has had none, and settles an unknown.
func barred(key *posted.Signer, tx *job.Tx) bool {
	return key.Revoked && tx.Sequence >= key.NextSequence
}

// report answers a gateway at once if it lacks keys or marks, and otherwise after a while.
func (n *node) report(ask news.Ask) *news.Report {
	marked := n.replica.Marked.Next()
	if r := n.reportNow(ask); len(r.Keys) > 0 || r.Leading && len(r.Marks) > 0 {
		return r
	}
	select {
	case <-marked:
	case <-time.After(news.Every):
	}
	return n.reportNow(ask)
}

func (n *node) reportNow(ask news.Ask) *news.Report {
	self := admission{n}
	log, sure := self.Log()
	r := &news.Report{SigningID: n.signingID[:], Pressure: self.Pressure(), Block: self.Block(), Slowed: self.Slowed(), Tickets: log.Tickets}
	r.Problems, r.Ready = n.problems()
	r.Room, r.MostRoom, r.Busy = n.gate.Spread.Room(), n.gate.Spread.MostRoom(), n.gate.Spread.Busy()
	r.Unposted.Bytes, r.Unposted.Chunks = uint64(log.Size.Bytes), uint64(len(log.Chunks))
	if raft := n.member.Raft(); raft != nil {
		r.Term = raft.CurrentTerm()
		r.Leading = n.session.Load() != nil && n.member.Leads(r.Term)
	}
	if sure {
		r.LogID, r.Marks = log.ID, log.Marks
	}
	sameLog := sure && log.ID == ask.LogID
	if sameLog {
		r.Marks = log.MarksFrom(ask.Posted + 1)
	}
	if n.view.Ran() == nil {
		return r
	}
	r.Current, r.Height = n.view.Synced() && !n.ledgerSilent(), n.view.Head().Height
	keys := n.view.Signers()
	r.Edition, r.KeyCount = keys.Edition(), keys.KeyCount()
	for index := ask.Keys; sameLog && index < r.KeyCount && index-ask.Keys < news.MaxKeys; index++ {
		key, _ := keys.Key(index)
		r.Keys = append(r.Keys, key.PublicKey[:]...)
	}
	return r
}
