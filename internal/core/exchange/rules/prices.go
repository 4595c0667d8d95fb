package rules

import "github.com/tidewell/quayside/internal/core/frame"

// Work bounds a transaction and a frame's instructions. It is also what a frame declares against its block's cap, and for that it
// is too coarse: an order can take a verifier over twice as long as an ordinary one, in a listed market, under a grant and on deep paths.
// So from edition 4 a unit stands for the slowest time of any, and a *plain* transaction pays less than its work. That is one
// which only pays with no reference, and places and removes orders, all in founding assets and the first founding markets.
//
// Say Ann's transaction has one order, which meets one other. It uses 12 units of its allowance, as ever. Its frame keeps 4 for it and
// 4 as its extra, and declares that less the order's rebate, so 6. No price passes the work that it stands for. So a frame that declares
// its work in full, as a forced one does and one from before the upgrade, can pay for all that it could before.
//
// A signer's cold key and account have no price here. The block's cap on signatures bounds those.

// Parts of a unit are what the fixed prices are in. A frame adds them up before it rounds.
const Parts = 16

// The prices of a plain transaction. BenchmarkPrices in internal/lab/hostile fits them, and journal/edition-4-prices.md has the times.
const (
	// These follow from its bytes, and are in [Parts]. Each covers an operation that fails at the end of the longest path.
	PaymentPrice = 16
	OrderPrice   = 32
	CancelPrice  = 32
	ReplacePrice = 104

	// These are counted as it runs, and are in whole units. They count towards [frame.SafeFrameWork], so each must also cover its instructions.
	FillPrice    = 4 // for meeting an order, or looking at one
	RemovalPrice = 3 // for each order of a cancel-all
	FarPrice     = 2 // for resting at a price that is new, or not near the best
	// An order that rests pays these for its removal too, since a cancel's price cannot depend on the state. They use no work.
	DeepPrice    = 1 // if more than ShallowForks are on the way to its name
	GrantedPrice = 1 // if it is under a grant
)

// This does not compile if an operation is under a unit, which the decoder relies on.
const _ uint = min(PaymentPrice, OrderPrice, CancelPrice, ReplacePrice) - Parts

// These do not compile if a price passes its work. The rebates of the other fixed ones would not either.
const _, _, _ uint = FillWork - max(FillPrice, FarPrice), CancelWork - RemovalPrice, (OrderWork-DeepPrice-GrantedPrice)*Parts - OrderPrice

const (
	// ShallowForks hold about 65,000 ids that follow each other.
	ShallowForks = 4
	// PlainMarkets bounds the founding markets whose prices and makers a verifier can keep at hand.
	PlainMarkets = 16
	// maxRebate is in parts. A transaction whose frame keeps all of its allowance may spend the work of operations that never run.
	maxRebate = frame.TxWork / 4 * Parts
)

// Prices says which transactions of a chain are plain. With the zero value none is, as before edition 4.
type Prices struct{ plain frame.Reach }

// PricesOf returns those of a chain that has an edition, and was founded with so many markets and assets.
func PricesOf(edition uint32, markets, assets uint64) (p Prices) {
	if edition >= 4 {
		p.plain.Markets, p.plain.Assets = uint8(min(markets, PlainMarkets)), uint8(assets)
	}
	return p
}

// IsPlain reports whether a transaction pays less than its work.
func (p Prices) IsPlain(tx *frame.Entry) bool {
	return p.plain.Assets != 0 && tx.Reach.Markets <= p.plain.Markets && tx.Reach.Assets <= p.plain.Assets
}

// Rebate returns the [Parts] by which a transaction's fixed price is less than its [FixedWork].
func (p Prices) Rebate(tx *frame.Entry) uint32 {
	if !p.IsPlain(tx) {
		return 0
	}
	orders, cancels, replacements := uint32(tx.Orders), uint32(tx.Cancels), uint32(tx.Replacements)
	payments := uint32(tx.Ops) - orders - cancels - replacements - uint32(tx.CancelAlls+tx.Removals)
	rebate := payments*(TransferWork*Parts-PaymentPrice) + orders*(OrderWork*Parts-OrderPrice) +
		cancels*(CancelWork*Parts-CancelPrice) + replacements*(ReplaceWork*Parts-ReplacePrice)
	return min(rebate, maxRebate)
}

// payToRest pays for an order that is about to rest, at the ends of two paths.
func (x *exchange) payToRest(m *market, name *path, near bool) bool {
	if !near && !x.work.count(FarPrice) {
		return false
	}
	if !x.work.plain {
		return true
	}
	var price uint32
	if m.approach(name) > ShallowForks {
		price = DeepPrice
	}
	if m.placer.grant != 0 {
		price += GrantedPrice
	}
	return x.work.spare >= price && x.work.draw(price)
}
