package client

import (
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
	// ErrNotTaken means that no sequencer took the transaction, and that the client has given up on it.
	ErrNotTaken = errors.New("the transaction was not taken")
	// ErrOvertaken is an [ErrNotTaken]: another transaction was posted under its
	// sequence number. It can never run, so its operations are safe to send again.
	ErrOvertaken = fmt.Errorf("%w: another program is using the key", ErrNotTaken)
	// ErrUnknown means that the wait ended first. The transaction may still be
	// posted: look it up by its id before you send the same operations again.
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

	// The signer sets err and contested before it closes a channel.
	accepted, settled chan struct{}
	err               error
	contested         bool // only a verifier can tell whether its number went to it

	// Whether to give the transaction up is settled once, by the signer or by a
	// caller whose wait has ended, whichever sees first that its time is up.
	mu      sync.Mutex
	wanted  context.Context
	away    bool  // a node has it now, or may have taken it
	refusal error // why the last attempt was not taken
	givenUp error
}

// depart marks the transaction as on its way to a node, unless it is given up.
func (s *Sent) depart() (givenUp error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// A caller that cancels as soon as Send returns still gets one attempt.
	if s.refusal != nil || errors.Is(s.wanted.Err(), context.DeadlineExceeded) {
		s.giveUpIfLate()
	}
	s.away = s.givenUp == nil
	return s.givenUp
}

func (s *Sent) refused(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.away, s.refusal = false, why
}

func (s *Sent) giveUpIfLate() {
	if !s.forced && !s.away && s.givenUp == nil && s.wanted.Err() != nil {
		s.givenUp = s.notTaken(errors.Join(context.Cause(s.wanted), s.refusal))
	}
}

// interrupted says what is known of the transaction when a wait for it has ended.
func (s *Sent) interrupted(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giveUpIfLate()
	if s.givenUp != nil {
		return s.givenUp
	}
	return s.unknown(context.Cause(ctx))
}

func (c *Client) newSent(domain frame.Domain, tx []byte, key, sequence uint64) *Sent {
	body := bodyOf(tx)
	return &Sent{
		ID: frame.ID(c.chain, domain, body).String(), Key: key, Sequence: sequence,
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
		return nil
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
	if closed(s.settled) {
		return s.err
	}
	return s.interrupted(ctx)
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
	case tx.GetId() != s.ID:
		return nil, fmt.Errorf("%w, and sequence number %d went to transaction %s", ErrOvertaken, s.Sequence, tx.GetId())
	case tx.SignatureTag == "" && s.contested:
		return nil, s.unknown(errors.New("it ran once, and the verifier did not record whose signature it bore"))
	case tx.SignatureTag != "" && tx.SignatureTag != hex.EncodeToString(s.tag[:]):
		return nil, fmt.Errorf("%w, and signed the same operations under sequence number %d", ErrOvertaken, s.Sequence)
	}
	return tx, nil
}

// awaitTransaction asks for a transaction until it is posted.
func (c *Client) awaitTransaction(ctx context.Context, which *api.GetTransactionRequest) (*api.Transaction, error) {
	for {
		request := proto.CloneOf(which) // a slow node may still be reading the last
		request.AtLeast = c.atLeast()
		found, err := read(ctx, c, verifier.GetTransaction, request)
		if !IsNotFound(err) {
			return found.GetTransaction(), err
		}
		if !clock.Sleep(ctx, max(c.genesis.BlockTime()/8, 20*time.Millisecond)) {
			return nil, context.Cause(ctx)
		}
	}
}

func (*Sent) notTaken(cause error) error { return fmt.Errorf("%w: %w", ErrNotTaken, cause) }

func (s *Sent) unknown(cause error) error {
	return fmt.Errorf("%w (id %s): %w", ErrUnknown, s.ID, cause)
}
