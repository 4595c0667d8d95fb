package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
	"github.com/tidewell/quayside/internal/core/sig"
)

// Waiting is a forced transaction that the ledger has, and will post.
type Waiting struct {
	Sent *Sent
	Ops  []Op
}

// Force sends a transaction through the ledger's inbox, which needs no sequencer.
// The ledger posts it within 30 blocks. Payer's ledger address pays the fee.
// It runs after any that [Client.Forcing] lists. To cancel orders, use [Client.ForceCancel].
func (c *Client) Force(ctx context.Context, payer, key ed25519.PrivateKey, entry *api.Key, ops ...Op) (*Sent, error) {
	if err := c.checkOps(ops); err != nil {
		return nil, err
	}
	done, err := c.forcedTurns.take(ctx, entry.Index)
	if err != nil {
		return nil, err
	}
	defer done()
	current, waiting, err := c.forcing(ctx, entry.Index)
	if err != nil {
		return nil, notTaken(err)
	}
	if err := checkEntry(current, key); err != nil {
		return nil, err
	}
	sequence := current.NextForcedSequence + uint64(len(waiting))
	lastBlock, err := c.forcedLastBlock(ctx, ops)
	if err != nil {
		return nil, err
	}
	signingID, err := c.SigningID(ctx)
	if err != nil {
		return nil, notTaken(err)
	}
	tx := signTx(key, signingID, frame.DomainForced, entry.Index, sequence, lastBlock, ops)
	sent := c.newForced(signingID, tx, entry.Index, sequence)
	carrier, err := c.include(ctx, payer, ledgerCall{kind: wallet.KindInbox, forces: true, body: func(sequence uint64) ledgerBody {
		return &wallet.Inbox{Sequence: sequence, Tip: c.Tip, Forced: [][]byte{tx}}
	}})
	if carrier != nil && errors.Is(err, ErrNotTaken) { // that is its carrier's fate, and whoever saw it can carry it again
		err = fmt.Errorf("%w: the ledger's nodes have seen it, and it could not be offered again: %s", ErrUnknown, strings.TrimPrefix(err.Error(), ErrNotTaken.Error()+": "))
	}
	if err != nil {
		return nil, fmt.Errorf("forcing %s: %w", sent.ID, err)
	}
	return sent, nil
}

// Forcing returns a key's forced transactions that wait in the inbox, whichever
// program sent them, in the order in which they will run.
func (c *Client) Forcing(ctx context.Context, entry *api.Key) ([]Waiting, error) {
	_, waiting, err := c.forcing(ctx, entry.Index)
	return waiting, err
}

// forcing reads the inbox before the key, so that nothing slips between the two.
func (c *Client) forcing(ctx context.Context, index uint64) (entry *api.Key, waiting []Waiting, _ error) {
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
	current, err := read(ctx, c, verifier.GetKey, &api.GetKeyRequest{Index: index, AtLeast: c.atLeastSeen()})
	if err != nil {
		return nil, nil, err
	}
	entry = current.GetKey()
	public, err := ParseAddress(entry.GetPublicKey())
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
