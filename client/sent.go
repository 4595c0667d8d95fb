package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

var (
	// ErrNotTaken is final: the transaction never left this process, or the chain shows that
	// it can never take effect. A node's refusal is no such proof, since the node keeps the bytes.
	ErrNotTaken = errors.New("the transaction was not taken")
	// ErrOvertaken is an [ErrNotTaken]: another transaction was posted under its
	// sequence number. It can never run, so its operations are safe to send again.
	ErrOvertaken = fmt.Errorf("%w: another program is using the key", ErrNotTaken)
	// ErrUnknown means that the transaction left, and may have run or may still.
	// Do not send its operations again until another has been posted under its sequence number, by the same route.
	ErrUnknown = errors.New("the transaction's fate is unknown")
)

// Sent is a signed transaction on its way. It is safe for concurrent use.
type Sent struct {
	ID       string // in hex
	Key      uint64 // the signer's index in the key table
	Sequence uint64

	client *Client
	forced bool
	tag    [api.SignatureTagBytes]byte // the start of its signature

	// The signer sets these before it closes a channel.
	accepted, settled chan struct{}
	err               error
	foresight         Foresight
	contested         bool // only a verifier can tell whether its number went to it
	withdrawn         bool // it left, and the signer then offered an empty transaction under its number

	// Whether it leaves at all is settled once, by the signer or by a caller
	// whose wait has ended, whichever sees first that its time is up.
	mu      sync.Mutex
	wanted  context.Context
	left    bool  // a node may have its bytes, whatever that node said
	refusal error // why the last attempt failed, if none was in doubt
	heldUp  error // why it will never leave
}

// depart marks the transaction as on its way to a node, unless it is too late for a first attempt.
func (s *Sent) depart() (heldUp error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A caller that cancels as soon as Send returns still gets one attempt.
	if errors.Is(s.wanted.Err(), context.DeadlineExceeded) {
		s.holdIfLate()
	}
	s.left = s.heldUp == nil
	return s.heldUp
}

// holdBack keeps the transaction from ever leaving, unless it has.
func (s *Sent) holdBack(why error) (held bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.left && s.heldUp == nil {
		s.heldUp = notTaken(why)
	}
	return !s.left
}

func (s *Sent) refused(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusal = why
}

func (s *Sent) lastRefusal() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.refusal
}

func (s *Sent) holdIfLate() {
	if !s.left && s.heldUp == nil && s.wanted.Err() != nil {
		s.heldUp = notTaken(context.Cause(s.wanted))
	}
}

// interrupted says what is known of the transaction when a wait for it has ended.
func (s *Sent) interrupted(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdIfLate()
	if s.heldUp != nil {
		return s.heldUp
	}
	return s.unknown(errors.Join(context.Cause(ctx), s.refusal))
}

// abandoned says what is known of the transaction once its signer has stopped.
func (s *Sent) abandoned(cause error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.left {
		return s.unknown(cause)
	}
	return notTaken(cause)
}

func (c *Client) newSent(id frame.ChainID, domain frame.Domain, tx []byte, key, sequence uint64) *Sent {
	body := bodyOf(tx)
	return &Sent{
		ID: frame.ID(id, domain, body).String(), Key: key, Sequence: sequence,
		client: c, forced: domain == frame.DomainForced, tag: [api.SignatureTagBytes]byte(tx[len(body):]),
		accepted: make(chan struct{}), settled: make(chan struct{}),
	}
}

// Accepted waits until the transaction is on disk at a majority of sequencers.
// An error matches [ErrNotTaken] or [ErrUnknown].
func (s *Sent) Accepted(ctx context.Context) error {
	select {
	case <-s.accepted:
	case <-s.settled:
	case <-ctx.Done():
	}
	if closed(s.accepted) {
		return s.undone()
	}
	return s.Posted(ctx)
}

func closed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// Posted waits until the sequencers report the transaction in a ledger block.
// Reads through the client then include it. An error is as for [Sent.Accepted].
func (s *Sent) Posted(ctx context.Context) error {
	if err := s.settle(ctx); err != nil || !s.contested {
		return err
	}
	_, err := s.Outcome(ctx)
	return err
}

func (s *Sent) settle(ctx context.Context) error {
	select {
	case <-s.settled:
	case <-ctx.Done():
	}
	if !closed(s.settled) {
		return s.interrupted(ctx)
	}
	if refused, ok := errors.AsType[*RefusalError](s.err); ok && refused.Refusal.GetCode() == api.Refusal_REVOKED_KEY && s.revokedFirst(ctx) {
		return notTaken(refused)
	}
	return cmp.Or(s.err, s.undone())
}

// undone returns an error if the client has met a restore, after which what it was told may no longer hold.
// A sequencer's or a relay's word for one is enough, unless the transaction went past them.
func (s *Sent) undone() error {
	restored := s.client.readPin.Restored()
	if restored == nil && !s.forced {
		restored = s.client.sequencersPin.Restored()
	}
	if restored != nil {
		return s.unknown(restored)
	}
	return nil
}

// revokedFirst reports whether a verifier shows the key revoked with this number unused, so that it can have no effect.
func (s *Sent) revokedFirst(ctx context.Context) bool {
	read, err := s.client.Key(ctx, s.Key)
	return err == nil && read.GetKey().GetRevoked() && read.Key.NextSequence <= s.Sequence
}

// Outcome waits until the transaction is posted, and returns a verifier's record
// of it. Each of its operations has an outcome, such as "ok" or "insufficient_funds".
func (s *Sent) Outcome(ctx context.Context) (*api.Transaction, error) {
	if err := s.settle(ctx); err != nil {
		return nil, err
	}
	place := &api.KeySequence{Key: s.Key, Sequence: s.Sequence, Forced: s.forced}
	tx, err := s.client.awaitTransaction(ctx, &api.GetTransactionRequest{By: &api.GetTransactionRequest_KeySequence{KeySequence: place}})
	switch {
	case err != nil:
		return nil, s.unknown(err)
	case tx.GetId() != s.ID && s.withdrawn:
		return nil, notTaken(errors.Join(context.Cause(s.wanted), s.lastRefusal()))
	case tx.GetId() != s.ID:
		return nil, fmt.Errorf("%w, and sequence number %d went to transaction %s", ErrOvertaken, s.Sequence, tx.GetId())
	case tx.SignatureTag == "":
		return nil, fmt.Errorf("%w (id %s): it ran once, and the verifier did not record whose signature it bore", ErrUnknown, s.ID)
	case tx.SignatureTag != hex.EncodeToString(s.tag[:]):
		return nil, fmt.Errorf("%w, and signed the same operations under sequence number %d", ErrOvertaken, s.Sequence)
	}
	s.client.referenceFee.doubtAfter(tx)
	return tx, nil
}

// awaitTransaction asks for a transaction until it is posted.
func (c *Client) awaitTransaction(ctx context.Context, which *api.GetTransactionRequest) (*api.Transaction, error) {
	for {
		request := proto.CloneOf(which) // a slow node may still be reading the last
		request.AtLeast, request.SigningId = c.atLeastSeen(), c.SinceRead().signingID
		found, err := read(ctx, c, verifier.GetTransaction, request)
		if !IsNotFound(err) {
			return found.GetTransaction(), err
		}
		if !clock.Sleep(ctx, max(c.genesis.BlockTime()/8, 20*time.Millisecond)) {
			return nil, context.Cause(ctx)
		}
	}
}

func notTaken(cause error) error { return fmt.Errorf("%w: %w", ErrNotTaken, cause) }

func (s *Sent) unknown(cause error) error {
	route := "through the sequencers"
	if s.forced {
		route = "for a forced transaction"
	}
	return fmt.Errorf("%w (id %s), and it can be posted until key %d has used sequence number %d %s: %w", ErrUnknown, s.ID, s.Key, s.Sequence, route, cause)
}
