package disputelog

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// Words of a node's status that others look for.
const (
	OnTrust   = "taken on trust" // of final roots that it has not computed yet
	Diverged  = "the ledger has made a root final that this node did not compute"
	LowSafety = "could be final in"
)

// Truth is the roots that a node has computed itself, for a run of batches.
// It is a value, so one judgement sees one set of roots.
type Truth struct {
	First uint64
	Roots []merkle.Hash
}

// Root returns a batch's true root, if it is known.
func (t Truth) Root(batch uint64) (merkle.Hash, bool) {
	if batch < t.First || batch > t.Last() {
		return merkle.Hash{}, false
	}
	return t.Roots[batch-t.First], true
}

// Last returns the last batch that has been replayed.
func (t Truth) Last() uint64 { return t.First + uint64(len(t.Roots)) - 1 }

// With returns t with the next batch's root. Only the latest of a line of values may be extended.
func (t Truth) With(root merkle.Hash) Truth {
	return Truth{First: t.First, Roots: append(t.Roots, root)}
}

// Join returns t followed by later roots, or those alone if there is a gap.
func (t Truth) Join(later Truth) Truth {
	if t.Last()+1 != later.First {
		return later
	}
	return Truth{First: t.First, Roots: append(t.Roots, later.Roots...)}
}

// Before returns t without a batch, which must be known, and the later ones.
func (t Truth) Before(number uint64) Truth {
	return Truth{First: t.First, Roots: slices.Clip(t.Roots[:number-t.First])}
}

// From returns t without the batches before number, which must be known.
func (t Truth) From(number uint64) Truth {
	return Truth{First: max(number, t.First), Roots: t.Roots[max(number, t.First)-t.First:]}
}

// Judge gives verdicts as of one ledger height.
type Judge struct {
	Params game.Params
	Truth  Truth
	Height uint64
	// BlockTime dates a wait. A judge of decided batches needs none.
	BlockTime time.Duration
	// BackingFrom is as in [ledger.State.BackingFrom].
	BackingFrom uint64
	// FalseFrom, unless it is 0, is the first batch whose final root was false.
	FalseFrom uint64
	// HeldAfter, unless it is 0, is the last batch of the game in force. The later ones wait for Next.
	HeldAfter uint64
	Next      game.Params
}

// Of returns the judge of a batch that is undecided, under the game that it will be played by.
func (j Judge) Of(batch uint64) Judge {
	if j.HeldAfter != 0 && batch > j.HeldAfter {
		j.Params = j.Next
	}
	return j
}

// of is [Judge.Of] for any batch. Its record has the right game once it has been backed.
func (j Judge) of(o *Outline) Judge {
	if len(o.Claims) > 0 {
		j.Params = cmp.Or(o.Game, j.Params)
	}
	return j.Of(o.Number)
}

func (j Judge) verdict(period game.Period, parent, root merkle.Hash) api.Verdict {
	trueRoot, checked := j.Truth.Root(period.Last)
	switch {
	case j.falseParent(period, parent):
		return api.Verdict_VERDICT_INVALID
	case !checked:
		return api.Verdict_VERDICT_NOT_YET_CHECKED
	case root == trueRoot:
		return api.Verdict_VERDICT_VALID
	}
	return api.Verdict_VERDICT_INVALID
}

func (j Judge) falseParent(period game.Period, parent merkle.Hash) bool {
	trueParent, known := j.Truth.Root(period.First - 1)
	return known && parent != trueParent
}

// fork sums up the claims of a batch that do not build on a false parent.
type fork struct {
	valid  bool   // the true root has been backed
	closes uint64 // when the first window with a live root closes, or 0
}

func (j Judge) fork(o *Outline) (f fork) {
	for i := range o.Claims {
		c := &o.Claims[i]
		if c.Removed || j.falseParent(o.Period(), c.Parent) {
			continue
		}
		f.valid = f.valid || j.verdict(o.Period(), c.Parent, c.Root) == api.Verdict_VERDICT_VALID
		if closes := c.Opened + j.Params.Window; c.Live > 0 && (f.closes == 0 || closes < f.closes) {
			f.closes = closes
		}
	}
	return f
}

// State returns how far a batch has come. It is final only if this node agrees with it, and with all before it.
func (j Judge) State(o *Outline) api.PostedState {
	agrees := j.FalseFrom == 0 || o.Number < j.FalseFrom
	if root, checked := j.Truth.Root(o.Number); agrees && checked && o.decided() && root == o.Final.Root {
		return api.PostedState_POSTED_STATE_FINAL
	} else if checked && j.fork(o).valid {
		return api.PostedState_POSTED_STATE_CLAIMED
	}
	return api.PostedState_POSTED_STATE_POSTED
}

// Backed reports whether the last true root that there has been time to back has a backer.
func (j Judge) Backed(outlines []Outline) bool {
	const graceBlocks = 30
	for i := len(outlines) - 1; i >= 0; i-- {
		o := &outlines[i]
		if !o.Unended && o.Number <= j.Truth.Last() && max(o.Height+j.Params.Long.Period, j.BackingFrom, o.Voided)+graceBlocks < j.Height {
			return j.State(o) != api.PostedState_POSTED_STATE_POSTED
		}
	}
	return true
}

// BlocksToFinal returns the fewest blocks in which a batch can be final.
func (j Judge) BlocksToFinal(o *Outline) uint64 {
	if o.decided() {
		return 0
	}
	j = j.of(o)
	if closes := j.fork(o).closes; closes != 0 {
		return max(closes, j.Height+1) - j.Height
	}
	if o.Unended {
		return j.BlocksFromEnd(j.Params.Long.Period)
	}
	return j.BlocksToBacking() + j.Params.Window + 1
}

// BlocksFromEnd is BlocksToFinal for a batch that waits for the end of its period, which comes every so many blocks.
func (j Judge) BlocksFromEnd(every uint64) uint64 {
	return max(every-j.Height%every, j.BlocksToBacking()) + j.Params.Window + 1
}

// BlocksToBacking returns how many blocks of a move's notice are yet to come.
func (j Judge) BlocksToBacking() uint64 { return max(j.BackingFrom, j.Height+1) - j.Height - 1 }

// Safety is how near a root that a node does not accept is to becoming final.
type Safety struct {
	// Until is the first height at which one can be.
	Until              uint64
	Invalid, Unchecked int // roots with a backer that is not out
}

// Safety weighs all the recorded batches, with the game's outlook at the same block.
func (j Judge) Safety(outlines []Outline, outlook game.Outlook) Safety {
	s := Safety{Until: outlook.SafeUntil(j.Truth.Root)}
	for i := range outlines {
		o := &outlines[i]
		if o.decided() {
			if j.State(o) != api.PostedState_POSTED_STATE_FINAL {
				s.Until = min(s.Until, o.Final.Height)
			}
			continue
		}
		for k := range o.Claims {
			if c := &o.Claims[k]; c.Live > 0 && !c.Removed {
				switch j.verdict(o.Period(), c.Parent, c.Root) {
				case api.Verdict_VERDICT_INVALID:
					s.Invalid++
				case api.Verdict_VERDICT_NOT_YET_CHECKED:
					s.Unchecked++
				}
			}
		}
	}
	return s
}

// Batch describes a batch with up to limit of its roots.
func (j Judge) Batch(o *Outline, limit int) *api.Batch {
	j = j.of(o)
	out := j.describe(o, o.Batch, o.First)
	out.RootCount = uint32(len(o.Claims))
	if o.decided() {
		out.FinalRoot = o.Final.Root.String()
	}
	for i := range o.Claims {
		c := &o.Claims[i]
		verdict := j.verdict(o.Period(), c.Parent, c.Root)
		if verdict == api.Verdict_VERDICT_INVALID {
			out.InvalidRoots++
		}
		if c.Removed {
			out.RemovedRoots++
		}
		if len(out.Roots) < limit || verdict == api.Verdict_VERDICT_VALID {
			out.Roots = append(out.Roots, &api.RootClaim{
				Root: c.Root.String(), Parent: c.Parent.String(), Verdict: verdict, Standing: o.standing(c),
				ClaimedHeight: c.First, Backers: c.Backers, LiveBackers: c.Live,
			})
		}
	}
	slices.SortStableFunc(out.Roots, func(a, b *api.RootClaim) int { return validFirst(a.Verdict, b.Verdict) })
	out.Roots = out.Roots[:min(limit, len(out.Roots))]
	return out
}

// describe tells all but the roots of one batch of o's period, given its first transaction.
func (j Judge) describe(o *Outline, b ledger.Batch, first uint64) *api.Batch {
	out := &api.Batch{
		Number: b.Number, State: j.State(o), SealedHeight: b.Height, Frames: b.Count, FirstTransaction: first, Transactions: b.Posted - first,
		WindowCloses: j.fork(o).closes, BlocksToFinal: j.BlocksToFinal(o), Overtime: o.WaitsFor.Tell(j.Height, j.BlockTime), FinalHeight: o.Final.Height,
		VoidedHeight: o.Voided,
	}
	if root, checked := j.Truth.Root(b.Number); checked {
		out.TrueRoot = root.String()
	}
	if j.Params.IsLong() {
		out.PeriodFirst, out.PeriodLast, out.PeriodOpen = o.Period().First, o.Number, o.Unended
	}
	return out
}

func (o *Outline) standing(c *Claim) api.Standing {
	switch {
	case c.Removed:
		return api.Standing_STANDING_REMOVED
	case o.decided():
		return api.Standing_STANDING_FINAL
	case c.Live == 0:
		return api.Standing_STANDING_BEATEN
	}
	return api.Standing_STANDING_LIVE
}

func validFirst(a, b api.Verdict) int {
	rank := func(v api.Verdict) int {
		if v == api.Verdict_VERDICT_VALID {
			return 0
		}
		return 1
	}
	return cmp.Compare(rank(a), rank(b))
}
