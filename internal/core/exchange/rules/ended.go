package rules

import (
	"math"

	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// An order ends with its key, its grant, its last block, its account's dead man's switch or a forced cancel-all.
// Any number can end at once, and an operation's work is bounded, so they leave the book later. Until then an ended
// order never trades: whoever meets it removes it, and anybody may remove it by name. The sequencer
// does so as a matter of course, and reads leave it out. Both find it with a [Finder].

// ended returns why an order cannot trade in a block, or NoReason. It does not end the step.
func (m *market) ended(order *restingCell, height uint64) Reason {
	s := &get[sweepCell](m.host, sweepIndex(order.account()))[order.account()%sweepsPerCell]
	switch {
	case isPast(order.lastBlock, height):
		m.host.recordLapse(order)
		return ByExpiry
	case isPast(s.deadline, height):
		m.host.recordLapse(order)
		return BySwitch
	case s.flags&cancelling != 0 && covers(m.host.cancelled(order.account()), m.number):
		return ByCancel
	case order.by.key == 0 && s.keyless == NoReason && m.host.oldKeyWasRevoked(order.account()):
		return ByRevocation
	case s.flags&underWay == 0 || order.by.key == 0:
		return s.keyless
	}
	switch key := get[keyCell](m.host, keyRegion|uint64(order.by.key-1)); {
	case m.host.isRevoked(uint64(order.by.key-1), key):
		return ByRevocation
	case key.flags&limitedKey != 0 && !m.isUnderGrant(order.by):
		return ByNewGrant
	}
	return NoReason
}

func isPast(lastBlock uint32, height uint64) bool {
	return lastBlock != 0 && height > uint64(lastBlock)
}

// maxOldKeys are as many as one fill's work can look at.
const maxOldKeys = 8

// oldKeyWasRevoked reports whether a key of an account may have been used and revoked before edition 2. Any order
// from then may be that key's. A key that is added later keeps the answer, so the search never grows.
func (h *Host) oldKeyWasRevoked(account uint32) bool {
	next := get[accountCell](h, accountRegion|uint64(account)).newestKey
	for n := 0; n < maxOldKeys && next != 0; n++ {
		key := get[keyCell](h, keyRegion|uint64(next-1))
		if key.flags&namedKey != 0 {
			return key.flags&afterOldRevocation != 0
		}
		if key.revoked && key.wasUsed() {
			return true
		}
		next = key.older
	}
	return next != 0
}

// alarmCell repeats the last blocks of the orders in as many cells of a market's part, and has 0 for any other
// cell. No rule reads it. It lets a [Finder] pass over millions of orders in a few milliseconds.
type alarmCell [alarmsPerCell]uint32

const alarmsPerCell = 16

// alarmIndex puts those of the common parts after those of the founding markets.
func alarmIndex(cell uint64) uint64 {
	return alarmRegion + (cell-marketRegion)%(2<<regionShift)/alarmsPerCell
}

func (m *market) setAlarm(at ref, lastBlock uint32) {
	edit[alarmCell](m.host, alarmIndex(m.at(at)))[m.at(at)%alarmsPerCell] = lastBlock
}

// removeEnded takes out anybody's order that can trade in no later block. A sequencer does not know which of
// two blocks will take a frame, so it must remove an order in its last to foresee the trades that follow.
func (x *exchange) removeEnded(m *market, op *frame.Op) Outcome {
	var name path
	if op.Account > math.MaxUint32 || !m.find(&name, ordersOf(uint32(op.Account)), m.orderKey(uint32(op.Account), op.OrderID)) {
		return NoSuchOrder
	}
	why := m.ended(get[restingCell](m.host, m.at(ref(name.end()))), x.height+1)
	m.host.Commit()
	if why == NoReason {
		return NoSuchOrder
	}
	m.cancel(&name, why)
	x.settle(m)
	return OK
}

func (x *exchange) switchTripped() bool { return isPast(x.loadSweep().deadline, x.height) }

// cancelAfter sets the signer's dead man's switch. One that has tripped stays so until its orders are gone, or they would trade again.
func (x *exchange) cancelAfter(lastBlock uint64) Outcome {
	if x.switchTripped() && x.cancelAll(frame.AllMarkets) == More {
		return More
	}
	s := x.loadSweep()
	s.deadline = uint32(lastBlock)
	x.storeSweep(s)
	return OK
}

// checkLife says whether an order that may rest would be born ended.
func (x *exchange) checkLife(m *market) Outcome {
	if isPast(m.lastBlock, x.height) {
		return Expired
	}
	switch s := x.loadSweep(); {
	case isPast(s.deadline, x.height):
		return SwitchTripped
	case s.flags&cancelling != 0:
		return x.finishCancelling(m)
	}
	return OK
}
