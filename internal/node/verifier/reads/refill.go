package reads

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A start from a snapshot, a slow disk and damage all leave gaps in history. What
// a transaction did depends on all that came before it, so they are filled by a
// second follower, which replays the chain from its opening on a state of its own.
// It also checks the roots and the history that the node has taken on trust, and runs for those alone if need be.
const (
	// coresPerRefiller leaves most of the cores to replay and duels.
	coresPerRefiller = 4
	// refillRetryBlocks pass before a refill that failed is tried again.
	refillRetryBlocks = 15
)

// refillSaves keep what a restart loses to a few minutes' work.
var refillSaves = follow.Saves{Transactions: 20_000_000, Blocks: 50_000}

var (
	errFilled = errors.New("the gaps are filled")
	errFinal  = errors.New("the batches are final")
)

// refillProgress is how far a refill has come, or what holds it up.
type refillProgress struct {
	height, target uint64
	problem        error
}

// refill fills the gaps in history whenever there are any. Nothing that goes wrong in it stops the node.
func (h *Historian) refill(ctx context.Context) error {
	path := filepath.Join(h.Data, "refill")
	anchors := &anchorCheck{Source: follow.Anchors(h.Genesis, h.Up)}
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		pause = h.Genesis.BlockTime()
		if !h.History.Settled() {
			continue
		}
		gaps := h.History.Gaps()
		if len(gaps) == 0 && !h.trustsAfter(0) {
			h.refilled.Store(nil)
			continue
		}
		r := &refiller{historian: h, gaps: gaps, filler: h.History.Filler(), checker: h.History.Checker()}
		r.Replica = follow.Replica{Genesis: h.Genesis, Path: path, Cores: max(1, parallel.Cores()/coresPerRefiller)}
		if err := errors.Join(r.run(ctx), r.filler.Flush()); err != nil && ctx.Err() == nil {
			if last := h.refilled.Swap(&refillProgress{problem: err}); errors.Is(err, history.ErrFalse) {
				h.Log.Error("all history that was taken on trust is forgotten", "error", err)
			} else if last == nil || last.problem == nil {
				h.Log.Warn("history cannot be refilled for now", "error", err)
			}
			if errors.Is(err, ledgerclient.ErrPruned) {
				anchors.run(ctx, r)
			}
			pause *= refillRetryBlocks
		}
		h.publishHistory()
	}
	return ctx.Err()
}

// trustsAfter reports whether a refill that has reached a height has anything left to check.
func (h *Historian) trustsAfter(height uint64) bool {
	unchecked, _ := h.History.Borrowed()
	return h.trusted.Load() != 0 || len(unchecked) > 0 && unchecked[len(unchecked)-1].To.Height > height
}

// refiller is one pass over the chain, as a [follow.Machine].
type refiller struct {
	follow.Replica
	historian *Historian
	gaps      []history.Gap // that are left
	filler    *history.Filler
	checker   *history.Checker

	chronicle *disputelog.Chronicle
	truth     disputelog.Truth
	results   exchange.Recorder
}

// refillNote is what a refiller saves beside its replica.
type refillNote struct {
	Chronicle []byte
	Truth     disputelog.Truth
	Records   ledger.Records
}

func (r *refiller) run(ctx context.Context) error {
	h := r.historian
	if err := r.giveWay(ctx, 0); err != nil {
		return err
	}
	if err := h.lacksMemory(uint64(h.Engine.CopyBytes())); err != nil {
		return err
	}
	if _, err := os.Stat(r.Path); err != nil { // asking costs less than loading the opening state in vain
		if _, err := h.Up.Block(ctx, 1); err != nil {
			return err
		}
	}
	if len(r.gaps) > 0 {
		h.Log.Info("refilling history from the ledger", "from_block", r.gaps[0].From.Height+1, "to_block", r.target())
	}
	if batch := h.trusted.Load(); batch != 0 {
		h.Log.Info("checking the roots that were taken on trust", "to_batch", batch)
	}
	h.refilled.Store(&refillProgress{target: r.target()})
	err := follow.Run(ctx, follow.Config{
		Genesis: h.Genesis, Data: h.Up, Machine: r, Saves: refillSaves, Log: h.Log,
		Stuck: func(why error) error { return why },
	})
	if errors.Is(err, errFilled) {
		h.Log.Info("history is refilled", "from_block", h.History.View().Start().Height+1)
		err = nil
	} else if !errors.Is(err, ledgerclient.ErrPruned) || !allPrune(h.Up.Statuses(ctx)) {
		return err
	}
	return errors.Join(err, disk.RemoveAll(r.Path))
}

// allPrune reports whether a block that no node gives is gone for good. A node that is away, or whose archive is, may have it.
func allPrune(nodes []ledgerclient.NodeStatus) bool {
	return !slices.ContainsFunc(nodes, func(n ledgerclient.NodeStatus) bool { return n.Err != nil || n.Status.KeepsAll })
}

// target returns the last block of the gaps, or 0 if none is left.
func (r *refiller) target() uint64 {
	if len(r.gaps) == 0 {
		return 0
	}
	return r.gaps[len(r.gaps)-1].To.Height
}

// inGap reports whether a block is past the start of the next gap.
func (r *refiller) inGap(height uint64) bool {
	return len(r.gaps) > 0 && height > r.gaps[0].From.Height
}

// giveWay waits while the node has more urgent work.
func (r *refiller) giveWay(ctx context.Context, height uint64) error {
	h := r.historian
	h.Pause("refill", height)
	for h.hasUrgentWork() {
		if !clock.Sleep(ctx, historyPatience) {
			break
		}
	}
	return ctx.Err()
}

func (h *Historian) hasUrgentWork() bool {
	at := h.Head.Get()
	if at == nil || h.Pressed().Late || h.Recorded.Get().End().Height+replica.StaleBlocks < at.Height {
		return true
	} else if at.Diverged() { // it will never be ready or safe again
		return h.Contact.Freshness(at.Height).Stale || h.Pressed().AwaitsReplay || h.Ledger.Get().Duels > 0
	}
	return h.Ready() != nil || h.atRisk()
}

func (r *refiller) Resume(ctx context.Context) (*ledger.State, error) {
	base, err := r.Replica.Resume(ctx)
	if err != nil || r.inGap(base.Height()) {
		return nil, follow.ErrEmpty // whatever is wrong with it, the opening state will do
	}
	var note refillNote
	if gob.NewDecoder(bytes.NewReader(r.Note)).Decode(&note) != nil {
		return nil, follow.ErrEmpty
	}
	r.truth = note.Truth
	r.chronicle, err = disputelog.Unmarshal(note.Chronicle, note.Records)
	return base, err
}

func (r *refiller) Adopt(ctx context.Context, start follow.Start) error {
	r.chronicle, r.truth = disputelog.New(start.Batch), disputelog.Truth{First: start.Batch, Roots: []merkle.Hash{start.Root}}
	return r.Replica.Adopt(ctx, start)
}

func (r *refiller) Execute(ctx context.Context, followed *follow.Block) error {
	if err := r.giveWay(ctx, followed.Height); err != nil {
		return err
	}
	b := replica.NewBlock(followed)
	if b.Seals {
		if err := r.historian.lacksMemory(0); err != nil { // which lets go of this state
			return err
		}
	}
	unchecked, _ := r.historian.History.Borrowed()
	if (r.inGap(b.Height) || unchecked.Has(b.Height)) && len(b.Frames) > 0 {
		b.Results = &r.results
		b.Results.Reset()
	}
	decided, err := r.replay(followed, b.Results)
	if err != nil {
		return err
	}
	if unchecked.Has(b.Height) {
		err = r.checker.Check(ctx, &b.Block)
	}
	if err := cmp.Or(err, r.checker.CheckStories(ctx, decided)); err != nil {
		return err
	}
	if r.inGap(b.Height) {
		err = r.record(ctx, b, decided, followed.State)
	} else {
		err = r.tell(ctx, b.Height, decided)
	}
	if batch := r.historian.trusted.Load(); err == nil && batch != 0 && batch <= min(b.Final.Batch, r.truth.Last()) {
		err = r.historian.trustThrough(0)
	}
	if err != nil {
		return err
	}
	if len(r.gaps) == 0 && !r.historian.trustsAfter(b.Height) && !r.checker.Awaits() {
		return cmp.Or(r.checker.Commit(ctx), errFilled)
	}
	r.historian.refilled.Store(&refillProgress{height: b.Height, target: r.target()})
	if followed.Save && !r.historian.NeedsRoom() { // the last of the disk is replay's
		return r.save(ctx, followed)
	}
	return nil
}

// replay runs a block, and then does as [refiller.observe].
func (r *refiller) replay(b *follow.Block, results *exchange.Recorder) ([]*api.GetDisputeResponse, error) {
	r.Run(b, results)
	if b.Effects.Sealed != nil {
		r.truth = r.truth.From(r.chronicle.Floor).With(r.Root())
	}
	return r.observe(r.chronicle, b.Effects, b.State)
}

// tell stores the stories that the node could not tell when it recorded their block, having started from one of those batches or a later one.
func (r *refiller) tell(ctx context.Context, height uint64, decided []*api.GetDisputeResponse) error {
	if r.historian.Recorded.Await(ctx, func(v *history.View) bool { return v.End().Height >= height }) == nil {
		return ctx.Err()
	}
	return r.historian.History.Tell(ctx, height, decided)
}

// observe returns the stories of the batches that a block made final. It also checks their
// roots, which a node that started from a snapshot has taken on trust.
func (r *refiller) observe(chronicle *disputelog.Chronicle, effects *ledger.Effects, base *ledger.State) (told []*api.GetDisputeResponse, _ error) {
	decided, _ := chronicle.Observe(effects, base.Game())
	if err := r.historian.CheckDecided(r.truth, decided); err != nil {
		return nil, err
	}
	judge := disputelog.Judge{Params: base.Game().Params(), Truth: r.truth, Height: base.Height(), FalseFrom: r.historian.FalseFrom()}
	for _, story := range decided {
		told = append(told, judge.Decided(story)...)
	}
	chronicle.Forget(base.Final().Batch)
	return told, nil
}

func (r *refiller) record(ctx context.Context, b *replica.Block, decided []*api.GetDisputeResponse, base *ledger.State) error {
	if b.Height == r.gaps[0].To.Height {
		later, err := r.decidedLater(ctx, base)
		if err != nil {
			return err
		}
		decided, r.gaps = append(decided, later...), r.gaps[1:]
	}
	for _, story := range decided {
		if has, err := r.historian.History.HasDispute(ctx, story.Batch.Number); err != nil {
			return err
		} else if !has {
			b.Decided = append(b.Decided, story)
		}
	}
	return r.filler.Append(&b.Block)
}

// decidedLater returns the stories of batches that were sealed in a gap and have
// become final since. A node that started from a snapshot never knew how they began.
func (r *refiller) decidedLater(ctx context.Context, base *ledger.State) (told []*api.GetDisputeResponse, _ error) {
	last := min(base.Sealed(), r.historian.Ledger.Get().Floor)
	// A period is decided a week later, by a root from past the gap. The check of the trusted roots gets there, and tells its story then.
	if base.Final().Batch >= last || base.Game().Params().IsLong() && r.historian.trusted.Load() >= last {
		return nil, nil
	}
	ahead, err := ledger.Unmarshal(r.Genesis, base.Marshal())
	if err != nil {
		return nil, err
	}
	encoded, err := r.chronicle.Marshal()
	if err != nil {
		return nil, err
	}
	chronicle, err := disputelog.Unmarshal(encoded, r.chronicle.Records.Before(base.Sealed()+1)) // which shares no room with it
	if err != nil {
		return nil, err
	}
	err = r.historian.Up.FollowState(ctx, ahead, func(_ ledgerclient.Block, effects *ledger.Effects) error {
		decided, err := r.observe(chronicle, effects, ahead)
		if err != nil {
			return err
		}
		for _, story := range decided {
			if cmp.Or(story.Batch.PeriodFirst, story.Batch.Number) <= last {
				told = append(told, story)
			}
		}
		if ahead.Final().Batch >= last {
			return errFinal
		}
		return nil
	})
	if errors.Is(err, errFinal) {
		return told, nil
	}
	return nil, err
}

func (r *refiller) save(ctx context.Context, b *follow.Block) error {
	chronicle, err := r.chronicle.Marshal()
	if err != nil {
		return err
	}
	var note bytes.Buffer
	if err := errors.Join(gob.NewEncoder(&note).Encode(refillNote{Chronicle: chronicle, Truth: r.truth, Records: r.chronicle.Records}), r.filler.Flush(), r.checker.Commit(ctx)); err != nil {
		return err
	}
	r.Note = note.Bytes()
	return r.Save(b)
}

// IsRefilling reports whether history has gaps that it can hope to fill.
func (h *Historian) IsRefilling() bool {
	progress := h.refilled.Load()
	return len(h.History.Gaps()) > 0 && (progress == nil || !errors.Is(progress.problem, ledgerclient.ErrPruned))
}

// Note says what the node lacks of the past, or returns "" if nothing.
func (h *Historian) Note(recorded *history.View) string {
	return joinNotes(h.gapNote(recorded), h.trustNote(), h.borrowedNote())
}

func joinNotes(notes ...string) string {
	return strings.Join(slices.DeleteFunc(notes, func(note string) bool { return note == "" }), "; ")
}

// gapNote says how far back history reaches and why, or returns "" if it is whole.
func (h *Historian) gapNote(recorded *history.View) string {
	start := recorded.Start()
	if start.Height == 0 {
		return ""
	}
	note := fmt.Sprintf("history starts at block %d (transaction %d)", start.Height+1, start.Transactions)
	if failure := h.History.BorrowFailure(); failure != nil {
		note = fmt.Sprintf("%v; %s", failure, note)
	}
	switch progress := h.refilled.Load(); {
	case h.History.Failure() != nil:
		return note + ": its files have failed, and it will be refilled once they work"
	case h.History.OutOfRoom():
		return note + ": no more is recorded until the archive takes what waits for it, or the disk has room"
	case len(h.History.Gaps()) == 0:
		return note + ": there is no room for more; free some disk, or raise history_mib if you set it, and a restart refills it"
	case progress == nil || progress.problem == nil && progress.target == 0:
		return note + ": it will be refilled from the ledger once the node has time"
	case progress.problem != nil:
		return fmt.Sprintf("%s: it cannot be refilled for now: %v", note, progress.problem)
	default:
		return fmt.Sprintf("%s: it is being refilled from the ledger, at block %d of %d", note, progress.height, progress.target)
	}
}
