package client

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// EarmarkTerms are what an earmark has besides a payment's.
type EarmarkTerms struct {
	LastBlock uint64  // after which anybody may return it: see [Client.BlockIn]
	Arbiter   *uint64 // a third account that may release it or return it, or nil
}

// Earmark sets money aside for a payee. Its reference is used up as by [PayUnlessSimilar], so the invoice cannot
// also be paid: see [ErrEarmarked]. It needs edition 4 of the rules.
func Earmark(payee uint64, asset uint16, amount uint64, reference string, terms EarmarkTerms) Op {
	return terms.Of(PayUnlessSimilar(payee, asset, amount, reference, 0))
}

// Of turns a payment under a reference into an earmark. That may pay a reference's fee twice, so any highest fee is doubled.
func (t EarmarkTerms) Of(payment Op) Op {
	payment.Kind, payment.LastBlock, payment.MaxFee = frame.Earmark, t.LastBlock, earmarkPlaces*payment.MaxFee
	if t.Arbiter != nil {
		payment.Lots = max(*t.Arbiter, *t.Arbiter+1) // 0 is for none
	}
	return payment
}

// earmarkPlaces is the room that one takes among the references.
const earmarkPlaces = 2

// ReleaseEarmark pays the payee some or all of what remains. The payer or the arbiter may. It is made from
// the earmark as it was read, so however often it is sent, it acts once: see [ErrEarmarkChanged].
func ReleaseEarmark(seen *api.Earmark, amount uint64) Op {
	op := ReturnEarmark(seen)
	op.Kind, op.Amount = frame.ReleaseEarmark, amount
	return op
}

// ReturnEarmark gives what remains back to the payer. The payee or the arbiter may, and anybody once it has run out.
func ReturnEarmark(seen *api.Earmark) Op {
	return Op{Kind: frame.ReturnEarmark, Account: seen.Payer, Reference: frame.NewReference(seen.Reference), Lots: seen.Remaining}
}

// SplitEarmark is an arbiter's transaction that releases a part, and returns the rest.
func SplitEarmark(seen *api.Earmark, amount uint64) []Op {
	release, rest := ReleaseEarmark(seen, amount), ReturnEarmark(seen)
	if amount >= seen.Remaining {
		return []Op{release}
	}
	rest.Lots -= amount
	return []Op{release, rest}
}

// Earmark returns the one that a payer has made under a reference, while the rules remember that. It needs no history.
func (c *Client) Earmark(ctx context.Context, payer uint64, reference string) (*api.GetEarmarkResponse, error) {
	return read(ctx, c, verifier.GetEarmark, &api.GetEarmarkRequest{Payer: payer, Reference: ReferenceOf(reference), AtLeast: c.atLeast()})
}

// EarmarkFilter picks among an account's earmarks.
type EarmarkFilter struct {
	Role string // "payer", "payee" or "arbiter", or "" for any
	Open bool   // only those of which some remains
}

// earmarksPage is the most that a verifier lists at once.
const earmarksPage = 1000

// Earmarks returns the pages of those that an account is a party to, newest first. A page may be empty.
// Anybody can earmark any amount under any reference, so check the payer and what remains.
func (c *Client) Earmarks(ctx context.Context, account uint64, only EarmarkFilter) iter.Seq2[*api.ListEarmarksResponse, error] {
	return func(yield func(*api.ListEarmarksResponse, error) bool) {
		for from := uint64(0); ; {
			request := &api.ListEarmarksRequest{Account: account, Role: only.Role, Open: only.Open, Limit: earmarksPage, From: from, AtLeast: c.atLeast()}
			page, err := read(ctx, c, verifier.ListEarmarks, request)
			if from = page.GetNext(); !yield(page, err) || from == 0 {
				return
			}
		}
	}
}

// HeldEarmarks returns those that hold some of an account's money, if its balances hold any.
func (c *Client) HeldEarmarks(ctx context.Context, account *api.GetAccountResponse) (held []*api.Earmark, _ error) {
	if !slices.ContainsFunc(account.Balances, func(b *api.Balance) bool { return b.Held > 0 }) {
		return nil, nil
	}
	for page, err := range c.Earmarks(ctx, account.Account, EarmarkFilter{Role: "payer", Open: true}) {
		if err != nil {
			return nil, err
		}
		held = append(held, page.Earmarks...)
	}
	return held, nil
}
