package ledgerclient

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// checkpointSlack is the size up to which a checkpoint is fetched on nobody's word. It is a state with 340,000 balances.
const checkpointSlack = 16 << 20

// CheckpointBlocks is the most blocks that a ledger node lets pass between two checkpoints.
const CheckpointBlocks = 100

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

// timeBytes is what an encoded checkpoint has before its state.
const timeBytes = 8

// CheckpointHeight returns the height that an encoded checkpoint states.
func CheckpointHeight(encoded []byte) uint64 {
	return ledger.HeadOf(encoded[min(timeBytes, len(encoded)):]).Height
}

// DecodeCheckpoint reads what [Checkpoint.Encode] wrote.
func DecodeCheckpoint(g *genesis.Genesis, machines ledger.Machines, encoded []byte) (Checkpoint, error) {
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
	return c.checkpoint(ctx, machines, height, height, checkpointSlack)
}

// StateAfter returns some node's saved state from a later block than height, checked with [Client.CheckState].
func (c *Client) StateAfter(ctx context.Context, height uint64) (*ledger.State, error) {
	checkpoint, err := c.checkpoint(ctx, ledger.BuiltIn(), height, 0, checkpointSlack)
	return checkpoint.State, err
}

// checkpoint returns one from a later block than height, which needs no block up to gone.
func (c *Client) checkpoint(ctx context.Context, machines ledger.Machines, height, gone uint64, slack int) (Checkpoint, error) {
	vouched := sync.OnceValue(func() int { return vouchedSize(c.checkpointOffers(ctx, height), c.faulty()) + slack })
	return first(ctx, c, every(fileHedge), func(ctx context.Context, n *node) (Checkpoint, error) {
		encoded, err := c.downloadCheckpoint(ctx, n, slack, vouched)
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
		if checkpoint.Oldest() <= gone {
			return Checkpoint{}, fmt.Errorf("its checkpoint needs the blocks from %d, and none up to %d is to be had", checkpoint.Oldest(), gone)
		}
		return checkpoint, c.CheckState(ctx, checkpoint.State)
	})
}

// downloadCheckpoint fetches one that is larger than slack only if the validators have signed for its size. A state from
// before edition 2 has no such proof, so more nodes than may lie must offer one of about its size.
func (c *Client) downloadCheckpoint(ctx context.Context, n *node, slack int, vouched func() int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	response, err := open(ctx, c.http, n.url+"/v1/checkpoint")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.ContentLength <= int64(slack) {
		return readAll(response, slack)
	}
	body := bufio.NewReader(response.Body)
	response.Body = io.NopCloser(body)
	start, err := body.Peek(timeBytes + ledger.HeadSize)
	if err != nil {
		return nil, fmt.Errorf("its checkpoint is cut short: %w", err)
	}
	head := ledger.HeadOf(start[timeBytes:])
	if head.MaxSize == 0 {
		return readAll(response, vouched())
	}
	signed, err := c.signedHash(ctx, head.Height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(signed, head.Hash[:]) {
		return nil, fmt.Errorf("%w: after block %d it is %s in its checkpoint and %x there", ErrStateMismatch, head.Height, head.Hash, signed)
	}
	return readAll(response, timeBytes+int(head.MaxSize))
}

// checkpointOffers returns the size of each node's checkpoint, or 0 for one that is down or not past height.
func (c *Client) checkpointOffers(ctx context.Context, height uint64) []int {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sizes := make([]int, len(c.listed))
	var calls sync.WaitGroup
	for i, n := range c.listed {
		calls.Go(func() {
			if status, _ := c.status(ctx, n); status.GetHeight() <= height {
				return
			}
			if response, err := open(ctx, c.http, n.url+"/v1/checkpoint"); err == nil {
				sizes[i] = int(min(max(response.ContentLength, 0), math.MaxInt/4))
				_ = response.Body.Close()
			}
		})
	}
	calls.Wait()
	return sizes
}

// vouchedSize returns twice the largest size that an honest node must have offered, since the nodes' checkpoints are of different blocks.
func vouchedSize(offers []int, faulty int) int {
	if len(offers) <= faulty {
		return 0
	}
	slices.Sort(offers)
	return 2 * offers[len(offers)-1-faulty]
}
