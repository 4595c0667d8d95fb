package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

const (
	maxCheckpointBytes = 1 << 30 // a state with 21 million balances
	// checkpointSlack is how much a checkpoint may exceed twice the usual size.
	checkpointSlack = 16 << 20
	// readHedge is how long one node may take over a small answer before another is asked too.
	readHedge = 300 * time.Millisecond
)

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
	if err := matchState(state, b.PriorState[:]); err != nil {
		return nil, err
	}
	effects, err := state.Apply(b.Txs, b.Data...)
	if err != nil {
		return nil, fmt.Errorf("apply block %d: %w", b.Height, err)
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
	height := state.Height() + 1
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
		header, err := c.Validators.Header(response.SignedHeader)
		if err != nil {
			return nil, err
		}
		if header.Height != height {
			return nil, fmt.Errorf("got header %d in place of header %d", header.Height, height)
		}
		return header.AppHash[:], nil
	})
	if err != nil {
		return c.orPruned(err, height, int(gone.Load()))
	}
	return matchState(state, hash)
}

// Checkpoint is a ledger node's saved state.
type Checkpoint struct {
	State *ledger.State
	// NextStart is when the next block was to start. Nobody signs it, and it only sets the pace.
	NextStart time.Time
}

// Oldest returns the first block that the state's undecided batches need.
func (c Checkpoint) Oldest() uint64 { return max(c.State.Final().SealedAt, 1) }

// Encode returns the checkpoint as a ledger node serves it.
func (c Checkpoint) Encode() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(c.NextStart.UnixNano())), c.State.Marshal()...)
}

// DecodeCheckpoint reads what [Checkpoint.Encode] wrote.
func DecodeCheckpoint(g *genesis.Genesis, machines ledger.Machines, encoded []byte) (Checkpoint, error) {
	const timeBytes = 8
	if len(encoded) < timeBytes {
		return Checkpoint{}, ledger.ErrDamaged
	}
	state, err := machines.Unmarshal(g, encoded[timeBytes:])
	return Checkpoint{State: state, NextStart: time.Unix(0, int64(binary.LittleEndian.Uint64(encoded)))}, err
}

// Checkpoint returns some node's saved state that needs no block up to height,
// checked with [Client.CheckState]. It lets a reader that needs no old frames
// start near the tip.
func (c *Client) Checkpoint(ctx context.Context, machines ledger.Machines, height uint64) (Checkpoint, error) {
	limit := c.checkpointLimit(ctx, height)
	return first(ctx, c, every(fileHedge), func(ctx context.Context, n *node) (Checkpoint, error) {
		encoded, err := download(ctx, c.http, n.url+"/v1/checkpoint", limit)
		if err != nil {
			return Checkpoint{}, err
		}
		checkpoint, err := DecodeCheckpoint(c.genesis, machines, encoded)
		if err != nil {
			return Checkpoint{}, err
		}
		if checkpoint.State.Height() <= height {
			return Checkpoint{}, fmt.Errorf("its checkpoint is at block %d, not after block %d", checkpoint.State.Height(), height)
		}
		if checkpoint.Oldest() <= height {
			return Checkpoint{}, fmt.Errorf("its checkpoint needs the blocks from %d, and none up to %d is to be had", checkpoint.Oldest(), height)
		}
		return checkpoint, c.CheckState(ctx, checkpoint.State)
	})
}

// checkpointLimit bounds a checkpoint by what the nodes past height offer, since it can be checked only once it
// has been decoded. If they are too few to outvote the liars, the largest may be the only true one.
func (c *Client) checkpointLimit(ctx context.Context, height uint64) int {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sizes := make([]int64, len(c.nodes))
	var calls sync.WaitGroup
	for i, n := range c.nodes {
		calls.Go(func() {
			if status, _ := c.status(ctx, n); status.GetHeight() <= height { // one that is down offers nothing
				return
			}
			if response, err := open(ctx, c.http, n.url+"/v1/checkpoint"); err == nil {
				sizes[i] = min(response.ContentLength, maxCheckpointBytes)
				_ = response.Body.Close()
			}
		})
	}
	calls.Wait()
	slices.SortFunc(sizes, func(a, b int64) int { return cmp.Compare(b, a) })
	usual := max(sizes[0], 0)
	if f := c.faulty(); len(sizes) > 2*f && sizes[2*f] > 0 {
		usual = sizes[f]
	}
	return int(min(2*usual+checkpointSlack, maxCheckpointBytes))
}
