// Package events is what every edition of the rules reports: outcomes, events, and the record that holds them.
package events

// Outcome is what became of one operation. Numbers and names are stable: new
// ones go at the end. Unless noted, any outcome but OK means that nothing changed.
type Outcome uint8

// The outcomes.
const (
	OK                Outcome = iota
	OutOfWork                 // the transaction's allowance or the frame's work ran out first
	InsufficientFunds         // the available balance does not cover the amount, or under edition 0 a fee
	NoSuchAccount             // it does not exist, or was opened in this block
	NoSuchAsset
	NoSuchMarket
	NoSuchOrder // never placed, or already filled or cancelled
	NoSuchKey   // not a live key of this account, or added in this block
	ZeroAmount  // an amount or a number of lots is zero
	BadPrice    // zero, or above MaxPrice
	Overflow    // the order's size or value passes 64 bits
	DuplicateOrder
	TooManyOrders
	WouldCross // a post-only order would have met the other side
	Unfilled   // an order that cannot rest traded nothing; it may have removed its owner's orders
	CutShort   // work ran out in a sweep: its fills stand and its remainder is dropped
	More       // work ran out in a cancel-all or a sweep: some orders remain. A revocation or a grant has taken effect.
	NotAllowed // the key lacks the right
	KeyRevoked
	BadKey // not a point of the curve, or one that anybody can sign for
	OwnKey // a key cannot revoke itself, so an account always keeps one with full rights
	StateFull
	Refunded // a deposit could not be credited, and became a withdrawal

	// From edition 1.
	Expired            // the block is past the transaction's last, or the order's
	DuplicateReference // the account has made this very payment under the reference
	ReferenceConflict  // the account has used the reference for another payee, asset or amount
	InsufficientFee    // the amount is available, and the fee is not
	BadAddress         // nobody can own the address of a withdrawal, or anybody can
	Reopening          // the order would trade, while cancels go first after a pause

	// From edition 2.
	NoGrant          // the key is limited, and has no grant in this market
	OverPosition     // the order could take the key past its grant's position
	OverBudget       // the order could lose more, or pay more in fees, than its key's grant has left
	SimilarReference // an equal payment has carried one of the transfer's aliases, and may be this one
	SwitchTripped    // the order could rest, and its account's dead man's switch has tripped
	MarketHalted
	MarketClosed
	AlreadyOpen // the key has opened an account, and was to do so only once

	// From edition 4.
	StillCancelling // the order could rest, and orders that a forced cancel-all has ended are still in its market

	NotApproved // it needs a second key's approval, or the one that it names does not cover it
	OverLimit   // the transfer is in another asset than its paying key's, or more than that has left for the day
	Earmarked   // the account has used the reference for an earmark, which may have been released, returned or neither
	NoSuchEarmark
	EarmarkChanged // what remains of it is not what the operation names
	BadParty       // an earmark's payer, payee and arbiter are not different accounts
	TooLong        // its last block is over 90 days' blocks ahead

	// Outcomes is how many there are.
	Outcomes
)

// Status is what became of one transaction.
type Status uint8

// The statuses. Only an Executed transaction has outcomes or changes anything.
const (
	Executed     Status = iota // it used up its sequence number
	SequenceUsed               // its number was already spent
	SequenceGap                // its number is ahead of the next one
	UnknownKey                 // only from Host.ExecuteTx; a frame with such a key, or of a later edition, is skipped
)

// Verdict is what became of one frame.
type Verdict uint8

// The verdicts. A frame that is not Applied is skipped whole.
const (
	Applied      Verdict = iota
	Malformed            // it does not decode to what it declares
	NotAuthentic         // a signature is wrong, or names a key that is not yet usable, or a young one without paying
)

// Reason says why a balance changed or an order left the book.
type Reason uint8

// The reasons.
const (
	NoReason Reason = iota
	ByTransfer
	ByTrade
	ByDeposit
	ByWithdrawal
	ByFee
	ByCancel
	BySelfTrade // its owner's own incoming order met it
	ByReplacement
	ByRevocation // of the key that placed it
	ByNewGrant   // to that key
	ByExpiry     // its last block has come
	BySwitch     // its account's dead man's switch has tripped
	ByTradingFee
	ByClosing // of its market
)
