package ledger

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger/wallet"
)

// Supply is the transaction that carries a [wallet.Supply]. It issues its amount, or redeems it.
type Supply struct {
	wallet.Supply
	Redeem bool
}

// Kind implements [Body].
func (b *Supply) Kind() Kind {
	if b.Redeem {
		return KindRedeem
	}
	return KindIssue
}

func (b *Supply) appendTo(dst []byte) []byte { return b.Append(dst) }

func decodeSupply(r *reader, listed genesis.Catalog, redeem bool) (Body, error) {
	b := &Supply{wallet.Supply{Sequence: r.u64(), Asset: r.asset(), Amount: r.u64(), Tip: r.tip()}, redeem}
	if err := r.done(); err != nil {
		return nil, err
	}
	return b, checkAmount(listed, b.Asset, b.Amount)
}

// Outstanding returns the units of an asset that exist, on the ledger and in the exchange. Those of the bond's asset include the burned.
func (s *State) Outstanding(asset uint16) uint64 { return s.listed.outstanding[asset] }

// AllOutstanding returns [State.Outstanding] for each asset.
func (s *State) AllOutstanding() []uint64 { return slices.Clone(s.listed.outstanding) }

// checkSupply is given what the block has issued so far. What it redeems makes room from the next.
func (s *State) checkSupply(signer Address, b *Supply, issued uint64) error {
	if err := s.checkListing(); err != nil {
		return err
	}
	asset := s.Catalog().Assets[b.Asset]
	if signer != asset.Issuer {
		return fmt.Errorf("%w: that of %s is %s, and the signer is %s", ErrNotIssuer, asset.Symbol, asset.Issuer.Short(), signer.Short())
	}
	if left := asset.Supply - s.Outstanding(b.Asset) - issued; !b.Redeem && b.Amount > left {
		return fmt.Errorf("%w: only %d more units of %s can be issued", ErrSupply, left, asset.Symbol)
	}
	return nil
}

func (p *plan) addSupply(tx *Tx, b *Supply) error {
	if p.decrees != p.s.decrees {
		return fmt.Errorf("%w: its decree may have replaced the issuer", ErrBlockFull)
	}
	err := p.s.checkSupply(tx.Signer, b, p.issued[b.Asset])
	if err == nil {
		err = p.money.pay(tx)
	}
	if err == nil && !b.Redeem {
		p.issued[b.Asset] += b.Amount
	}
	return err
}

// supply commits a transaction whose bill, which has all that it redeems, has been collected.
func (s *State) supply(signer Address, b *Supply) {
	s.listed.changed = true
	if b.Redeem {
		s.listed.outstanding[b.Asset] -= b.Amount
		return
	}
	s.listed.outstanding[b.Asset] += b.Amount
	s.bank.credit(holding{signer, b.Asset}, b.Amount)
}

// Appoints reports whether the action names an admin or an issuer.
func (a Action) Appoints() bool { return a == SetAdmin || a == SetIssuer || a == ReplaceIssuer }

// CheckAppointment says why such a decree cannot be taken, whoever votes for it.
func (s *State) CheckAppointment(b *Decree) error {
	assets := s.Catalog().Assets
	issues := func(a genesis.Asset) bool { return a.Issuer == b.Replaced }
	switch {
	case !b.Appointee.Usable():
		return fmt.Errorf("%w: %s is not a usable key", ErrMalformed, b.Appointee)
	case b.Action == SetIssuer && b.Asset == genesis.BondAsset:
		return fmt.Errorf("%w: %w", ErrListing, genesis.ErrBondIssuer)
	case b.Action == SetIssuer && int(b.Asset) >= len(assets):
		return fmt.Errorf("%w: there is no asset %d", ErrListing, b.Asset)
	case b.Action == ReplaceIssuer && (b.Replaced == Address{} || !slices.ContainsFunc(assets, issues)):
		return fmt.Errorf("%w: %s is no asset's issuer", ErrListing, b.Replaced)
	}
	return s.checkListing()
}

// appoint gives a new admin all that the old one issued too. One decree then ends all that a stolen key can do.
func (s *State) appoint(b *Decree) {
	next, old := s.Catalog(), b.Replaced
	next.Revision, next.Assets = next.Revision+1, slices.Clone(next.Assets)
	switch b.Action {
	case SetAdmin:
		next.Admin, old = b.Appointee, next.Admin
	case SetIssuer:
		next.Assets[b.Asset].Issuer = b.Appointee
	}
	for i, asset := range next.Assets {
		if old != (Address{}) && asset.Issuer == old {
			next.Assets[i].Issuer = b.Appointee
		}
	}
	s.setCatalog(next)
}
