//go:build guest

package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The guest keeps no record, and has no cache to warm.

func (*Host) prefetch(*Scratch, uint32, Prices)                                       {}
func (*Host) prefetchSpares(*market)                                                  {}
func (*Host) prefetchOwners(*market)                                                  {}
func (*Host) prefetchMakers(*market, frame.Side)                                      {}
func (*Host) recordChange(*market, *change)                                           {}
func (*Host) recordDropped(*market, *frame.Op, uint64)                                {}
func (*Host) recordFrame(Verdict)                                                     {}
func (*Host) recordTx(*frame.Entry, uint32, Status, uint32)                           {}
func (*Host) recordOutcome(Outcome)                                                   {}
func (*Host) recordBalance(EventKind, uint32, uint32, uint16, uint64, uint64, Reason) {}
func (*Host) recordWithdrawal(uint64, uint32, *frame.Withdrawal)                      {}
func (*Host) recordKey(uint64, *keyCell)                                              {}
func (*Host) recordLapse(*restingCell)                                                {}

func (*exchange) recordEarmark(*referenceCell, uint32, uint64, bool) {}

func (*Host) foundHolding(uint32, uint16) uint64 { return 0 }
func (*exchange) expectRemovals(uint16)          {}
func (*exchange) prefetchRemovals(bool)          {}
func (*Host) prefetchDraws([]draw)               {}
