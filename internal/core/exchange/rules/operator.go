package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
)

// signInOperator begins a transaction of the operator's own, which has no account.
func (x *exchange) signInOperator() Status {
	x.account, x.rights, x.revoked, x.limited = NoAccount, operatorRights, false, false
	return Executed
}

// holdTrading starts or ends the time after an outage in which cancels go first. Only a sequencer can tell an outage
// from an idle chain.
func (x *exchange) holdTrading(held bool) Outcome {
	edit[terms](x.host, termsIndex).held = held
	x.host.Commit()
	return OK
}
