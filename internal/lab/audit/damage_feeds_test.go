package audit_test

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit"
)

var damagedFeeds = []damage{
	{audit.BooksFollow, "a level has a lot too many", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.WatchBookResponse) bool {
			if len(m.Changes) > 0 {
				m.Changes[0].Lots++
			}
			return len(m.Changes) > 0
		})
	}},
	{audit.BooksFollow, "changes are left out", func(r *copyOfRecord) {
		every(r, func(_ audit.Call, m *api.WatchBookResponse) { m.Changes = m.Changes[min(1, len(m.Changes)):] })
	}},
	{audit.FiltersExact, "an account's feed skips a transaction", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.WatchTransactionsResponse) bool {
			m.Transactions = m.Transactions[min(1, len(m.Transactions)):]
			return len(m.Transactions) > 0 && c.Request.(*api.WatchTransactionsRequest).Account != nil
		})
	}},
	{audit.FiltersExact, "a market's feed has every market's trades", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, m *api.WatchTradesResponse) bool {
			request := c.Request.(*api.WatchTradesRequest)
			fits := request.Market == nil && slices.ContainsFunc(m.Trades, func(t *api.Trade) bool { return t.Market != 0 })
			request.Market = new(uint32(0))
			return fits
		})
	}},
}

// every changes a copy of each answer of a type.
func every[R proto.Message](r *copyOfRecord, change func(audit.Call, R)) {
	for i, c := range r.calls {
		if response, ok := c.Response.(R); ok {
			response = proto.CloneOf(response)
			change(c, response)
			r.calls[i].Response = response
		}
	}
}

var damagedProofs = []damage{
	{audit.ProofsHold, "the balance is a cent out", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ProveBalanceResponse) bool { m.Balance.Available++; return true })
	}},
	{audit.ProofsHold, "two siblings are swapped", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ProveBalanceResponse) bool {
			s := m.Cells[0].Siblings
			s[0], s[1] = s[1], s[0]
			return true
		})
	}},
	{audit.ProofsHold, "the cells are another account's", func(r *copyOfRecord) {
		answer(r, func(c *audit.Call, _ *api.ProveBalanceResponse) bool {
			c.Request.(*api.ProveBalanceRequest).Account ^= 1
			return true
		})
	}},
	{audit.ProofsHold, "the root is not final yet", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ProveBalanceResponse) bool { m.Position.Height = 1; return m.Batch > 0 })
	}},
}

func filtered(c audit.Call) bool { return len(c.Request.(*api.WatchProvisionalRequest).Accounts) > 0 }

// leaveOut drops a transaction from between two others, in the feed that has a filter or in the other.
func leaveOut(withFilter bool) func(*copyOfRecord) {
	return func(r *copyOfRecord) {
		count := 0
		every(r, func(c audit.Call, m *api.ProvisionalUpdate) {
			m.Transactions = slices.DeleteFunc(m.Transactions, func(*api.ProvisionalTransaction) bool {
				if filtered(c) == withFilter {
					count++
				}
				return filtered(c) == withFilter && count%50 == 0
			})
		})
	}
}

var damagedPreviews = []damage{
	{audit.PreviewsHold, "a transaction is left out", leaveOut(false)},
	{audit.PreviewsHold, "an account's transaction is left out", leaveOut(true)},
	{audit.PreviewsHold, "what is shown is never posted", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.ProvisionalUpdate) bool {
			if len(m.Transactions) > 0 {
				m.Transactions[0].Sequence = 1 << 40
			}
			return len(m.Transactions) > 0
		})
	}},
	{audit.PreviewsHold, "the tickets are not the receipts'", func(r *copyOfRecord) {
		every(r, func(c audit.Call, m *api.ProvisionalUpdate) {
			for _, tx := range m.Transactions {
				if filtered(c) {
					tx.Ticket++
				}
			}
		})
	}},
	{audit.PreviewsHold, "a wrong outcome is never withdrawn", func(r *copyOfRecord) {
		// One feed shows what key 0 had accepted, all with no outcomes, and never resets.
		feed := audit.Call{Request: &api.WatchProvisionalRequest{Markets: []uint32{0}}}
		update := &api.ProvisionalUpdate{Reset_: &api.ProvisionalReset{}}
		for _, c := range r.calls {
			m, ok := c.Response.(*api.SubmitResponse)
			if !ok || m.Receipts[0].Status != api.Receipt_ACCEPTED || c.Request.(*api.SubmitRequest).Transactions[0][0] != 0 {
				continue
			}
			sequence, _ := binary.Uvarint(c.Request.(*api.SubmitRequest).Transactions[0][1:])
			if shown := update.Transactions; len(shown) == 0 || shown[len(shown)-1].Sequence < sequence {
				update.Transactions = append(shown, &api.ProvisionalTransaction{Ticket: m.Receipts[0].Ticket, Sequence: sequence})
			}
		}
		feed.Response = update
		r.calls = append(r.calls, feed)
	}},
}

var damagedRoom = []damage{
	{audit.FeedsWhole, "an order rests in a full book", func(r *copyOfRecord) { findRoom(r, "place_order") }},
	{audit.FeedsWhole, "a key is added to a full table", func(r *copyOfRecord) { findRoom(r, "add_key") }},
	{audit.FeedsWhole, "a withdrawal enters a full outbox", func(r *copyOfRecord) { findRoom(r, "withdraw") }},
	{audit.ReadsTrue, "account 0 is short by a crowd fee", func(r *copyOfRecord) {
		answer(r, func(_ *audit.Call, m *api.GetAccountResponse) bool {
			if m.Account == 0 {
				m.Balances[0].Available -= 7
			}
			return m.Account == 0
		})
	}},
}

func findRoom(r *copyOfRecord, kind string) {
	answer(r, func(c *audit.Call, m *api.WatchTransactionsResponse) bool {
		for _, tx := range m.Transactions {
			for _, op := range tx.Operations {
				if op.Kind == kind && op.Outcome == "state_full" {
					op.Outcome = "ok"
					return c.Request.(*api.WatchTransactionsRequest).Account == nil
				}
			}
		}
		return false
	})
}
