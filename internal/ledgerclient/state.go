package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// readHedge is how long one node may take over a small answer before another is asked too.
const readHedge = 300 * time.Millisecond

// ErrStateMismatch means that a ledger state is not the one that the validators signed.
var ErrStateMismatch = errors.New("the ledger state does not match the validators' hash of it")

func matchState(state *ledger.State, signed []byte) error {
	if own := state.Hash(); !bytes.Equal(own[:], signed) {
		return fmt.Errorf("%w: after block %d it is %s here and %x there", ErrStateMismatch, state.Height(), own, signed)
	}
	return nil
}

// Apply runs the block on the state before it, having checked that the
// validators had the same state. If it fails, state is unchanged.
func (b Block) Apply(state *ledger.State) (*ledger.Effects, error) {
	if b.Height != state.Height()+1 {
		return nil, fmt.Errorf("block %d does not follow block %d", b.Height, state.Height())
	}
	if due := state.Era(); b.signers != nil && b.signers.ID != due.ID && b.signers.Number <= due.Number {
		return nil, fmt.Errorf("%w: era %d signed block %d, which is era %d's", ErrRetired, b.signers.Number, b.Height, due.Number)
	}
	if err := matchState(state, b.PriorState[:]); err != nil {
		return nil, cmp.Or(state.CheckImage(), err)
	}
	effects, err := state.Apply(b.Txs, b.Data...)
	if err != nil {
		return nil, cmp.Or(state.CheckImage(), fmt.Errorf("apply block %d: %w", b.Height, err))
	}
	return effects, nil
}

// FollowState applies each block after state's height to it, and then calls fn.
// To read the state from other goroutines, use [Client.Follow] and [Block.Apply]
// under a lock.
func (c *Client) FollowState(ctx context.Context, state *ledger.State, fn func(Block, *ledger.Effects) error) error {
	return c.Follow(ctx, state.Height()+1, func(b Block) error {
		effects, err := b.Apply(state)
		if err != nil {
			return err
		}
		return fn(b, effects)
	})
}

// CheckState returns nil if state, which may come from a stranger's snapshot, is
// what the validators had at its height, and [ErrStateMismatch] if it is not.
// Their hash of it is in the next block's header, so a state at the tip takes a
// block to check. A height that the ledger has not reached gives [ErrUnreachable]
// within a minute, and one that it has forgotten [ErrPruned].
func (c *Client) CheckState(ctx context.Context, state *ledger.State) error {
	hash, err := c.signedHash(ctx, state.Height())
	if err != nil {
		return err
	}
	return matchState(state, hash)
}

// signedHash returns the hash of the validators' state after a block.
func (c *Client) signedHash(ctx context.Context, after uint64) ([]byte, error) {
	height := after + 1
	var gone atomic.Int32
	hash, err := first(ctx, c, every(readHedge), func(ctx context.Context, n *node) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		response, err := n.api.GetHeader(ctx, &api.LedgerGetHeaderRequest{Height: height})
		if err != nil {
			if connect.CodeOf(err) == connect.CodeNotFound {
				gone.Add(1)
			}
			return nil, err
		}
		header, err := c.Eras.Header(ctx, n.api, response.SignedHeader)
		if err != nil {
			return nil, err
		}
		if header.Height != height {
			return nil, fmt.Errorf("got header %d in place of header %d", header.Height, height)
		}
		return header.AppHash[:], nil
	})
	if err != nil {
		return nil, c.orPruned(err, height, int(gone.Load()))
	}
	return hash, nil
}
