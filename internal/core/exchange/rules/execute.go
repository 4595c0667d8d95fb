package rules

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// exchange is the state as one frame sees it.
type exchange struct {
	host              *Host
	counters          counters
	params            params
	prices            Prices
	loaded            counters // as they are in the state
	listed, wasListed listed
	paid              uint64 // the ledger's payout cursor
	height            uint64 // of the frame's block

	// The transaction in progress.
	signer           uint64
	account          uint32
	rights           rights
	revoked, limited bool // its key's
	forced           bool
	timeless         bool // it names no last block
	work             meter
	draw             *draw // nil outside a turn
	// mayPassOutbox lets a forced transaction make one withdrawal, however full the outbox is.
	mayPassOutbox bool
	step          [32]byte // its hash, if it uses an approval
	approver      uint64   // once it has [approvedRights]
}

func (x *exchange) begin(h *Host, first bool) {
	x.host = h
	h.Load(countersIndex, raw(&x.loaded))
	h.Load(paramsIndex, raw(&x.params))
	h.Load(listedIndex, raw(&x.wasListed))
	x.counters, x.listed, h.founded = x.loaded, x.wasListed, uint16(x.params.markets)
	x.prices = PricesOf(h.edition(), x.params.markets, x.params.assets)
	if first {
		x.ageKeys()
		x.counters.usableAccounts, x.counters.usableKeys = x.counters.accounts, x.counters.keys
	}
}

func (x *exchange) end() {
	if *raw(&x.counters) != *raw(&x.loaded) {
		x.host.Store(countersIndex, raw(&x.counters))
	}
	if *raw(&x.listed) != *raw(&x.wasListed) {
		x.host.Store(listedIndex, raw(&x.listed))
	}
}

// SignerKey finds the public key that a transaction names, before its frame is
// executed. It returns false if the key was not made before the frame's
// block; the frame is then not authentic.
func (h *Host) SignerKey(first bool, index uint64, public *[32]byte) bool {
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
// on its signatures, and is ignored for one that the ledger built. A first frame begins a new
// block even if it is skipped.
func Execute(h *Host, scratch *Scratch, p *frame.Placed, authentic bool) {
	var x exchange
	x.begin(h, p.First)
	x.paid, x.height = p.Paid, p.Height
	var verdict Verdict
	switch p.Kind {
	case frame.Deposit:
		verdict = x.depositFrame(p.Bytes)
	case frame.Listing:
		verdict = x.listingFrame(p.Bytes)
	case frame.Upgrade:
		verdict = x.upgradeFrame(p.Bytes)
	default:
		verdict = x.signedFrame(scratch, p.Kind, p.Bytes, authentic)
	}
	x.end()
	h.recordFrame(verdict)
}

// transaction runs one that has signed in with that status, and returns the work that it used.
// For a plain one that is its fixed work, and the prices of its counted steps.
func (x *exchange) transaction(tx *frame.Entry, status Status, ops *opReader, spare uint32) uint32 {
	if status != Executed {
		return 0
	}
	x.work.start(tx, spare, x.prices.IsPlain(tx))
	x.host.kept.reset()
	x.timeless = tx.LastBlock == 0
	if x.expired(tx) {
		for range tx.Ops {
			x.host.recordOutcome(Expired)
		}
		return 0
	}
	if tx.IsStep {
		hashStep(ops, &x.step)
	}
	var op frame.Op
	for ops.Next(&op) {
		x.host.recordOutcome(x.operation(&op))
	}
	if x.work.plain {
		return min(FixedWork(tx)+spare-x.work.spare, frame.TxWork)
	}
	return x.work.used
}

func (x *exchange) expired(tx *frame.Entry) bool { return tx.LastBlock != 0 && x.height > tx.LastBlock }

// signIn finds a transaction's account and rights, and uses up its sequence number if that is the next.
func (x *exchange) signIn(tx *frame.Entry, forced bool) (status Status) {
	x.forced = forced
	if tx.Key == frame.OperatorKey {
		return x.signInOperator()
	}
	key := edit[keyCell](x.host, keyRegion|tx.Key)
	x.signer, x.account, x.mayPassOutbox = tx.Key, key.account, forced
	x.rights, x.revoked, x.limited = key.rights(), x.host.isRevoked(tx.Key, key), key.flags&limitedKey != 0

	// The two counters are apart, and a revoked key's still advance, so nothing
	// sent through the inbox can void a number that the sequencer has accepted.
	if key.revoked && !key.wasUsed() {
		key.flags |= revokedUnused
	}
	next := &key.sequence
	if forced {
		next = &key.forced
	}
	switch {
	case forced && tx.Sequence >= frame.Dated:
		status = x.useDate(key, tx.Sequence-frame.Dated)
	case tx.Sequence < *next:
		status = SequenceUsed
	case tx.Sequence > *next:
		status = SequenceGap
	default:
		*next++
	}
	x.host.Commit()
	return status
}

// useDate takes a dated number. One that is ahead of the ledger is refused, or its signer could use them all up.
func (x *exchange) useDate(key *keyCell, date uint64) Status {
	switch {
	case date <= uint64(key.dated):
		return SequenceUsed
	case date > min(x.height, math.MaxUint32):
		return SequenceGap
	}
	key.dated = uint32(date)
	return Executed
}
