package comet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// The files in an era's folder.
const signedName, walName = "signed", "wal"

// eraDir returns an era's folder. Each has its own record of votes, since after an act heights may come again.
func eraDir(dir string, e era.Era) string {
	if e.Kind == era.Founding {
		return dir
	}
	return filepath.Join(dir, fmt.Sprintf("era-%d-%s", e.Number, e.Name()[:8]))
}

// Record is what a key's record of votes in one era shows.
type Record struct {
	// Exists says that there is one, and Kept that it has no known gap.
	Exists, Kept bool
	// Signed is the last height at which the key signed, and Precommitted that of its last second vote for a block. Each may be 0.
	Signed, Precommitted uint64
}

// ReadRecord reads the record of a node whose [Config.Dir] is dir.
func ReadRecord(dir string, e era.Era) (Record, error) {
	s, err := openSigner(filepath.Join(eraDir(dir, e), signedName), nil, "")
	if err != nil {
		return Record{}, err
	}
	return Record{Exists: s.exists(), Kept: !s.forgot(), Signed: uint64(s.last.Position.Height), Precommitted: uint64(s.lock().Height)}, nil
}

// MarkForgetful has a stopped node count its record of votes in an era as one with a gap.
func MarkForgetful(dir string, e era.Era) error {
	s, err := openSigner(filepath.Join(eraDir(dir, e), signedName), nil, "")
	if err != nil || s.forgot() {
		return err
	}
	s.last.Forgot = true
	return s.record(s.last)
}

func (s *signer) exists() bool {
	_, err := os.Stat(s.path)
	return !errors.Is(err, os.ErrNotExist)
}

// Linger returns once the peers that are heard have this node's last block, or have had time to. A node
// that left its era at once might take with it a vote which they need for that era's last block.
func (e *Engine) Linger(ctx context.Context) {
	next := e.store.Height() + 1
	for began := time.Now(); time.Since(began) < 2*e.timing.beat && e.Tip() < next && e.rollCall.count(next).behind > 0; {
		if !clock.Sleep(ctx, WatchInterval/4) {
			break
		}
	}
	e.parted.Store(new(e.rollCall.heardPeers()))
}

// takeOver lets a new engine go on where the last era's left off.
//
// A running node that is in no doubt knows all that its key has signed, which in the new era is nothing.
// So it need not ask its peers, who are all beginning too, and would have to wait for every one.
func (e *Engine) takeOver() error {
	next, previous := e.store.Height()+1, e.Previous
	e.Previous, e.Last = nil, nil // so that they can be collected
	if e.Vouched {
		e.vouchedAt = next
		e.signer.last.Forgot = false
		e.signer.forgetful.Store(false)
	}
	if previous == nil {
		return nil
	}
	e.floor = previous.floor
	if heard := previous.parted.Load(); heard != nil && e.TakesPart() {
		for _, key := range e.Era.Validators {
			if slices.Contains(*heard, peerID(key)) {
				e.rollCall.stayers = append(e.rollCall.stayers, peerID(key))
			}
		}
	}
	if start := previous.schedule.start.Load(); start != nil {
		e.schedule.start.Store(start)
		e.curtain.lower(next, time.Until(*start)-e.timing.early)
	}
	if e.Era.Kind == era.Change && e.Era.Validators.Has(keyfile.Public(e.Key)) && !e.signer.exists() && !previous.signer.forgot() {
		if err := e.signer.record(lastSigned{}); err != nil {
			return err
		}
		if e.TakesPart() && previous.signer.allowed(next) && !previous.signer.inDoubtAt(next) {
			e.signer.fence.Store(0)
			e.signer.from.Store(next)
		}
	}
	rotated, err := rotatedWALs(previous.trimmer.path)
	return errors.Join(err, removeAll(append(rotated, previous.trimmer.path)))
}
