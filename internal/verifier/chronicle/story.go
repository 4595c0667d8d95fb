package chronicle

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/game"
)

// Limits on the telling of one dispute, which keep it near a megabyte or two.
const (
	MaxListed = 4096 // rivals, and duels
	maxRoots  = 1024
)

// Story is a copy of all that is known of one batch. It never changes.
type Story struct {
	Outline
	counts  []uint16
	rivals  []rival
	duels   []duel
	started int
}

type rival struct {
	backing
	facts Facts
}

// Story returns a batch's story so far, or nil if the batch is not recorded.
// It only reads the chronicle.
func (c *Chronicle) Story(number uint64) *Story {
	b := c.batch(number)
	if b == nil {
		return nil
	}
	s := &Story{Outline: b.Outline, counts: b.Counts, started: b.Started}
	s.Claims = slices.Clone(s.Claims)
	s.rivals, s.duels = make([]rival, 0, len(b.Backings)), make([]duel, 0, len(b.Duels))
	for _, backed := range b.Backings {
		s.rivals = append(s.rivals, rival{backed, c.Stakes[backed.Stake].Facts})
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
	out := &api.GetDisputeResponse{Batch: j.Batch(&s.Outline, maxRoots), RivalCount: uint32(len(s.rivals)), DuelCount: uint32(s.started)}
	j.tellRivals(s, out)

	var honest, others []*duel
	for i := range s.duels {
		d := &s.duels[i]
		if d.Step != nil {
			out.StepProofs++
		}
		side := slices.IndexFunc([]int{0, 1}, func(side int) bool {
			return j.verdict(s.Number, d.Parent, d.Roots[side]) == api.Verdict_VERDICT_VALID
		})
		if side < 0 {
			others = append(others, d)
			continue
		}
		honest = append(honest, d)
		for k := side; k < len(d.Moves); k += 2 {
			out.HonestMoves++
			out.HonestWaitMaxBlocks = max(out.HonestWaitMaxBlocks, d.Moves[k].Waited)
		}
	}
	for _, duels := range [][]*duel{honest, others} {
		slices.SortFunc(duels, func(a, b *duel) int { return cmp.Compare(a.ID, b.ID) })
		for _, d := range duels[:min(len(duels), MaxListed-len(out.Duels))] {
			out.Duels = append(out.Duels, j.duel(s, d))
		}
	}
	return out
}

func (j Judge) tellRivals(s *Story, out *api.GetDisputeResponse) {
	outBy := map[game.Reason]uint32{}
	for i := range s.rivals {
		r := &s.rivals[i]
		claim, facts := &s.Claims[r.Claim], &r.facts
		if outBy[facts.Out]++; facts.Forfeited {
			out.Forfeited += facts.Amount
		}
		verdict := j.verdict(s.Number, claim.Parent, claim.Root)
		if len(out.Rivals) >= MaxListed && verdict != api.Verdict_VERDICT_VALID {
			continue
		}
		told := &api.Rival{
			Stake: uint64(r.Stake), Owner: facts.Owner.String(), Amount: facts.Amount, Chartered: facts.Chartered,
			Root: claim.Root.String(), Parent: claim.Parent.String(), Verdict: verdict, BackedHeight: r.At,
			Out: defeats[facts.Out], OutHeight: facts.OutAt, Forfeited: facts.Forfeited,
		}
		if facts.Forfeited {
			told.PaidTo = facts.PaidTo.String()
		}
		out.Rivals = append(out.Rivals, told)
	}
	out.OutByProof, out.OutByClock = outBy[game.ByProof], outBy[game.ByClock]
	out.OutByRank, out.OutByParent = outBy[game.ByRank], outBy[game.ByParent]
	slices.SortStableFunc(out.Rivals, func(a, b *api.Rival) int { return validFirst(a.Verdict, b.Verdict) })
	out.Rivals = out.Rivals[:min(MaxListed, len(out.Rivals))]
}

func (j Judge) duel(s *Story, d *duel) *api.Duel {
	out := &api.Duel{Number: uint64(d.ID), Higher: uint64(d.Stakes[0]), Lower: uint64(d.Stakes[1]), StartedHeight: d.Started}
	for i, m := range d.Moves {
		out.Moves = append(out.Moves, &api.Narrowing{
			Height: m.Height, Stake: uint64(d.Stakes[i%2]), Start: m.Start, Steps: m.Steps, WaitedBlocks: m.Waited,
		})
	}
	used := d.Used
	used[d.mover()] += max(cmp.Or(d.Ended, j.Height), d.Since) - d.Since
	out.HigherClock, out.LowerClock = j.Params.Clock-min(used[0], j.Params.Clock), j.Params.Clock-min(used[1], j.Params.Clock)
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
		Position: d.Position, Frame: d.Frame, Step: d.Step, Instruction: d.Instruction, Detail: d.Detail, Function: d.Function,
		ProofBytes: uint32(d.ProofBytes), Result: d.Post.String(), Claimed: d.Claimed.String(),
	}
	if d.Transaction >= 0 && int(d.Frame) < len(s.counts) && d.Transaction < int(s.counts[d.Frame]) {
		number := s.First + uint64(d.Transaction)
		for _, count := range s.counts[:d.Frame] {
			number += uint64(count)
		}
		out.Transaction = &number
	}
	return out
}
