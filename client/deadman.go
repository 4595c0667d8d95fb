package client

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
)

// minLifeBlocks allow a transaction two blocks to be posted, and leave an order one more in the book before its last.
const minLifeBlocks = 4

// CancelAfter sets the account's dead man's switch: none of its orders trades after that block, even with the operator
// gone, unless another CancelAfter comes first. So send one with each round of quotes. Once the switch has
// tripped, no order of the account's can rest until it is set again. A last block of 0 turns it off.
func CancelAfter(lastBlock uint64) Op { return Op{Kind: frame.CancelAfter, LastBlock: lastBlock} }

// BlockIn returns the last block that the ledger should make within some time, for [CancelAfter] or [Order.LastBlock].
// It asks a verifier, since these guard against the sequencers too.
func (c *Client) BlockIn(ctx context.Context, life time.Duration) (uint64, error) {
	blocks, err := c.BlocksIn(life)
	if err != nil {
		return 0, err
	}
	at, err := c.standing(ctx)
	if err != nil {
		return 0, err
	}
	return min(at.height+blocks, math.MaxUint32), nil
}

// BlocksIn returns the blocks in some time, which must be long enough for an order to rest.
func (c *Client) BlocksIn(life time.Duration) (uint64, error) {
	if least := minLifeBlocks * c.genesis.BlockTime(); life < least {
		return 0, fmt.Errorf("%v is too short for an order to be posted and rest; the least is %v, or %d blocks", life, least, minLifeBlocks)
	}
	return uint64(life / c.genesis.BlockTime()), nil
}

// RemoveEnded takes an order that can no longer trade out of its book, and frees its funds. Anybody may, and the sequencer does.
func RemoveEnded(account uint64, market uint16, id uint32) Op {
	return Op{Kind: frame.RemoveEnded, Account: account, Market: market, OrderID: id}
}

// CollectFees pays what a market has gathered to its fee account. Anybody may, and the sequencer does.
func CollectFees(market uint16) Op { return Op{Kind: frame.CollectFees, Market: market} }
