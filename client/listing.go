package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// Listing is one change of the catalog. A new asset or market must have the next number of [Client.Catalog].
type Listing = genesis.Listing

// The actions of a [Listing], and the statuses of a market.
const (
	ListAsset    = frame.ListAsset
	ListMarket   = frame.ListMarket
	HaltMarket   = frame.HaltMarket
	ReopenMarket = frame.ReopenMarket
	CloseMarket  = frame.CloseMarket
	SetFees      = frame.SetFees

	MarketOpen   = frame.Open
	MarketHalted = frame.Halted
	MarketClosed = frame.Closed
)

// List makes the admin's changes in order, and returns the last one's transaction once it is posted. A close answers `more`
// while orders remain: see [Client.CloseMarkets]. Many changes take several ledger transactions, so after an error read the catalog.
func (c *Client) List(ctx context.Context, admin ed25519.PrivateKey, changes ...Listing) (*api.Transaction, error) {
	items, err := c.sendListings(ctx, admin, changes)
	if err != nil {
		return nil, err
	}
	return c.listingOutcome(ctx, items[len(items)-1])
}

// sendListings returns how to look up each change, once the ledger has them all.
func (c *Client) sendListings(ctx context.Context, admin ed25519.PrivateKey, changes []Listing) (items []*api.GetTransactionRequest, _ error) {
	if err := c.confirmMarket(AllMarkets); err != nil {
		return nil, err
	}
	for len(items) == 0 || len(items) < len(changes) {
		rest := changes[len(items):]
		some := rest[:min(c.fitting(rest), len(rest))]
		included, err := c.include(ctx, admin, ledgerCall{
			kind: wallet.KindList, listings: len(some),
			check: func(ctx context.Context) error { return c.checkListings(ctx, AddressOf(admin), rest) },
			body:  func(sequence uint64) ledgerBody { return &wallet.List{Sequence: sequence, Changes: some, Tip: c.Tip} },
		})
		if err != nil && len(items) > 0 {
			return nil, fmt.Errorf("%w: the ledger has the first %d changes; of the rest: %s", ErrUnknown, len(items), err.Error())
		} else if err != nil {
			return nil, err
		}
		first, err := included.inboxNumber(ctx)
		if err != nil {
			return nil, errListingUnread(err)
		}
		for i := range uint64(len(some)) {
			items = append(items, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Deposit{Deposit: first + i}, AfterHeight: included.height - 1})
		}
	}
	return items, nil
}

func (c *Client) listingOutcome(ctx context.Context, item *api.GetTransactionRequest) (*api.Transaction, error) {
	tx, err := c.awaitTransaction(ctx, item)
	if err != nil {
		return nil, errListingUnread(err)
	}
	return tx, Failure(tx)
}

func errListingUnread(cause error) error {
	return fmt.Errorf("%w: the ledger has the change and will post it; its outcome was not read: %w", ErrUnknown, cause)
}

// fitting returns how many changes take half of a block's intake, which leaves the rest to deposits and exits.
func (c *Client) fitting(changes []Listing) int {
	limits := c.genesis.Limits
	most, work := min(len(changes), wallet.MaxListings, limits.InboxItems/2, limits.InboxBytes/2/frame.ListingSize), uint64(0)
	for count := range most {
		work += uint64(changes[count].Action.Work())
		if work > limits.InboxWork/2 {
			return max(count, 1)
		}
	}
	return max(most, 1)
}

func (c *Client) checkListings(ctx context.Context, signer Address, changes []Listing) error {
	now, err := c.Catalog(ctx)
	if err != nil {
		return err
	}
	end, err := c.catalogPage(ctx, frame.MaxAssets, frame.MaxMarkets)
	switch {
	case err != nil:
		return err
	case len(changes) == 0:
		return errors.New("there is no change to make")
	case end.Fixed:
		return errFixedCatalog
	case now.Admin == Address{}:
		return errors.New("the chain has no admin; the validators name one with `quayside decree admin`")
	case signer != now.Admin:
		return fmt.Errorf("key %s is not the admin's, which is %s", signer.Short(), now.Admin.Short())
	}
	for _, l := range changes {
		if err := c.checkOwner(l.Asset.Issuer); err != nil && l.Action == ListAsset {
			return fmt.Errorf("the issuer of %q: %w", l.Asset.Symbol, err)
		}
	}
	next, err := now.With(changes...)
	if added := len(next.Assets) + len(next.Markets) - len(now.Assets) - len(now.Markets); added > int(end.LeftToday) {
		return fmt.Errorf("that lists %d assets and markets, and the ledger takes %d more today", added, end.LeftToday)
	}
	return err
}

var errFixedCatalog = fmt.Errorf("%w: nothing can be listed or issued before edition %d", ErrOldRules, frame.ListingEdition)

// CloseMarkets closes markets for ever, and returns once their orders are all cancelled. One change removes up to 511.
func (c *Client) CloseMarkets(ctx context.Context, admin ed25519.PrivateKey, markets ...uint16) (*api.Transaction, error) {
	return closeInRounds(markets, func(markets []uint16, repeats int) (tx *api.Transaction, left []uint16, _ error) {
		var changes []Listing
		for _, market := range markets {
			changes = append(changes, slices.Repeat([]Listing{{Action: CloseMarket, Number: market}}, repeats)...)
		}
		items, err := c.sendListings(ctx, admin, changes)
		if err != nil {
			return nil, nil, err
		}
		for i, market := range markets {
			tx, err = c.listingOutcome(ctx, items[(i+1)*repeats-1])
			if Unfinished(err) {
				left = append(left, market)
			} else if err != nil {
				return nil, nil, err
			}
		}
		return tx, left, nil
	})
}

// closeInRounds repeats the close of the markets that have orders left, more often in each round.
func closeInRounds(markets []uint16, round func(markets []uint16, repeats int) (*api.Transaction, []uint16, error)) (*api.Transaction, error) {
	const mostRepeats = 32
	for repeats := 1; ; repeats = min(4*repeats, mostRepeats) {
		tx, left, err := round(markets, repeats)
		if err != nil && repeats > 1 {
			return nil, fmt.Errorf("%w: it is closed, and some orders may remain; close it again: %s", ErrUnknown, err.Error())
		} else if err != nil || len(left) == 0 {
			return tx, err
		}
		markets = left
	}
}

// Issue makes units of an asset in its issuer's ledger account, and waits until that is in a block.
func (c *Client) Issue(ctx context.Context, issuer ed25519.PrivateKey, asset uint16, amount uint64) error {
	return c.supply(ctx, issuer, wallet.KindIssue, asset, amount)
}

// Redeem destroys units of an asset in its issuer's ledger account, and waits until that is in a block.
func (c *Client) Redeem(ctx context.Context, issuer ed25519.PrivateKey, asset uint16, amount uint64) error {
	return c.supply(ctx, issuer, wallet.KindRedeem, asset, amount)
}

func (c *Client) supply(ctx context.Context, issuer ed25519.PrivateKey, kind byte, asset uint16, amount uint64) error {
	what := ledgerCall{kind: kind, asset: asset, amount: amount, body: func(sequence uint64) ledgerBody {
		return &wallet.Supply{Sequence: sequence, Asset: asset, Amount: amount, Tip: c.Tip}
	}}
	what.check = func(ctx context.Context) error { return c.checkIssuer(ctx, AddressOf(issuer), what) }
	_, err := c.include(ctx, issuer, what)
	return err
}

func (c *Client) checkIssuer(ctx context.Context, signer Address, what ledgerCall) error {
	page, err := c.catalogPage(ctx, int(what.asset), frame.MaxMarkets)
	if err != nil {
		return err
	}
	if len(page.Assets) == 0 || len(page.Outstanding) == 0 {
		return fmt.Errorf("the chain has no asset %d", what.asset)
	}
	switch asset := page.Assets[0]; {
	case what.asset == genesis.BondAsset:
		return genesis.ErrBondIssuer
	case page.Fixed:
		return errFixedCatalog
	case asset.Issuer == "":
		return fmt.Errorf("%s has no issuer; the validators name one with `quayside decree issuer`", asset.Symbol)
	case asset.Issuer != signer.String():
		return fmt.Errorf("key %s is not the issuer of %s, which is %.8s", signer.Short(), asset.Symbol, asset.Issuer)
	case what.kind == wallet.KindIssue && what.amount > asset.Supply-page.Outstanding[0]:
		return fmt.Errorf("the supply leaves only %s to issue", c.FormatAmount(what.asset, asset.Supply-page.Outstanding[0]))
	}
	return nil
}
