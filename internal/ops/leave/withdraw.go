package leave

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// foreseeFees lets a bond be locked while the inbox drains, if the key is good already.
func (r *run) foreseeFees(ctx context.Context) error {
	if _, err := r.cursors(ctx); err != nil {
		return err
	}
	fees, err := r.client.Fees(ctx)
	if _, unknown := r.entry(ctx); err == nil && unknown == nil { // what is in the inbox may yet add it
		r.fees.Store(new(2*r.forcingFee(fees) + fees.Withdrawal))
	}
	return err
}

func (r *run) forcingFee(fees client.Fees) uint64 { return fees.Ledger + fees.InboxItem + r.Tip }

// drainInbox waits for what an earlier command may have sent, so that it is not paid for again.
func (r *run) drainInbox(ctx context.Context) error {
	first, err := r.cursors(ctx)
	if err != nil || first.InboxPlaced == first.InboxAdded {
		return err
	}
	r.Tell("Waiting for what is already in the ledger's inbox, %s.", r.inboxWait())
	return r.each(ctx, func() (bool, error) {
		now, err := r.cursors(ctx)
		return now.GetInboxPlaced() >= first.InboxAdded, err
	})
}

// drainPools is drainInbox for what is not in a block yet.
func (r *run) drainPools(ctx context.Context) error {
	first, err := r.cursors(ctx)
	if err == nil {
		err = r.each(ctx, func() (bool, error) {
			now, err := r.cursors(ctx)
			return now.GetHeight() >= first.Height+game.Reaction, err
		})
	}
	if err != nil {
		return err
	}
	return r.drainInbox(ctx)
}

// awaitOwnForced returns a look at the inbox in which nothing of the key's waits. What an earlier run has left in a pool overtakes whatever is forced by it.
func (r *run) awaitOwnForced(ctx context.Context, entry *api.Key) (seen *client.Inbox, err error) {
	err = r.each(ctx, func() (bool, error) {
		seen, err = r.client.Inbox(ctx, entry)
		return err == nil && len(seen.Waiting) == 0, err
	})
	return seen, err
}

// withdraw forces transactions until one has done all that it set out to. One is enough,
// unless the account has over a thousand orders, or has traded meanwhile.
func (r *run) withdraw(ctx context.Context, entry *api.Key) error {
	rules, err := r.client.References(ctx, entry.Account, nil)
	if err != nil {
		return err
	}
	var failed error
	var last plan
	for waived, done, settled := waiverOf(rules.RulesEdition), false, false; ; {
		seen, err := r.awaitOwnForced(ctx, entry)
		if err != nil {
			return err
		}
		account, err := r.client.Account(ctx, entry.Account)
		if err != nil {
			return err
		}
		fees, err := r.client.Fees(ctx)
		if err != nil {
			return err
		}
		earmarks, err := r.client.HeldEarmarks(ctx, account)
		if err != nil {
			return err
		}
		p := emptyingAround(earmarks, account.Balances, r.To, fees.Withdrawal, waived)
		if done || len(p.ops) == 0 {
			return nil
		}
		if !client.Unfinished(failed) && p.topUp == last.topUp && slices.Equal(p.ops, last.ops) {
			return failed // another try would only cost another fee
		}
		if p.topUp > 0 && !settled { // nothing else tells an earlier run's deposit from this one's
			if err := r.drainPools(ctx); err != nil {
				return err
			}
			settled = true
			continue
		}
		tx, err := r.force(ctx, entry, seen, p, fees)
		if errors.Is(err, client.ErrOvertaken) {
			continue
		} else if err != nil {
			return err
		}
		for _, op := range tx.Operations {
			if op.Outcome == "insufficient_fee" { // each asset is let off only once
				waived = never
			}
			if payout := op.Withdrawal; payout != nil {
				r.result.Withdrawn = append(r.result.Withdrawn, payout)
				r.Tell("Withdrawal %d, of %s, is posted in block %d.", payout.Number, r.client.FormatAmount(uint16(payout.Asset), payout.Amount), tx.Height)
			}
		}
		failed, last = client.Failure(tx), p
		done = failed == nil && !p.partial
	}
}

func (r *run) force(ctx context.Context, entry *api.Key, seen *client.Inbox, p plan, fees client.Fees) (tx *api.Transaction, err error) {
	fee := r.forcingFee(fees)
	cost, purpose := fee, "the ledger's fee for forcing the withdrawal"
	if p.topUp > 0 {
		cost, purpose = 2*fee+p.topUp, fmt.Sprintf("the exchange's withdrawal fee, of which the account lacks %s, and two ledger fees", r.money(p.topUp))
	}
	if err := r.afford(ctx, cost, purpose); err != nil {
		return nil, err
	}
	r.fees.Store(&cost)
	if err := r.awaitOpenInbox(ctx); err != nil {
		return nil, err
	}
	err = r.Moving(func() error {
		if p.topUp == 0 {
			return nil
		}
		r.Tell("Depositing %s for the withdrawal fee; it takes %s.", r.money(p.topUp), r.inboxWait())
		return r.client.Deposit(ctx, r.Payer, entry.Account, genesis.BondAsset, p.topUp)
	})
	if err != nil {
		return nil, err
	}
	r.Tell("Forcing the withdrawal through the ledger's inbox; it takes %s.", r.inboxWait())
	err = r.Moving(func() error {
		sent, err := r.client.ForceNext(ctx, r.Payer, r.Key, seen, p.ops...)
		if err == nil {
			if !p.partial {
				r.fees.Store(new(uint64))
			}
			tx, err = sent.Outcome(ctx)
		}
		return err
	})
	return tx, err
}
