package ledgerclient

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// claimPatience is the most that a false claim of a later block can add to a roll call.
const claimPatience = time.Second

// Fresh is a height that the ledger had not passed when it was asked for. A node
// that has reached it knows all that any earlier life of it can have known.
type Fresh struct {
	Height uint64
	// Proven is false if the client lists too few validators to outweigh those
	// that may lie. The height then rests on the word of all that it lists.
	Proven bool
}

// FreshHeight calls the roll of the nodes once, and fails with [ErrUnreachable]
// if too few can vouch for the tip. It waits for a silent node until ctx ends.
//
// A quorum signed the last block, and each of them had the block before. So if
// more validators answer than those outside a quorum plus those that may lie, an
// honest one shows that block or a later one. Validators are counted by key, since
// one may have several addresses. One that is behind, or does not vote yet, may
// have lost its disk and forgotten what it signed, and so does not count.
func (c *Client) FreshHeight(ctx context.Context) (Fresh, error) {
	asking := ctx
	if c.rollFailed.Load() {
		asking = ranked(ctx, rollCall)
	}
	statuses := c.Statuses(asking)
	tip := c.Tip().Height
	if err := c.Eras.CheckRecent(tip); err != nil {
		return Fresh{}, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	fresh, err := freshHeight(c.Validators(), statuses, tip)
	c.rollFailed.Store(err != nil)
	if err == nil && fresh.Height == tip && c.servesNext(ctx, statuses, tip) {
		fresh.Height++
	}
	return fresh, err
}

// servesNext reports whether the block after tip can be had. A node serves a block before it has run it, and its status proves that.
// A node of an earlier release only claims the block, and a claim may also be of one that no node has.
func (c *Client) servesNext(ctx context.Context, statuses []NodeStatus, tip uint64) bool {
	for _, node := range statuses {
		if served, err := c.Eras.List().Commit(node.Status.GetServedCommit()); err == nil && served > tip {
			return true
		}
	}
	if !slices.ContainsFunc(statuses, func(n NodeStatus) bool { return n.Status.GetTip() > tip }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, claimPatience)
	defer cancel()
	_, err := c.signedHash(ctx, tip)
	return err == nil
}

// InStep reports whether the node answered, votes, and knows of no block that it lacks.
// On a chain that must be moved nobody votes, and its data is served all the same.
func (n NodeStatus) InStep() bool {
	return n.Err == nil && (n.Status.Voting || n.Status.Problem == AwaitsMove) && n.Status.Condition != api.LedgerCondition_LEDGER_CONDITION_BEHIND
}

// freshHeight takes the highest signed block that anyone has shown.
func freshHeight(set era.Set, statuses []NodeStatus, tip uint64) (Fresh, error) {
	keys, inStep, goesOn := map[string]bool{}, 0, false
	for _, node := range statuses {
		if !node.InStep() {
			continue
		}
		inStep++
		goesOn = goesOn || node.Status.Problem != AwaitsMove
		if slices.ContainsFunc(set, func(key genesis.Address) bool { return bytes.Equal(key[:], node.Status.Validator) }) {
			keys[string(node.Status.Validator)] = true
		}
	}
	validators := len(set)
	needed := validators - set.Quorum() + set.Faulty() + 1
	switch {
	case len(keys) == validators: // whoever served the last block is among them
		return Fresh{Height: tip, Proven: true}, nil
	case len(keys) >= needed && !goesOn: // a reader would wait for the next block until the move
		return Fresh{Height: tip, Proven: true}, nil
	case len(keys) >= needed || inStep == len(statuses):
		return Fresh{Height: tip + 1, Proven: len(keys) >= needed}, nil
	}
	return Fresh{}, fmt.Errorf("%w: %d validators can vouch for the tip, and it takes %d", ErrUnreachable, len(keys), needed)
}
