package disputelog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// Limits on the telling of one dispute, which keep it near a megabyte or two.
const (
	MaxListed = 4096 // rivals, and duels
	maxRoots  = 1024
	maxRounds = 1024
)

// Story is a copy of all that is known of one batch. It never changes.
type Story struct {
	Outline
	counts  []uint16
	rivals  []rival
	duels   []duel
	started int
	rounds  []round
	dealt   int
	unkept  map[game.StakeID]played
}

type rival struct {
	backing
	facts      Facts
	last       game.Entry // of its chain
	lastPeriod game.Period
}

// Story returns the story so far of a batch's period, or nil if the batch is not recorded.
// It only reads the chronicle.
func (c *Chronicle) Story(number uint64) *Story {
	b := c.batch(number)
	if b == nil {
		return nil
	}
	s := &Story{Outline: c.outline(b), counts: b.Counts, started: b.Started, rounds: slices.Clone(b.Rounds), dealt: b.Dealt}
	s.Claims, s.unkept = slices.Clone(s.Claims), maps.Clone(b.Unkept)
	s.rivals, s.duels = make([]rival, 0, len(b.Backings)), make([]duel, 0, len(b.Duels))
	for _, backed := range b.Backings {
		k := c.Stakes[backed.Stake]
		last := slices.MaxFunc(k.Backed, func(a, b place) int { return cmp.Compare(a.Batch, b.Batch) })
		s.rivals = append(s.rivals, rival{backed, k.Facts, c.batch(last.Batch).entry(last.Claim), c.batch(last.Batch).Period()})
	}
	for _, d := range b.Duels {
		s.duels = append(s.duels, *d)
	}
	return s
}

var defeats = map[game.Reason]api.Defeat{
	game.ByProof: api.Defeat_DEFEAT_PROOF, game.ByClock: api.Defeat_DEFEAT_CLOCK,
	game.ByRank: api.Defeat_DEFEAT_RANK, game.ByParent: api.Defeat_DEFEAT_PARENT,
}

// Dispute tells a story, with up to MaxListed rivals and duels.
func (j Judge) Dispute(s *Story) *api.GetDisputeResponse {
	return j.tell(s, func(*duel) bool { return true })
}

// DisputeOf is Dispute with only one stake's duels listed.
func (j Judge) DisputeOf(s *Story, stake game.StakeID) *api.GetDisputeResponse {
	return j.tell(s, func(d *duel) bool { return slices.Contains(d.Stakes[:], stake) })
}

func (j Judge) tell(s *Story, listed func(*duel) bool) *api.GetDisputeResponse {
	j = j.of(&s.Outline)
	out := &api.GetDisputeResponse{
		Batch: j.Batch(&s.Outline, maxRoots), RivalCount: uint32(len(s.rivals)), DuelCount: uint32(s.started),
		GameEdition: Edition(j.Params), ClockBlocks: j.Params.Clock, RoundCount: uint32(s.dealt), RoundBlocks: j.Params.Long.Round,
	}
	for _, r := range s.rounds {
		out.Rounds = append(out.Rounds, &api.Round{
			Number: uint32(r.Number), StartedHeight: r.Height, Stakes: uint32(r.Stakes), Tables: uint32(r.Tables), Duels: uint32(r.Duels),
		})
	}
	j.tellRivals(s, out)

	var defence played
	blameless := j.blameless(s)
	for stake := range blameless {
		defence = defence.plus(s.unkept[stake])
	}
	// Most duels among liars are dropped, so those that put a stake out go ahead of them.
	var honest, decided, others []*duel
	for i := range s.duels {
		d := &s.duels[i]
		if d.Step != nil {
			out.StepProofs++
		}
		side := slices.IndexFunc([]int{0, 1}, func(side int) bool {
			return j.verdict(s.Period(), d.Parent, d.Roots[side]) == api.Verdict_VERDICT_VALID
		})
		if side < 0 && d.Reason != game.NotOut {
			decided = append(decided, d)
			continue
		} else if side < 0 {
			others = append(others, d)
			continue
		}
		honest = append(honest, d)
		if blameless[d.Stakes[side]] {
			defence = defence.plus(d.played(side))
		}
	}
	out.HonestMoves, out.HonestWaitMaxBlocks = uint32(defence.Moves), defence.WaitedMax
	for _, duels := range [][]*duel{honest, decided, others} {
		duels = slices.DeleteFunc(duels, func(d *duel) bool { return !listed(d) })
		slices.SortFunc(duels, func(a, b *duel) int { return cmp.Compare(a.ID, b.ID) })
		for _, d := range duels[:min(len(duels), MaxListed-len(out.Duels))] {
			out.Duels = append(out.Duels, j.duel(s, d))
		}
	}
	return out
}

// blameless returns the valid root's backers, less those that are out or lie about a later batch. A liar can back a valid root too, and dawdle.
func (j Judge) blameless(s *Story) map[game.StakeID]bool {
	stakes := map[game.StakeID]bool{}
	for _, r := range s.rivals {
		claim := &s.Claims[r.Claim]
		valid := j.verdict(s.Period(), claim.Parent, claim.Root) == api.Verdict_VERDICT_VALID
		if valid && r.facts.Out == game.NotOut && j.verdict(r.lastPeriod, r.last.Parent, r.last.Root) != api.Verdict_VERDICT_INVALID {
			stakes[r.Stake] = true
		}
	}
	return stakes
}

func (j Judge) tellRivals(s *Story, out *api.GetDisputeResponse) {
	outBy := map[game.Reason]uint32{}
	for i := range s.rivals {
		r := &s.rivals[i]
		claim, facts := &s.Claims[r.Claim], &r.facts
		outBy[facts.Out]++
		verdict := j.verdict(s.Period(), claim.Parent, claim.Root)
		valid, elsewhere := verdict == api.Verdict_VERDICT_VALID, facts.OutIn != 0 && facts.OutIn != s.Number
		var fine uint64
		switch {
		case valid && elsewhere: // such as a liar on its way to a later batch, whose story has the money
		case facts.Forfeited:
			out.Forfeited += facts.Amount
		case valid:
			fine = j.Params.Fine(facts.Stake)
		}
		out.Fined += fine
		if len(out.Rivals) >= MaxListed && !valid {
			continue
		}
		told := &api.Rival{
			Stake: uint64(r.Stake), Owner: facts.Owner.String(), Amount: facts.Amount, Chartered: facts.Chartered,
			Root: claim.Root.String(), Parent: claim.Parent.String(), Verdict: verdict, BackedHeight: r.At,
			Out: defeats[facts.Out], OutHeight: facts.OutAt, Forfeited: facts.Forfeited, Fine: fine,
		}
		if facts.PaidTo != (game.Key{}) {
			told.PaidTo = facts.PaidTo.String()
		}
		if elsewhere {
			told.OutInBatch = facts.OutIn
		}
		out.Rivals = append(out.Rivals, told)
	}
	out.OutByProof, out.OutByClock = outBy[game.ByProof], outBy[game.ByClock]
	out.OutByRank, out.OutByParent = outBy[game.ByRank], outBy[game.ByParent]
	slices.SortStableFunc(out.Rivals, func(a, b *api.Rival) int { return cmp.Compare(listRank(a), listRank(b)) })
	out.Rivals = out.Rivals[:min(MaxListed, len(out.Rivals))]
}

// listRank puts the valid root's backers first, and ahead of them those that are still in.
func listRank(r *api.Rival) int {
	switch {
	case r.Verdict != api.Verdict_VERDICT_VALID:
		return 2
	case r.Out != api.Defeat_DEFEAT_NONE:
		return 1
	}
	return 0
}

func (j Judge) duel(s *Story, d *duel) *api.Duel {
	out := &api.Duel{
		Number: uint64(d.ID), Higher: uint64(d.Stakes[0]), Lower: uint64(d.Stakes[1]), StartedHeight: d.Started, Round: uint32(d.Round),
	}
	for i, m := range d.Moves {
		out.Moves = append(out.Moves, &api.Narrowing{
			Height: m.Height, Stake: uint64(d.Stakes[i%2]), Start: m.Start, Steps: m.Steps, WaitedBlocks: m.Waited,
		})
	}
	used := d.Used
	used[d.mover()] += max(cmp.Or(d.Ended, j.Height), d.Since) - d.Since
	left := func(side int) uint64 { return max(j.Params.Clock+d.Allowances[side], used[side]) - used[side] }
	out.HigherClock, out.LowerClock = left(0), left(1)
	out.HigherAllowance, out.LowerAllowance = d.Allowances[0], d.Allowances[1]
	switch out.EndedHeight = d.Ended; {
	case d.Ended == 0:
		out.ToMove, out.TurnBegan = uint64(d.Stakes[d.mover()]), d.Since
	case d.Reason == game.NotOut:
		out.End = api.Defeat_DEFEAT_DROPPED
	default:
		out.End, out.Loser, out.Winner = defeats[d.Reason], uint64(d.Loser), uint64(d.Stakes[0]^d.Stakes[1]^d.Loser)
	}
	if d.Step != nil {
		out.Step = s.step(d.Step)
	}
	return out
}

func (s *Story) step(d *step) *api.DecidingStep {
	out := &api.DecidingStep{
		Position: d.Position, Batch: d.Batch, Frame: d.Frame, Step: d.Step, Instruction: d.Instruction, Detail: d.Detail, Function: d.Function,
		ProofBytes: uint32(d.ProofBytes), Result: d.Post.String(), Claimed: d.Claimed.String(),
	}
	if d.Transaction >= 0 && cmp.Or(d.Batch, s.Number) == s.Number && int(d.Frame) < len(s.counts) && d.Transaction < int(s.counts[d.Frame]) {
		number := s.First + uint64(d.Transaction)
		for _, count := range s.counts[:d.Frame] {
			number += uint64(count)
		}
		out.Transaction = &number
	}
	return out
}
