package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// How many orders one transaction's work covers. A sweep looks at every key's.
	ordersPerCancelAll, ordersPerSweep = 1023, 510

	maxOpenOrders = 65_535
	// grantsEdition is the first of the rules with replacements, grants, sweeps and dated numbers.
	grantsEdition = 2
)

var errOnlyCancels = errors.New("a canceller sends only cancels and revocations")

// Cancelled is the result of [Signer.Cancel] and [Client.ForceCancel].
type Cancelled struct {
	Transaction *api.Transaction  // the last that was sent
	Events      []*api.OrderEvent // of them all, and of the ended orders that the sequencer removed between them
	// AsOf is the block in which none of the orders was left. After a forced cancel, no earlier one that expires could come either.
	AsOf uint64
	// Tripped comes with [ErrUnconfirmed], if [Client.ForceCancel] has tripped the account's dead man's switch.
	Tripped bool
}

// removedBetween returns the events of an account's revoked orders between two of its transactions. They only inform, so it returns what it could read.
func (c *Client) removedBetween(ctx context.Context, first, next *api.Transaction) (events []*api.OrderEvent) {
	for update, err := range c.SinceRead().WatchOrders(ctx, first.Number+1, first.Account) {
		for _, e := range update.GetEvents() {
			if e.Kind == "cancelled" && e.Reason == "revoked" && e.Transaction < next.Number {
				events = append(events, e)
			}
		}
		if err != nil || update.Next >= next.Number {
			break
		}
	}
	return events
}

func (d *Cancelled) add(ctx context.Context, c *Client, tx *api.Transaction) {
	if last := d.Transaction; last != nil && tx.Number > last.Number+1 && tx.Operations[0].Kind != "cancel_all" && Unfinished(Failure(last)) {
		d.Events = append(d.Events, c.removedBetween(ctx, last, tx)...)
	}
	d.Transaction, d.AsOf = tx, tx.Height
	for _, op := range tx.Operations {
		d.Events = append(d.Events, op.OrderEvents...)
	}
}

// reduces reports whether operations can only lower an account's risk. Those wait for no verifier.
func reduces(ops []Op) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool { return !isCancel(op) && !revokes(op) && op != trip })
}

// trip ends all of an account's orders at once, however many it has.
var trip = CancelAfter(1)

func revokes(op Op) bool {
	return op.Kind == frame.RevokeKey || op.Kind == frame.RevokePublicKey || op.Kind == frame.RevokeGrants || op.Kind == frame.Sweep
}

func isCancel(op Op) bool { return op.Kind == frame.Cancel || op.Kind == frame.CancelAll }

// steps returns the transaction that carries out a cancel or a revocation, and the one that goes on if that answers "more".
// Older rules do not know which key placed an order, so there a revocation takes all of the account's with it.
func steps(op Op, edition uint32) (first, more []Op, _ error) {
	switch {
	case isCancel(op), op.Kind == frame.Sweep, op.Kind == frame.RevokePublicKey && edition >= frame.EndStateEdition:
		return []Op{op}, []Op{op}, nil
	case op.Kind == frame.RevokePublicKey:
		return nil, nil, oldRules(frame.EndStateEdition, edition)
	case op.Kind != frame.RevokeKey:
		return nil, nil, fmt.Errorf("a %s is not a cancel, a cancel_all, a revocation of a key or a sweep", op.Kind)
	case edition < grantsEdition:
		return []Op{op, CancelAll(AllMarkets)}, []Op{CancelAll(AllMarkets)}, nil
	}
	return []Op{op}, []Op{Sweep(op.Key)}, nil
}

// Canceller returns a signer that needs no verifier, and sends only cancels and revocations. With a nil account, it is
// for the key's own: see [Client.OwnKey]. Its Account may be a sequencer's word, so never send money there.
func (c *Client) Canceller(ctx context.Context, key ed25519.PrivateKey, account *uint64) (*Signer, error) {
	entry, err := EntryToCancel(ctx, AddressOf(key), account, c.FindKeyToCancel)
	if err != nil {
		return nil, err
	} else if entry == nil {
		return nil, fmt.Errorf("%w has key %s, or the key was revoked; if it was added to one, name that", ErrNoAccount, AddressOf(key).Short())
	}
	s, err := c.SignerFor(ctx, key, entry)
	if err == nil {
		s.onlyCancels = true
	}
	return s, err
}

// EntryToCancel returns the entry that [Signs] picks, or nil. Find is [Client.FindKey] or [Client.FindKeyToCancel]. With a nil account,
// it fails if the key has signed nothing in its own and works in another. Its own can then have no orders, and may be a stranger's trap.
func EntryToCancel(ctx context.Context, public Address, account *uint64, find func(context.Context, Address, func(*api.Key) bool) (*api.Key, error)) (*api.Key, error) {
	var unused atomic.Pointer[api.Key]
	signs := Signs(account)
	found, err := find(ctx, public, func(key *api.Key) bool {
		own := signs(key)
		if own && account == nil && !hasSigned(key) {
			unused.Store(key)
			return false
		}
		return own || !key.Revoked && unused.Load() != nil
	})
	switch opener := unused.Load(); {
	case err != nil:
		return nil, err
	case found == nil:
		return opener, nil
	case opener != nil && found.Index != opener.Index:
		return nil, unusedOwner(public, opener, found)
	}
	return found, nil
}

// Signs picks the entries that work in an account or, if that is nil, in the key's own: see [Client.OwnKey].
// It must then be shown one public key's entries, from the oldest.
func Signs(account *uint64) func(*api.Key) bool {
	var oldest atomic.Pointer[api.Key] // a verifier's and a sequencer's may come at once
	return func(key *api.Key) bool {
		if account != nil {
			return !key.Revoked && key.Account == *account
		}
		oldest.CompareAndSwap(nil, key)
		return !key.Revoked && key.OpenedAccount && key.Index <= oldest.Load().Index
	}
}

// FindKeyToCancel is [Client.FindKey] for what only lowers risk. If no verifier finds the entry at once, it takes a sequencer's word.
func (c *Client) FindKeyToCancel(ctx context.Context, public Address, wanted func(*api.Key) bool) (*api.Key, error) {
	var key *api.Key
	err := c.Briefly(ctx, func(ctx context.Context) (err error) {
		key, err = c.FindKey(ctx, public, wanted)
		return err
	})
	if key != nil {
		return key, nil
	} else if err == nil { // the verifier may be a block or two behind
		brief, cancel := context.WithTimeout(ctx, ReadPatience)
		defer cancel()
		key, _ = c.findSigner(brief, public, 0, wanted) // the verifier's answer stands if no sequencer has another
		return key, nil
	}
	return c.findEither(ctx, public, 0, wanted)
}

// findEither takes the first answer of a verifier, or of a sequencer that has reached a block.
func (c *Client) findEither(ctx context.Context, public Address, height uint64, wanted func(*api.Key) bool) (*api.Key, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		key *api.Key
		err error
	}
	answers := make(chan answer, 2)
	tell := func(key *api.Key, err error) { answers <- answer{key, err} }
	go func() { tell(c.FindKey(ctx, public, wanted)) }()
	go func() { tell(c.findSigner(ctx, public, height, wanted)) }()
	first := <-answers
	if first.err == nil {
		return first.key, nil
	}
	second := <-answers
	if second.err == nil {
		return second.key, nil
	}
	return nil, errors.Join(first.err, second.err)
}

// findSigner is [Client.FindKey] by the word of a sequencer that has reached a block.
func (c *Client) findSigner(ctx context.Context, public Address, height uint64, wanted func(*api.Key) bool) (*api.Key, error) {
	height = max(height, c.reported.Load())
	for from := uint64(0); ; {
		page, err := ask(ctx, &c.sequencers, func(ctx context.Context, node sequencer) (*api.FindSignerResponse, bool, error) {
			page, err := node.FindSigner(ctx, &api.FindSignerRequest{PublicKey: public.String(), FromIndex: from})
			if err == nil && page.Height < height {
				err = fmt.Errorf("it answers from block %d, before block %d", page.Height, height)
			}
			return page, false, err
		})
		if err != nil {
			return nil, err
		}
		if at := slices.IndexFunc(page.Keys, wanted); at >= 0 {
			return page.Keys[at], nil
		} else if !page.More || len(page.Keys) == 0 {
			return nil, nil
		}
		from = page.Keys[len(page.Keys)-1].Index + 1
	}
}

// CancelEverything is [Signer.Cancel] for all of the account's orders in a market, or in [AllMarkets]. It returns the last transaction.
func (s *Signer) CancelEverything(ctx context.Context, market uint16) (*api.Transaction, error) {
	done, err := s.Cancel(ctx, CancelAll(market))
	return done.Transaction, err
}

// Cancel sends a [Cancel], a [CancelAll], a [RevokeKey], a [RevokePublicKey] or a [Sweep], and sees it through, however many orders there are.
// It needs verifiers only to confirm that: see [ErrUnconfirmed]. An outcome other than "ok" is an [*OutcomeError].
//
// Until a chain has edition 2 of the rules, a revocation cancels all of the account's orders.
func (s *Signer) Cancel(ctx context.Context, op Op) (done Cancelled, _ error) {
	ops, more, err := steps(op, max(s.toldEdition, s.standing.Load().edition))
	if err != nil {
		return done, err
	}
	for {
		sent, err := s.sendEnough(ctx, ops, more)
		if err == nil {
			err = s.confirm(ctx, sent, &done)
		}
		switch {
		case errors.Is(err, ErrOvertaken), errors.Is(err, ErrUnconfirmed) && sent[0].contested: // twice does no harm
		case Unfinished(err):
			if done.Transaction.Operations[0].Outcome != "out_of_work" {
				ops = more
			}
		case errors.Is(err, ErrNotTaken) && done.Transaction != nil:
			return done, ordersMayRemain(err)
		default:
			return done, err
		}
	}
}

// sendEnough sends a transaction at once. Unless it cancels one order, as many more follow as
// the account's orders need, or as any account's could if no verifier gives their number.
func (s *Signer) sendEnough(ctx context.Context, ops, more []Op) ([]*Sent, error) {
	first, err := s.Send(ctx, ops...)
	if err != nil || more[0].Kind == frame.Cancel {
		return []*Sent{first}, err
	}
	open, each := uint64(maxOpenOrders), uint64(ordersPerCancelAll)
	if revokes(more[0]) {
		each = ordersPerSweep
	}
	_ = s.client.Briefly(ctx, func(ctx context.Context) error {
		account, err := s.client.Account(ctx, s.Account)
		if err == nil {
			open = min(open, account.OpenOrders+account.EndedOrders)
		}
		return err
	})
	rest, err := s.SendRecorded(ctx, slices.Repeat([][]Op{more}, int(open/each)), nil)
	if err != nil { // but the first may have been taken
		return nil, ordersMayRemain(err)
	}
	return append([]*Sent{first}, rest...), nil
}

// confirm waits until transactions are posted, and then for their outcomes. It returns the failure of the first that did nothing, or else the last's.
func (s *Signer) confirm(ctx context.Context, sent []*Sent, done *Cancelled) error {
	for _, one := range sent {
		if err := one.settle(ctx); err != nil {
			return err
		}
	}
	return s.client.confirming(ctx, sent[0], func(ctx context.Context) (failed error) {
		for _, one := range sent {
			tx, err := one.Outcome(ctx)
			if err != nil {
				return err
			}
			done.add(ctx, s.client, tx)
			failed = Failure(tx)
			if outcome := tx.Operations[0].Outcome; outcome != "ok" && outcome != "more" {
				break
			}
		}
		return failed
	})
}

// Unfinished reports whether err says that a transaction ran out of work, so that sending the rest again will help.
// After a [RevokeKey] or a [Grant] that answers "more", send a [Sweep].
func Unfinished(err error) bool {
	failed, ok := errors.AsType[*OutcomeError](err)
	return ok && (failed.Outcome == "more" || failed.Outcome == "out_of_work")
}

// ordersMayRemain is for an error after something was sent, which must not match [ErrNotTaken].
func ordersMayRemain(err error) error {
	if refused, ok := errors.AsType[*RefusalError](err); ok {
		return fmt.Errorf("%w: some orders may remain: %w", ErrUnknown, refused)
	}
	return fmt.Errorf("%w: some orders may remain: %s", ErrUnknown, err.Error())
}
