package client

import (
	"errors"
	"fmt"

	"github.com/tidewell/quayside/api"
)

// An [*OutcomeError] matches one of these if its outcome is the one named.
var (
	// ErrExpired is the outcome "expired".
	ErrExpired = errors.New("it reached the ledger after its last block, and none of it took effect")
	// ErrRepeated is the outcome "duplicate_reference". The payee has the money, from the first time.
	ErrRepeated = errors.New("this payment was already made under that reference, and was not made again")
	// ErrReferenceTaken is the outcome "reference_conflict".
	ErrReferenceTaken = errors.New("the reference was already used for another payee or amount, and nothing was paid")
	// ErrSimilar is the outcome "similar_reference". It does not mean that this payment has been made: a person must decide that.
	ErrSimilar = errors.New("an equal payment was made under a reference that looks like this one, and nothing was paid")
	// ErrOverLimit is the outcome "over_limit".
	ErrOverLimit = errors.New("this key may not pay that asset, or so much more today")
	// ErrEarmarked is the outcome "earmarked". It never means that the payee has the money: see [Client.Earmark].
	ErrEarmarked = errors.New("an earmark has used that reference, and nothing more was paid or set aside")
	// ErrEarmarkChanged is the outcome "earmark_changed". The cause may be an earlier try, so do not read anew and repeat a part.
	ErrEarmarkChanged = errors.New("some of the earmark was released or returned after it was read, so this did nothing")
)

var meanings = map[string]error{"expired": ErrExpired, "duplicate_reference": ErrRepeated, "reference_conflict": ErrReferenceTaken, "similar_reference": ErrSimilar,
	"not_approved": ErrNotApproved, "over_limit": ErrOverLimit, "earmarked": ErrEarmarked, "earmark_changed": ErrEarmarkChanged}

// OutcomeError names the first operation of a posted transaction that was not "ok".
type OutcomeError struct {
	Operation int
	Kind      string
	Outcome   string
}

func (e *OutcomeError) Error() string {
	text := fmt.Sprintf("the %s was posted with the outcome %q", e.Kind, e.Outcome)
	if meaning := e.Unwrap(); meaning != nil {
		text += ": " + meaning.Error()
	}
	return text
}

func (e *OutcomeError) Unwrap() error { return meanings[e.Outcome] }

// Failure returns an [*OutcomeError] unless every operation of tx was "ok".
func Failure(tx *api.Transaction) error {
	for i, op := range tx.Operations {
		if op.Outcome != "ok" {
			return &OutcomeError{Operation: i, Kind: op.Kind, Outcome: op.Outcome}
		}
	}
	return nil
}
