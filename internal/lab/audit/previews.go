package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// A provisional outcome that the posted one differs from must be withdrawn before its feed
// shows a transaction that is posted this much later. A node that sees no blocks for
// that long stops taking transactions.
const (
	withdrawTime   = 10 * time.Second
	withdrawBlocks = 10 // if that is longer
)

// previews follows the provisional feeds.
type previews struct {
	readers map[string]*previewReader // by their requests
	tickets []shownTicket
}

type shownTicket struct {
	number int
	ticket uint64
}

// previewReader is what a feed has said since its last reset.
type previewReader struct {
	next  uint64 // ticket
	last  int    // the number of the last transaction shown, or -1
	wrong int    // likewise of the first with a wrong outcome
}

func (j *judge) checkPreview(c Call, m *api.ProvisionalUpdate) {
	request := as[*api.WatchProvisionalRequest](c.Request)
	name := fmt.Sprint(request.GetAccounts(), request.GetMarkets())
	if reset := m.GetReset_(); reset != nil {
		j.hints.readers[name] = &previewReader{next: reset.GetNextTicket(), last: -1, wrong: -1}
	}
	r := j.hints.readers[name]
	if r == nil {
		j.violate(PreviewsHold, "%v began a feed with no reset", c)
		return
	}
	patience := max(withdrawBlocks, uint64(withdrawTime/j.genesis.BlockTime()))
	for _, tx := range m.GetTransactions() {
		j.exercise(PreviewsHold, 1)
		number, used := j.order.user(tx.GetKey(), tx.GetSequence())
		switch {
		case !used || tx.GetAccount() != j.exchange.Keys[tx.GetKey()].Account:
			j.violate(PreviewsHold, "%v showed {%v}, which was never posted", c, tx)
			continue
		case tx.GetTicket() < r.next || number <= r.last:
			j.violate(PreviewsHold, "%v showed {%v} out of its turn: the next ticket was %d", c, tx, r.next)
		case j.leftOut(request, r, tx.GetTicket(), number):
			j.violate(PreviewsHold, "%v left something out between tickets %d and %d", c, r.next, tx.GetTicket())
		case r.wrong >= 0 && j.order.heightOf(number) > j.order.heightOf(r.wrong)+patience:
			j.violate(PreviewsHold, "%v showed other outcomes than transaction %d has in block %d, and went on to block %d with no reset",
				c, r.wrong, j.order.heightOf(r.wrong), j.order.heightOf(number))
			r.wrong = -1
		}
		r.next, r.last = tx.GetTicket()+1, number
		j.hints.tickets = append(j.hints.tickets, shownTicket{number, tx.GetTicket()})
		if p := j.order.txs[number]; digestOutcomes(tx.GetOutcomes()) != p.outcomes || digestFills(tx) != p.trades {
			if j.Withdrawn++; r.wrong < 0 {
				r.wrong = number
			}
		}
	}
}

// leftOut reports whether a feed passed over a transaction before this one. With a filter,
// only those that its accounts signed are sure to match, whatever their likely fills.
func (j *judge) leftOut(request *api.WatchProvisionalRequest, r *previewReader, ticket uint64, number int) bool {
	if len(request.GetAccounts())+len(request.GetMarkets()) == 0 {
		return ticket != r.next
	}
	return r.last >= 0 && slices.ContainsFunc(request.GetAccounts(), func(account uint64) bool {
		signed := j.sieve.sequenced[account]
		at, _ := slices.BinarySearch(signed, r.last+1)
		return at < len(signed) && signed[at] < number
	})
}

func digestFills(tx *api.ProvisionalTransaction) (digest uint32) {
	for _, f := range tx.GetFills() {
		digest = digestTrade(digest, model.Trade{
			Market: uint16(f.GetMarket()), TakerSells: !f.GetTakerBuys(), Price: f.GetPrice(), Lots: f.GetLots(),
			Taker: tx.GetAccount(), Maker: f.GetMakerAccount(), TakerOrder: f.GetTakerOrder(), MakerOrder: f.GetMakerOrder(),
		})
	}
	return digest
}

// endOfPreviews holds that the feeds showed the tickets that receipts gave.
func (j *judge) endOfPreviews() {
	for _, shown := range j.hints.tickets {
		if given := j.order.txs[shown.number].ticket; given != 0 && given != shown.ticket {
			j.violate(PreviewsHold, "a feed showed transaction %d with ticket %d, and its receipt had %d", shown.number, shown.ticket, given)
		}
	}
}
