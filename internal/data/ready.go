package data

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
)

// Ready returns references to the chunks that the next block may name, in order.
//
// A validator that lacks a named chunk must fetch it before it can go on. So a chunk waits for
// the receipts of all the awaited validators, though not for long, since some may be faulty.
//
// It checks the receipts of one run of chunks and no others. So however many chunks wait, and
// however many receipts are false, a proposal is not held up.
func (s *Store) Ready(awaited []bool, now time.Time) (references [][]byte) {
	run, during := s.run(awaited, now)
	valid := make([][]bool, len(run))
	parallel.For(len(run), func(i int) { valid[i] = s.rules.CheckReceipts(run[i].label.Summary, run[i].receipts) })

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.era.ID != during {
		return nil
	}
	quorum, unbroken := s.era.Validators.Quorum(), true
	for i, c := range run {
		var good []ledger.Receipt
		for j, r := range c.receipts {
			if valid[i][j] {
				good = append(good, r)
			} else if e := s.entries[c.label.Summary]; e != nil {
				s.setReceipt(e, r.Validator, nil) // so that a rival with true receipts gets its turn
			}
		}
		unbroken = unbroken && len(good) >= quorum
		if unbroken {
			references = append(references, c.label.Reference(good[:quorum]))
		}
	}
	return references
}

type candidate struct {
	label    ledger.Label
	receipts []ledger.Receipt // not yet checked
}

// run returns the chunks that follow on from the ledger's last, and seem to have their receipts.
func (s *Store) run(awaited []bool, now time.Time) (run []candidate, era merkle.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	type place struct {
		number uint64
		prev   merkle.Hash
	}
	best := map[place]candidate{}
	for _, e := range s.entries {
		if e.data == nil || e.label.Signer != s.cursor.Operator {
			continue
		}
		receipts, all := s.good(e, awaited)
		if len(receipts) < s.era.Validators.Quorum() || !all && now.Sub(e.quorumAt) < s.stragglerPatience() {
			continue
		}
		// Of rivals, the one with most receipts is likeliest to have a quorum of true ones.
		at := place{e.label.Number, e.label.Prev}
		rival := best[at]
		if cmp.Or(len(receipts)-len(rival.receipts), bytes.Compare(rival.label.Hash[:], e.label.Hash[:])) > 0 {
			best[at] = candidate{e.label, receipts}
		}
	}
	next, ok := best[place{s.cursor.Number + 1, s.cursor.Hash}]
	for ok && len(run) < s.rules.Limits().BlockTxs {
		run = append(run, next)
		next, ok = best[place{next.label.Number + 1, next.label.Hash}]
	}
	return run, s.era.ID
}

// good returns the receipts that the next block could hold, and whether no awaited validator's is missing.
func (s *Store) good(e *entry, awaited []bool) (receipts []ledger.Receipt, all bool) {
	all = true
	for validator, r := range e.receipts {
		if r != nil && r.GoodFor(s.height+1) {
			receipts = append(receipts, r.Receipt)
		} else if validator < len(awaited) && awaited[validator] {
			all = false
		}
	}
	return receipts, all
}
