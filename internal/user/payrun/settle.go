package payrun

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// referencesPerRead is the most that a verifier looks up in one call.
const referencesPerRead = 1024

// settle asks the chain about all that earlier attempts signed, once none of it can be posted later.
func (r *Run) settle(ctx context.Context) error {
	for _, tx := range r.journal.Transactions {
		for tx.Key == r.Signer.Key && r.Signer.Next() <= tx.Sequence {
			if _, err := r.Signer.Send(ctx, client.Nothing()); err != nil {
				return err
			}
		}
	}
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	if err := r.awaitOthers(ctx); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(lookups)
	for _, tx := range r.journal.Transactions {
		group.Go(func() error { return r.lookUp(ctx, tx) })
	}
	return group.Wait()
}

// catchUp waits until reads include all that the key has had accepted.
func (r *Run) catchUp(ctx context.Context) error {
	next := r.Signer.Next()
	key, err := awaitKey(ctx, r.Client, r.Signer.Key, next)
	switch {
	case err != nil:
		return err
	case key.TradeOnly:
		return refused(errors.New("the key can only trade"))
	case key.NextSequence < next:
		return fmt.Errorf("key %d has been revoked", key.Index)
	}
	return nil
}

// awaitOthers waits for the payments that the account's other keys, or the inbox, have on their way.
func (r *Run) awaitOthers(ctx context.Context) error {
	keys, err := payingKeys(ctx, r.Client, r.Signer.Account)
	if err == nil {
		err = awaitForced(ctx, r.Client, keys, func(op client.Op) bool { return op.Kind == frame.Transfer || op.Kind == frame.Earmark })
	}
	if err != nil {
		return err
	}
	return awaitSequenced(ctx, r.Client, keys)
}

func (r *Run) lookUp(ctx context.Context, tx *transaction) error {
	// A restore voids what was signed before it, and gives the numbers of lost keys to others.
	canSign, restored := false, tx.SigningID != "" && tx.SigningID != r.File.signingID.String()
	if tx.Key != r.Signer.Key && !restored {
		key, err := r.Client.Key(ctx, tx.Key)
		if err != nil && !client.IsNotFound(err) {
			return err
		}
		canSign = err == nil && !key.Key.Revoked && key.Key.Account == r.Signer.Account
	}
	found, err := r.Client.TransactionAt(ctx, &api.KeySequence{Key: tx.Key, Sequence: tx.Sequence})
	switch {
	case err == nil:
		return tx.learn(found.Transaction)
	case client.IsDropped(err): // unless a reference answers for them, its rows stay unknown and are never sent again
		tx.void = tx.Referenced && tx.Height == 0
		return nil
	case !client.IsNotFound(err) || tx.Key == r.Signer.Key:
		return err
	case canSign:
		return refused(fmt.Errorf("key %d signed payments of this run that could still be posted; go on with that key, or revoke it", tx.Key))
	}
	tx.void = true
	return nil
}

// findUses asks the chain about every reference under which one of the rows may have been paid.
func (r *Run) findUses(ctx context.Context, rows []*Row) (uses, error) {
	r.earmarks = map[string]*api.Earmark{}
	used, asked := uses{}, make(map[string]bool, len(rows))
	err := r.readUses(ctx, rows, used, func(questions []string, row *Row) []string {
		if row.reference != "" && asked[row.reference] {
			return qualifiedForms(questions, row.reference, row.Account)
		}
		asked[row.reference] = true
		return row.spellings(questions, nil)
	})
	if err != nil || len(used) == 0 {
		return used, err
	}
	var all []string
	qualified := uses{}
	err = r.readUses(ctx, rows, qualified, func(questions []string, row *Row) []string { // a variant that is in use may also have been qualified
		all = variants(all[:0], row.reference, row.original)
		for _, variant := range all[1:] {
			if _, taken := used[variant]; taken {
				questions = qualifiedForms(questions, variant, row.Account)
			}
		}
		return questions
	})
	if err != nil {
		return nil, err
	}
	maps.Copy(used, qualified)
	parts := uses{}
	err = r.readUses(ctx, rows, parts, func(questions []string, row *Row) []string { return row.laterParts(questions, used) })
	maps.Copy(used, parts)
	return used, err
}

// readUses asks about the references that spell appends for each row. Each read starts as soon as it is full.
func (r *Run) readUses(ctx context.Context, rows []*Row, used uses, spell func([]string, *Row) []string) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookups)
	read := func(some []string) error {
		found, err := r.Client.References(ctx, r.Signer.Account, some)
		mu.Lock()
		defer mu.Unlock()
		for _, use := range found.GetUsed() {
			if int(use.Index) >= len(some) || int(use.Asset) >= len(r.File.Totals) {
				return errors.New("a verifier's answer about references does not fit the question")
			}
			used[some[use.Index]] = Payment{Account: use.To, Asset: uint16(use.Asset), Amount: use.Amount}
			if unreleased(use.Earmark) {
				r.earmarks[some[use.Index]] = use.Earmark
			}
		}
		return err
	}
	var questions []string
	for _, row := range rows {
		questions = spell(questions, row)
		if len(questions) >= referencesPerRead {
			full := questions[:referencesPerRead]
			questions = append(make([]string, 0, 2*referencesPerRead), questions[referencesPerRead:]...)
			group.Go(func() error { return read(full) })
		}
	}
	if len(questions) > 0 {
		group.Go(func() error { return read(questions) })
	}
	return group.Wait()
}
