package audit

import (
	"bytes"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// books is the audit's own account of the ledger's money, from the transactions in its blocks.
type books struct {
	deposited, paidOut []uint64 // by asset
	paid               uint64   // withdrawals
	inbox              []waiting
	placed, marked     uint64          // inbox items that have left it, and that the operator has asked for
	unmarked           map[int]bool    // the last block's frames that left it with no marker
	forced             map[uint64]exit // the unpaid, forced withdrawals
	clock              uint64          // of the last frame
	sales              sales
	operator           genesis.Address
	state              merkle.Hash
}

// exit is a forced withdrawal.
type exit struct {
	height  uint64
	unaided bool // no marker of the operator's placed its transaction
}

// waiting is an item in the inbox.
type waiting struct {
	since   uint64
	deposit model.Deposit
	forced  []byte // or a listing's frame; nil for a deposit
}

func newBooks(g *genesis.Genesis) books {
	return books{deposited: slices.Clone(g.Opening.Totals), paidOut: make([]uint64, len(g.Assets)), forced: map[uint64]exit{}, unmarked: map[int]bool{}, sales: sales{deeds: map[claim]ledger.Deed{}}, operator: g.Operator}
}

func (j *judge) checkBlock(b Block) {
	operator := j.money.operator
	for _, tx := range b.Txs {
		switch body := tx.Body.(type) {
		case *ledger.Chunk:
			if tx.Signer != operator {
				j.violate(NoForgery, "block %d has chunk %d from %s, who is not the operator", b.Height, body.Number, tx.Signer.Short())
			}
		case *ledger.Rotate:
			j.money.operator = body.Key
		case *ledger.Act:
			j.money.operator = body.Last().Operator
		case *ledger.Decree:
			if body.Action == ledger.SetOperator {
				j.money.operator = body.Operator
			}
		}
	}
	j.checkClock(b)
	j.exercise(BlocksCapped, 1)
	if b.Slots > b.Limits.BlockTxs || b.Bytes > b.Limits.BlockBytes || len(b.Frames) > b.Limits.BlockFrames {
		j.violate(BlocksCapped, "block %d has %d transactions, %d bytes and %d frames", b.Height, b.Slots, b.Bytes, len(b.Frames))
	}
	if b.Evidence > 0 {
		j.violate(OneLedger, "block %d has evidence that a validator signed twice", b.Height)
	}
}

func (j *judge) checkLedgerStatus(c Call, status *api.LedgerGetStatusResponse) {
	if status.GetHeight() == 0 {
		return
	}
	j.exercise(OneLedger, 1)
	if !bytes.Equal(status.GetStateHash(), j.money.state[:]) {
		j.violate(OneLedger, "%v has state %x after block %d, and the signed blocks give %s", c, status.GetStateHash(), status.GetHeight(), j.money.state)
	}
}

// checkLedgerSubmit holds that a ledger node refuses a stranger's transactions.
func (j *judge) checkLedgerSubmit(c Call, request *api.LedgerSubmitRequest) {
	if response, ok := c.Response.(*api.LedgerSubmitResponse); ok && c.Forged {
		j.exercise(NoForgery, len(response.GetRefusals()))
		if len(response.GetRefusals()) != len(request.GetTransactions()) {
			j.violate(NoForgery, "%v refused only %d of %d forged ledger transactions", c, len(response.GetRefusals()), len(request.GetTransactions()))
		}
	}
}

func (j *judge) checkInbox(b Block) {
	m := &j.money
	added := m.placed + uint64(len(m.inbox)) // a marker counts only for earlier blocks' items
	clear(m.unmarked)
	for _, tx := range b.Txs {
		if chunk, ok := tx.Body.(*ledger.Chunk); ok {
			m.marked = max(m.marked, min(itemOf(chunk, b.HasClock), added))
		}
		if list, ok := tx.Body.(*ledger.List); ok {
			m.list(b.Height, list)
		}
		inbox, ok := tx.Body.(*ledger.Inbox)
		if !ok {
			continue
		}
		for _, d := range inbox.Deposits {
			m.deposited[d.Asset] += d.Amount
			m.inbox = append(m.inbox, waiting{since: b.Height, deposit: model.Deposit{Account: d.Account, Key: d.PublicKey, Refund: tx.Signer, Asset: d.Asset, Amount: d.Amount}})
		}
		for _, forced := range inbox.Forced {
			m.inbox = append(m.inbox, waiting{since: b.Height, forced: forced})
		}
	}
	for i, placed := range b.Frames {
		if placed.Kind == frame.Sequenced || placed.Kind == frame.Upgrade {
			continue
		}
		j.exercise(InboxOnTime, 1)
		if len(m.inbox) == 0 || !m.inbox[0].is(placed) {
			j.violate(InboxOnTime, "block %d places the %v item %x, which is not the next in the inbox", b.Height, placed.Kind, placed.Bytes)
			continue
		}
		if placed.Height > m.inbox[0].since+j.genesis.Limits.InboxBlocks && placed.Height > b.Height {
			j.violate(InboxOnTime, "an item entered the inbox in block %d, and runs at the height %d", m.inbox[0].since, placed.Height)
		}
		m.unmarked[i] = m.placed >= m.marked
		m.inbox, m.placed = m.inbox[1:], m.placed+1
	}
	if len(m.inbox) > 0 && b.Height >= m.inbox[0].since+j.genesis.Limits.InboxBlocks {
		j.violate(InboxOnTime, "an item entered the inbox in block %d, and still waits after block %d", m.inbox[0].since, b.Height)
	}
}

func (w waiting) is(placed frame.Placed) bool {
	if placed.Kind != frame.Deposit {
		return bytes.Equal(w.forced, placed.Bytes)
	}
	deposit, ok := model.DecodeDeposit(placed.Bytes)
	return ok && w.forced == nil && deposit == w.deposit
}

// checkPayouts runs before the block's decisions, since a payout needs an earlier block's.
func (j *judge) checkPayouts(b Block) {
	m, final := &j.money, j.game.batches[j.game.final]
	for _, p := range b.Payments {
		j.exercise(PaidWhenFinal, 1)
		j.exercise(PaidWithinEscrow, 1)
		switch got := (model.Withdrawal{To: p.To, Asset: p.Asset, Amount: p.Amount}); {
		case p.Number != m.paid:
			j.violate(PaidWhenFinal, "block %d pays withdrawal %d, and the next is %d", b.Height, p.Number, m.paid)
		case p.Number >= uint64(final.withdrawals):
			j.violate(PaidWhenFinal, "block %d pays withdrawal %d, and the final batch %d covers only %d", b.Height, p.Number, j.game.final, final.withdrawals)
		case p.Void || got != j.exchange.Withdrawals[p.Number]:
			j.violate(PaidWhenFinal, "block %d pays withdrawal %d as %+v, and it was made as %+v", b.Height, p.Number, p, j.exchange.Withdrawals[p.Number])
		}
		j.checkWhoIsPaid(b.Height, p)
		m.paid = p.Number + 1
		if p.Void || int(p.Asset) >= len(m.paidOut) {
			continue
		}
		if m.paidOut[p.Asset] += p.Amount; m.paidOut[p.Asset] > m.deposited[p.Asset] {
			j.violate(PaidWithinEscrow, "by block %d, %d of asset %d is paid out, and %d deposited", b.Height, m.paidOut[p.Asset], p.Asset, m.deposited[p.Asset])
		}
		if m.forced[p.Number].unaided {
			j.exercise(ExitAlone, 1)
		}
		delete(m.forced, p.Number)
	}
	// A batch's length each to seal it, back it and send its payout, around the longest dispute.
	limit := 3*j.genesis.Limits.BatchBlocks + j.game.bound()
	for number, made := range m.forced {
		if b.Height > made.height+limit {
			j.violate(ExitAlone, "withdrawal %d was forced in block %d, and is unpaid after block %d", number, made.height, b.Height)
			delete(m.forced, number)
		}
	}
}

// itemOf returns the last inbox item that a chunk asks for.
func itemOf(c *ledger.Chunk, hasClock bool) uint64 {
	const itemBits, leadShift = 40, 60
	if hasClock && c.Inbox>>leadShift != 0 {
		return c.Inbox % (1 << itemBits)
	}
	return c.Inbox
}

// checkClock holds each frame to a height that is its block's, or on a chain that has the clock not far ahead of that.
func (j *judge) checkClock(b Block) {
	latest := b.Height
	if b.HasClock {
		latest += ledger.MaxLead - 1
	}
	for _, placed := range b.Frames {
		if placed.Height != 0 && (placed.Height < max(b.Height, j.money.clock) || placed.Height > latest) {
			j.violate(OneLedger, "block %d runs a frame at the height %d, after one at %d", b.Height, placed.Height, j.money.clock)
		}
		j.money.clock = placed.Height
	}
}
