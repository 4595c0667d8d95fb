package validator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Validators whose disks have all been put back see nothing amiss, and would sign other blocks in place of those that
// they have lost. Only a reader can tell them. It shows its last signed header, and the node then signs nothing
//
//   - while the header is two or more blocks ahead. One block ahead is where an outage can leave a reader.
//   - ever again, if the header is of a block that this node's chain has passed over, until an act declares the loss.

var evidenceFormat = disk.Format{Name: "ledgershown", Version: 1}

// maxShownHandovers bounds the work that a stranger can ask for.
const maxShownHandovers = 1024

// evidence is the worst header that a node has been shown, of those that are not in its chain.
type evidence struct {
	mu      sync.Mutex // held while judging
	finding atomic.Pointer[finding]
	// since is the date from which a header of era 0 counts. See [node.openEvidence].
	since time.Time
}

type finding struct {
	shown     *api.LedgerShowHeaderRequest
	era       era.Era
	header    era.Header
	archived  []byte // the node's own header of that height, if that is in the archive
	conflicts bool   // otherwise it is ahead
	saved     bool
}

// stops reports whether the key must not sign at height.
func (f *finding) stops(height uint64) bool {
	return f != nil && (f.conflicts || f.header.Height > height)
}

func (f *finding) problem(height uint64) string {
	if f.conflicts {
		return fmt.Sprintf("the validators signed a block %d on %s that is not in this node's chain; %s", f.header.Height, f.header.Time.Format(time.RFC3339), ledgerclient.RolledBack)
	}
	return fmt.Sprintf("the validators signed block %d, and this node has %d; unless a peer has those blocks, %s", f.header.Height, height, ledgerclient.RolledBack)
}

// savedEvidence is what the file holds.
type savedEvidence struct {
	Since     time.Time
	Header    []byte   `json:",omitempty"`
	Handovers [][]byte `json:",omitempty"`
}

func (d storage) evidenceFile() string { return filepath.Join(string(d), "evidence") }

// openEvidence takes up what the node was shown before it stopped, since the reader may not come again.
//
// Releases that had no acts restored a ledger under the same name. Whoever kept a header that was lost then must
// not be able to halt the chain now. So on a chain of theirs, those from before this release first ran do not count.
func (n *node) openEvidence(ctx context.Context) error {
	var saved savedEvidence
	found, err := readJSON(evidenceFormat, n.disk.evidenceFile(), &saved)
	if err != nil {
		return err
	}
	n.evidence.since = saved.Since
	if !found {
		founded, err := n.hooks.Machines.New(n.genesis)
		if err != nil || founded.Edition() >= actEdition {
			return err
		}
		n.evidence.since = time.Now()
		return n.keepFinding(nil)
	}
	if f := n.verify(&api.LedgerShowHeaderRequest{SignedHeader: saved.Header, Handovers: saved.Handovers}); f != nil {
		if n.isArchived(f) {
			own, err := n.record(ctx, int64(f.header.Height))
			if err != nil {
				return err
			}
			f.archived = headerOf(own)
		}
		f.saved = true
		n.evidence.finding.Store(f)
	}
	return n.weigh(nil)
}

// actEdition is the first edition of the rules whose every release restores by an act.
const actEdition = 2

func (s *service) ShowHeader(ctx context.Context, r *api.LedgerShowHeaderRequest) (*api.LedgerShowHeaderResponse, error) {
	handovers, err := decodeHandovers(r.Handovers[:min(len(r.Handovers), maxShownHandovers)])
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	done, err := s.headerLoads.Take(ctx)
	if err != nil {
		return nil, err
	}
	done = sync.OnceFunc(done)
	defer done()
	if err = s.learn(handovers...); !diskFailed(err) {
		shown := s.verify(r)
		if s.isArchived(shown) {
			done() // nobody waits behind the archive
			if shown.archived, err = s.header(ctx, int64(shown.header.Height)); err != nil {
				return nil, err
			}
		}
		err = s.weigh(shown)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, s.readFailed(err))
	}
	return &api.LedgerShowHeaderResponse{}, nil
}

func (n *node) isArchived(f *finding) bool {
	if f == nil || !n.store.keepsAll || n.restoredSince(f.era.Number) || n.eraAt(f.header.Height).ID != f.era.ID {
		return false
	}
	_, listed, err := n.keeper.Find(f.header.Height)
	return listed || err != nil // reading the block reports that
}

// ownWord is a block of this node's, as a reader would show it.
func (n *node) ownWord(r *signed.Record) *api.LedgerShowHeaderRequest {
	return &api.LedgerShowHeaderRequest{SignedHeader: headerOf(r), Handovers: encodeHandovers(n.eras.list().Handovers(), maxRequestBytes/2)}
}

// verify returns nil unless a quorum of some era signed the header. That era may be one which this node's chain has lost.
func (n *node) verify(shown *api.LedgerShowHeaderRequest) *finding {
	signedIn := func(eras ...era.Era) *finding {
		for _, e := range slices.Backward(eras) {
			if header, err := e.Header(shown.SignedHeader); err == nil {
				return &finding{shown: shown, era: e, header: header}
			}
		}
		return nil
	}
	if f := signedIn(n.eras.list().All()...); f != nil {
		return f
	}
	handovers, _ := decodeHandovers(shown.Handovers[:min(len(shown.Handovers), maxShownHandovers)])
	theirs, _ := era.NewList(n.genesis).Learn(handovers...) // what follows a false one proves nothing
	return signedIn(theirs.Newest())
}

// weigh judges anew what the node holds, and then a new finding, which may be nil. It fails only for the disk.
func (n *node) weigh(shown *finding) error {
	if shown == nil && n.evidence.finding.Load() == nil {
		return nil
	}
	n.evidence.mu.Lock()
	defer n.evidence.mu.Unlock()
	before := n.evidence.finding.Load()
	worst, err := n.judge(before)
	shown, shownErr := n.judge(shown)
	if err := errors.Join(err, shownErr); err != nil {
		return err
	}
	if worst == nil || shown != nil && !worst.conflicts && (shown.conflicts || shown.header.Height > worst.header.Height) {
		worst = shown
	}
	height := uint64(n.store.Height())
	if worst.stops(height+1) && !before.stops(height+1) {
		n.log.Warn("this node has stopped signing: " + worst.problem(height))
	}
	wasSaved, save := before != nil && before.saved, worst.stops(height+1) && !worst.saved
	if save {
		worst.saved = true
	}
	n.evidence.finding.Store(worst) // first, so that a slow disk lets nothing be signed
	if save || worst == nil && wasSaved {
		return n.keepFinding(worst)
	}
	return nil
}

func (n *node) keepFinding(f *finding) error {
	saved := savedEvidence{Since: n.evidence.since}
	if f != nil {
		saved.Header, saved.Handovers = f.shown.SignedHeader, f.shown.Handovers
	}
	return writeJSON(evidenceFormat, n.disk.evidenceFile(), saved)
}

// judge returns a copy of f with its verdict, or nil if it shows no loss.
func (n *node) judge(f *finding) (*finding, error) {
	if f == nil || n.restoredSince(f.era.Number) || !speaksFor(f.era.Validators, n.eras.list().Newest().Validators) {
		return nil, nil
	}
	verdict, last := *f, n.store.Height()
	ahead := f.header.Height > uint64(last)
	if f.era.Kind == era.Founding && f.header.Time.Before(n.evidence.since) && !f.conflicts && (!ahead || f.header.Time.Before(n.lastDate())) {
		return nil, nil
	}
	kept := n.eraAt(f.header.Height)
	verdict.conflicts = f.conflicts || kept.ID != f.era.ID
	if verdict.conflicts || ahead {
		return &verdict, nil
	}
	var err error
	encoded := f.archived
	if encoded == nil {
		encoded, err = n.store.signedHeader(int64(f.header.Height))
	}
	if errors.Is(err, errPruned) || errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if own, _ := kept.Header(encoded); own.Hash == f.header.Hash { // one that does not pass is another era's
		return nil, nil
	}
	verdict.conflicts = true
	return &verdict, nil
}

// speaksFor reports whether every quorum of signers has an honest member of the present set. Keys that have retired prove nothing.
func speaksFor(signers, present era.Set) bool {
	return signers.Quorum()-len(signers.Without(present)) > present.Faulty()
}
