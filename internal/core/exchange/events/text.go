//go:build !guest

package events

import "fmt"

// These names are part of the API.
var (
	outcomeNames = []string{
		OK: "ok", OutOfWork: "out_of_work", InsufficientFunds: "insufficient_funds",
		NoSuchAccount: "no_such_account", NoSuchAsset: "no_such_asset", NoSuchMarket: "no_such_market",
		NoSuchOrder: "no_such_order", NoSuchKey: "no_such_key", ZeroAmount: "zero_amount",
		BadPrice: "bad_price", Overflow: "overflow", DuplicateOrder: "duplicate_order",
		TooManyOrders: "too_many_orders", WouldCross: "would_cross", Unfilled: "unfilled",
		CutShort: "cut_short", More: "more", NotAllowed: "not_allowed", KeyRevoked: "key_revoked",
		BadKey: "bad_key", OwnKey: "own_key", StateFull: "state_full", Refunded: "refunded",
		Expired: "expired", DuplicateReference: "duplicate_reference", ReferenceConflict: "reference_conflict",
		InsufficientFee: "insufficient_fee", BadAddress: "bad_address", Reopening: "reopening",
		StillCancelling: "still_cancelling",
		NoGrant:         "no_grant", OverPosition: "over_position", OverBudget: "over_budget", SimilarReference: "similar_reference",
		SwitchTripped: "switch_tripped", MarketHalted: "market_halted", MarketClosed: "market_closed", AlreadyOpen: "already_open",
		NotApproved: "not_approved", OverLimit: "over_limit",
		Earmarked: "earmarked", NoSuchEarmark: "no_such_earmark", EarmarkChanged: "earmark_changed", BadParty: "bad_party", TooLong: "too_long",
	}
	statusNames = []string{
		Executed: "executed", SequenceUsed: "sequence_used", SequenceGap: "sequence_gap", UnknownKey: "unknown_key",
	}
	verdictNames = []string{Applied: "applied", Malformed: "malformed", NotAuthentic: "not_authentic"}
	reasonNames  = []string{
		NoReason: "", ByTransfer: "transfer", ByTrade: "trade", ByDeposit: "deposit",
		ByWithdrawal: "withdrawal", ByFee: "fee", ByCancel: "cancel", BySelfTrade: "self_trade",
		ByReplacement: "replaced", ByRevocation: "revoked", ByNewGrant: "new_grant", ByExpiry: "expired", BySwitch: "cancel_after", ByTradingFee: "trading_fee",
		ByClosing: "closed",
	}
	eventNames = []string{
		Credited: "credited", Debited: "debited", Filled: "filled", Rested: "rested", Cancelled: "cancelled",
		Withdrew: "withdrew", AccountOpened: "account_opened", KeyAdded: "key_added", KeyRemoved: "key_revoked",
		Reduced: "reduced", Dropped: "dropped", EarmarkNoted: "earmark_noted",
	}
)

func nameOf(names []string, value uint8) string {
	if int(value) < len(names) {
		return names[value]
	}
	return fmt.Sprintf("undefined(%d)", value)
}

func (o Outcome) String() string   { return nameOf(outcomeNames, uint8(o)) }
func (s Status) String() string    { return nameOf(statusNames, uint8(s)) }
func (v Verdict) String() string   { return nameOf(verdictNames, uint8(v)) }
func (r Reason) String() string    { return nameOf(reasonNames, uint8(r)) }
func (k EventKind) String() string { return nameOf(eventNames, uint8(k)) }
