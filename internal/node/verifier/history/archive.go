package history

import (
	"context"
	"errors"
	"fmt"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/node/verifier/history/volumes"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	// VolumeBytes of segments make one volume.
	VolumeBytes = 1 << 30
	// copyPatience is how many tries running, some 15 blocks apart, lenders may fail to supply files before their blocks count as a gap.
	copyPatience = 20
)

// Archiving says where a store's old history goes, and where what it lacks can come from.
type Archiving struct {
	Archive *archive.Archive
	Secret  []byte // see [volumes.Config]
	Lenders []Lender
	Node    Node
	// Fanout is for tests, which want directories of few children.
	Fanout int
}

// Node is what a store's background work needs of its verifier.
type Node interface {
	// SigningID returns that of the node's data.
	SigningID() frame.ChainID
	// OnChain reports whether the ledger has a block that was summed up under a signing id. The node has reached its height.
	OnChain(context.Context, *api.BlockSummary, frame.ChainID) (bool, error)
	// GivenUp reports whether an act has dropped a block that was summed up under a signing id.
	GivenUp(height uint64, signingID frame.ChainID) bool
	// TrustedFinal returns the last final batch whose root the node has taken on trust, or 0.
	TrustedFinal() uint64
	// GiveWay waits while the node has more urgent work.
	GiveWay(context.Context) error
	// RoomInArchive returns an error if more there could cost the node a duel.
	RoomInArchive(context.Context) error
}

// archiver is the part of a store that only one with an archive has.
type archiver struct {
	Archiving
	store   *Store
	library *volumes.Library

	heads *volumes.Heads // nil until the archive has been asked for them
	// recalled is what an earlier life archived, as far as that is not yet adopted.
	recalled   volumes.Head
	packings   int // steps of that
	copyFailed int
	rota       volumes.Rota // of the lenders
	surveyed   uint64       // the height
	nextStory  uint64       // to borrow, or 0 until that is known
	// borrowing is held for a step of that, and to disown what it has brought.
	borrowing sync.Mutex
}

// OpenLibrary opens the archived part of the history in dir, which has reached a position. Changed may be nil.
func OpenLibrary(dir string, chain frame.ChainID, a Archiving, reached Position, changed func()) (*volumes.Library, error) {
	c := volumes.Config{
		Dir: dir, Archive: a.Archive, Prefix: fmt.Sprintf("history/%.8x/", chain[:]), Indexer: termsOf(chain),
		Shrink: shrink, Restore: restore, Secret: a.Secret, Changed: changed, Fanout: a.Fanout,
	}
	if a.Node != nil {
		c.GiveWay, c.Room = a.Node.GiveWay, a.Node.RoomInArchive
	}
	for _, lender := range a.Lenders {
		c.Peers = append(c.Peers, lender)
	}
	return volumes.Open(c, reached)
}

// chore is one kind of background work. Its step reports whether there may be more to do at once.
type chore struct {
	step    func(context.Context) (bool, error)
	borrows bool
	rested  atomic.Bool
	failure atomic.Pointer[error]
}

// newChores has those that can close a gap first. They run side by side, since a step of some takes an hour.
func (s *Store) newChores() (chores []*chore) {
	reindex := &chore{step: func(context.Context) (bool, error) { return s.log.Load().Reindex() }}
	if a := s.archiver; a != nil {
		return []*chore{{step: a.borrow, borrows: true}, {step: a.pack}, {step: a.library.Gather}, {step: a.copyAndMend}, {step: a.survey}, reindex}
	}
	return []*chore{reindex}
}

// Run does a store's background work until ctx ends: it looks for some once a block. It calls changed whenever its views may have.
func (s *Store) Run(ctx context.Context, blockTime time.Duration, changed func()) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, c := range s.chores {
		running.Go(func() {
			for pause := time.Duration(0); clock.Sleep(ctx, pause); {
				more, err := s.step(ctx, c)
				if more || err != nil {
					changed()
				}
				switch {
				case err != nil:
					pause = retryBlocks * blockTime
				case more:
					pause = 0
				default:
					pause = blockTime
				}
			}
		})
	}
}

func (s *Store) step(ctx context.Context, c *chore) (bool, error) {
	more, err := c.step(ctx)
	if ctx.Err() != nil {
		return false, nil
	} else if errors.Is(err, disk.ErrDamaged) {
		err = errors.Join(err, s.Mend(err))
	}
	c.failure.Store(&err)
	if !more || err != nil {
		c.rested.Store(true)
	}
	return more, err
}

// Settled reports whether the archive and the lenders have had a first chance to close the gaps.
func (s *Store) Settled() bool {
	return s.archiver == nil || s.chores[0].rested.Load() && s.chores[1].failure.Load() != nil
}

// ArchiveFailure returns why some background work failed when it was last tried, or nil.
func (s *Store) ArchiveFailure() error { return s.choreFailure(false) }

// BorrowFailure returns why the lenders did when they were last asked, or nil.
func (s *Store) BorrowFailure() error { return s.choreFailure(true) }

func (s *Store) choreFailure(borrows bool) error {
	for _, c := range s.chores {
		if failure := c.failure.Load(); c.borrows == borrows && failure != nil && *failure != nil {
			return *failure
		}
	}
	return nil
}

// Borrowed returns the blocks that are on another's word, and those that only a lender may have.
func (s *Store) Borrowed() (unchecked, uncopied segmentlog.Spans) {
	if s.archiver == nil {
		return nil, nil
	}
	unchecked = s.archiver.library.Unchecked()
	if len(unchecked) > 0 { // some may not have come yet, or have been dropped
		unchecked = unchecked.Without(unchecked.Without(s.View().Sound()))
	}
	return unchecked, s.archiver.library.Uncopied()
}

// pack moves one volume's worth of segments to the archive, unless an earlier life has.
func (a *archiver) pack(ctx context.Context) (bool, error) {
	if err := a.recall(ctx); err != nil {
		return false, err
	}
	log := a.store.log.Load()
	span := log.Unarchived(VolumeBytes)
	if adopted, err := a.adoptRecalled(ctx); adopted || err != nil {
		return true, err
	}
	if len(a.recalled.Refs) == 0 { // or the new head would hide them
		if err := a.heads.Publish(ctx, a.Node.SigningID); err != nil {
			return false, err
		}
	}
	if span.IsEmpty() {
		return false, nil
	}
	return true, a.library.Add(ctx, span, log.View().Records(span))
}

// recall asks the archive what an earlier life left there. An empty answer proves nothing, so it asks again now and then, and before a new head could hide one.
func (a *archiver) recall(ctx context.Context) error {
	if a.heads == nil {
		heads, recalled, err := a.library.Recall(ctx)
		if err == nil {
			a.heads, a.recalled = heads, recalled
		}
		return err
	}
	a.packings++
	if len(a.recalled.Refs) > 0 || a.packings%retryBlocks != 0 && !a.heads.Due() {
		return nil
	}
	late, err := a.heads.Renew(ctx)
	view := a.store.View()
	late.Refs = volumes.Within(late.Refs, segmentlog.Spans{{To: view.End()}}.Without(view.Sound().Without(a.library.Uncopied())))
	a.recalled = late
	return err
}

// adoptRecalled takes over what an earlier life archived, as far as this one has come and a restore has not undone it.
// What lies further ahead must wait, since the node would not notice if a restore lost that.
func (a *archiver) adoptRecalled(ctx context.Context) (bool, error) {
	if len(a.recalled.Refs) == 0 || a.library.Distrusts() {
		a.recalled.Refs = nil
		return false, nil
	}
	reached, end := a.store.View().End(), a.recalled.Refs[len(a.recalled.Refs)-1].To
	lacking := segmentlog.Spans{{To: end}}.Without(a.library.Archived().Spans.Without(a.library.Uncopied()))
	due := volumes.Within(a.recalled.Refs, lacking.Within(Gap{To: reached}))
	later := volumes.Within(a.recalled.Refs, lacking.Within(Gap{From: reached, To: end}))
	for len(due) > 0 {
		last := &due[len(due)-1]
		kept, err := a.keptOf(ctx, *last)
		if err != nil {
			return false, err
		} else if kept != last.To {
			last.To, later = kept, nil
		}
		if !last.IsEmpty() {
			if err := a.library.TakeBack(due); err != nil {
				return false, err
			}
			break
		}
		due = due[:len(due)-1]
	}
	a.recalled.Refs = later
	return len(due) > 0, nil
}

// keptOf returns how far a recalled ref's blocks are the ledger's. Where a file is missing, which may yet come, only the acts can tell.
func (a *archiver) keptOf(ctx context.Context, ref volumes.Ref) (Position, error) {
	kept := ref.From
	var failure error
	isLost := func(i int) bool {
		height := ref.From.Height + 1 + uint64(i)
		summary, err := a.summaryIn(ctx, ref, height)
		if archive.Lost(err) && !a.Node.GivenUp(height, a.recalled.SigningID) {
			if height == ref.To.Height {
				kept = ref.To
			}
			return false
		}
		onChain := false
		if err == nil && failure == nil {
			onChain, err = a.Node.OnChain(ctx, summary, a.recalled.SigningID)
		}
		if onChain {
			kept = positionAfter(summary)
		} else if err != nil && !archive.Lost(err) {
			failure = err
		}
		return !onChain
	}
	if last := int(ref.To.Height-ref.From.Height) - 1; isLost(last) && failure == nil {
		sort.Search(last, isLost)
	}
	return kept, failure
}

func (a *archiver) summaryIn(ctx context.Context, ref volumes.Ref, height uint64) (*api.BlockSummary, error) {
	records := a.library.ScanRefs(ctx, []volumes.Ref{ref}, volumes.OneBlock(height))
	found, err := messages[api.BlockSummary](only(records, func(r *segmentlog.Record) bool { return r.Kind == segmentlog.BlockEnd }), 0, 1)
	if err != nil {
		return nil, err
	} else if len(found) == 0 || found[0].Height != height {
		return nil, fmt.Errorf("%w: it lacks block %d", volumes.ErrMalformed, height)
	}
	return found[0], nil
}

func (a *archiver) copyAndMend(ctx context.Context) (bool, error) {
	more, err := a.library.Copy(ctx, a.copyFailed >= copyPatience || len(a.Lenders) == 0)
	a.copyFailed++
	if err == nil {
		a.copyFailed = 0
	}
	before := a.library.Archived().Damaged
	err = errors.Join(err, a.library.Mend(ctx))
	return more || len(before) > len(a.library.Archived().Damaged), err
}

// survey looks for one volume in each block, and so for a year's in two days.
func (a *archiver) survey(ctx context.Context) (_ bool, err error) {
	a.surveyed, err = a.library.Survey(ctx, a.surveyed)
	return false, err
}
