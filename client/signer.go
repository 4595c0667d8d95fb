package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
)

const (
	// maxInFlight bounds one signer's transactions between Send and posted.
	maxInFlight = 1 << 17
	// MaxRecorded is the most transactions that [Signer.SendRecorded] takes at once.
	MaxRecorded = 4096
)

// Signer sends one key's transactions, in the order of the calls to Send. It is
// safe for concurrent use.
//
// Give each program a key of its own: see [AddKey]. Two that share one get in
// each other's way: of two transactions under one number, even with the very same
// operations, one runs and the other is told [ErrOvertaken].
type Signer struct {
	Account uint64
	Key     uint64 // the index in the key table

	client    *Client
	private   ed25519.PrivateKey
	signingID frame.ChainID
	salt      [8]byte
	life      context.Context
	stop      context.CancelCauseFunc
	room      *semaphore.Weighted // one unit for each transaction in flight
	queued    chan struct{}

	socket      atomic.Pointer[tradingSocket] // see [Signer.Live]
	standing    atomic.Pointer[standing]
	toldEdition uint32 // by a sequencer, which is enough for a cancel
	onlyCancels bool

	mu    sync.Mutex
	next  uint64    // the next sequence number
	fresh []*flight // signed, and not yet seen by the sending loop
	line  []*waiter

	fee      uint64 // for a reference
	foretold uint64 // the fee stays as it is for the numbers below this, whose ids [Signer.IDAt] has given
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
	if err := checkEntry(entry, key); err != nil {
		return nil, err
	}
	told, err := c.nextSequences(ctx, []uint64{entry.Index})
	if err != nil {
		return nil, err
	}
	s := &Signer{
		Account: entry.Account, Key: entry.Index, client: c, private: key, signingID: told.signingID, next: told.sequences[0], toldEdition: told.edition,
		room: semaphore.NewWeighted(maxInFlight), queued: make(chan struct{}, 1),
	}
	_, _ = rand.Read(s.salt[:]) // it never fails
	s.standing.Store(new(standing))
	s.life, s.stop = context.WithCancelCause(c.life)
	go (&sender{Signer: s, patience: leastPatience, maxBytes: requestBytes}).run()
	return s, nil
}

func checkEntry(entry *api.Key, key ed25519.PrivateKey) error {
	if public := AddressOf(key).String(); public != entry.GetPublicKey() {
		return fmt.Errorf("entry %d of the key table holds %s, not %s", entry.GetIndex(), entry.GetPublicKey(), public)
	}
	return nil
}

// maxKeysAsked is the most keys that a sequencer answers for at once.
const maxKeysAsked = 4096

// NextSequences returns the number that each key must use next, counting all that the sequencers have accepted.
func (c *Client) NextSequences(ctx context.Context, keys ...uint64) ([]uint64, error) {
	told, err := c.nextSequences(ctx, keys)
	return told.sequences, err
}

// numbered is some keys' next numbers, with the signing id and the rules under which they count.
type numbered struct {
	sequences []uint64
	signingID frame.ChainID
	edition   uint32
}

func (c *Client) nextSequences(ctx context.Context, keys []uint64) (all numbered, _ error) {
	for some := range slices.Chunk(keys, maxKeysAsked) {
		told, err := ask(ctx, &c.sequencers, func(ctx context.Context, node sequencer) (*numbered, bool, error) {
			response, err := node.NextSequence(ctx, &api.NextSequenceRequest{Keys: some})
			switch {
			case IsNotFound(err): // a verifier has seen the key, so this node is just behind
				return nil, false, errors.New(err.Error())
			case err != nil:
				return nil, false, err
			case len(response.Sequences) != len(some):
				return nil, false, fmt.Errorf("%d answers for %d keys", len(response.Sequences), len(some))
			}
			id, err := c.sequencersPin.Take(response.SigningId)
			return &numbered{response.Sequences, id, response.RulesEdition}, false, err
		})
		if err != nil {
			return numbered{}, err
		}
		all = numbered{append(all.sequences, told.sequences...), told.signingID, told.edition}
	}
	return all, nil
}

// Next returns the sequence number that the next transaction will have.
func (s *Signer) Next() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.next
}

// IDAt returns the id that operations with no last block would have from this signer, under a sequence number.
// A program can save the ids of many transactions at once, and then send them one at a time.
func (s *Signer) IDAt(sequence uint64, ops ...Op) string {
	s.learnFee(s.life, ops)
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(ops, isUncapped) {
		ops = s.capped(ops)
		s.foretold = max(s.foretold, sequence+1)
	}
	return frame.ID(s.signingID, frame.DomainSequenced, s.salted(sequence, 0, ops)).String()
}

// Send signs 1 to [MaxOps] operations as one transaction and queues it. It blocks
// while 131,072 are in flight, and now and then to learn the ledger's height from a verifier, for an
// order's expiry: see [Client.OrderBlocks]. If it returns an error, the transaction was not sent.
//
// A cancel waits for no verifier. If an order that it covers has waited [ReadPatience] for one, that order fails
// and the cancel goes. The cancels that start such a waiting transaction go ahead by themselves.
// A revocation goes ahead too, and any new key or grant that it passes fails.
//
// If ctx ends while every attempt has been refused, as under overload, the signer offers
// an empty transaction under the same number. Its fate is [ErrUnknown] until one of the two
// is posted. Otherwise the signer resends the same bytes until it knows, or until it is closed.
// It offers the same for what an overload holds up ahead of a transaction of cancels, so that those get through.
func (s *Signer) Send(ctx context.Context, ops ...Op) (*Sent, error) {
	return s.sendOne(ctx, byDefault, ops)
}

// SendBy is Send for a transaction that takes no effect after the ledger block numbered lastBlock.
func (s *Signer) SendBy(ctx context.Context, lastBlock uint64, ops ...Op) (*Sent, error) {
	if lastBlock == 0 {
		return nil, errors.New("the last block must be 1 or more, or Forever")
	}
	return s.sendOne(ctx, lastBlock, ops)
}

func (s *Signer) sendOne(ctx context.Context, lastBlock uint64, ops []Op) (*Sent, error) {
	sent, err := s.send(ctx, [][]Op{ops}, lastBlock, nil)
	if err != nil {
		return nil, err
	}
	return sent[0], nil
}

// SendRecorded is Send for up to [MaxRecorded] transactions. It calls record, if not nil,
// once they are signed and before any leaves the process, and sends none if that fails.
// A program that saves their ids and numbers there can learn their fate after a crash.
// Record must not call the signer.
func (s *Signer) SendRecorded(ctx context.Context, txs [][]Op, record func([]*Sent) error) ([]*Sent, error) {
	return s.send(ctx, txs, byDefault, record)
}

func (s *Signer) send(ctx context.Context, txs [][]Op, asked uint64, record func([]*Sent) error) ([]*Sent, error) {
	if len(txs) > MaxRecorded {
		return nil, fmt.Errorf("%d transactions at once, and the limit is %d", len(txs), MaxRecorded)
	}
	for _, ops := range txs {
		if err := s.client.checkOps(ops); err != nil {
			return nil, err
		} else if s.onlyCancels && !reduces(ops) {
			return nil, errOnlyCancels
		}
		s.learnFee(ctx, ops)
	}
	at := s.standing.Load()
	urgent := !slices.ContainsFunc(txs, func(ops []Op) bool { return !isUrgent(ops) })
	if urgent {
		at = &standing{edition: max(at.edition, s.toldEdition)}
	}
	if s.client.suffices(at, txs, asked) && (urgent || s.before(nil) == nil) {
		s.overtake(txs, nil)
		return s.queue(ctx, ctx, txs, asked, at, record)
	}
	w := s.join(ctx, txs)
	defer s.leave(w)
	at, err := s.awaitNews(w, asked)
	if err != nil {
		return nil, err
	}
	return s.queue(ctx, w.ended, txs, asked, at, record)
}

// queue signs transactions and hands them to the sending loop, unless their turn has ended. They are wanted while ctx lasts.
func (s *Signer) queue(ctx, turn context.Context, txs [][]Op, asked uint64, at *standing, record func([]*Sent) error) (sent []*Sent, err error) {
	if err := s.room.Acquire(turn, int64(len(txs))); err != nil {
		return nil, notTaken(context.Cause(turn))
	}
	defer func() {
		if err != nil {
			s.room.Release(int64(len(txs)))
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() != nil {
		return nil, notTaken(context.Cause(s.life))
	} else if errors.Is(context.Cause(turn), errCancelledFirst) {
		return nil, notTaken(errCancelledFirst)
	}
	fresh := s.fresh
	for i, ops := range txs {
		sequence := s.next + uint64(i)
		lastBlock, err := s.client.lastBlock(at, ops, asked)
		if err != nil {
			return nil, err
		}
		f := &flight{bytes: s.sign(sequence, lastBlock, s.capped(ops)), rank: rankOf(ops)}
		f.sent = s.client.newSent(s.signingID, frame.DomainSequenced, f.bytes, s.Key, sequence)
		f.sent.wanted = ctx
		fresh, sent = append(fresh, f), append(sent, f.sent)
	}
	if record != nil {
		if err := record(sent); err != nil {
			return nil, err
		}
	}
	s.fresh, s.next = fresh, s.next+uint64(len(txs))
	select {
	case s.queued <- struct{}{}:
	default:
	}
	return sent, nil
}

// Do sends a transaction and waits for its outcome. If an operation was not "ok",
// it returns the transaction together with an [*OutcomeError]. If another user of
// the key takes the transaction's number, Do signs it again under a new one.
func (s *Signer) Do(ctx context.Context, ops ...Op) (*api.Transaction, error) {
	for {
		sent, err := s.Send(ctx, ops...)
		if err != nil {
			return nil, err
		}
		if tx, err := sent.Outcome(ctx); err == nil {
			return tx, Failure(tx)
		} else if !errors.Is(err, ErrOvertaken) {
			return nil, err
		}
	}
}

// Close stops the signer. What was accepted is still posted.
func (s *Signer) Close() { s.stop(ErrClosed) }

func (s *Signer) sign(sequence, lastBlock uint64, ops []Op) []byte {
	body := s.salted(sequence, lastBlock, ops)
	return append(body, signAfresh(s.private, frame.AppendMessage(nil, s.signingID, frame.DomainSequenced, body))...)
}

func bodyOf(tx []byte) []byte { return tx[:len(tx)-frame.SignatureSize] }
