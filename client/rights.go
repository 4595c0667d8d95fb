package client

import (
	"context"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// A forced revocation cannot see a new key, a grant or an approval that silent sequencers hold. So those expire, and it outwaits them.

func givesRights(op Op) bool {
	return addsKey(op) || op.Kind == frame.Grant || op.Kind == frame.Approve
}

func addsKey(op Op) bool {
	return op.Kind == frame.AddKey || op.OrAdd || op.Kind == frame.AddPayingKey || op.Kind == frame.Guard
}

func (c *Client) rightsBlocks() uint64 { return 2 * c.genesis.Limits.InboxBlocks }

// RightsEnd returns the last block in which a new key or a grant can take effect, if it has been signed by now with the default life.
func (c *Client) RightsEnd(ctx context.Context) uint64 {
	return max(c.ledger.Tip(ctx), c.height.Load()) + c.rightsBlocks()
}

// Outlast calls undone, which makes reads, until it is true or those are past a block. It returns its last answer.
func (c *Client) Outlast(ctx context.Context, block uint64, undone func() (bool, error)) (bool, error) {
	for {
		now, err := c.References(ctx, 0, nil)
		if err != nil {
			return false, err
		}
		if is, err := undone(); is || err != nil || now.GetPosition().GetHeight() > block {
			return is, err
		} else if !clock.Sleep(ctx, c.genesis.BlockTime()) {
			return false, context.Cause(ctx)
		}
	}
}

// outlastAdditions looks for a working entry of a public key in the signer's account, until the ledger is past a block.
func (c *Client) outlastAdditions(ctx context.Context, signer uint64, public Address, block uint64) (works bool, _ error) {
	own, err := c.verifiedKey(ctx, signer)
	if err != nil {
		return false, err
	}
	return c.Outlast(ctx, block, func() (bool, error) {
		entry, err := c.FindKey(ctx, public, Signs(new(own.GetAccount())))
		return entry != nil, err
	})
}
