package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/wake"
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

	// The signer sets err and twin before it closes a channel.
	accepted, settled chan struct{}
	err               error
	// Twin is set if the number was used, maybe by this very transaction. Given the
	// block in which one with this id ran, it says whether that was another program's.
	twin func(ctx context.Context, height uint64) (bool, error)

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
	if s.giveUpIfLate(); s.givenUp != nil {
		return s.givenUp
	}
	return s.unknown(context.Cause(ctx))
}

func (c *Client) newSent(id merkle.Hash, key, sequence uint64) *Sent {
	return &Sent{ID: id.String(), Key: key, Sequence: sequence, client: c, accepted: make(chan struct{}), settled: make(chan struct{})}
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
	if err := s.settle(ctx); err != nil || s.twin == nil {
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
	for {
		found, err := s.client.TransactionAt(ctx, &api.KeySequence{Key: s.Key, Sequence: s.Sequence, Forced: s.forced})
		switch {
		case err == nil && found.Transaction.Id == s.ID:
			return s.own(ctx, found.Transaction)
		case err == nil:
			return nil, fmt.Errorf("%w, and sequence number %d went to transaction %s", ErrOvertaken, s.Sequence, found.Transaction.Id)
		case !IsNotFound(err):
			return nil, s.unknown(err)
		case !wake.Sleep(ctx, max(s.client.genesis.BlockTime()/8, 20*time.Millisecond)):
			return nil, s.unknown(context.Cause(ctx))
		}
	}
}

// own returns tx, which has this transaction's id, unless another program signed it.
func (s *Sent) own(ctx context.Context, tx *api.Transaction) (*api.Transaction, error) {
	if s.twin == nil {
		return tx, nil
	}
	if twin, err := s.twin(ctx, tx.Height); err != nil {
		return nil, s.unknown(err)
	} else if twin {
		return nil, fmt.Errorf("%w, and signed the same operations under sequence number %d", ErrOvertaken, s.Sequence)
	}
	return tx, nil
}

func (*Sent) notTaken(cause error) error { return fmt.Errorf("%w: %w", ErrNotTaken, cause) }

func (s *Sent) unknown(cause error) error {
	return fmt.Errorf("%w (id %s): %w", ErrUnknown, s.ID, cause)
}

// OutcomeError names the first operation of a posted transaction that was not "ok".
type OutcomeError struct {
	Operation int
	Kind      string
	Outcome   string
}

func (e *OutcomeError) Error() string {
	return fmt.Sprintf("the %s was posted with the outcome %q", e.Kind, e.Outcome)
}

// Failure returns an [*OutcomeError] unless every operation of tx was "ok".
func Failure(tx *api.Transaction) error {
	for i, op := range tx.Operations {
		if op.Outcome != "ok" {
			return &OutcomeError{Operation: i, Kind: op.Kind, Outcome: op.Outcome}
		}
	}
	return nil
}
