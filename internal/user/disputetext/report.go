package disputetext

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/user/amount"
)

var (
	verdicts = map[api.Verdict]string{
		api.Verdict_VERDICT_VALID: "valid root", api.Verdict_VERDICT_INVALID: "false root",
		api.Verdict_VERDICT_NOT_YET_CHECKED: "unchecked root",
	}
	defeats = map[api.Defeat]string{
		api.Defeat_DEFEAT_PROOF: "lost to a step proof", api.Defeat_DEFEAT_CLOCK: "ran out of time",
		api.Defeat_DEFEAT_RANK: "lost to the final root", api.Defeat_DEFEAT_PARENT: "built on a false root",
	}
)

// Report returns the whole story: how it stands, up to limit stakes, and the duel that says most.
func (t Teller) Report(blockTime time.Duration, limit int) []string {
	var l lines
	batch := t.Batch
	l.add("Batch %d, as of block %d: %s, sealed in block %d.",
		batch.Number, t.GetPosition().GetHeight(), amount.Counted(batch.Transactions, "transaction"), batch.SealedHeight)
	if batch.PeriodFirst < batch.PeriodLast {
		l.add("Batches %d to %d are one period, which is backed and decided by its last root.", batch.PeriodFirst, batch.Number)
	}
	l.add("%s", t.headline())
	if batch.Overtime != nil {
		l.add("%s", batch.Overtime.Reason)
	} else if batch.FinalHeight == 0 {
		l.add("It can be final in %v at the soonest.", clock.Blocks(batch.BlocksToFinal, blockTime).FromNow())
	}
	if t.RivalCount > 0 {
		l.add("\n%s on %s; %s forfeited", amount.Counted(t.RivalCount, "stake"), amount.Counted(batch.RootCount, "root"), t.Money(t.Forfeited))
		l = append(l, indented(t.stakes(limit))...)
	}
	l = append(l, t.rounds()...)
	if duel := t.BestDuel(); duel != nil {
		l.add("\nDuel %d, one of %s: %s against %s", duel.Number, amount.Count(t.DuelCount), t.side(duel.Higher), t.side(duel.Lower))
		l = append(l, indented(slices.Concat(t.Duel(duel), t.details(duel)))...)
	}
	return l
}

// rounds lists the last few, if the stakes did not all duel at once.
func (t Teller) rounds() (l lines) {
	const most = 5
	if t.RoundBlocks != 0 && t.RoundCount > 1 {
		l.add("\n%s. Duels that still run after %d blocks are dropped, and paid for from their sides' allowances.", amount.Counted(t.RoundCount, "round"), t.RoundBlocks)
		for _, r := range t.Rounds[max(0, len(t.Rounds)-most):] {
			l.add("  round %d, from block %d: %s in %s", r.Number, r.StartedHeight, amount.Counted(r.Stakes, "stake"), amount.Counted(r.Duels, "duel"))
		}
		return l
	}
	if !slices.ContainsFunc(t.Rounds, func(r *api.Round) bool { return r.Tables > 1 }) {
		return nil
	}
	l.add("\n%s. In each, the stakes sit at tables, and every two at a table who disagree have a duel.", amount.Counted(t.RoundCount, "round"))
	for _, r := range t.Rounds[max(0, len(t.Rounds)-most):] {
		l.add("  round %d, from block %d: %s at %s, in %s",
			r.Number, r.StartedHeight, amount.Counted(r.Stakes, "stake"), amount.Counted(r.Tables, "table"), amount.Counted(r.Duels, "duel"))
	}
	return l
}

func indented(text []string) []string {
	for i := range text {
		text[i] = "  " + text[i]
	}
	return text
}

func (t Teller) headline() string {
	batch := t.Batch
	standing, defended := t.RivalCount-t.OutByProof-t.OutByClock-t.OutByRank-t.OutByParent, false
	for _, rival := range t.Rivals {
		if rival.Verdict == api.Verdict_VERDICT_VALID && rival.Out == api.Defeat_DEFEAT_NONE {
			standing, defended = standing-1, true
		}
	}
	switch final := batch.State == api.PostedState_POSTED_STATE_FINAL; {
	case final && batch.VoidedHeight != 0:
		return fmt.Sprintf("The valid root is final since block %d. An act voided its backings in block %d, and any dispute before that is not shown.", batch.FinalHeight, batch.VoidedHeight)
	case final && batch.RemovedRoots == 0:
		return fmt.Sprintf("The valid root is final since block %d. Nobody disputed it.", batch.FinalHeight)
	case final:
		return fmt.Sprintf("The valid root is final since block %d. The ledger threw out %s.", batch.FinalHeight, amount.Counted(batch.RemovedRoots, "false root"))
	case batch.TrueRoot == "":
		return "This verifier has not replayed the batch yet, so it cannot say which root is valid."
	case batch.FinalRoot == batch.TrueRoot:
		return fmt.Sprintf("The valid root won in block %d, but after a false root of an earlier batch. Do not trust this chain's payouts.", batch.FinalHeight)
	case batch.FinalHeight != 0:
		return "A root that this verifier did not compute is final. Do not trust this chain's payouts."
	case batch.PeriodOpen:
		return "The batch is posted. No root can be claimed until its period ends."
	case batch.RootCount == 0:
		return "The batch is posted. Nobody has claimed a root for it yet."
	case !defended:
		return "No stake stands behind the valid root. One must back it before the window closes."
	case batch.InvalidRoots == 0:
		return "The valid root is claimed, and nobody disputes it."
	case standing > 0:
		return fmt.Sprintf("%s against the valid one, with %s still in.", amount.Counted(batch.InvalidRoots, "false root"), amount.Counted(standing, "stake"))
	}
	return amount.Counted(batch.InvalidRoots, "false root") + " beaten. Only the valid one stands, and is waiting for its window to close."
}

func (t Teller) stakes(limit int) []string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	listed := t.Rivals[:min(limit, len(t.Rivals))]
	for _, rival := range listed {
		fmt.Fprintf(table, "%s\t%s\t%s %.8s\t%s\n", t.name(rival.Stake), t.Money(rival.Amount), verdicts[rival.Verdict], rival.Root, t.fate(rival))
	}
	_ = table.Flush() // a strings.Builder never fails
	l := lines(strings.FieldsFunc(text.String(), func(r rune) bool { return r == '\n' }))
	if more := t.RivalCount - uint32(len(listed)); more > 0 {
		l.add("and %s more. %s", amount.Count(more), t.tally())
	}
	return l
}

// tally counts the defeats. Those of the valid root's backers over other batches say nothing about this one.
func (t Teller) tally() string {
	here := map[api.Defeat]uint32{
		api.Defeat_DEFEAT_PROOF: t.OutByProof, api.Defeat_DEFEAT_CLOCK: t.OutByClock,
		api.Defeat_DEFEAT_RANK: t.OutByRank, api.Defeat_DEFEAT_PARENT: t.OutByParent,
	}
	var elsewhere uint32
	for _, rival := range t.Rivals {
		if rival.OutInBatch != 0 && rival.Verdict == api.Verdict_VERDICT_VALID {
			here[rival.Out]--
			elsewhere++
		}
	}
	if last := len(t.Rivals) - 1; elsewhere > 0 && t.RivalCount > uint32(len(t.Rivals)) && t.Rivals[last].Verdict == api.Verdict_VERDICT_VALID {
		out := t.OutByProof + t.OutByClock + t.OutByRank + t.OutByParent
		return fmt.Sprintf("In all, %s are out, over this batch or others.", amount.Count(out)) // the answer does not list enough to say which
	}
	text := fmt.Sprintf("In all, %s lost to a step proof, %s ran out of time, %s lost to the final root and %s built on a false root.",
		amount.Count(here[api.Defeat_DEFEAT_PROOF]), amount.Count(here[api.Defeat_DEFEAT_CLOCK]),
		amount.Count(here[api.Defeat_DEFEAT_RANK]), amount.Count(here[api.Defeat_DEFEAT_PARENT]))
	if elsewhere > 0 {
		text += fmt.Sprintf(" Besides, %s on the valid root went out over another batch.", amount.Counted(elsewhere, "stake"))
	}
	return text
}

func (t Teller) fate(rival *api.Rival) string {
	switch {
	case rival.OutInBatch != 0 && rival.Verdict == api.Verdict_VERDICT_VALID:
		return fmt.Sprintf("right about this batch, but out over batch %d since block %d", rival.OutInBatch, rival.OutHeight)
	case rival.Forfeited && rival.PaidTo == "":
		return defeat(rival) + "; forfeited"
	case rival.Forfeited:
		return fmt.Sprintf("%s; forfeited, half to %.8s", defeat(rival), rival.PaidTo)
	case rival.Fine > 0:
		return fmt.Sprintf("%s; fined %s", defeat(rival), t.Money(rival.Fine))
	case rival.Out != api.Defeat_DEFEAT_NONE:
		return defeat(rival)
	case t.Batch.FinalHeight != 0:
		return "won"
	}
	return "still in"
}

func defeat(rival *api.Rival) string {
	if rival.OutInBatch != 0 {
		return fmt.Sprintf("%s over batch %d, in block %d", defeats[rival.Out], rival.OutInBatch, rival.OutHeight)
	}
	return fmt.Sprintf("%s in block %d", defeats[rival.Out], rival.OutHeight)
}

func (t Teller) side(stake uint64) string {
	if rival := t.rival(stake); rival != nil {
		return fmt.Sprintf("%s (%s %.8s)", t.name(stake), verdicts[rival.Verdict], rival.Root)
	}
	return t.name(stake)
}

// BestDuel returns the listed duel that says most, or nil: one that a proof decided,
// or else the furthest on, and the valid root's before others. The explorer picks the same.
func (t Teller) BestDuel() *api.Duel {
	defends := map[uint64]bool{}
	for _, rival := range t.Rivals {
		defends[rival.Stake] = rival.Verdict == api.Verdict_VERDICT_VALID
	}
	merit := func(duel *api.Duel) (merit int) { // the first of these counts most
		for _, good := range []bool{
			t.Focus != 0 && duel.Loser == t.Focus, duel.End != api.Defeat_DEFEAT_DROPPED, defends[duel.Higher] || defends[duel.Lower],
			duel.Step != nil, duel.Step != nil && duel.Step.Transaction != nil,
		} {
			merit *= 2
			if good {
				merit++
			}
		}
		return merit
	}
	if len(t.Duels) == 0 {
		return nil
	}
	return slices.MaxFunc(t.Duels, func(a, b *api.Duel) int { return cmp.Or(merit(a)-merit(b), len(a.Moves)-len(b.Moves)) })
}

// details returns what Duel leaves out: the clocks, and where the deciding step lies.
func (t Teller) details(duel *api.Duel) []string {
	var l lines
	if duel.End == api.Defeat_DEFEAT_NONE {
		l.add("It is %s's move, since block %d.", t.name(duel.ToMove), duel.TurnBegan)
	}
	allowances := ""
	if t.RoundBlocks != 0 {
		allowances = fmt.Sprintf(" and allowances of %d and %d", duel.HigherAllowance, duel.LowerAllowance)
	}
	l.add("Of %d blocks on each clock%s, %s has %d left and %s has %d.",
		cmp.Or(t.ClockBlocks, t.Game.Clock), allowances, t.name(duel.Higher), duel.HigherClock, t.name(duel.Lower), duel.LowerClock)
	step := duel.Step
	if step == nil {
		return l
	}
	where := fmt.Sprintf("That was step %s of frame %s", amount.Count(step.Step), amount.Count(step.Frame))
	if step.Batch != 0 {
		where += fmt.Sprintf(" of batch %d", step.Batch)
	}
	if step.Function != "" {
		where += ", in " + step.Function
	}
	if step.Transaction != nil {
		where += fmt.Sprintf(", for transaction %d", *step.Transaction)
	}
	l.add("%s.", where)
	if step.Detail != "" {
		l.add("It worked on %s.", step.Detail)
	}
	l.add("The ledger got state %.8s, and the last cut had claimed %.8s.", step.Result, step.Claimed)
	return l
}
