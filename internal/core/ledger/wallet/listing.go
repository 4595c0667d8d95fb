package wallet

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// The first bytes of the admin's and the issuers' transactions.
const (
	KindList   = 14
	KindIssue  = 15
	KindRedeem = 16
)

// MaxListings is the most changes in one [List].
const MaxListings = 512

// List changes the catalog. The admin signs it, and each change becomes a frame in the inbox.
type List struct {
	Sequence uint64 // the signer's next, from 0
	Changes  []genesis.Listing
	Tip      uint64 // added to the fee, for an earlier place in the pools
}

// Append appends the body.
func (b *List) Append(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint64(dst, b.Sequence), uint32(len(b.Changes)))
	for _, l := range b.Changes {
		dst = le.AppendUint16(append(dst, byte(l.Action)), l.Number)
		switch l.Action {
		case frame.ListAsset:
			dst = AppendAssetTerms(dst, l.Asset)
		case frame.ListMarket:
			dst = AppendMarketTerms(dst, l.Market)
		case frame.SetFees:
			dst = le.AppendUint64(le.AppendUint16(le.AppendUint16(dst, l.MakerFee), l.TakerFee), l.FeeAccount)
		}
	}
	return AppendTip(dst, b.Tip)
}

func appendName(dst []byte, name string) []byte { return append(append(dst, byte(len(name))), name...) }

// AppendAssetTerms appends symbol ‖ u8 decimals ‖ u64 supply ‖ issuer.
func AppendAssetTerms(dst []byte, a genesis.Asset) []byte {
	return append(le.AppendUint64(append(appendName(dst, a.Symbol), a.Decimals), a.Supply), a.Issuer[:]...)
}

// AppendMarketTerms appends name ‖ base ‖ quote ‖ u64 lot ‖ u64 tick.
func AppendMarketTerms(dst []byte, m genesis.Market) []byte {
	dst = AppendAsset(AppendAsset(appendName(dst, m.Name), m.Base), m.Quote)
	return le.AppendUint64(le.AppendUint64(dst, m.Lot), m.Tick)
}

// Supply is the body with which an asset's issuer makes units in its own ledger account, or destroys them there.
type Supply struct {
	Sequence uint64 // the signer's next, from 0
	Asset    uint16
	Amount   uint64
	Tip      uint64 // added to the fee, for an earlier place in the pools
}

// Append appends the body.
func (b *Supply) Append(dst []byte) []byte {
	return AppendTip(le.AppendUint64(AppendAsset(le.AppendUint64(dst, b.Sequence), b.Asset), b.Amount), b.Tip)
}
