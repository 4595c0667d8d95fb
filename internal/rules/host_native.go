//go:build !guest

package rules

import (
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/machine/retired"
	"github.com/tidewell/quayside/internal/sig"
	"github.com/tidewell/quayside/internal/state"
)

// Host is the rules' only way to the outside. Natively it is a store and an
// optional record. It is for one goroutine at a time.
type Host struct {
	State    *state.Store
	Recorder *Recorder // nil records nothing

	scratch Scratch
	warm    warmer
}

// NewHost returns a host over store, with no recorder.
func NewHost(store *state.Store) *Host { return &Host{State: store} }

// Load copies a cell out of the state.
func (h *Host) Load(index uint64, c *[64]byte) { h.State.Load(state.Index(index), (*state.Cell)(c)) }

// Store copies a cell into the state.
func (h *Host) Store(index uint64, c *[64]byte) { h.State.Set(state.Index(index), (*state.Cell)(c)) }

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Host) UsableKey(key *[32]byte) bool {
	// The copy escapes, so that every caller's key need not.
	copied := *key
	return sig.UsableKey(&copied)
}

// BeginTx marks the start of a frame's transaction. Only the guest has a use for it.
func (*Host) BeginTx(int) {}

// Apply is [Execute] for a placed frame.
func (h *Host) Apply(p frame.Placed, authentic bool) {
	Execute(h, &h.scratch, p.Kind, p.First, p.Paid, p.Bytes, authentic)
}

// NewBlock makes every account and key usable, as a block's first frame does.
func (h *Host) NewBlock() {
	var x exchange
	x.begin(h, true, 0)
	x.end()
}

// Prefetch pulls the cells that a sequenced frame will use into the cache, as
// Apply does, for a caller of ExecuteTx. It changes nothing.
func (h *Host) Prefetch(data []byte) {
	reader, entries, count := frame.NewReader(frame.Sequenced, data), h.scratch.entries[:], 0
	for keys := NewView(h.State).KeyCount(); count < len(entries) && reader.Next(&entries[count]) && entries[count].Key < keys; {
		count++
	}
	h.prefetch(entries[:count], data, frame.MaxFrameWork)
}

// ExecuteTx runs one sequenced transaction, whose signature the caller has
// checked, with the full allowance, and returns the work that it used. A frame
// of such transactions, run from the same state, gets the same outcomes if it
// declares at least their sum. The recorder sees a frame of one transaction.
func (h *Host) ExecuteTx(tx *frame.Tx) (Status, uint32) {
	var x exchange
	x.begin(h, false, 0)
	status, work := UnknownKey, uint32(0)
	x.account = NoAccount
	if tx.Key < uint64(x.counters.usableKeys) {
		ops := tx.OpReader()
		status, work = x.transaction(tx.Key, tx.Sequence, false, &ops, frame.TxWork)
	}
	x.end()
	h.recordTx(&frame.Entry{Key: tx.Key, Sequence: tx.Sequence, End: len(tx.Body)}, x.account, status, work)
	h.recordFrame(Applied)
	return status, work
}

func editionOf(image *[32]byte) uint32 { return retired.Edition(*image) }

// EditionFor returns the edition of the rules that runs a frame, given a witness of what it touches.
func EditionFor(p frame.Placed, witness *state.Partial) uint32 {
	if p.Kind == frame.Upgrade && len(p.Bytes) == frame.UpgradeSize {
		return editionOf((*[frame.UpgradeSize]byte)(p.Bytes))
	}
	var before params
	if c := witness.Get(state.Index(paramsIndex)); c != nil {
		*raw(&before) = *c
	}
	return before.edition
}
