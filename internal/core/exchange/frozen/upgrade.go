package frozen

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/retired"
)

// upgradeFrame starts a new edition. The ledger places it before all else that a new image judges.
func (x *exchange) upgradeFrame(data []byte) Verdict {
	var item frame.UpgradeItem
	wellFormed := item.Decode(data)
	edition := retired.Edition(item.Image)
	if !wellFormed || edition > 1 || item.Bare != (edition == 0) || item.Changes != (frame.Changes{}) {
		return Malformed
	}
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

// reopening reports whether an upgrade's pause ended so lately that owners may not yet have cancelled their orders.
func (x *exchange) reopening() bool {
	if x.params.edition == 0 {
		return false
	}
	var t terms
	x.host.Load(termsIndex, raw(&t))
	return x.height < t.tradesFrom
}
