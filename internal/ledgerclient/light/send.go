package light

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
)

// patience is how long a silent node can delay a sender, once more have answered than may lie.
const patience = 300 * time.Millisecond

// RefusedBlocks is how long the ledger must refuse a transaction before that is
// believed. A node a block behind can refuse what the others would take.
const RefusedBlocks = 3

// promptly yields the answers of the nodes that do not lag far behind the others, however long the line to them is.
func promptly[T any](ctx context.Context, c *Client, ask func(context.Context, node) (T, error)) iter.Seq[T] {
	return func(yield func(T) bool) {
		var impatient <-chan time.Time
		answers, heard := askAll(ctx, c, ask), 0
		for range c.nodes {
			select {
			case a := <-answers:
				if a.err != nil {
					continue
				} else if !yield(a.value) {
					return
				}
				if heard++; heard > c.faulty() && impatient == nil {
					impatient = time.After(patience)
				}
			case <-impatient:
				return
			}
		}
	}
}

// Tip returns the highest signed block that the nodes show promptly, or 0.
func (c *Client) Tip(ctx context.Context) (height uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	commits := slices.Collect(promptly(ctx, c, func(ctx context.Context, n node) ([]byte, error) {
		status, err := n.signed.GetStatus(ctx, &api.LedgerGetStatusRequest{})
		if err != nil {
			return nil, err
		}
		return status.Commit, c.Eras.KeepUp(ctx, n.signed, status)
	}))
	for _, commit := range commits { // only now, when every node has had its say on the eras
		signed, _ := c.Eras.List().Commit(commit) // a false one shows no block
		height = max(height, signed)
	}
	if c.Eras.CheckRecent(height) != nil {
		return 0
	}
	return height
}

// Offer sends tx to every node. It returns a refusal if there was one and no node took tx.
// Neither result is proof: offer it again each block, until an [Outline] has it.
func (c *Client) Offer(ctx context.Context, tx []byte) (refusal *api.LedgerRefusal) {
	answers := promptly(ctx, c, func(ctx context.Context, n node) (*api.LedgerSubmitResponse, error) {
		return n.pinned.Submit(ctx, &api.LedgerSubmitRequest{Transactions: [][]byte{tx}})
	})
	for told := range answers {
		if len(told.Refusals) == 0 {
			return nil
		}
		refusal = told.Refusals[0]
	}
	return refusal
}

// Outline is the hashes of the transactions in a signed block.
type Outline struct {
	told *api.LedgerGetOutlineResponse
}

// Outline returns the outline that a node told, if it is that of the signed block at height.
func (e *Eras) Outline(ctx context.Context, from apiconnect.LedgerServiceClient, told *api.LedgerGetOutlineResponse, height uint64) (Outline, error) {
	header, err := e.Header(ctx, from, told.SignedHeader)
	if err != nil {
		return Outline{}, err
	}
	if header.Height != height || !header.Holds(told.Hashes) || len(told.InboxItems) != len(told.Hashes) {
		return Outline{}, fmt.Errorf("its outline is not that of block %d", height)
	}
	return Outline{told}, nil
}

// Find reports whether the block has tx. It also counts the items that joined the inbox
// before tx, or in the whole block if it is not there. No signature covers that count: see [Client.Outline].
func (o Outline) Find(tx []byte) (found bool, inboxItems uint64) {
	wanted := sha256.Sum256(tx)
	for i, hash := range o.told.Hashes {
		if bytes.Equal(hash, wanted[:]) {
			return true, inboxItems
		}
		inboxItems += uint64(o.told.InboxItems[i])
	}
	return false, inboxItems
}
