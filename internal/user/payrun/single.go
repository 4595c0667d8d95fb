package payrun

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// ErrMayBePaid means that a payment may have been made under another spelling of its reference.
var ErrMayBePaid = errors.New("nothing was sent")

// Single is one payment under a reference. The chain compares references exactly, so it would
// make it again in another spelling. Its check looks where a file's run does.
type Single struct {
	Client *client.Client
	Payer  uint64
	Payment
	Typed  string  // the reference
	Forced bool    // it goes past the sequencers
	Since  *uint64 // as in [Run]
}

// Check returns an [ErrMayBePaid] unless the payment is new, or the chain itself will refuse it.
func (s Single) Check(ctx context.Context) error {
	if rules, err := s.Client.References(ctx, s.Payer, nil); err != nil || rules.RulesEdition == 0 {
		return err
	} else if err := checkSince(s.Since, rules); err != nil {
		return fmt.Errorf("%w, because %w", ErrMayBePaid, err)
	}
	if err := s.awaitOthers(ctx); errors.Is(err, ErrHeld) {
		at, failed := s.Client.Position(ctx)
		if failed != nil {
			return failed
		}
		return errors.Join(s.checkPosted(ctx),
			fmt.Errorf("%w, because %w. If you know that none makes this payment under another spelling, add --since %d", ErrMayBePaid, err, at.Transactions))
	} else if err != nil {
		return fmt.Errorf("nothing was sent, because this account's earlier transactions may yet make the payment: %w", err)
	}
	return s.checkPosted(ctx)
}

// checkPosted gives all its doubts together, since one --since answers them all.
func (s Single) checkPosted(ctx context.Context) error {
	reference := Clean(s.Typed)
	spellings := variants(nil, reference, unmangled(s.Typed))
	for _, variant := range slices.Clone(spellings) {
		spellings = append(spellings, Qualified(variant, s.Account))
	}
	found, err := s.Client.References(ctx, s.Payer, spellings)
	if err != nil {
		return err
	}
	for _, use := range found.Used {
		if (Payment{Account: use.To, Asset: uint8(use.Asset), Amount: use.Amount}) != s.Payment {
			continue
		}
		if use.Index == 0 { // the chain itself refuses that
			return nil
		}
		return s.alreadyPaid(fmt.Sprintf("under %q. If this is a further payment, give it a reference that differs in more than case or zeros", use.Reference))
	}
	err = s.checkEqual(ctx, reference)
	if unguarded(s.Client, found) {
		err = errors.Join(err, s.checkUnreferenced(ctx, found.Position.GetTransactions()))
	}
	return err
}

// checkUnreferenced looks for the payment among those with no reference, as edition 0 made them.
func (s Single) checkUnreferenced(ctx context.Context, now uint64) error {
	vouch := fmt.Sprintf("If you know that this payment has not been made, add --since %d", now)
	made, err := madeUnreferenced(ctx, s.Client, s.Payer, s.Since, nil)
	if client.IsDropped(err) {
		return fmt.Errorf("%w, because this chain has had rules with no references, and no verifier keeps enough history to show what was paid then. %s", ErrMayBePaid, vouch)
	} else if height, ok := made[s.Payment]; ok {
		return s.alreadyPaid(fmt.Sprintf("in block %d with no reference, as all were before the rules were upgraded. %s", height, vouch))
	}
	return err
}

// awaitOthers waits for the account's transactions that are on their way.
func (s Single) awaitOthers(ctx context.Context) error {
	keys, err := payingKeys(ctx, s.Client, s.Payer)
	if err != nil {
		return err
	}
	err = awaitForced(ctx, s.Client, keys, func(op client.Op) bool {
		posted := op.Reference.String()
		return op.Kind == frame.Transfer && s.Payment == Payment{Account: op.Account, Asset: op.Asset, Amount: op.Amount} &&
			(s.looksLike(posted) || isHash(posted) && posted != client.ReferenceOf(Clean(s.Typed)))
	})
	switch {
	case err != nil || s.Forced && s.Since != nil:
		return err
	case s.Forced:
		return awaitSequencedBriefly(ctx, s.Client, keys)
	}
	return awaitSequenced(ctx, s.Client, keys)
}

// looksLike reports whether a posted reference is another spelling of this one.
func (s Single) looksLike(posted string) bool {
	reference := Clean(s.Typed)
	return posted != "" && posted != client.ReferenceOf(reference) &&
		gistOf(strings.TrimSuffix(posted, Qualified("", s.Account))).matches(gistOf(reference))
}

func (s Single) checkEqual(ctx context.Context, reference string) error {
	equal, err := findEqual(ctx, s.Client, s.Payer, map[Payment]bool{s.Payment: true}, 0)
	if err != nil {
		return err
	}
	delete(equal, nameOf(reference))
	statement, err := s.Client.LatestStatement(ctx, s.Payer)
	if err != nil {
		return err
	}
	var hows []string
	for _, line := range statement.Lines {
		if paid, ok := paymentIn(line); ok && paid == s.Payment && s.looksLike(line.Reference) && (s.Since == nil || line.Transaction >= *s.Since) {
			hows = append(hows, fmt.Sprintf("under %q", line.Reference))
		}
	}
	if when, ok := equal.unread(statement, s.Since)[s.Payment]; ok {
		hows = append(hows, when+". That or an earlier equal payment may be this one, written another way")
	}
	if len(hows) == 0 {
		return nil
	}
	return s.alreadyPaid(fmt.Sprintf("%s. If you know that this is a further payment, add --since %d", strings.Join(hows, ", and "), statement.Next))
}

func (s Single) alreadyPaid(how string) error {
	return fmt.Errorf("%w, because %s was already paid to account %d %s", ErrMayBePaid, s.Client.FormatAmount(s.Asset, s.Amount), s.Account, how)
}
