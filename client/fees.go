package client

import (
	"cmp"
	"context"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// Fees are a chain's usual prices, in units of asset 0. A decree can change them.
type Fees struct {
	genesis.Fees
	// Crowd is for an order that rests in a market which is over half full, and for a first balance of a listed
	// asset once their room is.
	Crowd uint64 `json:"crowd"`
	// DepositToKey is what the ledger adds for a deposit that opens an account.
	DepositToKey uint64 `json:"deposit_to_key"`
}

// chainNow prefers a verifier that is current. GetChain does not tell, so it asks for a key too.
func (c *Client) chainNow(ctx context.Context) (*api.GetChainResponse, error) {
	return ask(ctx, &c.verifiers, func(ctx context.Context, v verifier) (_ *api.GetChainResponse, stale bool, _ error) {
		if len(c.verifiers.nodes) > 1 {
			key, err := v.GetKey(ctx, new(api.GetKeyRequest))
			stale = err != nil || key.Freshness.GetStale()
		}
		chain, err := v.GetChain(ctx, &api.GetChainRequest{})
		return chain, stale, err
	})
}

// Fees returns the fees in force. A key can cost more: see [Client.KeyFee].
func (c *Client) Fees(ctx context.Context) (Fees, error) {
	chain, err := c.chainNow(ctx)
	// An earlier release states only some, and its chain has the genesis's.
	founding := c.genesis.Fees
	return Fees{
		Ledger: cmp.Or(chain.GetLedgerFee(), founding.Ledger), InboxItem: cmp.Or(chain.GetInboxItemFee(), founding.InboxItem),
		OpenAccount: cmp.Or(chain.GetOpenAccountFee(), founding.OpenAccount), AddKey: cmp.Or(chain.GetUsualAddKeyFee(), founding.AddKey),
		Withdrawal: cmp.Or(chain.GetWithdrawalFee(), founding.Withdrawal),
		Crowd:      cmp.Or(chain.GetCrowdFee(), uint64(c.genesis.Room.CrowdFee)), DepositToKey: chain.GetDepositToKeyFee(),
	}, err
}

// TradingFees returns the rates of the markets that have any.
func (c *Client) TradingFees(ctx context.Context) (*api.ListTradingFeesResponse, error) {
	return read(ctx, c, verifier.ListTradingFees, &api.ListTradingFeesRequest{AtLeast: c.atLeast()})
}
