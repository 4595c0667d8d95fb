package validator

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	holdInterval = 100 * time.Millisecond
	// A verifier gets this long, and this many bytes, for its status.
	verifierPatience    = 2 * time.Second
	verifierAnswerBytes = 1 << 20
	// longStop is the age from which a last block may be that of a disk's image, and how long such a node waits for verifiers that are away.
	longStop = 10 * time.Minute
)

// mustHold reports whether the node, whose last block this is, may have been restored. An image of a whole disk shows only by its age.
func (n *node) mustHold(last *signed.Record) bool {
	return n.fromBackup() || last != nil && len(n.cfg.Verifiers) > 0 && n.hooks.Now().Sub(last.Block.Time) > longStop
}

// fromBackup reports whether the node has started from a backup: it has blocks, and no record of what its key signed.
// A devnet that lists no verifier has no money to wait for.
func (n *node) fromBackup() bool {
	return n.store.Height() > 0 && n.engine.Forgot() && (len(n.cfg.Verifiers) > 0 || !n.genesis.Devnet)
}

// hold keeps a restored node out of consensus until the ledger is safe to go on.
//
// If every node was restored, the verifiers must replay from block 1, and a window that ran meanwhile could make a false
// root final. Validators that have all stopped wait for every one, so one that holds keeps the whole ledger still.
// If an honest peer votes, they have not all stopped, and the verifiers have lost nothing.
//
// A long outage looks like an image, and must end without the operator. So a node that has kept its votes
// also goes on once no verifier has been seen replaying, or past the last block, for [longStop].
func (n *node) hold(ctx context.Context) error {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	fromBackup, astrayAt := n.fromBackup(), n.hooks.Now()
	for n.held.Load() && clock.Sleep(ctx, holdInterval) {
		faulty := (len(n.genesis.Validators) - 1) / 3
		if n.engine.Standing(n.store.Height()+1).PeersVoting > faulty {
			n.held.Store(false)
			break
		}
		replayed, astray := n.replayed(ctx, client)
		now := n.hooks.Now()
		if astray {
			astrayAt = now
		}
		if replayed || !fromBackup && now.Sub(astrayAt) > longStop {
			n.held.Store(false)
		}
	}
	return nil
}

// replayed reports whether a listed challenger stands at the ledger's last block. One that is past it follows a lost history.
// One with no money counts only once all that are listed are there, since it takes a block to give it any.
// It also reports whether a listed verifier is astray: behind, or further on than the one block that an outage can leave undecided here.
func (n *node) replayed(ctx context.Context, client *http.Client) (replayed, astray bool) {
	ctx, cancel := context.WithTimeout(ctx, verifierPatience)
	defer cancel()
	statuses := make([]*api.GetVerifierStatusResponse, len(n.cfg.Verifiers))
	var calls sync.WaitGroup
	for i, address := range n.cfg.Verifiers {
		verifier := apiconnect.NewVerifierServiceClient(client, call.URL(address), call.Bounded(verifierAnswerBytes))
		calls.Go(func() { statuses[i], _ = verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) }) // one that is down guards nothing
	}
	calls.Wait()
	up := slices.DeleteFunc(statuses, func(s *api.GetVerifierStatusResponse) bool { return s.GetChainId() != n.id.String() })
	tip := uint64(n.engine.Tip())
	there := slices.DeleteFunc(slices.Clone(up), func(s *api.GetVerifierStatusResponse) bool { return s.GetPosition().GetHeight() != tip })
	astray = slices.ContainsFunc(up, func(s *api.GetVerifierStatusResponse) bool {
		return s.GetPosition().GetHeight() < tip || s.GetPosition().GetHeight() > tip+1
	})
	return slices.ContainsFunc(there, func(s *api.GetVerifierStatusResponse) bool {
		return s.Challenger != nil && (s.Challenger.Staked > 0 || s.Challenger.CanStake || len(there) == len(n.cfg.Verifiers))
	}), astray
}
