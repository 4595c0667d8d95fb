package ledgerclient

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
)

const (
	// maxUnvouchedBytes bounds a checkpoint whose size no more nodes vouch for than may lie. It is a state with 21 million balances.
	maxUnvouchedBytes = 1 << 30
	// checkpointSlack is how much a checkpoint may exceed twice the size that was offered.
	checkpointSlack = 16 << 20
	// checkpointPerByte is how long a smaller checkpoint gets before a far larger one is tried: 1 s for 1 MB.
	checkpointPerByte = time.Microsecond
)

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

// CheckpointHeight is [ledger.HeightOf] for what [Checkpoint.Encode] wrote.
func CheckpointHeight(encoded []byte) uint64 {
	return ledger.HeightOf(encoded[min(timeBytes, len(encoded)):])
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
	limits := checkpointLimits(c.checkpointOffers(ctx, height), c.faulty())
	for _, limit := range limits[:len(limits)-1] {
		try, cancel := context.WithTimeout(ctx, time.Duration(c.faulty())*fileHedge+time.Duration(limit)*checkpointPerByte)
		checkpoint, err := c.checkpointWithin(try, machines, height, limit)
		if cancel(); err == nil {
			return checkpoint, nil
		}
	}
	return c.checkpointWithin(ctx, machines, height, limits[len(limits)-1])
}

func (c *Client) checkpointWithin(ctx context.Context, machines ledger.Machines, height uint64, limit int) (Checkpoint, error) {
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

// checkpointOffers returns the size of each node's checkpoint, or 0 for one that is down or not past height.
func (c *Client) checkpointOffers(ctx context.Context, height uint64) []int {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	sizes := make([]int, len(c.nodes))
	var calls sync.WaitGroup
	for i, n := range c.nodes {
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

// checkpointLimits returns the sizes up to which checkpoints are tried, in turn. One can be checked only once it has been
// decoded, so it is bounded by what an honest node must have offered. If too few have offered any to outvote the liars,
// a larger one may be the only true one, and is heard out when the smaller have failed.
func checkpointLimits(offers []int, faulty int) (limits []int) {
	slices.SortFunc(offers, func(a, b int) int { return cmp.Compare(b, a) })
	offers = append(offers, make([]int, 2*faulty)...)
	if offers[faulty] > 0 {
		limits = append(limits, 2*offers[faulty]+checkpointSlack)
	}
	if offers[2*faulty] > 0 {
		return limits
	}
	for _, offer := range slices.Backward(offers[:faulty]) {
		if offer = min(offer, maxUnvouchedBytes); offer > 0 && (limits == nil || offer > limits[len(limits)-1]) {
			limits = append(limits, min(2*offer+checkpointSlack, maxUnvouchedBytes))
		}
	}
	if limits == nil {
		return []int{checkpointSlack}
	}
	return limits
}
