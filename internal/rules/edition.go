package rules

import "github.com/tidewell/quayside/internal/frame"

// Edition numbers the rules of this release, and is how many images are retired.
//
// The state holds the edition in force, and a rule that has changed asks for it:
//
//	if x.params.edition >= 1 { the new rule } else { the old one }
//
// So one release replays a chain from its genesis through every upgrade, and can
// be installed before its own rules come into force.
const Edition = 0

// upgradeFrame starts a new edition. The ledger places it before all else that a new image judges.
func (x *exchange) upgradeFrame(data []byte) Verdict {
	if len(data) != frame.UpgradeSize {
		return Malformed
	}
	x.host.BeginTx(0)
	x.params.edition = editionOf((*[frame.UpgradeSize]byte)(data))
	x.host.Store(paramsIndex, raw(&x.params))
	var entry frame.Entry
	x.host.recordTx(&entry, NoAccount, Executed, 0)
	return Applied
}
