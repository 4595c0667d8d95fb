//go:build guest

package exchange

import "github.com/tidewell/quayside/internal/core/frame"

// The guest has no pipeline: it does all for an operation in its turn.

func (x *exchange) tradeIn(number uint8, op *frame.Op) Outcome { return x.tradeOn(x.host, number, op) }

func (*Host) runsAhead() bool          { return false }
func (*Host) guessAdmit(*need) Outcome { return OK }
func (*Host) settleLater(*market)      {}

func (*Host) defers() bool                                          { return false }
func (*Host) cannotDefer() uint64                                   { return 0 }
func (*Host) adjustLater(uint32, uint8, uint64, uint64) uint64      { return 0 }
func (*Host) debitLater(uint32, uint32, uint8, uint64, Reason) bool { return false }
func (*Host) checkLater(uint32, uint8, uint64, uint64) Outcome      { return OK }
func (*Host) everyMarket(uint8) uint32                              { return 0 }
func (*Host) countLater(uint32, uint8)                              {}
func (*Host) discountLater(uint32, uint8, bool)                     {}
func (*exchange) signedIn(*frame.Entry, bool) Status                { return Executed }
