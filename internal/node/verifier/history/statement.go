package history

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Holdings is what an account owns, held or not, before transaction number At.
// It anchors a statement, since history does not reach back to genesis.
type Holdings struct {
	Account uint64
	At      uint64   // no later than the view's end
	Amounts []uint64 // by asset
}

// Statement returns the account's lines from transaction number from, up to
// h.At or a little over limit of them.
func (v View) Statement(h Holdings, from uint64, limit int) (*api.GetStatementResponse, error) {
	return v.StatementUpTo(h, from, h.At, limit)
}

// StatementUpTo is [View.Statement] for the transactions before number to.
func (v View) StatementUpTo(h Holdings, from, to uint64, limit int) (*api.GetStatementResponse, error) {
	from = min(from, h.At)
	to = max(from, min(to, h.At))
	out := &api.GetStatementResponse{From: from, Next: to}
	var last decodedTx
	err := v.balanceEvents(h, 0, assetSlots-1, from, func(p *page, e *event) bool {
		if p.number(e) >= to {
			return false
		}
		if n := len(out.Lines); n >= limit && out.Lines[n-1].Transaction != p.number(e) {
			out.Next, out.More = p.number(e), true
			return false
		}
		out.Lines = append(out.Lines, p.line(v.chain, e, &last))
		return true
	})
	if err != nil {
		return out, err
	}
	owned, err := v.ownedAt(h, out.Next)
	out.Closing = describeAmounts(owned)
	for _, line := range slices.Backward(out.Lines) {
		owned[line.Asset] = line.Balance + line.Debit - line.Credit
	}
	out.Opening = describeAmounts(owned)
	return out, err
}

// StartOfLatest returns the transaction number from which the account has its last limit lines before h.At.
func (v View) StartOfLatest(h Holdings, limit int) (uint64, error) {
	for p, err := range pages(v.FindNewest(accountTerm(h.Account, 0), accountTerm(h.Account, assetSlots-1))) {
		if err != nil {
			return 0, err
		}
		for i := len(p.events) - 1; i >= 0; i-- {
			if e := &p.events[i]; e.isLine() && e.Account == h.Account && p.number(e) < h.At {
				if limit--; limit <= 0 {
					return p.number(e), nil
				}
			}
		}
	}
	return v.Start().Transactions, nil
}

// ownedAt returns what the account owned before transaction number. Of each
// asset, that is what its next line started from, or if it has none, what it owns still.
func (v View) ownedAt(h Holdings, number uint64) ([]uint64, error) {
	owned := slices.Clone(h.Amounts)
	for slot := 0; number < h.At && slot < min(assetSlots, len(owned)); slot++ {
		if err := v.windBack(h, uint8(slot), number, owned); err != nil {
			return owned, err
		}
	}
	return owned, nil
}

func describeAmounts(owned []uint64) (amounts []*api.AssetAmount) {
	for asset, amount := range owned {
		if amount > 0 {
			amounts = append(amounts, &api.AssetAmount{Asset: uint32(asset), Amount: amount})
		}
	}
	return amounts
}

// windBack takes the amounts of one slot's assets back to before transaction number.
func (v View) windBack(h Holdings, slot uint8, number uint64, owned []uint64) error {
	met, sharing := map[uint16]bool{}, (len(owned)-1-int(slot))/assetSlots+1
	return v.balanceEvents(h, slot, slot, number, func(_ *page, e *event) bool {
		if !met[e.Asset] {
			met[e.Asset], owned[e.Asset] = true, e.After+e.Amount
			if e.Kind == exchange.Credited {
				owned[e.Asset] = e.After - e.Amount
			} else if e.isNote() {
				owned[e.Asset] = e.After
			}
		}
		return len(met) < sharing
	})
}

// balanceEvents visits the lines of an account's assets in slots low to high, in order, up to h.At or until visit returns false.
func (v View) balanceEvents(h Holdings, low, high uint8, from uint64, visit func(*page, *event) bool) error {
	for p, err := range pages(v.Find(accountTerm(h.Account, low), accountTerm(h.Account, high), from)) {
		if err != nil {
			return err
		}
		events := p.eventsFrom(from)
		for i := range events {
			e := &events[i]
			switch {
			case !e.isLine() || e.Account != h.Account || slotOf(e.Asset) < low || slotOf(e.Asset) > high:
			case p.number(e) >= h.At:
				return nil
			case int(e.Asset) >= len(h.Amounts):
				return fmt.Errorf("history: %w: transaction %d moves asset %d, and there are %d", disk.ErrDamaged, p.number(e), e.Asset, len(h.Amounts))
			case !visit(p, e):
				return nil
			}
		}
	}
	return nil
}
