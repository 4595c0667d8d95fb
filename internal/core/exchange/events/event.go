package events

// EventKind says what an [Event] reports, and so which of its fields are set.
type EventKind uint8

// The kinds of event. Credited and Debited account for every change in what an
// account owns, held or not; Filled, Rested, Reduced and Cancelled for every change in a book.
const (
	// Account's Asset rose by Amount, to After, for Reason. Other is the payer, or NoAccount.
	Credited EventKind = iota + 1
	// Account's Asset fell by Amount, to After, for Reason. Other is the payee, or NoAccount.
	Debited
	// Account's resting order OrderID, on Side of Market, traded Amount lots at
	// Price with Other's incoming order OtherOrderID. After lots are left at
	// that price. The trade's four balance events follow.
	Filled
	// Amount lots of Account's order OrderID joined Side of Market at Price, making After lots there.
	Rested
	// Account's order OrderID left Side of Market for Reason, with Amount lots
	// unfilled. After lots are left at Price.
	Cancelled
	// Amount of Asset became withdrawal number After; see Recorder.Withdrawals.
	// Account is NoAccount for a refunded deposit.
	Withdrew
	// Account was opened, with key number After; see Recorder.Keys.
	AccountOpened
	// Account gained key number After; see Recorder.Keys.
	KeyAdded
	// Account's key number After was revoked.
	KeyRemoved
	// A replacement took Amount lots off Account's order OrderID, which keeps its place. After lots are left at Price.
	Reduced
	// Amount lots of the order that replaced Account's OrderID neither traded nor rest. For a
	// new order that is not recorded, since it follows from the operation.
	Dropped
	// The operation set aside, released or returned Amount of an earmark in Asset. Each party gets one as Account, and then has After.
	// Other is the payee, OrderID the arbiter or NoAccount, OtherOrderID the last block, and Price the whole amount.
	// A release has two balance events in place of the payer's and the payee's, and then the arbiter's, even if that is NoAccount.
	EarmarkNoted
)

// NoAccount stands in a record for the world outside the exchange.
const NoAccount = 1<<32 - 1
