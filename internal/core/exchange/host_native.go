//go:build !guest

package exchange

import (
	"crypto/sha512"
	"encoding/binary"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
)

// Host is the rules' only way to the outside. Natively it is a store and an
// optional record. It is for one goroutine at a time.
type Host struct {
	State    *state.Store
	Recorder *Recorder // nil records nothing

	writer  *state.Writer // nil if the store is only loaded and set
	lane    *lane         // set if it runs markets ahead of the accounts
	clerk   *clerk        // set if it leaves keys, markets and accounts to others
	scratch Scratch
	scout   scout
	warm    warmer
	copies  copies
	market  market
}

// NewHost returns a host over store, with no recorder.
func NewHost(store *state.Store) *Host { return &Host{State: store} }

// UsableKey reports whether key is a point of the curve and not of small order.
func (*Host) UsableKey(key *[32]byte) bool {
	// The copy escapes, so that every caller's key need not.
	copied := *key
	return sig.UsableKey(&copied)
}

func (*Host) digest(data []byte) digest {
	sum := sha512.Sum512(data)
	return digest{binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// BeginTx marks the start of a frame's transaction. Only the guest has a use for it.
func (*Host) BeginTx(int) {}

// Apply is [Execute] for a placed frame.
func (h *Host) Apply(p frame.Placed, authentic bool) {
	h.scratch.Decode(&p, authentic)
	h.ApplyDecoded(&h.scratch, &p, authentic)
}

// ApplyDecoded is [Host.Apply] for a frame that has been decoded with the same verdict.
func (h *Host) ApplyDecoded(s *Scratch, p *frame.Placed, authentic bool) {
	Execute(h, s, p, authentic)
}

// NewBlock makes every account and key usable, as a block's first frame does.
func (h *Host) NewBlock() {
	var x exchange
	x.begin(h, true)
	x.end()
}

// ExecuteTx runs one sequenced transaction, whose signature the caller has
// checked, with the full allowance, and returns the work that it used. A frame
// of such transactions, run from the same state, gets the same outcomes if it
// declares at least the sum of their [Recorder.WorkToDeclare]. The recorder sees a frame of one transaction.
func (h *Host) ExecuteTx(tx *frame.Tx, height uint64) (Status, uint32) {
	h.scratch.DecodeTxs([]frame.Tx{*tx})
	var x exchange
	x.begin(h, false)
	x.height = height
	status, work := x.try(&h.scratch, 0, tx)
	x.end()
	return status, work
}

// TryDecoded is [Host.ExecuteTx] for each of some transactions, which have been decoded. Paid is the ledger's payout cursor.
func (h *Host) TryDecoded(s *Scratch, txs []frame.Tx, height, paid uint64) {
	h.prefetch(s)
	var x exchange
	x.begin(h, false)
	x.height, x.paid = height, paid
	for i := range txs {
		x.try(s, i, &txs[i])
	}
	x.end()
}

func (x *exchange) try(s *Scratch, i int, tx *frame.Tx) (status Status, work uint32) {
	status, x.account = UnknownKey, NoAccount
	if x.canTry(tx) {
		ops := s.operations(i, nil)
		status, work = x.transaction(&tx.Entry, false, &ops, whole(frame.TxWork))
	}
	x.host.recordTx(&tx.Entry, x.account, status, work)
	x.host.recordFrame(Applied)
	return status, work
}

func (x *exchange) canTry(tx *frame.Tx) bool {
	return tx.Key < uint64(x.counters.usableKeys) && tx.Edition <= x.params.edition
}

func editionOf(image *[32]byte) uint32 { return retired.Edition(*image) }

// EditionFor returns the edition of the rules that runs a frame, given a witness of what it touches.
func EditionFor(p frame.Placed, witness *state.Partial) uint32 {
	if p.Kind == frame.Upgrade {
		if edition, ok := upgradeTo(new(frame.UpgradeItem), p.Bytes); ok {
			return edition
		}
	}
	var before params
	if c := witness.Get(state.Index(paramsIndex)); c != nil {
		*raw(&before) = *c
	}
	return before.edition
}
