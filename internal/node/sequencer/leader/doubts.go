package leader

import (
	"math"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
)

// This file is for chains that have yet to upgrade to edition 2, whose frames keep work for each transaction.
//
// In edition 1 a frame's work for fills is one pool. So a trade that needs
// more than the preview foresaw takes it from those behind it.
// A user can mislead the preview with a transaction whose outcome depends on which block takes it: one that
// names an account or a key that is still unposted, or whose last block is near, or an order just before
// trade reopens. Such a transaction is in doubt.
// Until its block has been compared with the preview, no key's transaction follows another key's trade in a frame.

const (
	// nearBlocks after the backlog has been posted, a transaction is taken to be in a block.
	nearBlocks = 3
	// apartShare of a block may go on keeping trades apart. If that would take more, transactions in doubt are refused.
	apartShare = 0.5
)

// doubts finds the transactions that are in doubt. Each turn begins with look.
type doubts struct {
	blockTime time.Duration

	needed         bool   // the rules keep no work for each transaction
	accounts, keys uint64 // posted
	// makers has a ticket for each operation or inbox item that may have added to those since.
	makers     []uint64
	head, near uint64 // a last block above the first and through the second is near
	inbox      uint64 // the last item seen
	tradesFrom uint64 // the first block in which orders trade

	trades float64 // transactions, in about the last block time
	at     time.Time
	apart  float64 // the share of a block that a frame for one of them takes

	last uint64 // the ticket of the last doubt, or 0
}

// look is given the last ticket that has been run, and then reads a state that is no older.
func (d *doubts) look(ran uint64, posted exchange.View) {
	made, _ := slices.BinarySearch(d.makers, ran+1)
	d.makers, d.accounts, d.keys = d.makers[made:], posted.AccountCount(), posted.KeyCount()
	d.needed, d.tradesFrom = posted.Edition() < frame.ExtrasEdition, posted.TradesFrom()
}

// pace is given the ledger's height, and what waits for how much room.
func (d *doubts) pace(height uint64, unposted, block backlog.Size, now time.Time) {
	d.head, d.near = height, height+nearBlocks+uint64(math.Ceil(unposted.Per(block)))
	d.trades, d.at = d.trades*math.Exp(-float64(now.Sub(d.at))/float64(d.blockTime)), now
	d.apart = emptyFrame.Per(block)
}

// traits is what a transaction means for the preview.
type traits struct {
	doubtful, trades bool
	makes            int
}

func isTrade(op *frame.Op) bool { return op.Kind == frame.PlaceOrder || op.Kind == frame.CancelAll }

func (d *doubts) unposted(index, posted uint64) bool {
	return index >= posted && index-posted < uint64(len(d.makers))
}

func (d *doubts) traitsOf(lastBlock uint64, ops frame.OpReader) traits {
	if !d.needed {
		return traits{}
	}
	t := traits{doubtful: lastBlock > d.head && lastBlock <= d.near}
	for op := (frame.Op{}); ops.Next(&op); {
		switch op.Kind {
		case frame.Transfer:
			t.doubtful = t.doubtful || d.unposted(op.Account, d.accounts)
		case frame.RevokeKey:
			t.doubtful = t.doubtful || d.unposted(op.Key, d.keys)
		case frame.PlaceOrder:
			t.trades, t.doubtful = true, t.doubtful || d.tradesFrom > d.head+1 && d.tradesFrom <= d.near
		case frame.OpenAccount, frame.AddKey:
			t.makes++
		default:
			t.trades = t.trades || isTrade(&op)
		}
	}
	return t
}

func (d *doubts) note(t traits, ticket uint64) {
	if t.doubtful {
		d.last = ticket
	}
	if t.trades {
		d.trades++
	}
	for range t.makes {
		d.makers = append(d.makers, ticket)
	}
}

func (d *doubts) refuses(t traits) bool { return t.doubtful && d.trades*d.apart > apartShare }

// mark notes the inbox's items, which go before ticket and cannot be refused.
func (d *doubts) mark(items []ledger.InboxItem, ticket uint64) {
	for _, item := range items {
		if !d.needed || item.Number <= d.inbox {
			continue
		}
		d.inbox = item.Number
		var deposit frame.DepositItem
		var tx frame.Entry
		switch reader := frame.NewReader(item.Kind, item.Bytes); {
		case item.Kind == frame.Deposit && deposit.Decode(item.Bytes) && deposit.Account == frame.NewAccount:
			d.note(traits{makes: 1}, ticket)
		case item.Kind == frame.Deposit:
			d.note(traits{doubtful: d.unposted(deposit.Account, d.accounts)}, ticket)
		case item.Kind == frame.Forced && reader.Next(&tx):
			t := d.traitsOf(tx.LastBlock, tx.OpReader(item.Bytes))
			t.doubtful = t.doubtful || d.unposted(tx.Key, d.keys)
			d.note(t, ticket)
		}
	}
}
