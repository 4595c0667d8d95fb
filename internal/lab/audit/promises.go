package audit

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// ID names a promise in docs/watchers/promises.md.
type ID string

// The promises that a record can show. See [Promises] for their words.
const (
	PostedIsInBlock  ID = "POST-1"
	AcceptedIsPosted ID = "POST-2"
	AppliedOnce      ID = "POST-3"
	RefusedIsNot     ID = "POST-4"
	UnknownSettles   ID = "POST-5"
	NextIsCurrent    ID = "POST-6"
	PreviewsHold     ID = "POST-7"
	NoFalseFinal     ID = "ROOT-1"
	NoValidRemoved   ID = "ROOT-2"
	DisputesEnd      ID = "ROOT-3"
	VerdictsTrue     ID = "ROOT-4"
	StakesAddUp      ID = "ROOT-6"
	ReadsTrue        ID = "READ-1"
	FeedsWhole       ID = "READ-2"
	NeverBack        ID = "READ-3"
	BehindSaysSo     ID = "READ-4"
	BooksFollow      ID = "READ-5"
	FiltersExact     ID = "READ-6"
	ProofsHold       ID = "READ-7"
	PaidWhenFinal    ID = "PAY-1"
	PaidWithinEscrow ID = "PAY-2"
	InboxOnTime      ID = "PAY-3"
	ExitAlone        ID = "PAY-4"
	OneLedger        ID = "BASE-1"
	BlocksCapped     ID = "BASE-2"
	NoForgery        ID = "AUTH-1"
)

// Promise is one thing that the system says of itself.
type Promise struct {
	ID    ID     `json:"id"`
	Words string `json:"promise"`
	Unit  string `json:"unit"` // what must be in a record for it to be exercised
}

// Promises lists what an audit judges.
func Promises() []Promise {
	return []Promise{
		{PostedIsInBlock, "what is reported posted is in a block, at or below the height given", "receipts and marks"},
		{AcceptedIsPosted, "what is accepted is posted, in ticket order, under one ticket", "acceptances"},
		{AppliedOnce, "each key's transactions are posted in sequence, once each", "posted transactions"},
		{RefusedIsNot, "overload is refused, and what was only refused is never posted", "refusals as overloaded"},
		{UnknownSettles, "resending settles an unknown, and `used` is true", "unknown answers"},
		{NextIsCurrent, "a next sequence number counts all that was accepted before", "answers"},
		{PreviewsHold, "the provisional feed has the accepted order, and withdraws a wrong outcome", "provisional transactions"},
		{NoFalseFinal, "an invalid root never becomes final", "false roots decided"},
		{NoValidRemoved, "a valid root is never removed", "contested batches"},
		{DisputesEnd, "a dispute ends within its bound of blocks", "contested batches"},
		{VerdictsTrue, "a verifier's roots and verdicts are those of a clean replay", "batches read"},
		{StakesAddUp, "only a liar forfeits, and every stake is paid back, paid out or burned", "stakes settled"},
		{ReadsTrue, "a read shows the state after a prefix of the posted order", "reads"},
		{FeedsWhole, "a feed has no gap or repeat, on any node", "transactions fed"},
		{NeverBack, "a read is never from before `at_least`, or before the node's last answer", "reads"},
		{BehindSaysSo, "a verifier that is behind says so", "reads of a node that was behind"},
		{BooksFollow, "a book feed's changes give the book", "changes of a level"},
		{FiltersExact, "a filtered feed has all that matches, and nothing else", "matches fed"},
		{ProofsHold, "a proof shows the true balance under the last final root", "proofs"},
		{PaidWhenFinal, "a withdrawal is paid once, in order, to its payee or its buyer, and only under a final root", "payouts"},
		{PaidWithinEscrow, "payouts never exceed deposits", "payouts"},
		{InboxOnTime, "an inbox item is placed once, in order, within its bound of blocks", "inbox items"},
		{ExitAlone, "a forced withdrawal is paid with no help from a sequencer", "withdrawals paid that no marker placed"},
		{OneLedger, "ledger nodes have one chain, and none signs twice", "states reported"},
		{BlocksCapped, "a block keeps to its caps", "blocks"},
		{NoForgery, "nothing forged, or signed for another chain, is taken", "forgeries refused"},
	}
}

// Verdict is what a record shows of a promise.
type Verdict string

// The verdicts. Only the first is a pass.
const (
	Held         Verdict = "held"
	Broken       Verdict = "broken"
	NotExercised Verdict = "not exercised"
)

// Finding is the verdict on one promise.
type Finding struct {
	Promise
	Verdict    Verdict `json:"verdict"`
	Exercised  int64   `json:"exercised"`
	Violations int64   `json:"violations"`
	Example    string  `json:"example,omitempty"` // the first violation
}

// Report is the result of an audit.
type Report struct {
	Findings     []*Finding `json:"findings"`
	Blocks       uint64     `json:"blocks"`
	Transactions int        `json:"transactions"`
	Calls        int64      `json:"calls"`
	// Sales counts the withdrawals that were sold.
	Sales int `json:"sales"`
	// RevokedRefusals counts the answers that settled a transaction by its key's revocation.
	RevokedRefusals int64 `json:"revoked_refusals"`
	// LogIDs counts the ids that the sequencers' log had. It takes a new one when most of them restart together.
	LogIDs int `json:"log_ids"`
	// BadFrames counts the posted frames that the record said would be bad.
	BadFrames int `json:"bad_frames"`
	// Outcomes counts the posted operations by the model's outcome.
	Outcomes map[string]int64 `json:"outcomes"`
	// Crowded counts where the model met the limits of room.
	Crowded model.Crowded `json:"crowded"`
	// Withdrawn counts the provisional outcomes that the posted ones differed from.
	Withdrawn int64 `json:"withdrawn_previews"`
	// Pauses are the spells in which clients were sending and nothing new was accepted or posted.
	Pauses []Pause `json:"pauses,omitempty"`

	byID map[ID]*Finding
}

func newReport() *Report {
	r := &Report{Outcomes: map[string]int64{}, byID: map[ID]*Finding{}}
	for _, p := range Promises() {
		r.byID[p.ID] = &Finding{Promise: p, Verdict: NotExercised}
		r.Findings = append(r.Findings, r.byID[p.ID])
	}
	return r
}

// Of returns the finding on one promise.
func (r *Report) Of(id ID) *Finding { return r.byID[id] }

func (r *Report) exercise(id ID, count int) {
	f := r.byID[id]
	if f.Exercised += int64(count); f.Exercised > 0 && f.Verdict != Broken {
		f.Verdict = Held
	}
}

func (r *Report) violate(id ID, format string, args ...any) {
	f := r.byID[id]
	if f.Violations++; f.Verdict != Broken {
		f.Verdict, f.Example = Broken, fmt.Sprintf(format, args...)
	}
}

// Violations counts the wrong answers over all promises.
func (r *Report) Violations() (count int64) {
	for _, f := range r.Findings {
		count += f.Violations
	}
	return count
}

// Err names every promise that was broken, and each of required that was not exercised.
func (r *Report) Err(required ...ID) error {
	var all []error
	for _, f := range r.Findings {
		if f.Verdict == Broken {
			all = append(all, fmt.Errorf("%s is broken: %s", f.ID, f.Example))
		}
	}
	for _, id := range required {
		if f := r.Of(id); f.Verdict == NotExercised {
			all = append(all, fmt.Errorf("%s was not exercised: the record has no %s", id, f.Unit))
		}
	}
	return errors.Join(all...)
}

func (r *Report) String() string {
	var text strings.Builder
	for _, f := range r.Findings {
		fmt.Fprintf(&text, "%-7s %-14s %s (%d %s)\n", f.ID, f.Verdict, f.Words, f.Exercised, f.Unit)
		if f.Verdict == Broken {
			fmt.Fprintf(&text, "        first of %d: %s\n", f.Violations, f.Example)
		}
	}
	fmt.Fprintf(&text, "%d calls, %d blocks, %d posted transactions", r.Calls, r.Blocks, r.Transactions)
	return text.String()
}
