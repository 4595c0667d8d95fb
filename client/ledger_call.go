package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// ledgerCall is a ledger transaction before it is numbered and signed. What the ledger
// would refuse is found out first, since a refusal after signing leaves its fate unknown.
type ledgerCall struct {
	kind     byte
	asset    uint16
	amount   uint64                      // what it takes from the signer, apart from fees
	forces   bool                        // it carries a forced transaction, and no money
	opens    bool                        // it is a deposit to a key
	listings int                         // the changes of the catalog that it carries, with no money
	check    func(context.Context) error // if set, it finds the refusals that are particular to the kind
	body     func(sequence uint64) ledgerBody
}

// items returns how many it adds to the inbox.
func (what ledgerCall) items() uint64 {
	if what.kind == wallet.KindInbox {
		return 1
	}
	return uint64(what.listings)
}

func (c *Client) checkOpen(what ledgerCall, now *api.LedgerGetCursorsResponse) error {
	// An item must be able to wait its longest in the inbox before data pauses.
	closes := func(pause uint64) bool { return pause != 0 && now.Height+1+c.genesis.Limits.InboxBlocks >= pause }
	switch {
	case what.items() > 0 && (closes(now.UpgradeHeight) || closes(now.GameMoveHeight)):
		return errors.New("the ledger's inbox is paused for an upgrade or an amendment, until the batches before it are final")
	case what.opens && now.AwaitsSkip:
		return errors.New("the ledger has been restored, and opens no account until its rules have been upgraded")
	case what.items() > 0 && now.InboxBacklogged:
		return fmt.Errorf("the ledger's inbox is paused until batch %d is decided", now.FinalBatch+1)
	}
	return nil
}

func (c *Client) checkFunds(what ledgerCall, payer Address, balances []uint64, now *api.LedgerGetCursorsResponse) error {
	if _, listed := c.AssetInfo(what.asset); !listed {
		return fmt.Errorf("the chain has no asset %d", what.asset)
	}
	if what.amount == 0 && !what.forces && what.listings == 0 {
		return errors.New("the amount is 0")
	}
	costs := []uint64{cmp.Or(now.LedgerFee, c.genesis.Fees.Ledger), c.Tip} // a node of an earlier release does not say
	costs = append(costs, what.items()*cmp.Or(now.InboxItemFee, c.genesis.Fees.InboxItem))
	if what.opens {
		costs = append(costs, now.DepositToKeyFee)
	}
	need := make([]uint64, int(what.asset)+1)
	if what.kind != wallet.KindIssue {
		need[what.asset] = what.amount
	}
	for _, cost := range costs {
		need[genesis.BondAsset] += min(cost, math.MaxUint64-need[genesis.BondAsset])
	}
	have := make([]uint64, len(need))
	copy(have, balances)
	for asset := range need {
		if need[asset] > have[asset] {
			return fmt.Errorf("insufficient funds: %s needs %s on the ledger, fees included, and has %s",
				payer.Short(), c.FormatAmount(uint16(asset), need[asset]), c.FormatAmount(uint16(asset), have[asset]))
		}
	}
	return nil
}
