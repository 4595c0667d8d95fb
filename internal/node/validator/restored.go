package validator

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	holdInterval = 100 * time.Millisecond
	// A verifier gets this long, and this many bytes, for its status.
	verifierPatience    = 2 * time.Second
	verifierAnswerBytes = 1 << 20
)

// mustHold reports whether the node has started from a backup: it has blocks, and no record of what its key signed.
// A devnet that lists no verifier has no money to wait for.
func (n *node) mustHold() bool {
	return n.store.Height() > 0 && n.engine.Forgot() && (len(n.cfg.Verifiers) > 0 || !n.genesis.Devnet)
}

// hold keeps a restored node out of consensus until the ledger is safe to go on.
//
// If every node was restored, the verifiers must replay from block 1, and a window that ran meanwhile could make a false
// root final. Validators that have all stopped wait for every one, so one that holds keeps the whole ledger still.
// If an honest peer votes, they have not all stopped, and the verifiers have lost nothing.
func (n *node) hold(ctx context.Context) error {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	for n.held.Load() && clock.Sleep(ctx, holdInterval) {
		faulty := (len(n.genesis.Validators) - 1) / 3
		if n.engine.Standing(n.store.Height()+1).PeersVoting > faulty || n.replayed(ctx, client) {
			n.held.Store(false)
		}
	}
	return nil
}

// replayed reports whether a listed challenger stands at the ledger's last block. One that is past it follows a lost history.
// One with no money counts only once all that are listed are there, since it takes a block to give it any.
func (n *node) replayed(ctx context.Context, client *http.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, verifierPatience)
	defer cancel()
	statuses := make([]*api.GetVerifierStatusResponse, len(n.cfg.Verifiers))
	var calls sync.WaitGroup
	for i, address := range n.cfg.Verifiers {
		verifier := apiconnect.NewVerifierServiceClient(client, call.URL(address), call.Bounded(verifierAnswerBytes))
		calls.Go(func() { statuses[i], _ = verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) }) // one that is down guards nothing
	}
	calls.Wait()
	there := slices.DeleteFunc(statuses, func(s *api.GetVerifierStatusResponse) bool {
		return s.GetChainId() != n.id.String() || s.GetPosition().GetHeight() != uint64(n.engine.Tip())
	})
	return slices.ContainsFunc(there, func(s *api.GetVerifierStatusResponse) bool {
		return s.Challenger != nil && (s.Challenger.Staked > 0 || s.Challenger.CanStake || len(there) == len(n.cfg.Verifiers))
	})
}
