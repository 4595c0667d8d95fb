package payrun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/sheet"
)

// memory is how long the chain is sure to remember a reference, and so how long an upgrade leaves a gap.
const memory = 90 * 24 * time.Hour

// unguarded reports whether a row may have been paid, or be being paid, with no reference. A run that began under
// edition 0 can land its transfers at any time after the upgrade, and an earlier release never sends one.
func unguarded(c *client.Client, rules *api.FindReferencesResponse) bool {
	upgraded := rules.UpgradedHeight
	return rules.RulesEdition == 0 || upgraded != 0 && rules.Position.GetHeight() <= upgraded+uint64(memory/c.Genesis().BlockTime())
}

// checkUnreferenced refuses the rows that may have been paid with no reference, outside this file's journal.
func (r *Run) checkUnreferenced(ctx context.Context, due []*Row) error {
	if !unguarded(r.Client, r.rules) {
		return nil
	}
	vouch := fmt.Sprintf("If you know that none of the unpaid rows has been paid, and nobody else is paying them, add --since %d", r.rules.Position.GetTransactions())
	var key error
	if r.Since == nil {
		key = r.checkFirstKey(ctx, vouch)
	}
	return errors.Join(key, r.checkMadeElsewhere(ctx, due, vouch)) // one --since answers both
}

// checkMadeElsewhere refuses the rows that equal a payment with no reference which the journal lacks.
func (r *Run) checkMadeElsewhere(ctx context.Context, due []*Row, vouch string) error {
	made, err := madeUnreferenced(ctx, r.Client, r.Signer.Account, r.Since, r.journal.sent())
	if client.IsDropped(err) {
		return refused(fmt.Errorf("this chain has had payments under rules with no references, and no verifier keeps enough history "+
			"to show whether these rows are among them: %w\n%s", err, vouch))
	} else if err != nil {
		return err
	}
	problems := &sheet.RowsError{Path: r.File.Path}
	for _, row := range due {
		if height, ok := made[row.money()]; ok {
			how := "when the rules had no references"
			if r.hasReferences() && height > r.rules.UpgradedHeight {
				how = "with no reference, perhaps by a run from before the upgrade"
			}
			problems.Add(row.Number, fmt.Errorf("%s was paid in block %d, %s", r.File.describe(row.Payment), height, how))
		}
	}
	if problems.Count == 0 {
		return nil
	}
	return refused(fmt.Errorf("%w\nTo go on with an earlier run, name its --journal, or take its rows out. %s", problems, vouch))
}

// sendInTurn sends each transaction once the one before it is accepted, and stops at a number that another program has used.
// With no references, only the key's sequence keeps two runs apart: one sent ahead would land even if the other run had just paid its rows.
func (r *Run) sendInTurn(ctx context.Context, txs []*transaction, transfers [][]client.Op) (sent []*client.Sent, err error) {
	for i, tx := range txs {
		tx.Key, tx.Sequence = r.Signer.Key, r.checked+uint64(i)
		tx.ID = r.Signer.IDAt(tx.Sequence, transfers[i]...)
	}
	r.journal.Transactions = append(r.journal.Transactions, txs...)
	err = r.journal.save()
	for i := 0; i < len(txs) && err == nil; i++ {
		var one []*client.Sent
		one, err = r.Signer.SendRecorded(ctx, transfers[i:i+1], func(signed []*client.Sent) error {
			if signed[0].ID != txs[i].ID {
				return client.ErrOvertaken
			}
			return nil
		})
		if err == nil {
			sent, err = append(sent, one[0]), one[0].Accepted(ctx)
		}
	}
	r.checked += uint64(len(sent))
	for _, tx := range txs[len(sent):] {
		tx.void = true
	}
	if errors.Is(err, client.ErrOvertaken) {
		return sent, nil
	}
	return sent, err
}

// checkFirstKey lets only one of an account's keys pay files, since two keys' runs could not see each other.
func (r *Run) checkFirstKey(ctx context.Context, vouch string) error {
	account, err := r.Client.Account(ctx, r.Signer.Account)
	if err != nil {
		return err
	}
	own, err := r.Client.Key(ctx, r.Signer.Key)
	if err != nil || own.Key.OpenedAccount {
		return err
	}
	first := !account.MoreKeys
	for _, key := range account.Keys {
		first = first && (key.Revoked || key.TradeOnly || key.Index >= r.Signer.Key)
	}
	if first {
		return nil
	}
	return refused(fmt.Errorf("this chain's rules have no references, or had none under 90 days ago, so another of the account's keys could be paying these rows unseen; "+
		"use the oldest key that has full rights.\n%s", vouch))
}

// madeUnreferenced returns the block of each payment with no reference since a transaction, or ever, but for those of some transactions.
func madeUnreferenced(ctx context.Context, c *client.Client, payer uint64, since *uint64, ours map[string]bool) (map[Payment]uint64, error) {
	made := map[Payment]uint64{}
	for page, err := range c.Statement(ctx, payer, cmp.Or(since, new(uint64))) {
		if err != nil {
			return nil, err
		}
		for _, line := range page.Lines {
			if payment, ok := paymentIn(line); ok && line.Reference == "" && !ours[line.TransactionId] {
				made[payment] = line.Height
			}
		}
	}
	return made, nil
}

func paymentIn(line *api.StatementLine) (Payment, bool) {
	return Payment{Account: line.GetCounterparty(), Asset: uint8(line.Asset), Amount: line.Debit}, line.Reason == "transfer" && line.Debit > 0
}
