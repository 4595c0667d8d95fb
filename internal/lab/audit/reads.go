package audit

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/lab/audit/model"
)

// checkReadsAt checks the reads that name a height, with the model just after that block.
func (j *judge) checkReadsAt(height uint64) {
	for _, c := range j.reads[height] {
		if status, ok := c.Response.(*api.LedgerGetStatusResponse); ok {
			j.checkLedgerStatus(c, status)
			continue
		}
		j.exercise(ReadsTrue, 1)
		if got := c.Response.(positioned).GetPosition().GetTransactions(); got != uint64(len(j.order.txs)) {
			j.violate(ReadsTrue, "%v has %d transactions by block %d, and the ledger has %d", c, got, height, len(j.order.txs))
		} else if wrong := j.fault(c); wrong != "" {
			j.violate(ReadsTrue, "%v answered %T{%v} from block %d with %s", c, c.Request, c.Request, height, wrong)
		}
	}
	delete(j.reads, height)
}

// fault says what is wrong with a read, if anything.
func (j *judge) fault(c Call) string {
	switch got := c.Response.(type) {
	case *api.GetAccountResponse:
		return j.faultInAccount(as[*api.GetAccountRequest](c.Request).GetAccount(), got)
	case *api.GetKeyResponse:
		return differ([]*api.Key{got.GetKey()}, []*api.Key{j.key(as[*api.GetKeyRequest](c.Request).GetIndex())})
	case *api.ListOrdersResponse:
		return j.faultInOrders(as[*api.ListOrdersRequest](c.Request), got)
	case *api.GetBookResponse:
		market := as[*api.GetBookRequest](c.Request).GetMarket()
		return cmp.Or(j.faultInLevels(market, false, got.GetBids(), got), j.faultInLevels(market, true, got.GetAsks(), got))
	case *api.GetStatementResponse:
		return j.faultInStatement(as[*api.GetStatementRequest](c.Request).GetAccount(), got)
	case *api.ListEarmarksResponse:
		return j.faultInEarmarks(as[*api.ListEarmarksRequest](c.Request).GetAccount(), got)
	case *api.FindKeysResponse:
		return j.faultInFoundKeys(as[*api.FindKeysRequest](c.Request), got)
	case *api.ListTradesResponse:
		return j.faultInTrades(as[*api.ListTradesRequest](c.Request).GetMarket(), got)
	case *api.ListBlocksResponse:
		return j.faultInBlocks(got)
	case *api.GetEscrowResponse:
		return j.faultInEscrow(got)
	case *api.GetWithdrawalResponse:
		return j.faultInWithdrawal(as[*api.GetWithdrawalRequest](c.Request).GetNumber(), got)
	}
	return ""
}

// as returns a message as a type, or nil, whose getters give zeros.
func as[T proto.Message](message proto.Message) T {
	typed, _ := message.(T)
	return typed
}

// differ describes the first difference between two lists.
func differ[T proto.Message](got, want []T) string {
	for i := range min(len(got), len(want)) {
		if !proto.Equal(got[i], want[i]) {
			return fmt.Sprintf("{%v}, where the model has {%v}", got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Sprintf("%d entries, where the model has %d", len(got), len(want))
	}
	return ""
}

const noSuchAccount = "an account that the model lacks"

func (j *judge) balances(account uint64) (balances []*api.Balance) {
	for _, b := range j.exchange.Account(account).Balances {
		if b.Available > 0 || b.Held > 0 {
			balances = append(balances, &api.Balance{Asset: uint32(b.Asset), Available: b.Available, Held: b.Held})
		}
	}
	slices.SortFunc(balances, func(a, b *api.Balance) int { return cmp.Compare(a.Asset, b.Asset) })
	return balances
}

func (j *judge) key(index uint64) *api.Key {
	if !j.exchange.HasKey(index) {
		return nil
	}
	k := j.exchange.Keys[index]
	return &api.Key{
		Index: index, PublicKey: hex.EncodeToString(k.Public[:]), Account: k.Account, OpenedAccount: k.First, Paying: k.Allowance != nil, Owner: k.Owner && !k.Revoked,
		TradeOnly: k.TradeOnly, Limited: k.Limited, Revoked: k.Revoked, NextSequence: k.Next, NextForcedSequence: k.NextForced,
	}
}

func (j *judge) faultInAccount(account uint64, got *api.GetAccountResponse) string {
	if !j.exchange.HasAccount(account) {
		return noSuchAccount
	}
	if open := len(j.exchange.LiveOrders(account, got.GetPosition().GetHeight())); got.GetOpenOrders() != uint64(open) {
		return fmt.Sprintf("%d open orders, where the model has %d", got.GetOpenOrders(), open)
	}
	var keys []*api.Key
	for _, key := range got.GetKeys() {
		if keys = append(keys, j.key(key.GetIndex())); key.GetAccount() != account {
			return fmt.Sprintf("another account's key, {%v}", key)
		}
	}
	return cmp.Or(differ(slices.Concat(got.GetBalances(), got.GetListedBalances()), j.balances(account)), differ(got.GetKeys(), keys))
}

func (j *judge) faultInOrders(request *api.ListOrdersRequest, got *api.ListOrdersResponse) string {
	if !j.exchange.HasAccount(request.GetAccount()) {
		return noSuchAccount
	}
	open := j.exchange.LiveOrders(request.GetAccount(), got.GetPosition().GetHeight())
	maps.DeleteFunc(open, func(name model.OrderName, _ *model.Order) bool {
		return request.Market != nil && uint32(name.Market) != request.GetMarket()
	})
	excused := mayLackFilled(j.exchange.Edition(), got.GetOrders())
	for _, order := range got.GetOrders() {
		name := model.OrderName{Market: uint16(order.GetMarket()), ID: order.GetId()}
		if o := open[name]; o == nil || o.Price != order.GetPrice() || o.Lots != order.GetLots() || !excused && o.Filled != order.GetFilled() || sideOf(o.Sell) != order.GetSide() {
			return fmt.Sprintf("the order {%v}, where the model has %+v", order, o)
		}
		delete(open, name)
	}
	if got.GetMore() != (len(open) > 0) {
		return fmt.Sprintf("%d orders left out, and `more` %v", len(open), got.GetMore())
	}
	return ""
}

// mayLackFilled reports whether a list can be from a release that sends no `filled`. No such release runs edition 2.
func mayLackFilled(edition int, orders []*api.Order) bool {
	return edition < 2 && !slices.ContainsFunc(orders, func(o *api.Order) bool { return o.GetFilled() > 0 })
}

func (j *judge) faultInLevels(market uint32, sell bool, got []*api.Level, book *api.GetBookResponse) string {
	if _, markets := j.exchange.Counts(); int(market) >= markets {
		return "a market that is not listed"
	}
	var want []*api.Level
	for _, level := range j.exchange.LiveDepth(uint16(market), sell, book.GetPosition().GetHeight()) {
		if !book.GetMore() || len(want) < max(len(got), 1) {
			want = append(want, &api.Level{Price: level.Price, Lots: level.Lots})
		}
	}
	return differ(got, want)
}

func (j *judge) faultInStatement(account uint64, got *api.GetStatementResponse) string {
	if !j.exchange.HasAccount(account) {
		return noSuchAccount
	}
	running := map[uint32]uint64{}
	for _, opening := range got.GetOpening() {
		running[opening.GetAsset()] = opening.GetAmount()
	}
	for _, line := range got.GetLines() {
		if running[line.GetAsset()] += line.GetCredit() - line.GetDebit(); running[line.GetAsset()] != line.GetBalance() {
			return fmt.Sprintf("the line {%v}, which does not add up", line)
		}
	}
	var sums, want []*api.AssetAmount
	for _, asset := range slices.Sorted(maps.Keys(running)) {
		if running[asset] > 0 {
			sums = append(sums, &api.AssetAmount{Asset: asset, Amount: running[asset]})
		}
	}
	if wrong := differ(got.GetClosing(), sums); wrong != "" || got.GetMore() {
		return wrong
	}
	for _, b := range j.balances(account) {
		want = append(want, &api.AssetAmount{Asset: b.Asset, Amount: b.Available + b.Held})
	}
	return differ(got.GetClosing(), want)
}

// faultInEarmarks takes a first page, with no filter.
func (j *judge) faultInEarmarks(account uint64, got *api.ListEarmarksResponse) string {
	var shown, want []*api.Earmark
	for _, e := range got.GetEarmarks() {
		shown = append(shown, &api.Earmark{
			Payer: e.Payer, Payee: e.Payee, Arbiter: e.Arbiter, Asset: e.Asset, Remaining: e.Remaining, Released: e.Released, LastBlock: e.LastBlock,
		})
	}
	for _, e := range slices.Backward(j.exchange.Earmarks()) {
		if got.GetNext() != 0 && len(want) == len(shown) || e.Payer != account && e.Payee != account && e.Arbiter != account+1 {
			continue
		}
		want = append(want, &api.Earmark{Payer: e.Payer, Payee: e.Payee, Asset: uint32(e.Asset), Remaining: e.Remaining, Released: e.Released, LastBlock: e.LastBlock})
		if e.Arbiter != 0 {
			want[len(want)-1].Arbiter = new(e.Arbiter - 1)
		}
	}
	return differ(shown, want)
}

func (j *judge) faultInEscrow(got *api.GetEscrowResponse) string {
	m := &j.money
	counts := [...]uint64{uint64(len(j.exchange.Withdrawals)), uint64(j.game.batches[j.game.final].withdrawals), m.paid}
	if given := [...]uint64{got.GetWithdrawals(), got.GetWithdrawalsFinal(), got.GetWithdrawalsPaid()}; given != counts {
		return fmt.Sprintf("%v withdrawals made, final and paid, where the blocks have %v", given, counts)
	}
	var want []*api.Escrow
	for asset, deposited := range m.deposited {
		want = append(want, &api.Escrow{Asset: uint32(asset), Escrow: deposited - m.paidOut[asset], Deposited: deposited, PaidOut: m.paidOut[asset]})
	}
	return differ(got.GetAssets(), want)
}

func (j *judge) faultInWithdrawal(number uint64, got *api.GetWithdrawalResponse) string {
	if number >= uint64(len(j.exchange.Withdrawals)) {
		return "a withdrawal that the model lacks"
	}
	final, paid := number < uint64(j.game.batches[j.game.final].withdrawals), number < j.money.paid
	if got.GetPaid() != paid || (got.GetState() == api.PostedState_POSTED_STATE_FINAL) != final {
		return fmt.Sprintf("%v and paid %v, where the blocks have final %v and paid %v", got.GetState(), got.GetPaid(), final, paid)
	}
	if fault := j.faultInSale(number, got); fault != "" {
		return fault
	}
	if w := j.exchange.Withdrawals[number]; !paid {
		return differ([]*api.Payout{got.GetWithdrawal()}, []*api.Payout{{Number: number, To: hex.EncodeToString(w.To[:]), Asset: uint32(w.Asset), Amount: w.Amount}})
	}
	return ""
}
