package client

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Waiting is a forced transaction that the ledger has, and will post.
type Waiting struct {
	Sent *Sent
	Ops  []Op
}

// Force sends a transaction through the ledger's inbox, which needs no sequencer.
// The ledger posts it within 30 blocks. Payer's ledger address pays the fee.
// It runs after any that [Client.Forcing] lists. To cancel orders or revoke a key, use [Client.ForceCancel].
func (c *Client) Force(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, ops ...Op) (*Sent, error) {
	return c.force(ctx, payer, key, entry, nil, ops)
}

// Inbox is one look at a key's forced transactions.
type Inbox struct {
	Waiting []Waiting // as from [Client.Forcing]
	entry   *api.Key
}

func (i *Inbox) next() uint64 { return i.entry.NextForcedSequence + uint64(len(i.Waiting)) }

// Inbox looks at what a key has forced.
func (c *Client) Inbox(ctx context.Context, entry *api.Key) (*Inbox, error) {
	current, waiting, err := c.forcing(ctx, entry.Index, c.verifiedKey)
	return &Inbox{waiting, current}, err
}

// ForceNext is [Client.Force] for a caller that has decided by a look at the inbox.
// If the key has forced anything since, the outcome is [ErrOvertaken].
func (c *Client) ForceNext(ctx context.Context, payer, key ed25519.PrivateKey, seen *Inbox, ops ...Op) (*Sent, error) {
	return c.force(ctx, payer, key, seen.entry, seen, ops)
}

var errNumberTaken = errors.New("the inbox has had a transaction under that number")

func (c *Client) force(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, seen *Inbox, ops []Op) (*Sent, error) {
	if err := c.checkOps(ops); err != nil {
		return nil, err
	}
	done, err := c.forcedTurns.take(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	defer done()
	var number func() uint64
	if seen == nil {
		number, err = c.forcedNumber(ctx, key, entry, reduces(ops))
	} else {
		number, err = seen.next, checkEntry(entry, key)
	}
	if err != nil {
		return nil, err
	}
	ops, lastBlock, err := c.forcedTerms(ctx, ops)
	if err != nil {
		return nil, err
	}
	signingID, err := c.SigningID(ctx)
	if err != nil {
		return nil, notTaken(err)
	}
	var tx []byte
	var sent *Sent
	sign := func() {
		if sequence := number(); sent == nil || sent.Sequence != sequence {
			tx = signTx(key, signingID, frame.DomainForced, entry.Index, sequence, lastBlock, ops)
			sent = c.newForced(signingID, tx, entry.Index, sequence)
		}
	}
	sign()
	carried := false
	worthAFee := func(ctx context.Context) error {
		if seen == nil || !carried {
			return nil
		}
		now, err := c.Inbox(ctx, entry)
		if err == nil && now.next() > sent.Sequence {
			return errNumberTaken
		}
		return err
	}
	carrier, err := c.include(ctx, payer, ledgerCall{kind: wallet.KindInbox, forces: true, check: worthAFee, body: func(sequence uint64) ledgerBody {
		sign()
		carried = true
		return &wallet.Inbox{Sequence: sequence, Tip: c.Tip, Forced: [][]byte{tx}}
	}})
	if errors.Is(err, errNumberTaken) { // its outcome tells by which
		return sent, nil
	}
	if carrier != nil && errors.Is(err, ErrNotTaken) { // that is its carrier's fate, and whoever saw it can carry it again
		err = fmt.Errorf("%w: the ledger's nodes have seen it, and it could not be offered again: %s", ErrUnknown, strings.TrimPrefix(err.Error(), ErrNotTaken.Error()+": "))
	}
	if err != nil {
		return nil, fmt.Errorf("forcing %s: %w", sent.ID, err)
	}
	return sent, nil
}

// forcedNumber returns what gives a forced transaction its sequence number. An urgent one that no verifier numbers at once
// is dated, which takes only the ledger. A date is read anew for each carrier, so one payer's rise. Older rules need a sequencer's word.
func (c *Client) forcedNumber(ctx context.Context, key ed25519.PrivateKey, entry *api.Key, urgent bool) (number func() uint64, _ error) {
	var current *api.Key
	var waiting []Waiting
	byVerifier := func(ctx context.Context) (err error) {
		current, waiting, err = c.forcing(ctx, entry.Index, c.verifiedKey)
		return err
	}
	var err error
	if !urgent {
		err = byVerifier(ctx)
	} else if c.Briefly(ctx, byVerifier) != nil {
		var edition uint32
		edition, err = c.ledgerEdition(ctx)
		if err == nil && edition >= grantsEdition {
			return func() uint64 { return frame.Dated + max(c.height.Load(), c.ledgerRead.Load()) + 1 }, nil
		} else if err == nil {
			current, waiting, err = c.forcing(ctx, entry.Index, func(ctx context.Context, index uint64) (*api.Key, error) {
				return c.findEither(ctx, AddressOf(key), c.height.Load(), func(k *api.Key) bool { return k.Index == index })
			})
		}
	}
	if err != nil {
		return nil, notTaken(err)
	}
	return func() uint64 { return current.NextForcedSequence + uint64(len(waiting)) }, checkEntry(current, key)
}

// ledgerEdition returns the edition of the rules in force, as the ledger's nodes agree on it.
func (c *Client) ledgerEdition(ctx context.Context) (uint32, error) {
	now, err := readLedger(ctx, c, c.ledger.Cursors)
	var image [sha256.Size]byte
	copy(image[:], now.GetImage())
	return retired.Edition(image), err
}

func (c *Client) verifiedKey(ctx context.Context, index uint64) (*api.Key, error) {
	current, err := read(ctx, c, verifier.GetKey, &api.GetKeyRequest{Index: index, AtLeast: c.atLeastSeen()})
	return current.GetKey(), err
}

// Forcing returns a key's forced transactions that wait in the inbox, whichever
// program sent them, in the order in which they will run.
func (c *Client) Forcing(ctx context.Context, entry *api.Key) ([]Waiting, error) {
	_, waiting, err := c.forcing(ctx, entry.Index, c.verifiedKey)
	return waiting, err
}

// forcing reads the inbox before the key, so that nothing slips between the two.
func (c *Client) forcing(ctx context.Context, index uint64, readKey func(context.Context, uint64) (*api.Key, error)) (entry *api.Key, waiting []Waiting, _ error) {
	c.saw(c.ledger.Tip(ctx))
	inbox, err := readLedger(ctx, c, func(ctx context.Context) (*api.LedgerListForcedResponse, error) { return c.ledger.Forced(ctx, index) })
	if err != nil {
		return nil, nil, err
	}
	c.saw(inbox.Height)
	signingID, err := c.SigningID(ctx)
	if err != nil {
		return nil, nil, err
	}
	entry, err = readKey(ctx, index)
	if err != nil {
		return nil, nil, err
	}
	public, err := AddressFromAPI(entry.GetPublicKey())
	if err != nil {
		return nil, nil, err
	}
	for _, raw := range inbox.Transactions {
		tx, err := frame.ParseTx(raw)
		if err != nil || tx.Sequence != entry.NextForcedSequence+uint64(len(waiting)) {
			continue
		}
		if body := bodyOf(raw); sig.Verify(public[:], frame.AppendMessage(nil, signingID, frame.DomainForced, body), raw[len(body):]) {
			waiting = append(waiting, Waiting{Sent: c.newForced(signingID, raw, index, tx.Sequence), Ops: tx.AppendOps(nil)})
		}
	}
	return entry, waiting, nil
}

func (c *Client) newForced(signingID frame.ChainID, tx []byte, key, sequence uint64) *Sent {
	sent := c.newSent(signingID, frame.DomainForced, tx, key, sequence)
	sent.left, sent.contested = true, true
	close(sent.settled)
	return sent
}
