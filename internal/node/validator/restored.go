package validator

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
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

// restoredMark is there from when a node starts with blocks and no record of its votes, until that is known to be harmless.
func (d storage) restoredMark() string { return filepath.Join(string(d), "restored") }

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// openMarks runs before consensus makes its folder. A disk that began empty has that before its first block, and so is never marked.
func (n *node) openMarks() error {
	next := uint64(n.store.Height()) + 1
	record, err := comet.ReadRecord(n.disk.consensus(), n.eraAt(next))
	if err != nil {
		return err
	}
	// A backup that was put in by hand, beside the node's own record, lacks blocks that the key has voted after.
	if next > 1 && (!exists(n.disk.consensus()) || record.Kept && record.Signed > next && n.pending() == nil) {
		if err := disk.MkdirAll(n.disk.restoredMark()); err != nil {
			return err
		}
	}
	n.restored = exists(n.disk.restoredMark())
	_, err = readJSON(finishFormat, n.disk.finishFile(), &n.finish)
	return err
}

// mustHold reports whether the node may have been restored. An image of a whole disk shows only by its age.
func (n *node) mustHold() bool {
	if p := n.pending(); p != nil && p.Opens.Kind == era.Restore && !n.restored {
		return false // its second block waits instead
	}
	return n.restored || n.store.Height() > 0 && len(n.cfg.Verifiers) > 0 && n.hooks.Now().Sub(n.lastDate()) > longStop
}

// lastDate returns that of the node's last block, or of the genesis.
func (n *node) lastDate() time.Time {
	if b := n.store.cached(n.store.Height()); b != nil {
		return b.Time
	}
	return n.genesis.Created
}

// hold keeps a node that may have been restored out of consensus, until the ledger is safe to go on.
// Validators that have all stopped wait for every one, so one that holds keeps the whole ledger still.
//
// If an honest peer votes, they have not all stopped, and nothing is lost. Nor is it if one has kept its record of votes.
// Short of that, a node from a backup waits for an act, whose signers pass for such peers.
//
// A node with an old last block may be on an image, and so may all its peers. Their verifiers may then have to replay from block 1,
// and a window that ran meanwhile could make a false root final. A long outage looks the same, and must end without the
// operator. So that node also goes on once no verifier has been seen to get further, or past the last block, for [longStop].
func (n *node) hold(ctx context.Context) error {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	progress := lastSeen{}
	for astrayAt := n.hooks.Now(); n.held.Load(); {
		if !clock.Sleep(ctx, holdInterval) {
			return nil
		}
		e := n.engine()
		peers, faulty := e.Standing(n.store.Height()+1), e.Era.Validators.Faulty()
		switch {
		case peers.PeersVoting > faulty, n.restored && peers.PeersSound > faulty:
			n.held.Store(false)
		case !n.restored:
			replayed, astray := n.replayed(ctx, client, progress)
			now := n.hooks.Now()
			if astray {
				astrayAt = now
			}
			n.held.Store(!replayed && now.Sub(astrayAt) <= longStop)
		}
	}
	return disk.RemoveAll(n.disk.restoredMark())
}

// awaitChallenger lets the second block after a restore be made once a challenger has the first. Verifiers
// may have to replay from block 1, and no fixed delay could be sure to cover that.
func (n *node) awaitChallenger(ctx context.Context) error {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	for {
		applied := n.app.applied.Next()
		for e := n.app.state.Era(); e.Kind == era.Restore && uint64(n.store.Height()) == e.First && n.guarded.Load() != e.Number; {
			if replayed, _ := n.replayed(ctx, client, lastSeen{}); replayed {
				n.guarded.Store(e.Number)
			} else if !clock.Sleep(ctx, holdInterval) {
				return nil
			}
		}
		select {
		case <-applied:
		case <-ctx.Done():
			return nil
		}
	}
}

// challengers returns the client ports of those that the node waits for.
func (n *node) challengers() []string {
	if p := n.eras.pledged.Load(); p != nil && p.Opens.ID == n.app.state.Era().ID {
		return slices.Concat(n.cfg.Verifiers, p.Challengers)
	}
	return n.cfg.Verifiers
}

// needsChallenger is false for a devnet that lists none, which has no money to wait for.
func (n *node) needsChallenger() bool { return len(n.challengers()) > 0 || !n.genesis.Devnet }

// lastSeen is the block at which each verifier stood when it was last asked. One that does not move guards nothing, like one that is down.
type lastSeen map[string]uint64

func (f lastSeen) rises(verifier string, height uint64) bool {
	before := f[verifier]
	f[verifier] = height // it may have begun again
	return height > before
}

// replayed reports whether a listed challenger stands at the ledger's last block. One that is past it follows a lost history.
// One with no money counts only once all that are listed are there, since it takes a block to give it any.
// It also reports whether a listed verifier is astray: behind and gaining, or further on than the one block that an outage can leave undecided here.
func (n *node) replayed(ctx context.Context, client *http.Client, progress lastSeen) (replayed, astray bool) {
	ctx, cancel := context.WithTimeout(ctx, verifierPatience)
	defer cancel()
	listed := n.challengers()
	statuses := make([]*api.GetVerifierStatusResponse, len(listed))
	heights := make([]uint64, len(listed)) // in whatever history
	var calls sync.WaitGroup
	for i, address := range listed {
		verifier := apiconnect.NewVerifierServiceClient(client, call.URL(address), call.Bounded(verifierAnswerBytes))
		calls.Go(func() {
			sameHistory := n.sharesHistory(ctx, client, address)                              // first, since a verifier never goes back to a lost one
			statuses[i], _ = verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) // one that is down guards nothing
			heights[i] = statuses[i].GetPosition().GetHeight()
			if statuses[i] != nil && !sameHistory {
				statuses[i].Position = nil
			}
		})
	}
	calls.Wait()
	tip := uint64(n.tip())
	for i, s := range statuses {
		if s.GetChainId() == n.id.String() && (heights[i] > tip+1 || progress.rises(listed[i], heights[i])) {
			astray = true
		}
	}
	up := slices.DeleteFunc(statuses, func(s *api.GetVerifierStatusResponse) bool { return s.GetChainId() != n.id.String() })
	there := slices.DeleteFunc(up, func(s *api.GetVerifierStatusResponse) bool { return s.GetPosition().GetHeight() != tip })
	return slices.ContainsFunc(there, func(s *api.GetVerifierStatusResponse) bool {
		return s.Challenger != nil && (s.Challenger.Staked > 0 || s.Challenger.CanStake || len(there) == len(listed))
	}), astray
}

// sharesHistory reports whether a verifier has replayed past the last restore. Otherwise it may stand at a
// lost block of the same height. It also notes if that one knows of
// a change of validators that keeps it from following this one.
func (n *node) sharesHistory(ctx context.Context, client *http.Client, verifier string) bool {
	e := n.app.state.Era()
	if e.SigningID == n.id {
		return true
	}
	signingID, theirs, err := ledgerclient.AskRestores(ctx, client, n.genesis, verifier)
	if _, refused := theirs.Learn(n.eras.list().Handovers()...); errors.Is(refused, era.ErrVotes) {
		n.disputed.Store(e.Number)
	}
	return err == nil && signingID == e.SigningID
}
