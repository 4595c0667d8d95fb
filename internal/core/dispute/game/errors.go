package game

import "errors"

// The reasons for refusing a transaction. Each is returned wrapped, with the
// numbers. A refused transaction changes nothing.
var (
	ErrMalformed = errors.New("malformed game transaction")
	ErrOtherGame = errors.New("transaction is for another game than the chain plays")
	ErrExpired   = errors.New("backing has expired")
	ErrLaneFull  = errors.New("the block takes no more moves")
	ErrBond      = errors.New("wrong stake amount")
	ErrFunds     = errors.New("not enough funds for the stake")
	ErrOut       = errors.New("stake is out")
	ErrBatch     = errors.New("batch cannot be backed")
	ErrParent    = errors.New("wrong parent root")
	ErrClosed    = errors.New("window has closed")
	ErrBacked    = errors.New("stake has already backed this batch")
	ErrNoDuel    = errors.New("no such duel is running")
	ErrDepth     = errors.New("move is for another depth")
	ErrTurn      = errors.New("not this key's turn")
	ErrSplit     = errors.New("illegal split")
	ErrProof     = errors.New("malformed step proof")
	ErrNoStake   = errors.New("no such stake")
	ErrHeld      = errors.New("stake cannot be released")
	ErrBraked    = errors.New("the ledger is braked that far already")
	ErrBrakeSpan = errors.New("a brake reaches at most a window ahead")
	ErrDebt      = errors.New("the stake's debt does not allow it")
	ErrConflict  = errors.New("conflicts with an earlier transaction of the block")
	ErrPending   = errors.New("another transaction is waiting in its place")
	ErrPoolFull  = errors.New("pool is full of higher stakes")
)
