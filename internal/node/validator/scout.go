package validator

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// scoutPatience bounds one round of questions to a peer.
const scoutPatience = 5 * time.Second

// scouted is a peer's client port.
type scouted struct {
	url  string
	http connect.HTTPClient
	api  apiconnect.LedgerServiceClient
}

// sighting is a block that a peer has proved on its client port.
type sighting struct {
	era    era.Era
	height uint64
}

// scout asks the peers where the ledger is, whenever consensus does not say. Links tell a node
// only of its own era, and nothing if its key is no member.
func (n *node) scout(ctx context.Context) error {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	scouts, ctx := errgroup.WithContext(ctx)
	for _, address := range n.peers.addresses {
		peer := &scouted{url: call.URL(address), http: n.peers.Identified(client)}
		peer.api = apiconnect.NewLedgerServiceClient(peer.http, peer.url, call.Bounded(light.MaxAnswerBytes))
		scouts.Go(func() error {
			for clock.Sleep(ctx, max(n.timing.Block/4, holdInterval)) {
				if !n.adrift() {
					continue
				}
				if err := n.consult(ctx, peer); diskFailed(err) {
					return err
				}
			}
			return nil
		})
	}
	return scouts.Wait()
}

func (n *node) adrift() bool {
	e, next := n.engine(), n.store.Height()+1
	return !e.TakesPart() || e.Standing(next).Heard < e.Era.Validators.Quorum() || n.pauseAt(e.Era, uint64(next)).words != "" ||
		time.Since(n.app.Progress().At) > n.timing.Overdue
}

func (n *node) consult(ctx context.Context, peer *scouted) error {
	ctx, cancel := context.WithTimeout(ctx, scoutPatience)
	defer cancel()
	status, err := peer.api.GetStatus(ctx, &api.LedgerGetStatusRequest{})
	if err != nil {
		return err
	}
	if err := n.gatherVotes(ctx, peer); err != nil {
		return err
	}
	if f := n.evidence.finding.Load(); f.stops(uint64(n.store.Height())+1) && (f.conflicts || f.header.Height > status.Height) {
		_, _ = peer.api.ShowHeader(ctx, f.shown) // it is shown again in the next round
	}
	if known := n.eras.list().Newest().Number; status.Era > known {
		if err := n.askHandovers(ctx, peer, known); err != nil {
			return err
		}
	}
	if status.Height <= uint64(n.tip()) {
		return nil
	}
	commit, err := signed.DecodeCommit(status.Commit)
	if err != nil {
		return err
	}
	seen := &sighting{n.eraAt(uint64(commit.Height)), uint64(commit.Height)}
	if err := signed.ValidatorsOf(n.genesis, seen.era).CheckCommit(commit); err != nil {
		return err
	}
	for before := n.sighted.Load(); n.reaches(seen) > n.reaches(before); before = n.sighted.Load() {
		if n.sighted.CompareAndSwap(before, seen) {
			n.tipRose.Notify()
		}
	}
	return nil
}

func (n *node) askHandovers(ctx context.Context, peer *scouted, after uint64) error {
	response, err := peer.api.ListHandovers(ctx, &api.LedgerListHandoversRequest{After: after})
	if err != nil {
		return err
	}
	handovers, err := decodeHandovers(response.Handovers)
	if err != nil {
		return err
	}
	return n.learn(handovers...)
}

// reaches returns how far a signed block shows the ledger to be. One that an act drops shows only the blocks up to the cut.
func (n *node) reaches(s *sighting) uint64 {
	if s == nil {
		return 0
	}
	height := s.height
	if n.barred(s.era, height) {
		height = n.eras.pledged.Load().act().Cut.Height
	}
	if kept := n.eraAt(height); kept.Number > s.era.Number {
		return kept.First - 1
	}
	return height
}

// tip returns the highest block that this node has, or has seen proof of.
func (n *node) tip() int64 {
	e := n.engine()
	return max(n.store.Height(), int64(max(n.reaches(&sighting{e.Era, uint64(e.Tip())}), n.reaches(n.sighted.Load()))))
}
