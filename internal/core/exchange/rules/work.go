package rules

import "github.com/tidewell/quayside/internal/core/frame"

// What each step costs in work. A step is paid for before it starts, and costs
// the same whatever its outcome and however deep the trees are. So a frame that
// declares what it was seen to need, by exchange.WorkToDeclare, gets the same outcomes again.
// The prices follow the time that a verifier takes for the slowest case of each.
const (
	BaseWork      = 1 // a revocation by number, or the start of a cancel-all
	TransferWork  = 4
	ReferenceWork = 16                        // a transfer with a reference, which walks up to three indexes
	AliasWork     = 16                        // more for each of its aliases, which walks its index up to four times
	EarmarkWork   = ReferenceWork + AliasWork // as [frame.Counts] has it; a release or a return costs ReferenceWork
	OrderWork     = 4                         // and FillWork for each resting order that it meets
	FillWork      = 8                         // also for resting at a price that is new, or more than NearTicks behind the best, and for each order or grant in a sweep
	CancelWork    = 4                         // also for each order of a cancel-all
	KeyWork       = 32                        // opening an account or adding a key, which decompresses a point
	WithdrawWork  = KeyWork
	ReplaceWork   = CancelWork + OrderWork + FillWork // so that it can always rest; a sweep costs the same
	GrantWork     = 32                                // also for a revocation of a public key, of all other keys or of grants
	RemoveWork    = FillWork                          // an ended order, by name; one that names a last block pays as much again when it is placed

	// NearTicks bounds the prices at which an order rests cheaply, so that their cells fit a processor's cache.
	NearTicks = 1024

	// sweepWork is how far a transaction may sweep while a cancel-all is still to come in it.
	sweepWork = frame.TxWork / 2

	// UnitInstructions is the most that one unit may take in the machine, unless a whole frame of its kind is tested.
	UnitInstructions = 1300
	// PricedInstructions takes its place from edition 4, for each unit of [frame.SafeFrameWork]. It holds however deep the trees are.
	PricedInstructions = 2400
)

// meter counts one transaction's work. It sets aside what the
// cancels still to come will cost, so nothing before them can starve them.
type meter struct {
	spare      uint32 // what fills and removals may still take
	used       uint32
	setAside   uint32
	cancelAlls uint16 // still to come
	exhausted  bool   // a step was refused, so all later ones are too, but for cancels
	plain      bool   // so its steps take their prices from the spare, and not their work
}

func (m *meter) start(tx *frame.Entry, spare uint32, plain bool) {
	m.spare, m.used, m.exhausted, m.plain = spare, 0, false, plain
	m.setAside, m.cancelAlls = uint32(tx.Cancels)*CancelWork+uint32(tx.CancelAlls)*BaseWork, tx.CancelAlls
}

// operation pays for the start of an operation, and reports whether it could.
func (m *meter) operation(op *frame.Op, work uint32) bool {
	switch {
	case op.Kind != frame.Cancel && op.Kind != frame.CancelAll:
		return m.step(work)
	case op.Kind == frame.CancelAll:
		m.cancelAlls--
	}
	m.setAside -= work
	return m.take(work, 0)
}

// fill pays for meeting or looking at one resting order.
func (m *meter) fill() bool { return m.count(FillPrice) }

// count pays for a step of [FillWork], which has that price if the transaction is plain.
func (m *meter) count(price uint32) bool {
	if !m.plain {
		price = FillWork
	}
	if m.spare < price {
		return false
	}
	if m.cancelAlls > 0 && m.used+FillWork > sweepWork {
		m.exhausted = true
	}
	return m.step(FillWork) && m.draw(price)
}

// removal pays for one order of a cancel-all.
func (m *meter) removal() bool {
	return m.affordsRemoval() && m.take(CancelWork, m.setAside) && m.draw(m.removalPrice())
}

func (m *meter) removalPrice() uint32 {
	if m.plain {
		return RemovalPrice
	}
	return CancelWork
}

// affordsRemoval refuses as removal would, and pays nothing.
func (m *meter) affordsRemoval() bool {
	return m.spare >= m.removalPrice() && m.take(0, CancelWork+m.setAside)
}

func (m *meter) draw(work uint32) bool {
	m.spare -= work
	return true
}

func (m *meter) step(work uint32) bool { return !m.exhausted && m.take(work, m.setAside) }

func (m *meter) take(work, leaving uint32) bool {
	if m.used+work+leaving > frame.TxWork {
		m.exhausted = true
		return false
	}
	m.used += work
	return true
}
