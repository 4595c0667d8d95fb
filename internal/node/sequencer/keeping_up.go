package sequencer

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/node/sequencer/keepup"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// followerLag is how long an accepted transaction may wait for the better follower to run it.
	followerLag = 100 * time.Millisecond
	// A node that is elected while it is unreadyLag behind hands over to a follower that is readierBy times less so.
	// Raft elects the longest log, whatever has been run of it.
	unreadyLag, readierBy = 150 * time.Millisecond, 4
)

// keeping is how this node's runs of the rules keep up, and its followers'. See package keepup.
type keeping struct {
	board    keepup.Board
	standing atomic.Pointer[keepup.Standing] // nil while it could not lead
	rate     atomic.Uint64                   // that it must stay under if it leads, or 0
}

func (n *node) serveStanding(_ context.Context, conn net.Conn) {
	n.keeping.board.Listen(n.network.NameOf(conn), conn)
}

// keepUp measures both runs until ctx ends, and tells whoever leads.
func (n *node) keepUp(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	k, followers, leader, hangUp := &n.keeping, n.network.Others(), "", func() {}
	provisional, posted := keepup.Gauge{Allowed: followerLag}, keepup.Gauge{Allowed: n.genesis.BlockTime()}
	var handed uint64 // the last term in which it handed over
	for clock.Sleep(ctx, keepup.Every) {
		if next := n.member.Leader(); next != leader {
			hangUp()
			told, cancel := context.WithCancel(ctx)
			if leader, hangUp = next, cancel; next != "" && next != n.cfg.Name {
				telling.Go(func() { n.tellStanding(told, next) })
			}
		}
		if !n.view.Synced() || n.member.Doubt() != "" || n.stopping.Err() != nil {
			k.standing.Store(nil)
			k.rate.Store(0)
			continue
		}
		now := time.Now()
		given, done := n.view.Progress()
		first, second := provisional.Measure(now, n.replica.Log().Tickets+1, n.preview.Feed.Next()), posted.Measure(now, given, done)
		standing := &keepup.Standing{Behind: first.Behind, Rate: keepup.Slower(first.Rate, second.Rate)}
		if !n.preview.Feed.Current() { // it is being built, and nobody knows how long that takes
			standing = nil
		}
		k.standing.Store(standing)
		k.rate.Store(keepup.Slower(second.Rate, k.board.Rate(followers)))
		if _, fenced := n.replica.Log().Fence(); fenced || leader != n.cfg.Name || n.session.Load() != nil || standing == nil || first.Behind < unreadyLag {
			continue
		}
		if r, peer := n.member.Raft(), k.board.Readiest(followers, first.Behind/readierBy); peer != "" && r.CurrentTerm() != handed {
			handed = r.CurrentTerm()
			n.log.Warn("handing the lead to a peer that has run more of the log", "peer", peer, "behind", first.Behind.String())
			r.LeadershipTransferToServer(raft.ServerID(peer), raft.ServerAddress(peer)) // if it fails, this node catches up
		}
	}
	hangUp()
}

// tellStanding goes on until ctx ends. A leader of an earlier release refuses the link.
func (n *node) tellStanding(ctx context.Context, leader string) {
	for more := true; more; more = clock.Sleep(ctx, knockEvery) {
		if conn, err := n.network.Dial(ctx, leader, keepup.Protocol); err == nil {
			release := context.AfterFunc(ctx, func() { _ = conn.Close() })
			keepup.Tell(ctx, conn, n.keeping.standing.Load)
			release()
			_ = conn.Close()
		}
	}
}
