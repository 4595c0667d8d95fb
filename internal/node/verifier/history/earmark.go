package history

import (
	"sort"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// DescribeEarmark returns one as the API has it.
func DescribeEarmark(e *exchange.Earmark, runOut bool) *api.Earmark {
	out := &api.Earmark{
		Payer: e.Payer, Reference: e.Reference.String(), Payee: e.Payee, Asset: uint32(e.Asset), Amount: e.Amount,
		Remaining: e.Remaining, Released: e.Released, Returned: e.Returned, LastBlock: e.LastBlock,
	}
	if e.Arbiter != exchange.NoAccount {
		out.Arbiter = new(e.Arbiter)
	}
	switch {
	case e.Returned > 0:
		out.Status = "returned"
	case e.Remaining == 0:
		out.Status = "released"
	case runOut:
		out.Status = "run_out"
	default:
		out.Status = "open"
	}
	return out
}

// isNote reports whether the event tells an account of an earmark.
func (v *event) isNote() bool {
	return v.Kind == exchange.EarmarkNoted && v.Account != exchange.NoAccount
}

// earmarkAfter describes what an operation left of an earmark, from one of its notes.
func earmarkAfter(tx *entry, op *frame.Op, note *event) *api.Earmark {
	e := exchange.Earmark{
		Payer: op.Account, Payee: note.Other, Arbiter: uint64(note.OrderID), Reference: op.Reference, Asset: note.Asset, Amount: note.Price,
		LastBlock: uint64(note.OtherOrderID),
	}
	switch op.Kind {
	case frame.Earmark:
		e.Payer, e.Remaining = tx.account, e.Amount
	case frame.ReleaseEarmark:
		e.Remaining = op.Lots - op.Amount
	default:
		e.Returned = note.Amount
	}
	e.Released = e.Amount - e.Remaining - e.Returned
	return DescribeEarmark(&e, false)
}

var noteReasons = map[frame.OpKind]string{frame.Earmark: "earmark", frame.ReleaseEarmark: "release", frame.ReturnEarmark: "return"}

// addEarmark completes the line of a note, or of a release's debit or credit.
func (p *page) addEarmark(line *api.StatementLine, v *event, op *frame.Op) {
	tx, note := &p.txs[v.tx], v
	if v.isNote() {
		line.Reason, line.Debit, line.Counterparty = noteReasons[op.Kind], 0, nil
	} else {
		events := p.eventsOf(tx)
		next := sort.Search(len(events), func(i int) bool { return events[i].Op > v.Op })
		note = &events[max(next, 1)-1] // the operation's last
	}
	line.Earmark, line.EarmarkStep = earmarkAfter(tx, op, note), v.Amount
}
