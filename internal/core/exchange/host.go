package exchange

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/exchange/host"
	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// Host runs frames on a store, each under its own edition. Its State is that store, and its
// Recorder, unless that is nil, collects what happened. It is for one goroutine at a time.
type Host struct {
	*host.Base
	runners [Draft + 1]runner // those that it has needed
	frame   decoded.Frame
	placed  frame.Placed // on the stack it would escape
}

// NewHost returns a host over store, with no recorder.
func NewHost(store *state.Store) *Host { return NewHostOn(store, nil) }

// NewHostOn returns a host that edits a store in place, through one of its writers.
func NewHostOn(store *state.Store, writer *state.Writer) *Host {
	return &Host{Base: host.On(store, writer)}
}

// Edition returns the one in force.
func (h *Host) Edition() uint32 {
	var params state.Cell
	h.Load(uint64(rules.ParamsCell), (*[state.CellBytes]byte)(&params))
	return rules.EditionIn(&params)
}

func (h *Host) runner(edition uint32) runner {
	if h.runners[edition] == nil {
		h.runners[edition] = newRunner(h.Base, edition)
	}
	return h.runners[edition]
}

// Apply runs one frame, which may hold any bytes. Authentic is the verdict on its signatures,
// and is ignored for a deposit or an upgrade. A first frame begins a new block even if it is skipped.
func (h *Host) Apply(p frame.Placed, authentic bool) {
	h.placed = p
	h.frame.Decode(&h.placed, authentic)
	h.ApplyDecoded(&h.frame, &h.placed, authentic)
	h.placed.Bytes = nil
}

// ApplyDecoded is [Host.Apply] for a frame that has been decoded with the same verdict.
func (h *Host) ApplyDecoded(f *decoded.Frame, p *frame.Placed, authentic bool) {
	h.runner(editionFor(p, h.Edition())).Apply(f, p, authentic)
}

// NewBlock makes every account and key usable, as a block's first frame does.
func (h *Host) NewBlock() { h.runner(h.Edition()).NewBlock() }

// ExecuteTx runs one sequenced transaction, whose signature the caller has checked, with the full
// allowance. A frame of such transactions, run from the same state, gets the same outcomes if it
// declares at least the sum of their [WorkToDeclare]. The recorder sees a frame of one transaction.
func (h *Host) ExecuteTx(tx *frame.Tx, height uint64) {
	txs := []frame.Tx{*tx}
	h.frame.DecodeTxs(txs)
	h.TryDecoded(&h.frame, txs, height, 0)
}

// TryDecoded is [Host.ExecuteTx] for each of some transactions, which have been decoded. Paid is the ledger's payout cursor.
func (h *Host) TryDecoded(f *decoded.Frame, txs []frame.Tx, height, paid uint64) {
	h.runner(h.Edition()).Try(f, txs, height, paid)
}

// Width is [View.Width].
func (h *Host) Width() uint32 { return rules.NewView(h.State).Width() }

// The limits of a turn.
const (
	Groups    = rules.Groups
	LeastSpan = rules.LeastSpan
	MaxWidth  = opening.MaxWidth
)

// Spread is [rules.Spread].
type Spread = rules.Spread

// SpreadOf returns that of a new chain.
func SpreadOf(s Setup) Spread { return Spread{Width: max(s.Width, 1), Founded: uint16(len(s.Markets))} }

// SpanOf is [rules.SpanOf].
func SpanOf(s Spread, txs []frame.Entry, turn frame.Turn) (span, work uint32) {
	return rules.SpanOf(s, txs, turn)
}

// PricesOf returns those of a new chain.
func PricesOf(s Setup) Prices {
	return rules.PricesOf(s.Edition, uint64(len(s.Markets)), uint64(s.Assets))
}

// SignerKey finds the public key that a transaction names, before its frame is executed.
// It returns false if the frame's block may not name that key; the frame is then not authentic.
func SignerKey(h *Host, first bool, index uint64, public *[32]byte) bool {
	return h.runner(h.Edition()).SignerKey(first, index, public)
}

// WorkToDeclare returns what a frame must declare for a transaction to get the same outcomes again.
// That is never under its fixed work, even if it turns out not to run.
func WorkToDeclare(r *Recorder, tx *frame.Entry, result *TxResult) uint32 {
	if slices.Contains(r.OutcomesOf(result), OutOfWork) {
		return frame.TxWork
	}
	return max(result.Work, FixedWork(tx))
}
