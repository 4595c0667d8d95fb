package leave

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
)

// backerPatience is how many blocks others get to back a root. A running challenger takes two or three.
const backerPatience = 30

// inboxOpen reports whether no backlog, upgrade or amendment keeps items out of the inbox.
func inboxOpen(c *api.LedgerGetCursorsResponse, inboxBlocks uint64) bool {
	near := func(pause uint64) bool { return pause != 0 && c.Height+inboxBlocks >= pause }
	return !c.InboxBacklogged && !near(c.UpgradeHeight) && !near(c.GameMoveHeight)
}

// awaitOpenInbox waits out a decree's pause or a backlog. Both end only when roots become final.
func (r *run) awaitOpenInbox(ctx context.Context) error {
	return r.each(ctx, func() (bool, error) {
		c, err := r.cursors(ctx)
		if err != nil {
			return false, err
		}
		if inboxOpen(c, r.Network.Genesis.Limits.InboxBlocks) {
			return true, nil
		}
		r.remind("closed", "The ledger's inbox is closed until batch %d is final; batch %d is.", c.SealedBatch, c.FinalBatch)
		return false, r.seeBacked(ctx, c.SealedBatch)
	})
}

// awaitPayout waits until the ledger has paid the account's withdrawals, whichever command made them.
func (r *run) awaitPayout(ctx context.Context, account uint64) error {
	count, err := r.withdrawalsThroughLast(ctx, account)
	if err != nil || count == 0 {
		return err
	}
	return r.each(ctx, func() (bool, error) {
		w, err := r.client.SinceRead().Withdrawal(ctx, count-1)
		switch {
		case client.IsDropped(err) || w.GetPaid(): // only a paid one's record is ever gone
			return true, nil
		case err != nil:
			return false, err
		case w.State == api.PostedState_POSTED_STATE_FINAL:
			r.remind("final", "Its root is final, and the payout is on its way.")
			return false, nil
		case w.Overtime != nil:
			r.remind("overtime", "%s", w.Overtime.Reason)
		case w.State == api.PostedState_POSTED_STATE_CLAIMED:
			r.remind("claimed", "Its root is backed, with about %v left until it is final.", r.blocks(max(1, w.BlocksToFinal)))
		case w.Position.GetHeight() < w.BackingFrom:
			r.remind("notice", "The chain has been moved or changed, and no new root can be backed before block %d, in %v.", w.BackingFrom, r.blocks(w.BackingFrom-w.Position.GetHeight()))
		case w.Partial:
			r.remind("unknown", "Waiting until its root is final. History has dropped its record, so the time left is unknown.")
		default:
			r.remind("posted", "Waiting for somebody to back its root. It can be final in %v.", r.blocks(w.BlocksToFinal))
		}
		if w.Partial { // its batch is unknown
			c, err := r.cursors(ctx)
			if err != nil {
				return false, err
			}
			w.Batch = c.SealedBatch
		}
		return false, r.seeBacked(ctx, w.Batch)
	})
}

// withdrawalsThroughLast counts the chain's withdrawals up to the account's last.
func (r *run) withdrawalsThroughLast(ctx context.Context, account uint64) (uint64, error) {
	escrow, err := r.client.Escrow(ctx)
	if err != nil {
		return 0, err
	}
	var last *api.StatementLine
	for page, err := range r.client.Statement(ctx, account, nil) {
		if err != nil {
			return 0, err
		}
		for _, line := range page.Lines {
			if line.Reason == "withdrawal" {
				last = line
			}
		}
	}
	count := escrow.WithdrawalsFinal
	if last == nil {
		return r.countUnseen(ctx, escrow)
	}
	found, err := r.client.SinceRead().TransactionNumbered(ctx, last.Transaction)
	for _, op := range found.GetTransaction().GetOperations() {
		if op.Withdrawal != nil {
			count = max(count, op.Withdrawal.Number+1)
		}
	}
	return count, err
}

// countUnseen counts the withdrawals that may be the account's though its statement shows none: the final
// ones, or all if history has dropped one that is not final, as on a disk that is nearly full.
func (r *run) countUnseen(ctx context.Context, escrow *api.GetEscrowResponse) (uint64, error) {
	if escrow.WithdrawalsFinal == escrow.Withdrawals {
		return escrow.Withdrawals, nil
	}
	oldest, err := r.client.SinceRead().Withdrawal(ctx, escrow.WithdrawalsFinal)
	if oldest.GetPartial() || oldest.GetState() == api.PostedState_POSTED_STATE_FINAL { // a final one does not say if its record is gone
		return escrow.Withdrawals, nil
	}
	return escrow.WithdrawalsFinal, err
}

// guard makes the verifier a challenger of every open batch, from the first sign of a dispute in any. The ledger pays only
// under its last final root, so a lie about a later batch takes the money as surely as one about the withdrawal's own.
//
// It can wait for that sign. If a liar comes too late to be met, the window restarts before it can win (R3).
// And a batch that has used up its restarts is in overtime while its last window is open.
func (r *run) guard(ctx context.Context) error {
	var warned bool
	return r.each(ctx, func() (bool, error) {
		fees := r.fees.Load()
		status, _ := r.verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{}) // the watchdog ends a wait for one that does not answer
		if fees == nil || status.GetInvalidRoots() == 0 && status.GetOvertime() == nil {
			return false, nil
		}
		now, err := r.ledger.Cursors(ctx)
		affords := err == nil && status.Challenger.CanStake && r.afford(ctx, now.Bond+*fees, "") == nil
		const news = "A root is in dispute, and a false one becomes final unless somebody defends the true one"
		if status.Challenger.Staked > 0 || affords {
			r.Tell("%s. Defending every root with a bond until the money is paid. %s", news, keepRunning)
			r.defends.Store(true)
			return true, r.Moving(func() error { return nil }) // the verifier locks it
		} else if !warned && !status.Challenger.CanStake {
			warned = true
			r.Tell("%s. The paying key lacks a bond. To be safe, send it one, or %s", news, askAnyone)
		}
		return false, nil
	})
}

const (
	keepRunning = "Keep this command running until the bond is back: nothing else defends it."
	askAnyone   = "have anyone who has a bond run: quayside watch --network DIR --key FILE"
)

// mayBack says which batches the verifier may back.
func (r *run) mayBack(batch uint64) bool { return r.defends.Load() || batch <= r.backThrough.Load() }

// seeBacked lends a bond if the true roots up to a batch, or a later one that is attacked, have gone without a backer.
func (r *run) seeBacked(ctx context.Context, last uint64) error {
	if r.backThrough.Load() >= last {
		return r.checkBacker(ctx)
	}
	status, err := r.verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
	if err != nil || status.SealedBatch == status.FinalBatch {
		return nil // the watchdog ends a wait for a verifier that does not answer
	}
	list, err := r.client.Periods(ctx, status.FinalBatch+1, game.MaxEntries) // no more can be open
	if err != nil {
		return err
	}
	last = lastToBack(list.Batches, last)
	height := list.Position.GetHeight()
	if !lacksBacker(list.Batches, last) || r.backedAt == 0 || height < status.BackingFrom {
		r.backedAt = height
	}
	if height < r.backedAt+backerPatience {
		return nil
	}
	if status.Challenger.GetStaked() == 0 {
		if err := r.lend(ctx); err != nil {
			return err
		}
	}
	r.backThrough.Store(last)
	return nil
}

// lastToBack returns the last batch of a batch's period, or while that has not ended, of the period before.
func lastToBack(periods []*api.Batch, batch uint64) uint64 {
	at := slices.IndexFunc(periods, func(last *api.Batch) bool { return last.PeriodFirst <= batch && batch <= last.PeriodLast })
	if at < 0 {
		return batch
	} else if periods[at].PeriodOpen {
		return periods[at].PeriodFirst - 1
	}
	return periods[at].Number
}

func (r *run) lend(ctx context.Context) error {
	cursors, err := r.cursors(ctx)
	if err != nil {
		return err
	}
	const news = "Nobody backs the true roots, and the ledger pays a withdrawal only under a root that has been backed"
	fees, purpose := *r.fees.Load(), "one bond, which comes back"
	if fees > 0 {
		purpose += ", and the fees"
	}
	if err := r.afford(ctx, cursors.Bond+fees, purpose); err != nil {
		return fmt.Errorf("%s. So %w\n  %s", news, err, askAnyone)
	}
	r.Tell("%s. Locking a bond of %s to back them. %s", news, r.money(cursors.Bond), keepRunning)
	return r.Moving(func() error { return nil }) // the verifier locks it
}

// checkBacker ends a wait for a backing that can no longer come, as when the bond's money has been spent meanwhile.
func (r *run) checkBacker(ctx context.Context) error {
	status, err := r.verifier.GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
	switch height := status.GetPosition().GetHeight(); {
	case err != nil:
	case status.Challenger.GetStaked() > 0:
		r.backedAt = height
	case height > r.backedAt+3*backerPatience:
		r.backThrough.Store(0)
	}
	return nil
}

// tellOfStakes names what the payer still has locked. A challenger may need it, so it is not released.
func (r *run) tellOfStakes(ctx context.Context) error {
	account, err := r.client.LedgerAccount(ctx, client.AddressOf(r.Payer))
	for _, stake := range account.GetStakes() {
		r.Tell("The paying key still has %s locked as a stake, which another program locked or is using. `quayside stake release` gives it back.", r.money(stake.Amount))
	}
	return err
}

// takeBondBack releases the bonds that the payer has lent, to this run or to any other.
func (r *run) takeBondBack(ctx context.Context) error {
	r.backThrough.Store(0)
	underWay := r.defends.Swap(false) // an assertion may be, which would lock a bond that nothing defends
	first, err := r.cursors(ctx)
	if err != nil {
		return err
	}
	err = r.each(ctx, func() (bool, error) {
		account, err := r.client.LedgerAccount(ctx, client.AddressOf(r.Payer))
		lent := slices.IndexFunc(account.GetStakes(), func(stake *api.LedgerStake) bool { return stake.Tag >= player.FirstLentTag })
		if lent < 0 {
			return !underWay || account.GetHeight() >= first.Height+backerPatience, err
		}
		underWay = false
		switch stake := account.Stakes[lent]; {
		case stake.WaitsForBatch > first.SealedBatch: // another program has gone on backing with it
			return true, nil
		case stake.Releasable:
			err = r.client.ReleaseStake(ctx, r.Payer, stake)
			if err == nil {
				r.Tell("The bond of %s is back.", r.money(stake.Amount))
			}
		default:
			left := max(stake.ReleasableHeight, account.Height+1) - account.Height
			r.remind("bond", "Only the bond is left to wait for. It is free in about %v.", r.blocks(left))
		}
		return false, err
	})
	if err != nil {
		return err
	}
	return r.tellOfStakes(ctx)
}
