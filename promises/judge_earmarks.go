package main

// Earmarks and paying keys, judged from the posted order with no model, and the reads of earmarks against the model.

import (
	"slices"

	"github.com/tidewell/quayside/internal/lab/audit/model"
)

func (j *Judge) judgeEarmarks() {
	type name struct {
		payer     Num
		reference string
	}
	earmarks, used := map[name]*Earmark{}, map[name]bool{}
	for _, tx := range j.posted {
		for _, op := range tx.Operations {
			own, e := name{tx.Account, op.Reference}, earmarks[name{op.Payer, op.Reference}]
			if op.Outcome != "ok" || op.Reference == "" {
				continue
			}
			switch op.Kind {
			case "transfer":
				j.insist("EARMARK-3", earmarks[own] == nil, "number %d paid an invoice that has an earmark: %s", tx.Number, lazy{op})
				used[own] = true
				continue
			case "earmark":
				j.check("EARMARK-3", !used[own], "number %d earmarked under a used reference: %s", tx.Number, lazy{op})
				e = &Earmark{tx.Account, op.Reference, op.To, op.Arbiter, op.Asset, op.Amount, op.Amount, 0, 0, op.LastBlock}
				earmarks[own], used[own] = e, true
			default:
				if !j.insist("EARMARK-1", e != nil, "number %d took from an earmark that nobody made: %s", tx.Number, lazy{op}) {
					continue
				}
				j.takeFrom(e, &tx, op)
			}
			j.check("EARMARK-1", zeroIfNil(op.Earmark) == *e, "number %d shows %s, and the steps so far leave %s", tx.Number, lazy{op.Earmark}, lazy{e})
		}
	}
}

// takeFrom judges a release or a return that worked.
func (j *Judge) takeFrom(e *Earmark, tx *Tx, op Op) {
	by := func(party Num) bool {
		return tx.Route != operators && (tx.Account == party || e.Arbiter > 0 && tx.Account == e.Arbiter)
	}
	mayHaveRunOut := op.Kind == "return_earmark" && tx.Height+mostAhead > e.LastBlock
	j.check("EARMARK-1", e.Remaining > 0 && op.Amount <= e.Remaining && (op.Remaining == e.Remaining || mayHaveRunOut), "number %d did %s to %s", tx.Number, lazy{op.Order}, lazy{e})
	allowed := by(e.Payee) || mayHaveRunOut
	if op.Kind == "release_earmark" {
		allowed, e.Remaining, e.Released = by(e.Payer), e.Remaining-op.Amount, e.Released+op.Amount
	} else {
		e.Remaining, e.Returned = 0, e.Remaining
	}
	j.check("EARMARK-2", allowed, "number %d, of account %d in block %d, did %s to %s", tx.Number, tx.Account, tx.Height, lazy{op.Order}, lazy{e})
}

// judgeClerks takes the whole record as one day, which has more blocks than any scenario.
func (j *Judge) judgeClerks() {
	limits, spent := map[Num]Order{}, map[Num]Num{}
	for _, tx := range j.posted {
		for _, op := range tx.Operations {
			limit, isClerk := limits[tx.Key]
			switch {
			case op.Outcome != "ok":
			case op.Kind == "add_paying_key":
				limits[op.NewKey] = op.Order
			case isClerk && op.Kind != "return_earmark": // EARMARK-2 judges that
				spent[tx.Key] += op.Amount
				pays := slices.Contains([]string{"transfer", "earmark", "release_earmark"}, op.Kind)
				asset := max(op.Asset, zeroIfNil(op.Earmark).Asset)
				j.check("CLERK-1", pays && asset == limit.Asset && spent[tx.Key] <= limit.Amount,
					"with number %d, %s, key %d has spent %d under %s", tx.Number, lazy{op.Order}, tx.Key, spent[tx.Key], lazy{limit})
			}
		}
	}
}

// earmarksProbe judges a list of a payer's open earmarks, which is newest first.
func (j *Judge) earmarksProbe(e *Event) probe {
	payer, answer := *e.Read.Query.Account, &e.Read.Answer
	return probe{answer.Position.Transactions, func(m *Model) {
		var got, want []model.Earmark
		for _, k := range slices.Backward(answer.Earmarks) {
			got = append(got, model.Earmark{Payer: uint64(k.Payer), Payee: uint64(k.Payee), Arbiter: uint64(k.Arbiter + min(k.Arbiter, 1)), Asset: uint16(k.Asset),
				Remaining: uint64(k.Remaining), Released: uint64(k.Released), LastBlock: uint64(k.LastBlock)})
		}
		for _, k := range m.Earmarks() {
			if Num(k.Payer) == payer && k.Remaining > 0 {
				want = append(want, *k)
			}
		}
		j.check("EARMARK-5", slices.Equal(got, want), "%s listed %s; the model has %s", e.when(), lazy{got}, lazy{want})
	}}
}
