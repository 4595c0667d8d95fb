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
	// Verifiers that are away are waited for as long as the ledger has stood, within these bounds. No more time than that
	// can have been lost, and an outage at most doubles. One that is behind and gets no further, or says that it is ahead, is waited for the longest.
	shortestHold, longestHold = 10 * time.Second, 10 * time.Minute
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

// mustHold reports whether the node may have been restored. Nothing tells an image of a whole disk from the disk itself.
func (n *node) mustHold() bool {
	if p := n.pending(); p != nil && p.Opens.Kind == era.Restore && !n.restored {
		return false // its second block waits instead
	}
	return n.restored || n.store.Height() > 0 && len(n.cfg.Verifiers) > 0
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
// Any other node may be on an image, and so may all its peers. It waits for their verifiers.
func (n *node) hold(ctx context.Context) error {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if n.held.Load() && !n.restored {
		asking.Go(func() { n.awaitVerifiers(ctx) }) // apart, so that a silent one keeps nobody from a running ledger
	}
	for n.held.Load() {
		if !clock.Sleep(ctx, comet.WatchInterval) {
			return nil
		}
		e := n.engine()
		peers, faulty := e.Standing(n.store.Height()+1), e.Era.Validators.Faulty()
		if peers.PeersVoting > faulty || n.restored && peers.PeersSound > faulty {
			n.held.Store(false)
		}
	}
	return disk.RemoveAll(n.disk.restoredMark())
}

// awaitVerifiers ends the hold once a challenger has the last block. Verifiers may have to replay from block 1, and a window
// that ran meanwhile could make a false root final. But an outage must end without the operator, so the wait for those that are away is bounded.
func (n *node) awaitVerifiers(ctx context.Context) {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	seen, since := lastSeen{}, n.hooks.Now()
	forAbsent := min(max(since.Sub(n.lastDate()), shortestHold), longestHold)
	for clock.Sleep(ctx, holdInterval) {
		replayed, gaining := n.replayed(ctx, client, seen)
		now, patience := n.hooks.Now(), forAbsent
		if gaining {
			since = now
		}
		if seen.farFrom(uint64(n.tip())) {
			patience = longestHold
		}
		if ctx.Err() == nil && (replayed || now.Sub(since) > patience) {
			n.held.Store(false)
			return
		}
	}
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

// lastSeen is how far each verifier that has answered has got.
type lastSeen map[string]replay

type replay struct {
	height, highest uint64
	starts          int // how often it has begun again
}

// maxReplays keeps a verifier that crashes in a loop from passing for one that gets on.
const maxReplays = 4

func (f lastSeen) rises(verifier string, height uint64) bool {
	before := f[verifier]
	if height < before.height {
		before.starts++
	}
	f[verifier] = replay{height, max(height, before.highest), before.starts}
	return height > before.highest || height > before.height && before.starts < maxReplays
}

// farFrom reports whether one was further from the tip than the one block by which an outage can leave it.
func (f lastSeen) farFrom(tip uint64) bool {
	for _, r := range f {
		if r.height+1 < tip || r.height > tip+1 {
			return true
		}
	}
	return false
}

// replayed reports whether a listed challenger stands at the ledger's last block. One that is past it follows a lost history.
// One with no money counts only once all that are listed are there, since it takes a block to give it any.
// It also reports whether a listed verifier is gaining. A height past the ledger's is only its word: one that has such a block
// shows the header, which stops the node for as long as it must. See [evidence].
func (n *node) replayed(ctx context.Context, client *http.Client, progress lastSeen) (replayed, gaining bool) {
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
		if s.GetChainId() == n.id.String() && progress.rises(listed[i], min(heights[i], tip+2)) {
			gaining = true
		}
	}
	up := slices.DeleteFunc(statuses, func(s *api.GetVerifierStatusResponse) bool { return s.GetChainId() != n.id.String() })
	there := slices.DeleteFunc(up, func(s *api.GetVerifierStatusResponse) bool { return s.GetPosition().GetHeight() != tip })
	return slices.ContainsFunc(there, func(s *api.GetVerifierStatusResponse) bool {
		return s.Challenger != nil && (s.Challenger.Staked > 0 || s.Challenger.CanStake || len(there) == len(listed))
	}), gaining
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
