package client

import (
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// RefundError means that the exchange could not credit a deposit, and sends it back to the payer.
type RefundError struct {
	Outcome    string
	Withdrawal *api.Payout // follow it with [Feeds.WaitPaid]
}

func (e *RefundError) Error() string {
	return fmt.Sprintf("the deposit was not credited (%s), and comes back to the payer as withdrawal %d", e.Outcome, e.Withdrawal.GetNumber())
}

// Deposit moves money from payer's ledger address into an account, and waits for its outcome.
// Money has left the payer only if the error is nil, a [*RefundError] or an [ErrUnknown].
func (c *Client) Deposit(ctx context.Context, payer ed25519.PrivateKey, account uint64, asset uint16, amount uint64) error {
	if _, err := c.Account(ctx, account); err != nil { // else the money would take a window to come back
		return err
	}
	_, err := c.deposit(ctx, payer, wallet.Deposit{Account: account, Asset: asset, Amount: amount})
	return err
}

// DepositTo is Deposit into the account that owner opened. If there is none, it
// opens one. It refuses a key that was revoked in its own: see [ErrRevoked]. It returns the account that was credited.
func (c *Client) DepositTo(ctx context.Context, payer ed25519.PrivateKey, owner Address, asset uint16, amount uint64) (uint64, error) {
	switch key, err := c.FindKey(ctx, owner, (*api.Key).GetOpenedAccount); {
	case err != nil:
		return 0, err
	case key.GetRevoked():
		return 0, revokedOwner(owner, key)
	case key != nil:
		return c.deposit(ctx, payer, wallet.Deposit{Account: key.Account, Asset: asset, Amount: amount})
	}
	if err := c.checkOwner(owner); err != nil {
		return 0, err
	}
	return c.deposit(ctx, payer, wallet.Deposit{Account: frame.NewAccount, PublicKey: owner, Asset: asset, Amount: amount})
}

// deposit returns the account that the deposit's own outcome names.
func (c *Client) deposit(ctx context.Context, payer ed25519.PrivateKey, d wallet.Deposit) (uint64, error) {
	opens := d.Account == frame.NewAccount
	included, err := c.include(ctx, payer, ledgerCall{kind: wallet.KindInbox, asset: d.Asset, amount: d.Amount, opens: opens, body: func(sequence uint64) ledgerBody {
		return &wallet.Inbox{Sequence: sequence, Tip: c.Tip, Deposits: []wallet.Deposit{d}}
	}})
	if err != nil {
		return 0, err
	}
	var tx *api.Transaction
	number, err := included.inboxNumber(ctx)
	if err == nil {
		tx, err = c.awaitTransaction(ctx, &api.GetTransactionRequest{
			By: &api.GetTransactionRequest_Deposit{Deposit: number}, AfterHeight: included.height - 1,
		})
	}
	if err == nil && !records(tx, d, AddressOf(payer)) {
		err = fmt.Errorf("item %d of the inbox is another", number)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: the ledger has the deposit and will post it, so do not send it again; its outcome was not read: %w", ErrUnknown, err)
	}
	if op := tx.Operations[0]; op.Withdrawal != nil || op.Outcome != "ok" {
		return 0, &RefundError{Outcome: op.Outcome, Withdrawal: op.Withdrawal}
	}
	return tx.Account, nil
}

// records reports whether tx can be this deposit. A client that lists too few ledger nodes may have been told a false place in the inbox.
func records(tx *api.Transaction, d wallet.Deposit, payer Address) bool {
	if len(tx.GetOperations()) != 1 {
		return false
	}
	op := tx.Operations[0]
	payee := op.PublicKey == "" && op.To == d.Account || op.PublicKey == Address(d.PublicKey).String()
	refundee := op.Withdrawal == nil || op.Withdrawal.To == payer.String()
	return payee && refundee && op.Asset == uint32(d.Asset) && op.Amount == d.Amount
}
