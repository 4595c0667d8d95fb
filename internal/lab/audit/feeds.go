package audit

import (
	"encoding/hex"
	"fmt"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

const idBytes, shortIDBytes = 32, 8

// span checks the range that a feed message covers, and reports whether its content can be checked.
func (j *judge) span(c Call, id ID, from, next, height uint64) bool {
	switch {
	case next < from || next > uint64(len(j.order.txs)) || height > j.Blocks:
		j.violate(id, "%v went from transaction %d to %d and block %d; the ledger has %d in %d blocks", c, from, next, height, len(j.order.txs), j.Blocks)
	case next < uint64(j.order.ends[height]):
		j.violate(id, "%v claims to have covered block %d at transaction %d, and that block ends at %d", c, height, next, j.order.ends[height])
	default:
		if id == FeedsWhole {
			j.exercise(id, int(next-from))
		}
		return true
	}
	return false
}

// faultInTx says how a verifier's account of a transaction differs from the model's.
func (j *judge) faultInTx(number, height uint64, got posted, outcomes []string) string {
	want := j.order.txs[number]
	switch {
	case got.id != want.id:
		return fmt.Sprintf("transaction %d has id %016x…, and on the ledger %016x…", number, got.id, want.id)
	case height != j.order.heightOf(int(number)):
		return fmt.Sprintf("transaction %d is in block %d, and on the ledger in %d", number, height, j.order.heightOf(int(number)))
	case got.route != want.route || got.effect != want.effect:
		return fmt.Sprintf("transaction %d has %v and %v, and in the model %v and %v",
			number, api.Route(got.route), api.Effect(got.effect), api.Route(want.route), api.Effect(want.effect))
	case want.effect == uint8(api.Effect_EFFECT_APPLIED) && digestOutcomes(outcomes) != want.outcomes:
		return fmt.Sprintf("transaction %d has the outcomes %v, and in the model others", number, outcomes)
	}
	return ""
}

func (j *judge) checkOutcomesFeed(c Call, m *api.WatchOutcomesResponse) {
	count := len(m.GetKeys())
	from := m.GetNext() - uint64(count)
	if request := as[*api.WatchOutcomesRequest](c.Request); request != nil && request.From != nil && request.GetFrom() != from {
		j.violate(FeedsWhole, "%v was asked for transaction %d next, and sent %d that end at %d", c, request.GetFrom(), count, m.GetNext())
		return
	}
	if len(m.GetRoutes()) != count || len(m.GetEffects()) != count || len(m.GetOperationCounts()) != count || len(m.GetIds()) != count*idBytes || len(m.GetSequences()) != count {
		j.violate(FeedsWhole, "%v sent columns of different lengths", c)
		return
	}
	if !j.span(c, FeedsWhole, from, m.GetNext(), m.GetHeight()) {
		return
	}
	codes := m.GetOutcomes()
	var outcomes []string
	for i := range count {
		operations := min(int(m.OperationCounts[i]), len(codes))
		outcomes = outcomes[:0]
		for _, code := range codes[:operations] {
			if int(code) < len(j.names) {
				outcomes = append(outcomes, j.names[code])
			}
		}
		codes = codes[operations:]
		got := posted{id: shortID(m.Ids[i*idBytes:]), route: m.Routes[i], effect: m.Effects[i]}
		if wrong := j.faultInTx(from+uint64(i), m.GetPostedHeight(), got, outcomes); wrong != "" {
			j.violate(FeedsWhole, "in the outcomes of %v, %s", c, wrong)
		}
	}
}

func tradeOf(t *api.Trade) model.Trade {
	return model.Trade{
		Market: uint16(t.GetMarket()), TakerSells: t.GetTakerSide() == api.OrderSide_ORDER_SIDE_SELL, Price: t.GetPrice(), Lots: t.GetLots(),
		Taker: t.GetTaker(), Maker: t.GetMaker(), TakerOrder: t.GetTakerOrder(), MakerOrder: t.GetMakerOrder(), TakerFee: t.GetTakerFee(), MakerFee: t.GetMakerFee(),
	}
}

func (j *judge) faultInFullTx(tx *api.Transaction) string {
	if tx.GetNumber() >= uint64(len(j.order.txs)) {
		return fmt.Sprintf("transaction %d is not on the ledger", tx.GetNumber())
	}
	id, _ := hex.DecodeString(tx.GetId()) // a bad one fails the comparison
	var outcomes []string
	var trades uint32
	for _, op := range tx.GetOperations() {
		outcomes = append(outcomes, op.GetOutcome())
		for _, trade := range op.GetTrades() {
			trades = digestTrade(trades, tradeOf(trade))
		}
	}
	if trades != j.order.txs[tx.GetNumber()].trades {
		return fmt.Sprintf("{%v} has other trades than in the model", tx)
	}
	return j.faultInTx(tx.GetNumber(), tx.GetHeight(), posted{id: shortID(id), route: uint8(tx.GetRoute()), effect: uint8(tx.GetEffect())}, outcomes)
}

func (j *judge) checkTransactionsFeed(c Call, m *api.WatchTransactionsResponse) {
	next := as[*api.WatchTransactionsRequest](c.Request).GetFrom()
	if f, filtered := filterOf(c.Request); filtered {
		j.checkFiltered(c, f, next, m.GetNext(), m.GetHeight(), j.matchesIn(c, m))
		return
	}
	if !j.span(c, FeedsWhole, next, m.GetNext(), m.GetHeight()) {
		return
	}
	for _, tx := range m.GetTransactions() {
		if tx.GetNumber() != next {
			break
		}
		if wrong := j.faultInFullTx(tx); wrong != "" {
			j.violate(FeedsWhole, "in the transactions of %v, %s", c, wrong)
		}
		next++
	}
	if sent := len(m.GetTransactions()); next != m.GetNext() || sent > 0 && m.Transactions[sent-1].GetNumber() != next-1 {
		j.violate(FeedsWhole, "%v has a gap or a repeat at transaction %d", c, next)
	}
}

func (j *judge) checkTradesFeed(c Call, m *api.WatchTradesResponse) {
	from, trades := as[*api.WatchTradesRequest](c.Request).GetFrom(), m.GetTrades()
	if f, filtered := filterOf(c.Request); filtered {
		j.checkFiltered(c, f, from, m.GetNext(), m.GetHeight(), tradesIn(m))
		return
	}
	if !j.span(c, FeedsWhole, from, m.GetNext(), m.GetHeight()) {
		return
	}
	for number := from; number < m.GetNext(); number++ {
		var digest uint32
		for ; len(trades) > 0 && trades[0].GetTransaction() == number; trades = trades[1:] {
			digest = digestTrade(digest, tradeOf(trades[0]))
		}
		if digest != j.order.txs[number].trades {
			j.violate(FeedsWhole, "%v has other trades for transaction %d than the model", c, number)
		}
	}
	if len(trades) > 0 {
		j.violate(FeedsWhole, "%v sent {%v} out of its turn", c, trades[0])
	}
}

// checkLookup checks a transaction that was asked for by its key and sequence number.
func (j *judge) checkLookup(c Call, request *api.GetTransactionRequest) {
	asked := request.GetKeySequence()
	if asked == nil || asked.GetForced() {
		return
	}
	number, used := j.order.user(asked.GetKey(), asked.GetSequence())
	response, answered := c.Response.(*api.GetTransactionResponse)
	switch tx := response.GetTransaction(); {
	case c.Code == codeNotFound && used && j.order.heightOf(number) <= request.GetAtLeast().GetHeight():
		j.violate(ReadsTrue, "%v did not find {%v}, which is in block %d", c, request, j.order.heightOf(number))
	case !answered:
	case !used || tx.GetNumber() != uint64(number) || tx.GetNumber() >= response.GetPosition().GetTransactions():
		j.violate(ReadsTrue, "%v answered {%v} with transaction %d, at {%v}", c, request, tx.GetNumber(), response.GetPosition())
	case j.faultInFullTx(tx) != "":
		j.violate(ReadsTrue, "in the answer of %v, %s", c, j.faultInFullTx(tx))
	}
}
