package client

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

// PlanLife is how long a [Plan] can be approved and sent.
const PlanLife = 7 * 24 * time.Hour

var (
	// ErrStalePlan means that no more of a plan can ever run. Some of it may have.
	ErrStalePlan = errors.New("the plan can no longer run")
	// ErrNotApproved means that no other key's approval covers the operations. It is also the outcome "not_approved".
	ErrNotApproved = errors.New("it needs the approval of a second key")
	// ErrNotYours means that a plan is for another chain, or that the key has no such part in it.
	ErrNotYours = errors.New("the plan is not for this key")
)

// Propose returns a plan of any number of operations, and sends nothing. Entry is the key's, as from [Client.KeyIn].
// Approver is nil for any other key with full rights. Once a plan has begun to run, the same key's earlier ones cannot.
func (c *Client) Propose(ctx context.Context, key ed25519.PrivateKey, entry *api.Key, approver *uint64, ops ...Op) (*Plan, error) {
	if err := checkEntry(entry, key); err != nil {
		return nil, err
	} else if !hasFullRights(entry) {
		return nil, fmt.Errorf("%w: only one with full rights can propose", ErrNotYours)
	}
	at, err := c.standing(ctx)
	if err != nil {
		return nil, err
	} else if at.edition < frame.ControlsEdition {
		return nil, oldRules(frame.ControlsEdition, at.edition)
	}
	p := &Plan{Steps: divide(capAll(slices.Clone(ops), at.fee))}
	for _, step := range p.Steps {
		if err := c.checkOps(step); err != nil {
			return nil, err
		}
	}
	sender, err := c.Key(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	p.PlanTerms = PlanTerms{
		Chain: c.genesis.ID(), Account: entry.Account, Sender: entry.Index, PublicKey: AddressOf(key), Approver: approver,
		LastBlock: min(at.height+uint64(PlanLife/c.genesis.BlockTime()), lastApprovalBlock), FirstStep: firstStep(sender.LastStep),
	}
	if p.SigningID, err = c.SigningID(ctx); err != nil {
		return nil, err
	} else if err := p.link(); err != nil {
		return nil, fmt.Errorf("%w: %w", frame.ErrMalformed, err)
	}
	p.signature = ed25519.Sign(key, p.message())
	return p, nil
}

// firstStep gives plans numbers that do not overlap, and that rise as they are proposed unless a clock is wrong.
func firstStep(last uint64) uint64 {
	if now := uint64(time.Now().UnixNano()); now > last {
		return now
	}
	return last + 1 + rand.Uint64N(1<<40)
}

func hasFullRights(key *api.Key) bool { return !key.Revoked && !key.TradeOnly && !key.Paying }

// Progress is how far a plan has come.
type Progress struct {
	Done     int     // of its steps
	Approver *uint64 // a key that has approved the rest, if any
	Height   uint64
}

// Progress reads the chain's state, and needs no history. An error may match [ErrStalePlan] or [ErrNotYours].
func (c *Client) Progress(ctx context.Context, p *Plan) (Progress, error) {
	sender, err := c.senderOf(ctx, p)
	if err != nil {
		return Progress{}, err
	}
	at := Progress{Height: sender.Position.GetHeight()}
	switch done := sender.LastStep - min(sender.LastStep, p.FirstStep-1); {
	case done > uint64(len(p.Steps)):
		return at, fmt.Errorf("%w, and any of it may have: its key has since sent a later plan", ErrStalePlan)
	case int(done) == len(p.Steps):
		at.Done = len(p.Steps)
		return at, nil
	case sender.Key.Revoked:
		return at, fmt.Errorf("%w, and %d of its %d steps have: its key has been revoked", ErrStalePlan, done, len(p.Steps))
	case at.Height >= p.LastBlock:
		return at, fmt.Errorf("%w, and %d of its %d steps have: its last block was %d", ErrStalePlan, done, len(p.Steps), p.LastBlock)
	default:
		at.Done = int(done)
	}
	at.Approver, err = c.findApprover(ctx, p, at.Done)
	return at, err
}

func (c *Client) senderOf(ctx context.Context, p *Plan) (*api.GetKeyResponse, error) {
	if p.Chain != c.genesis.ID() {
		return nil, fmt.Errorf("%w: it is for chain %s, and this is chain %s", ErrNotYours, p.Chain, c.genesis.ID())
	}
	if id, err := c.SigningID(ctx); err != nil {
		return nil, err
	} else if id != p.SigningID {
		return nil, fmt.Errorf("%w, and any of it may have: the ledger has been restored since it was proposed", ErrStalePlan)
	}
	sender, err := c.Key(ctx, p.Sender)
	if key := sender.GetKey(); IsNotFound(err) || err == nil && (key.GetPublicKey() != p.PublicKey.String() || key.Account != p.Account || key.TradeOnly || key.Paying) {
		return nil, fmt.Errorf("%w: its signer, %s, is not key %d with full rights in account %s", ErrNotYours, p.PublicKey.Short(), p.Sender, FormatAccount(p.Account))
	}
	return sender, err
}

func (c *Client) findApprover(ctx context.Context, p *Plan, step int) (*uint64, error) {
	account, err := c.AccountWithAllKeys(ctx, p.Account)
	for _, key := range account.GetKeys() {
		if p.CheckApprover(key) != nil {
			continue
		}
		found, err := c.Key(ctx, key.Index)
		if err != nil {
			return nil, err
		} else if a := found.Approval; a.GetSender() == p.Sender && a.GetStepHash() == hex.EncodeToString(p.hashes[step][:]) {
			return &key.Index, nil
		}
	}
	return nil, err
}

// CheckApprover returns an [ErrNotYours] unless a key's approval would count.
func (p *Plan) CheckApprover(key *api.Key) error {
	switch {
	case key.Account != p.Account || !hasFullRights(key):
		return fmt.Errorf("%w: an approver needs full rights in account %s", ErrNotYours, FormatAccount(p.Account))
	case key.PublicKey == p.PublicKey.String():
		return fmt.Errorf("%w: the key that has proposed it cannot also approve it", ErrNotYours)
	case p.Approver != nil && *p.Approver != key.Index:
		return fmt.Errorf("%w: it names key %d as its approver, and this is key %d", ErrNotYours, *p.Approver, key.Index)
	}
	return nil
}

// Approval returns the operation with which another key approves the steps from [Progress.Done] on.
// It takes the place of that key's last approval. Read the Steps first.
func (p *Plan) Approval(done int) Op {
	return Op{Kind: frame.Approve, Key: p.Sender, LastBlock: p.LastBlock, PublicKey: p.hashes[done]}
}

// CheckSender returns an [ErrNotYours] unless a key has proposed the plan. Whoever passed it back could have made another.
func (p *Plan) CheckSender(public Address) error {
	if public != p.PublicKey {
		return fmt.Errorf("%w: only key %s, which has proposed it, can send it", ErrNotYours, p.PublicKey.Short())
	}
	return nil
}

// Submit sends those steps of an approved plan that have not run, and returns their records, in which to look for each [Failure].
// After any error it is safe to call again.
func (s *Signer) Submit(ctx context.Context, p *Plan) ([]*api.Transaction, error) {
	if err := p.CheckSender(AddressOf(s.private)); err != nil {
		return nil, err
	} else if s.Key != p.Sender {
		return nil, fmt.Errorf("%w: it is for the entry numbered %d", ErrNotYours, p.Sender)
	}
	return s.client.sendSteps(ctx, p, func(step []Op) (*Sent, error) { return s.Send(ctx, step...) })
}

// ForcePlan is [Signer.Submit] through the ledger's inbox. Payer's ledger address pays a fee for each step.
func (c *Client) ForcePlan(ctx context.Context, payer, key ed25519.PrivateKey, p *Plan) ([]*api.Transaction, error) {
	if err := p.CheckSender(AddressOf(key)); err != nil {
		return nil, err
	}
	entry := &api.Key{Index: p.Sender, Account: p.Account, PublicKey: p.PublicKey.String()}
	return c.sendSteps(ctx, p, func(step []Op) (*Sent, error) { return c.Force(ctx, payer, key, entry, step...) })
}

func (c *Client) sendSteps(ctx context.Context, p *Plan, send func([]Op) (*Sent, error)) ([]*api.Transaction, error) {
	at, err := c.Progress(ctx, p)
	if err != nil || at.Done == len(p.Steps) {
		return nil, err
	} else if at.Approver == nil {
		return nil, ErrNotApproved
	}
	var sent []*Sent
	for n := at.Done; n < len(p.Steps) && err == nil; n++ {
		var one *Sent
		if one, err = send(p.Step(n, *at.Approver)); err == nil {
			sent = append(sent, one)
		}
	}
	const lookups = 16
	var reads errgroup.Group
	reads.SetLimit(lookups)
	records := make([]*api.Transaction, len(sent))
	for i, one := range sent {
		reads.Go(func() (err error) {
			records[i], err = one.Outcome(ctx)
			return err
		})
	}
	switch err = cmp.Or(err, reads.Wait()); {
	case err == nil:
		return records, nil
	case len(sent) > 0 && len(p.Steps)-at.Done > 1 && !errors.Is(err, ErrUnknown): // it must not match ErrNotTaken
		return nil, fmt.Errorf("%w: some steps may have run: %s", ErrUnknown, err.Error())
	}
	return nil, err
}
