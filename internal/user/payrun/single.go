package payrun

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/frame"
)

// ErrMayBePaid means that a payment may have been made under another spelling of its reference.
var ErrMayBePaid = errors.New("nothing was sent")

// Single is one payment under a reference. It is checked as a file's row is.
type Single struct {
	Client *client.Client
	Payer  uint64
	Payment
	Typed  string  // the reference
	Forced bool    // it goes past the sequencers
	After  *Answer // the user's answer to an earlier refusal, or nil
}

// Check returns the transfer to send, or an [ErrMayBePaid] unless the payment is new or the chain itself will refuse it.
func (s Single) Check(ctx context.Context) (op client.Op, _ error) {
	if err := client.CheckLetters(s.Typed); err != nil {
		return op, err
	}
	f := &File{Rows: []Row{s.row()}}
	row := &f.Rows[0]
	signingID, err := s.Client.SigningID(ctx)
	if err != nil {
		return op, err
	}
	f.takeAnswers(signingID, s.Payer)
	err = s.awaitOthers(ctx, row)
	if errors.Is(err, ErrHeld) {
		row.ask(After{}, "%v, and one may make this payment", err)
	} else if err != nil {
		return op, fmt.Errorf("nothing was sent, because this account's earlier transactions may yet make the payment: %w", err)
	}
	spellings := variants(nil, row.reference, row.original)
	for _, variant := range slices.Clone(spellings) {
		spellings = qualifiedForms(spellings, variant, s.Account)
	}
	rules, err := s.Client.References(ctx, s.Payer, spellings)
	if err != nil {
		return op, err
	}
	whole := client.ReferenceOf(client.TidyReference(s.Typed)) // as an earlier release posted it
	if slices.ContainsFunc(rules.Used, func(use *api.UsedReference) bool { return use.Reference == whole }) {
		row.onChain = whole // which the chain refuses
	}
	op = row.transfer(rules, rules.Fee)
	for _, use := range rules.Used {
		if unreleased(use.Earmark) && use.To == s.Account {
			return op, fmt.Errorf("%w, because %s", ErrMayBePaid, explainEarmark(use.Earmark, s.Client.FormatAmount))
		}
		if (Payment{Account: use.To, Asset: uint16(use.Asset), Amount: use.Amount}) != s.Payment {
			continue
		} else if use.Reference == op.Reference.String() && use.Earmark == nil { // the chain itself refuses that
			return op, nil
		}
		return op, s.refuse("was already paid to account %s under %q. If this is a further payment, give it a reference that differs in more than case or zeros",
			client.FormatAccount(s.Account), use.Reference)
	}
	due := []*Row{row}
	past, err := reading{client: s.Client, payer: s.Payer, rules: rules, due: due}.read(ctx)
	if err != nil {
		return op, err
	}
	if f.suspectPast(due, past, nil); row.doubt != nil {
		_, ifNew := f.answers(row)
		return op, s.refuse("to account %s may have been paid already: %s. If you know that this is a further payment, add --after %s",
			client.FormatAccount(s.Account), row.doubt, ifNew)
	}
	return op, nil
}

func (s Single) row() Row {
	typed := client.TidyReference(s.Typed)
	return Row{
		Payment: s.Payment, typed: typed, onChain: client.ShortReference(typed, s.Account), said: s.After,
		reference: withoutPayee(typed, s.Account), original: withoutPayee(unmangled(s.Typed), s.Account),
	}
}

// awaitOthers waits for the account's transactions that are on their way, since the rules compare only those that have aliases.
func (s Single) awaitOthers(ctx context.Context, row *Row) error {
	keys, err := payingKeys(ctx, s.Client, s.Payer)
	if err != nil {
		return err
	}
	own := lookalikes[bool]{}
	own.add(s.Payment, row.looks(), true)
	err = awaitForced(ctx, s.Client, keys, func(op client.Op) bool {
		posted, payment := op.Reference.String(), Payment{Account: op.Account, Asset: op.Asset, Amount: op.Amount}
		if op.Kind != frame.Transfer && op.Kind != frame.Earmark || payment != s.Payment || posted == "" || posted == client.ReferenceOf(row.onChain) {
			return false
		}
		return isHash(posted, s.Account) || len(own.find(payment, looksOf(posted, s.Account))) > 0
	})
	switch {
	case err != nil || s.Forced && row.answer != nil:
		return err
	case s.Forced:
		return awaitSequencedBriefly(ctx, s.Client, keys)
	}
	return awaitSequenced(ctx, s.Client, keys)
}

func (s Single) refuse(format string, args ...any) error {
	return fmt.Errorf("%w, because %s %s", ErrMayBePaid, s.Client.FormatAmount(s.Asset, s.Amount), fmt.Sprintf(format, args...))
}
