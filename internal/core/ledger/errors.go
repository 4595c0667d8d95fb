package ledger

import (
	"errors"

	"github.com/tidewell/quayside/internal/core/dispute/game"
)

// Refusals for which sending the same bytes again cannot help.
var (
	ErrMalformed = errors.New("malformed ledger transaction")
	ErrTooLarge  = errors.New("too large")
	ErrSignature = errors.New("bad signature, or signed for another chain")
	ErrProof     = errors.New("the proof does not match the root")
	ErrQuorum    = errors.New("too few validators voted")
	// ErrStale means that the ledger is past this sequence number, chunk, serial or
	// run of withdrawals. It is the answer to a repeat of what is already in a block.
	ErrStale = errors.New("already used")
	// ErrBrokenLink means that a chunk does not name the hash of the one before.
	ErrBrokenLink = errors.New("chunk does not follow the last one")
	ErrNotice     = errors.New("an upgrade or an amendment needs two windows of notice")
	ErrExpired    = errors.New("the decree has expired")
	ErrTerms      = errors.New("the chain could not run safely on the amended terms")
	ErrListing    = errors.New("the catalog cannot take this change")
	// ErrOtherHistory means that a play was signed for blocks that the ledger does not have.
	ErrOtherHistory = errors.New("signed for another history of this chain")
)

// Refusals that may pass, as the ledger moves on or a lagging node catches up.
var (
	// ErrGap means that something earlier in the same order has not arrived.
	ErrGap         = errors.New("ahead of its turn")
	ErrFunds       = errors.New("insufficient funds")
	ErrNotOperator = errors.New("not signed by the operator's key")
	ErrNotAdmin    = errors.New("not signed by the admin's key")
	ErrNotIssuer   = errors.New("not signed by the issuer's key")
	ErrSupply      = errors.New("past the asset's supply")
	ErrNotFinal    = errors.New("not the last final root")
	ErrPaused      = errors.New("data is paused for an upgrade or an amendment")
	ErrBacklog     = errors.New("data is paused, since so much waits for a dispute to end")
	ErrSalesClosed = errors.New("withdrawals can be sold once the chain runs edition 2 of the rules")
	// ErrConflict means that the pool holds another transaction for the same place.
	ErrConflict  = errors.New("another transaction is waiting in its place")
	ErrPoolFull  = errors.New("the pool is full")
	ErrBlockFull = errors.New("the block is full")
)

// ErrUnknownImage means that this build cannot settle the chain's disputes, and
// so must not follow it.
var ErrUnknownImage = errors.New("this build lacks the chain's guest image")

// ErrNoData means that a block was to be applied without the bytes that it names.
var ErrNoData = errors.New("the bytes of a chunk that the block names were not given")

// codes are part of the API. An error that wraps several gets the first listed.
var codes = []struct {
	err  error
	code string
}{
	{ErrMalformed, "malformed"},
	{ErrTooLarge, "too_large"},
	{ErrSignature, "bad_signature"},
	{ErrProof, "bad_proof"},
	{ErrQuorum, "no_quorum"},
	{ErrStale, "used"},
	{ErrBrokenLink, "broken_link"},
	{ErrNotice, "short_notice"},
	{ErrExpired, "expired"},
	{ErrOtherHistory, "other_history"},
	{ErrGap, "gap"},
	{ErrFunds, "insufficient_funds"},
	{ErrNotOperator, "not_operator"},
	{ErrNotAdmin, "not_admin"},
	{ErrNotIssuer, "not_issuer"},
	{ErrListing, "bad_listing"},
	{ErrSupply, "over_supply"},
	{ErrNotFinal, "not_final"},
	{ErrPaused, "paused"},
	{ErrBacklog, "backlog"},
	{ErrSalesClosed, "sales_closed"},
	{ErrTerms, "unsafe_terms"},
	{ErrConflict, "conflict"},
	{ErrPoolFull, "pool_full"},
	{ErrBlockFull, "block_full"},
	{ErrUnknownImage, "unknown_image"},
	{game.ErrMalformed, "malformed"},
	{game.ErrOtherGame, "other_game"},
	{game.ErrExpired, "expired"},
	{game.ErrLaneFull, "block_full"},
	{game.ErrBond, "wrong_stake"},
	{game.ErrFunds, "insufficient_funds"},
	{game.ErrOut, "stake_out"},
	{game.ErrBatch, "batch_not_open"},
	{game.ErrParent, "wrong_parent"},
	{game.ErrClosed, "window_closed"},
	{game.ErrBacked, "already_backed"},
	{game.ErrNoDuel, "no_duel"},
	{game.ErrDepth, "wrong_depth"},
	{game.ErrTurn, "not_your_turn"},
	{game.ErrSplit, "illegal_split"},
	{game.ErrProof, "bad_proof"},
	{game.ErrNoStake, "no_stake"},
	{game.ErrHeld, "stake_held"},
	{game.ErrBraked, "already_braked"},
	{game.ErrBrakeSpan, "brake_too_long"},
	{game.ErrDebt, "wrong_debt"},
	{game.ErrConflict, "conflict"},
	{game.ErrPending, "conflict"},
	{game.ErrPoolFull, "pool_full"},
}

// Code returns the stable name of a refusal, such as "gap". It is "" for nil.
func Code(err error) string {
	if err == nil {
		return ""
	}
	for _, c := range codes {
		if errors.Is(err, c.err) {
			return c.code
		}
	}
	return "refused"
}
