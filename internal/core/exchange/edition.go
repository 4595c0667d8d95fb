package exchange

import "github.com/tidewell/quayside/internal/core/frame"

// Edition numbers the rules of this release, and is how many images are retired.
//
// The state holds the edition in force, and a rule that has changed asks for it:
//
//	if x.params.edition >= 1 { the new rule } else { the old one }
//
// So one release replays a chain from its genesis through every upgrade, and can
// be installed before its own rules come into force.
const Edition = 2

// upgradeFrame starts a new edition. The ledger places it before all else that a new image judges.
func (x *exchange) upgradeFrame(data []byte) Verdict {
	var item frame.UpgradeItem
	edition, ok := upgradeTo(&item, data)
	if !ok {
		return Malformed
	}
	x.host.BeginTx(0)
	x.params.edition = edition
	x.host.Store(paramsIndex, raw(&x.params))
	if edition >= 1 {
		var t terms
		x.host.Load(termsIndex, raw(&t))
		if t.dayBlocks == 0 {
			t.dayBlocks, t.referenceRoom = item.DayBlocks, item.ReferenceRoom
			t.oldKeys = x.counters.usableKeys
		}
		t.tradesFrom = item.TradesFrom
		x.host.Store(termsIndex, raw(&t))
		x.moveBooks()
	}
	var entry frame.Entry
	x.host.recordTx(&entry, NoAccount, Executed, 0)
	return Applied
}

// upgradeTo decodes an upgrade's frame, and returns the edition that it starts.
func upgradeTo(item *frame.UpgradeItem, data []byte) (edition uint32, ok bool) {
	if !item.Decode(data) {
		return 0, false
	}
	edition = editionOf(&item.Image)
	return edition, item.Bare == (edition == 0)
}

// reopening reports whether an upgrade's pause ended so lately that owners may not yet have cancelled their orders.
func (x *exchange) reopening() bool {
	if x.params.edition == 0 || x.host.runsAhead() { // no lane is open until it is over
		return false
	}
	var t terms
	x.host.Load(termsIndex, raw(&t))
	return x.height < t.tradesFrom
}
