package uplink

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/chain"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/merkle"
)

const (
	maxCheckpointBytes = 512 << 20
	// readHedge is how long one node may take over a small answer before another is asked too.
	readHedge = 300 * time.Millisecond
)

// ErrStateMismatch means that a ledger state is not the one that the validators signed.
var ErrStateMismatch = errors.New("the ledger state does not match the validators' hash of it")

func matchState(state *chain.State, signed []byte) error {
	if own := state.Hash(); !bytes.Equal(own[:], signed) {
		return fmt.Errorf("%w: after block %d it is %s here and %x there", ErrStateMismatch, state.Height(), own, signed)
	}
	return nil
}

// Apply runs the block on the state before it, having checked that the
// validators had the same state. If it fails, state is unchanged.
func (b Block) Apply(state *chain.State) (*chain.Effects, error) {
	if b.Height != state.Height()+1 {
		return nil, fmt.Errorf("block %d does not follow block %d", b.Height, state.Height())
	}
	if err := matchState(state, b.PriorState[:]); err != nil {
		return nil, err
	}
	effects, err := state.Apply(b.Txs)
	if err != nil {
		return nil, fmt.Errorf("apply block %d: %w", b.Height, err)
	}
	return effects, nil
}

// FollowState applies each block after state's height to it, and then calls fn.
// To read the state from other goroutines, use [Client.Follow] and [Block.Apply]
// under a lock.
func (c *Client) FollowState(ctx context.Context, state *chain.State, fn func(Block, *chain.Effects) error) error {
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
func (c *Client) CheckState(ctx context.Context, state *chain.State) error {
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
		header, err := c.validators.Header(response.SignedHeader)
		if err != nil {
			return nil, err
		}
		if uint64(header.Height) != height {
			return nil, fmt.Errorf("got header %d in place of header %d", header.Height, height)
		}
		return header.AppHash, nil
	})
	if err != nil {
		return c.orPruned(err, height, int(gone.Load()))
	}
	return matchState(state, hash)
}

// FinalRoot is a final root that the validators' signatures prove.
type FinalRoot struct {
	chain.FinalProof
	// Height is the block after which it was the last final root.
	Height uint64
	// Header is the next block's, with its signatures, and Time is that block's time.
	Header []byte
	Time   time.Time
}

// CheckFinalRoot returns the root that proof shows, if the validators signed header and it bears the proof out.
func CheckFinalRoot(validators *signed.Validators, proof chain.FinalProof, header []byte) (FinalRoot, error) {
	checked, err := validators.Header(header)
	if err != nil {
		return FinalRoot{}, err
	}
	if !proof.Verify(toHash(checked.AppHash)) {
		return FinalRoot{}, errors.New("its proof of the final root is false")
	}
	return FinalRoot{FinalProof: proof, Height: uint64(checked.Height - 1), Header: header, Time: checked.Time}, nil
}

// FinalRoot returns the last final root. A node can hold back a newer root but
// cannot invent one, so this is the newest that more nodes show than may lie,
// or that any show if the rest fail.
func (c *Client) FinalRoot(ctx context.Context) (FinalRoot, error) {
	type answer struct {
		root FinalRoot
		err  error
	}
	limited, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := make(chan answer, len(c.nodes))
	for _, n := range c.nodes {
		go func() {
			root, err := c.finalRoot(limited, n)
			answers <- answer{root, err}
		}()
	}
	var newest FinalRoot
	var failures []error
	proofs := 0
	for proofs <= c.faulty() && proofs+len(failures) < len(c.nodes) {
		if a := <-answers; a.err != nil {
			failures = append(failures, a.err)
		} else if proofs++; a.root.Height >= newest.Height {
			newest = a.root
		}
	}
	if proofs == 0 {
		return FinalRoot{}, fmt.Errorf("%w: %w", ErrUnreachable, errors.Join(failures...))
	}
	return newest, nil
}

func (c *Client) finalRoot(ctx context.Context, n *node) (FinalRoot, error) {
	response, err := n.api.GetFinalRoot(ctx, &api.LedgerGetFinalRootRequest{})
	if err != nil {
		return FinalRoot{}, fmt.Errorf("%s: %w", n.url, err)
	}
	proof := chain.FinalProof{Final: chain.Final{
		Batch: response.Batch, Root: toHash(response.Root), SealedAt: response.SealedAt, Posted: response.Posted,
	}}
	for _, sibling := range response.Path {
		proof.Path = append(proof.Path, toHash(sibling))
	}
	root, err := CheckFinalRoot(c.validators, proof, response.SignedHeader)
	if err != nil {
		return FinalRoot{}, fmt.Errorf("%s: %w", n.url, err)
	}
	return root, nil
}

// toHash pads or cuts bytes of the wrong length, which then fail their check.
func toHash(b []byte) (h merkle.Hash) {
	copy(h[:], b)
	return h
}

// Checkpoint is a ledger node's saved state.
type Checkpoint struct {
	State *chain.State
	// NextStart is when the next block was to start. Nobody signs it, and it only sets the pace.
	NextStart time.Time
}

// Encode returns the checkpoint as a ledger node serves it.
func (c Checkpoint) Encode() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(c.NextStart.UnixNano())), c.State.Marshal()...)
}

// DecodeCheckpoint reads what [Checkpoint.Encode] wrote.
func DecodeCheckpoint(g *genesis.Genesis, machines chain.Machines, encoded []byte) (Checkpoint, error) {
	const timeBytes = 8
	if len(encoded) < timeBytes {
		return Checkpoint{}, chain.ErrDamaged
	}
	state, err := machines.Unmarshal(g, encoded[timeBytes:])
	return Checkpoint{State: state, NextStart: time.Unix(0, int64(binary.LittleEndian.Uint64(encoded)))}, err
}

// Checkpoint returns some node's saved state from after the block at height,
// checked with [Client.CheckState]. It lets a reader that needs no old frames
// start near the tip.
func (c *Client) Checkpoint(ctx context.Context, machines chain.Machines, height uint64) (Checkpoint, error) {
	return first(ctx, c, every(fileHedge), func(ctx context.Context, n *node) (Checkpoint, error) {
		encoded, err := download(ctx, c.http, n.url+"/v1/checkpoint", maxCheckpointBytes)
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
		return checkpoint, c.CheckState(ctx, checkpoint.State)
	})
}
