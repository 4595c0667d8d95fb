package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/frame"
)

// maxInFlight bounds one signer's transactions between Send and posted.
const maxInFlight = 1 << 17

// Signer sends one key's transactions, in the order of the calls to Send. It is
// safe for concurrent use. Use a key from one Signer at a time.
type Signer struct {
	Account uint64
	Key     uint64 // the index in the key table

	client  *Client
	private ed25519.PrivateKey
	life    context.Context
	stop    context.CancelCauseFunc
	room    chan struct{} // one token for each transaction in flight
	wake    chan struct{}

	mu    sync.Mutex
	next  uint64    // the next sequence number
	fresh []*flight // signed, and not yet seen by the sending loop
}

// Signer returns a signer for the account that key opened: see [Client.OwnKey].
func (c *Client) Signer(ctx context.Context, key ed25519.PrivateKey) (*Signer, error) {
	entry, err := c.OwnKey(ctx, AddressOf(key))
	if err != nil {
		return nil, err
	}
	return c.SignerFor(ctx, key, entry)
}

// SignerFor returns a signer for key's entry in the key table, as from [Client.KeyIn].
func (c *Client) SignerFor(ctx context.Context, key ed25519.PrivateKey, entry *api.Key) (*Signer, error) {
	if public := AddressOf(key).String(); public != entry.PublicKey {
		return nil, fmt.Errorf("entry %d of the key table holds %s, not %s", entry.Index, entry.PublicKey, public)
	}
	next, err := c.nextSequence(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	s := &Signer{
		Account: entry.Account, Key: entry.Index, client: c, private: key, next: next,
		room: make(chan struct{}, maxInFlight), wake: make(chan struct{}, 1),
	}
	s.life, s.stop = context.WithCancelCause(c.life)
	go (&sender{Signer: s}).run()
	return s, nil
}

func (c *Client) nextSequence(ctx context.Context, key uint64) (next uint64, err error) {
	err = c.sequencers.try(ctx, func(node sequencer) error {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		response, err := node.NextSequence(ctx, &api.NextSequenceRequest{Keys: []uint64{key}})
		if IsNotFound(err) { // a verifier has seen the key, so this node is just behind
			return errors.New(err.Error())
		} else if err != nil {
			return err
		}
		if len(response.Sequences) != 1 {
			return fmt.Errorf("%d answers for one key", len(response.Sequences))
		}
		next = response.Sequences[0]
		return nil
	})
	return next, err
}

// Send signs 1 to [MaxOps] operations as one transaction and queues it. It blocks
// only while 131,072 are in flight. If it returns an error, nothing was sent.
//
// If ctx ends while every attempt has been refused, as under overload, the
// signer gives the transaction up and reports [ErrNotTaken]. Otherwise it
// resends the same bytes until it knows, or until it is closed.
func (s *Signer) Send(ctx context.Context, ops ...Op) (*Sent, error) {
	if _, err := frame.ParseBody(frame.AppendBody(nil, s.Key, 0, ops)); err != nil {
		return nil, err
	}
	select {
	case s.room <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-s.life.Done():
		return nil, context.Cause(s.life)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return nil, context.Cause(s.life)
	}
	f := &flight{wanted: ctx, bytes: s.sign(s.next, ops)}
	f.sent = s.client.newSent(frame.ID(s.client.chain, frame.DomainSequenced, bodyOf(f.bytes)), s.Key, s.next)
	s.next++
	s.fresh = append(s.fresh, f)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return f.sent, nil
}

// Do sends a transaction and waits for its outcome. If an operation was not "ok",
// it returns the transaction together with an [*OutcomeError].
func (s *Signer) Do(ctx context.Context, ops ...Op) (*api.Transaction, error) {
	sent, err := s.Send(ctx, ops...)
	if err != nil {
		return nil, err
	}
	tx, err := sent.Outcome(ctx)
	if err != nil {
		return nil, err
	}
	return tx, Failure(tx)
}

// Close stops the signer. What was accepted is still posted.
func (s *Signer) Close() { s.stop(ErrClosed) }

func (s *Signer) sign(sequence uint64, ops []Op) []byte {
	return frame.Sign(s.private, s.client.chain, frame.DomainSequenced, s.Key, sequence, ops)
}

func bodyOf(tx []byte) []byte { return tx[:len(tx)-frame.SignatureSize] }
