package rules

import "github.com/tidewell/quayside/internal/frame"

// What each step costs in work. A step is paid for before it starts, and costs
// the same whatever its outcome and however deep the trees are. So a frame that
// declares the work that it was seen to use gets the same outcomes again.
const (
	BaseWork     = 1 // a revocation, or the start of a cancel-all
	TransferWork = 2
	OrderWork    = 4 // and FillWork for each resting order that it meets
	FillWork     = 8
	CancelWork   = 4 // also for each order of a cancel-all
	WithdrawWork = 2
	KeyWork      = 16 // opening an account or adding a key, which decompresses a point

	// UnitInstructions is the most that one unit may take in the machine.
	UnitInstructions = 1000
)

// Scratch is memory for [Execute], too large for the guest's stack. Every part
// is written before it is read, so it can be used again without clearing.
type Scratch struct {
	entries [frame.MaxSignatures]frame.Entry
}

// exchange is the state as one frame sees it.
type exchange struct {
	host     *Host
	counters counters
	params   params
	loaded   counters // as they are in the state
	paid     uint64   // the ledger's payout cursor

	// The transaction in progress.
	signer    uint64
	account   uint32
	workLeft  uint32
	exhausted bool // a step was refused, so all later ones are too
	// mayPassOutbox lets a forced transaction make one withdrawal, however full the outbox is.
	mayPassOutbox bool
}

func (x *exchange) begin(h *Host, first bool, paid uint64) {
	x.host, x.paid = h, paid
	h.Load(countersIndex, raw(&x.loaded))
	h.Load(paramsIndex, raw(&x.params))
	x.counters = x.loaded
	if first {
		x.counters.usableAccounts, x.counters.usableKeys = x.counters.accounts, x.counters.keys
	}
}

func (x *exchange) end() {
	if *raw(&x.counters) != *raw(&x.loaded) {
		x.host.Store(countersIndex, raw(&x.counters))
	}
}

// SignerKey finds the public key that a transaction names, before its frame is
// executed. It returns false if the key was not created before the frame's
// block; the frame is then not authentic.
func SignerKey(h *Host, first bool, index uint64, public *[32]byte) bool {
	var c counters
	h.Load(countersIndex, raw(&c))
	if first {
		c.usableKeys = c.keys
	}
	if index >= uint64(c.usableKeys) {
		return false
	}
	var key keyCell
	h.Load(keyRegion|index, raw(&key))
	*public = key.public
	return true
}

// Execute applies one frame, which may hold any bytes. Authentic is the verdict
// on its signatures, and is ignored for a deposit or an upgrade. A first frame begins a new
// block even if it is skipped.
func Execute(h *Host, scratch *Scratch, kind frame.Kind, first bool, paid uint64, data []byte, authentic bool) {
	var x exchange
	x.begin(h, first, paid)
	var verdict Verdict
	switch kind {
	case frame.Deposit:
		verdict = x.depositFrame(data)
	case frame.Upgrade:
		verdict = x.upgradeFrame(data)
	default:
		verdict = x.signedFrame(scratch, kind, data, authentic)
	}
	x.end()
	h.recordFrame(verdict)
}

func (x *exchange) signedFrame(scratch *Scratch, kind frame.Kind, data []byte, authentic bool) Verdict {
	reader := frame.NewReader(kind, data)
	count := 0
	for count < len(scratch.entries) && reader.Next(&scratch.entries[count]) {
		authentic = authentic && scratch.entries[count].Key < uint64(x.counters.usableKeys)
		count++
	}
	if !reader.Done() {
		return Malformed
	}
	if !authentic {
		return NotAuthentic
	}
	entries := scratch.entries[:count]
	_, work := frame.Cost(kind, data)
	x.host.prefetch(entries, data, work)

	for i := range entries {
		tx := &entries[i]
		x.host.BeginTx(i)
		ops := tx.OpReader(data)
		status, used := x.transaction(tx.Key, tx.Sequence, kind == frame.Forced, &ops, min(work, frame.TxWork))
		x.host.recordTx(tx, x.account, status, used)
		work -= used
	}
	return Applied
}

// transaction runs one well-signed transaction, and returns the work that it used.
func (x *exchange) transaction(signer, sequence uint64, forced bool, ops *frame.OpReader, allowance uint32) (Status, uint32) {
	var key keyCell
	x.host.Load(keyRegion|signer, raw(&key))
	x.signer, x.account, x.workLeft, x.exhausted = signer, key.account, allowance, false
	x.mayPassOutbox = forced

	// The two counters are apart, and a revoked key's still advance, so nothing
	// sent through the inbox can void a number that the sequencer has accepted.
	next := &key.sequence
	if forced {
		next = &key.forced
	}
	if sequence < *next {
		return SequenceUsed, 0
	}
	if sequence > *next {
		return SequenceGap, 0
	}
	*next++
	x.host.Store(keyRegion|signer, raw(&key))

	var op frame.Op
	for ops.Next(&op) {
		x.host.recordOutcome(x.operation(&key, &op))
	}
	return Executed, allowance - x.workLeft
}

func (x *exchange) operation(key *keyCell, op *frame.Op) Outcome {
	trades := op.Kind == frame.PlaceOrder || op.Kind == frame.Cancel || op.Kind == frame.CancelAll
	switch {
	case !x.spend(WorkOf(op.Kind)):
		return OutOfWork
	case key.revoked:
		return KeyRevoked
	case key.tradeOnly && !trades:
		return NotAllowed
	}
	switch op.Kind {
	case frame.Transfer:
		return x.transfer(op)
	case frame.PlaceOrder:
		return x.placeOrder(op)
	case frame.Cancel:
		return x.cancel(op)
	case frame.CancelAll:
		return x.cancelAll(op.Market)
	case frame.Withdraw:
		return x.withdraw(op)
	case frame.OpenAccount:
		return x.openAccount(&op.PublicKey)
	case frame.AddKey:
		return x.addKey(&op.PublicKey, op.TradeOnly)
	default:
		return x.revokeKey(op.Key)
	}
}

// WorkOf returns what an operation costs before any fill or, for a cancel-all, any order.
func WorkOf(kind frame.OpKind) uint32 {
	switch kind {
	case frame.Transfer:
		return TransferWork
	case frame.PlaceOrder:
		return OrderWork
	case frame.Cancel:
		return CancelWork
	case frame.Withdraw:
		return WithdrawWork
	case frame.OpenAccount, frame.AddKey:
		return KeyWork
	default:
		return BaseWork
	}
}

func (x *exchange) spend(work uint32) bool {
	if x.exhausted || work > x.workLeft {
		x.exhausted = true
		return false
	}
	x.workLeft -= work
	return true
}
