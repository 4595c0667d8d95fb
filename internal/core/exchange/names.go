package exchange

import (
	"github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/exchange/frozen"
	"github.com/tidewell/quayside/internal/core/exchange/opening"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The packages below this one document these names. Other packages import this one alone.

// From package events.
//
//nolint:revive // they are documented there
type (
	Outcome     = events.Outcome
	Status      = events.Status
	Verdict     = events.Verdict
	Reason      = events.Reason
	EventKind   = events.EventKind
	Event       = events.Event
	Recorder    = events.Recorder
	FrameResult = events.FrameResult
	TxResult    = events.TxResult
	Key         = events.Key
	Withdrawal  = events.Withdrawal
	Order       = events.Order
	Level       = events.Level
)

// From package events.
const (
	OK                 = events.OK
	OutOfWork          = events.OutOfWork
	InsufficientFunds  = events.InsufficientFunds
	NoSuchAccount      = events.NoSuchAccount
	NoSuchAsset        = events.NoSuchAsset
	NoSuchMarket       = events.NoSuchMarket
	NoSuchOrder        = events.NoSuchOrder
	NoSuchKey          = events.NoSuchKey
	ZeroAmount         = events.ZeroAmount
	BadPrice           = events.BadPrice
	Overflow           = events.Overflow
	DuplicateOrder     = events.DuplicateOrder
	TooManyOrders      = events.TooManyOrders
	WouldCross         = events.WouldCross
	Unfilled           = events.Unfilled
	CutShort           = events.CutShort
	More               = events.More
	NotAllowed         = events.NotAllowed
	KeyRevoked         = events.KeyRevoked
	BadKey             = events.BadKey
	OwnKey             = events.OwnKey
	StateFull          = events.StateFull
	Refunded           = events.Refunded
	Expired            = events.Expired
	DuplicateReference = events.DuplicateReference
	AlreadyOpen        = events.AlreadyOpen
	SimilarReference   = events.SimilarReference
	ReferenceConflict  = events.ReferenceConflict
	InsufficientFee    = events.InsufficientFee
	BadAddress         = events.BadAddress
	Reopening          = events.Reopening
	NoGrant            = events.NoGrant
	OverPosition       = events.OverPosition
	OverBudget         = events.OverBudget
	SwitchTripped      = events.SwitchTripped
	StillCancelling    = events.StillCancelling
	MarketHalted       = events.MarketHalted
	MarketClosed       = events.MarketClosed
	NotApproved        = events.NotApproved
	OverLimit          = events.OverLimit
	Earmarked          = events.Earmarked
	NoSuchEarmark      = events.NoSuchEarmark
	EarmarkChanged     = events.EarmarkChanged
	BadParty           = events.BadParty
	TooLong            = events.TooLong
	Outcomes           = events.Outcomes
	Executed           = events.Executed
	SequenceUsed       = events.SequenceUsed
	SequenceGap        = events.SequenceGap
	UnknownKey         = events.UnknownKey
	Applied            = events.Applied
	Malformed          = events.Malformed
	NotAuthentic       = events.NotAuthentic
	NoReason           = events.NoReason
	ByTransfer         = events.ByTransfer
	ByTrade            = events.ByTrade
	ByDeposit          = events.ByDeposit
	ByWithdrawal       = events.ByWithdrawal
	ByFee              = events.ByFee
	ByCancel           = events.ByCancel
	BySelfTrade        = events.BySelfTrade
	ByReplacement      = events.ByReplacement
	ByRevocation       = events.ByRevocation
	ByNewGrant         = events.ByNewGrant
	ByExpiry           = events.ByExpiry
	BySwitch           = events.BySwitch
	ByTradingFee       = events.ByTradingFee
	ByClosing          = events.ByClosing
	Credited           = events.Credited
	Debited            = events.Debited
	Filled             = events.Filled
	Rested             = events.Rested
	Cancelled          = events.Cancelled
	Withdrew           = events.Withdrew
	AccountOpened      = events.AccountOpened
	KeyAdded           = events.KeyAdded
	KeyRemoved         = events.KeyRemoved
	Reduced            = events.Reduced
	Dropped            = events.Dropped
	EarmarkNoted       = events.EarmarkNoted
	NoAccount          = events.NoAccount
)

// From package opening.
//
//nolint:revive // they are documented there
type (
	Setup          = opening.Setup
	Market         = opening.Market
	Fees           = opening.Fees
	Room           = opening.Room
	OpeningAccount = opening.Account
	Holding        = opening.Holding
	Summary        = opening.Summary
)

// From package opening.
const (
	DefaultDayBlocks     = opening.DefaultDayBlocks
	DefaultReferenceRoom = opening.DefaultReferenceRoom
	MaxAssets            = opening.MaxAssets
	MaxMarkets           = opening.MaxMarkets
	MaxRoom              = opening.MaxRoom
	MaxAccounts          = opening.MaxAccounts
	MaxAccountNumber     = opening.MaxAccountNumber
)

// From package opening.
var (
	DefaultRoom  = opening.DefaultRoom
	WriteOpening = opening.Write
	ReadOpening  = opening.Read
	ErrOpening   = opening.ErrFile
)

// From package rules.
//
//nolint:revive // they are documented there
type (
	Account       = rules.Account
	EndedKey      = rules.EndedKey
	Balance       = rules.Balance
	Grant         = rules.Grant
	Allowance     = rules.Allowance
	Controls      = rules.Controls
	Approval      = rules.Approval
	Usage         = rules.Usage
	Finder        = rules.Finder
	Prices        = rules.Prices
	EndedOrder    = rules.EndedOrder
	MarketFees    = rules.MarketFees
	ProvedCell    = rules.ProvedCell
	Earmark       = rules.Earmark
	Payment       = rules.Payment
	Remembered    = rules.Remembered
	ReferenceName = rules.ReferenceName
)

// From package rules.
const (
	MaxKeys             = rules.MaxKeys
	MaxOpenOrders       = rules.MaxOpenOrders
	MaxPrice            = rules.MaxPrice
	FeeAsset            = rules.FeeAsset
	CountersCell        = rules.CountersCell
	HeadBits            = rules.HeadBits
	ProvedHoldings      = rules.ProvedHoldings
	RecentCells         = rules.RecentCells
	CancelsPerCell      = rules.CancelsPerCell
	EarmarkHeadCells    = rules.EarmarkHeadCells
	EarmarkWork         = rules.EarmarkWork
	ReferenceDays       = rules.ReferenceDays
	BaseWork            = rules.BaseWork
	TransferWork        = rules.TransferWork
	AliasesPerReference = rules.AliasesPerReference
	AliasWork           = rules.AliasWork
	ReferenceWork       = rules.ReferenceWork
	OrderWork           = rules.OrderWork
	FillWork            = rules.FillWork
	CancelWork          = rules.CancelWork
	KeyWork             = rules.KeyWork
	WithdrawWork        = rules.WithdrawWork
	ReplaceWork         = rules.ReplaceWork
	GrantWork           = rules.GrantWork
	RemoveWork          = rules.RemoveWork
	YoungKeyWork        = rules.YoungKeyWork
	NearTicks           = rules.NearTicks
	Parts               = rules.Parts
	FillPrice           = rules.FillPrice
	RemovalPrice        = rules.RemovalPrice
	FarPrice            = rules.FarPrice
	DeepPrice           = rules.DeepPrice
	GrantedPrice        = rules.GrantedPrice
	ShallowForks        = rules.ShallowForks
	PricedInstructions  = rules.PricedInstructions
	UnitInstructions    = rules.UnitInstructions
)

// From package rules.
var (
	VerifyAccount = rules.VerifyAccount
	VerifyListed  = rules.VerifyListed
	ListedCells   = rules.ListedCells
	ErrBadProof   = rules.ErrBadProof
	NameOf        = rules.NameOf
	MostKeys      = rules.MostKeys
	ReferenceFee  = rules.ReferenceFee
)

// WorkOf is [rules.WorkOf]. As a variable, it would move its argument to the heap.
func WorkOf(op *frame.Op) uint32 { return rules.WorkOf(op) }

// FixedWork is [rules.FixedWork].
func FixedWork(tx *frame.Entry) uint32 { return rules.FixedWork(tx) }

// PaysForYoungKeys is [rules.PaysForYoungKeys].
func PaysForYoungKeys(data []byte) bool { return rules.PaysForYoungKeys(data) }

// From package frozen.
const (
	FeeAccount     = frozen.FeeAccount
	MaxMovedOrders = frozen.MaxMovedOrders
)

// MoveFrames is [frozen.MoveFrames].
func MoveFrames(room uint32) int { return frozen.MoveFrames(room) }
