package main

// A model of docs/exchange.md: balances and books.
//
// It works out the outcome of each transfer, order, cancel, withdrawal, new account and new key by itself. It takes the
// chain's word for keys' rights, and for where work ran out, if model_work.go allows that it did. No scenario crowds a book enough for its fee.

import (
	"cmp"
	"maps"
	"slices"
)

var (
	knownKinds    = []string{"transfer", "place_order", "cancel", "cancel_all", "withdraw", "deposit", "open_account", "add_key"}
	knownOutcomes = []string{"ok", "insufficient_funds", "no_such_account", "no_such_order", "zero_amount", "would_cross", "unfilled", "cut_short", "more",
		"out_of_work", "expired", "duplicate_reference", "reference_conflict"}
)

type Amounts [assets]Num

type holder struct {
	available, held Amounts
	orders          map[orderName]*resting
	references      map[string]Order // no scenario lasts until one is forgotten, or has a fee
	opened          Num              // the block that made it
	leftFree        [assets]bool     // it has had its one withdrawal with no fee
}

func (h *holder) total() (sum Amounts) {
	for asset := range sum {
		sum[asset] = h.available[asset] + h.held[asset]
	}
	return sum
}

type orderName struct {
	market int
	id     Num
}

type resting struct {
	Order
	owner Num
}

// side is a book's levels by price, each oldest first.
type side map[Num][]*resting

type Model struct {
	chain    Chain
	accounts []*holder
	books    [markets]map[string]side
	// sequences is each key's next number for the sequencers.
	sequences   map[Num]Num
	withdrawals Num
	deposited   Amounts
	// keys counts the key table, which is full at fullKeys.
	keys, fullKeys Num
	// reopens is the first block with trades after an upgrade, and heldBack how long after it that is.
	reopens, heldBack Num
	// shared is the most work that the running transaction has taken beyond its operations' first figures.
	shared Num
	// spare is the least work that the running frame has left to share.
	spare Num
	// lost says why the model can no longer follow the chain, if it cannot.
	lost string
}

func newModel(start *Start) *Model {
	m := &Model{chain: start.Chain, heldBack: 2 * start.InboxBlocks, spare: ample, sequences: map[Num]Num{}, keys: Num(start.Accounts), fullKeys: Num(start.Accounts) + start.Chain.NewKeys}
	for range start.Accounts {
		m.accounts = append(m.accounts, &holder{available: start.Opening})
		for asset, amount := range start.Opening {
			m.deposited[asset] += amount
		}
	}
	for market := range m.books {
		m.books[market] = map[string]side{buy: {}, sell: {}}
	}
	return m
}

// apply runs a transaction, and returns its operations as they should have come out.
func (m *Model) apply(tx *Tx) (ops []Op) {
	if !tx.applied() {
		return nil
	}
	if tx.Route == upgraded {
		m.reopens = tx.Height + m.heldBack
	}
	if tx.Route == sequenced {
		m.sequences[tx.Key] = tx.Sequence + 1
	}
	m.shared = 0
	for _, posted := range tx.Operations {
		ops = append(ops, m.run(tx, posted))
	}
	m.spare -= min(m.spare, m.shared)
	return ops
}

func (m *Model) run(tx *Tx, posted Op) Op {
	op := Op{Order: posted.Order, Outcome: "ok"}
	if tx.expired() {
		return Op{Order: posted.Order, Outcome: "expired"}
	}
	if posted.Outcome == "not_allowed" || posted.Outcome == "key_revoked" || posted.Outcome == "out_of_work" && !m.keptBack(tx) {
		return posted
	}
	// The commands use more than this model has, and a later release's more still. Their accounts never deal with the traffic's.
	keyRefused := (op.Kind == "open_account" || op.Kind == "add_key") && (posted.Outcome == "state_full" || posted.Outcome == "insufficient_fee")
	if tx.Account < firstTrader && !keyRefused && (!slices.Contains(knownKinds, op.Kind) || !slices.Contains(knownOutcomes, posted.Outcome)) {
		return posted
	}
	if op.Kind == "deposit" && int(tx.Account) == len(m.accounts) {
		m.open(tx.Height)
	}
	if int(tx.Account) >= len(m.accounts) || op.Asset >= assets || (op.Market >= markets && op.Kind != "cancel_all") {
		m.lost = "an account, asset or market that it does not know"
		return posted
	}
	switch from := m.accounts[tx.Account]; {
	case op.Kind == "transfer":
		op.Outcome = m.transfer(from, op.Order, tx.Height)
	case op.Kind == "place_order":
		op.Outcome, op.Trades = m.place(tx, posted)
	case op.Kind == "cancel" && from.orders[orderName{op.Market, op.OrderID}] == nil:
		op.Outcome = "no_such_order"
	case op.Kind == "cancel":
		m.remove(from.orders[orderName{op.Market, op.OrderID}])
	case op.Kind == "cancel_all" && posted.Outcome != "more":
		for name, order := range from.orders {
			if name.market == op.Market || op.Market == 255 {
				m.shared += removalWork
				m.remove(order)
			}
		}
	case op.Kind == "withdraw":
		op.Outcome, op.Withdrawal = m.withdraw(from, op.Order)
	case op.Kind == "open_account" || op.Kind == "add_key":
		op.Outcome = m.register(from, op.Order, tx.Height)
	case op.Kind == "deposit" && posted.Outcome == "ok":
		from.available[op.Asset] += op.Amount
		m.deposited[op.Asset] += op.Amount
	default:
		m.lost = op.Kind + " with the outcome " + posted.Outcome
		return posted
	}
	return op
}

func (m *Model) transfer(from *holder, o Order, height Num) string {
	paid, used := from.references[o.Reference]
	switch {
	case int(o.To) >= len(m.accounts) || m.accounts[o.To].opened == height:
		return "no_such_account"
	case o.Amount == 0:
		return "zero_amount"
	case used && paid == o:
		return "duplicate_reference"
	case used:
		return "reference_conflict"
	case from.available[o.Asset] < o.Amount:
		return "insufficient_funds"
	}
	from.available[o.Asset] -= o.Amount
	m.accounts[o.To].available[o.Asset] += o.Amount
	if o.Reference != "" {
		if from.references == nil {
			from.references = map[string]Order{}
		}
		from.references[o.Reference] = o
	}
	return "ok"
}

func (m *Model) withdraw(from *holder, o Order) (string, *Payout) {
	cost := Amounts{m.chain.WithdrawalFee}
	cost[o.Asset] += o.Amount
	switch {
	case from.available[0] >= cost[0] && from.available[o.Asset] >= cost[o.Asset]:
	case from.available[o.Asset] < o.Amount || m.chain.RulesEdition == 0:
		return "insufficient_funds", nil
	case from.available[0] >= m.chain.WithdrawalFee || from.available[o.Asset] > o.Amount || from.leftFree[o.Asset]:
		return "insufficient_fee", nil
	default:
		from.leftFree[o.Asset] = true
		cost[0] -= m.chain.WithdrawalFee
	}
	for asset := range cost {
		from.available[asset] -= cost[asset]
	}
	m.withdrawals++
	return "ok", &Payout{Number: m.withdrawals - 1, To: o.PublicKey, Asset: o.Asset, Amount: o.Amount}
}

// cost is what one side of a trade gives.
func (m *Model) cost(market int, side string, price, lots Num) (asset int, amount Num) {
	terms := m.chain.Markets[market]
	if side == sell {
		return terms.Base, lots * terms.Lot
	}
	return terms.Quote, lots * price * terms.Tick
}

func (m *Model) place(tx *Tx, posted Op) (outcome string, trades []Trade) {
	o, taker := posted.Order, m.accounts[tx.Account]
	name := orderName{o.Market, o.OrderID}
	if taker.orders[name] != nil {
		return "duplicate_order", nil
	}
	if asset, amount := m.cost(o.Market, o.Side, o.Price, o.Lots); taker.available[asset] < amount {
		return "insufficient_funds", nil
	}
	unpaid := "out_of_work"
	for maker := m.reached(o); maker != nil && o.Lots > 0; maker = m.reached(o) {
		if o.TimeInForce == "post_only" {
			return "would_cross", nil
		}
		m.shared, unpaid = m.shared+meetingWork, "cut_short"
		switch {
		case tx.Height < m.reopens:
			return "reopening", nil
		case posted.Outcome == "cut_short" && len(trades) == len(posted.Trades) && m.mayRunOut(tx):
			return "cut_short", trades
		case maker.owner == tx.Account:
			m.remove(maker)
			continue
		}
		lots := min(o.Lots, maker.Lots)
		trades = append(trades, Trade{tx.Number, o.Market, maker.Price, lots, tx.Account, maker.owner, maker.OrderID})
		m.fill(taker, o.Side, maker, lots)
		o.Lots -= lots
	}
	if o.TimeInForce == "ioc" && len(trades) == 0 {
		return "unfilled", nil
	}
	if o.TimeInForce != "ioc" && o.Lots > 0 {
		if m.dear(o) {
			if m.shared += restingWork; posted.Outcome == unpaid && m.mayRunOut(tx) {
				return unpaid, trades
			}
		}
		m.rest(&resting{o, tx.Account})
	}
	return "ok", trades
}

// reached is the resting order that o meets next, if any.
func (m *Model) reached(o Order) (best *resting) {
	other, better := sell, -1
	if o.Side == sell {
		other, better = buy, 1
	}
	for price, level := range m.books[o.Market][other] {
		if cmp.Compare(o.Price, price) != better && (best == nil || cmp.Compare(price, best.Price) == better) {
			best = level[0]
		}
	}
	return best
}

func (m *Model) fill(taker *holder, takerSide string, maker *resting, lots Num) {
	owner := m.accounts[maker.owner]
	asset, amount := m.cost(maker.Market, takerSide, maker.Price, lots)
	taker.available[asset] -= amount
	owner.available[asset] += amount
	asset, amount = m.cost(maker.Market, maker.Side, maker.Price, lots)
	owner.held[asset] -= amount
	taker.available[asset] += amount
	if maker.Lots -= lots; maker.Lots == 0 {
		m.remove(maker)
	}
}

func (m *Model) rest(o *resting) {
	owner, levels := m.accounts[o.owner], m.books[o.Market][o.Side]
	asset, amount := m.cost(o.Market, o.Side, o.Price, o.Lots)
	owner.available[asset] -= amount
	owner.held[asset] += amount
	if owner.orders == nil {
		owner.orders = map[orderName]*resting{}
	}
	owner.orders[orderName{o.Market, o.OrderID}] = o
	levels[o.Price] = append(levels[o.Price], o)
}

func (m *Model) remove(o *resting) {
	owner, levels := m.accounts[o.owner], m.books[o.Market][o.Side]
	asset, amount := m.cost(o.Market, o.Side, o.Price, o.Lots)
	owner.held[asset] -= amount
	owner.available[asset] += amount
	delete(owner.orders, orderName{o.Market, o.OrderID})
	at := slices.Index(levels[o.Price], o)
	if levels[o.Price] = slices.Delete(levels[o.Price], at, at+1); len(levels[o.Price]) == 0 {
		delete(levels, o.Price)
	}
}

// levels is one side of a book, best price first.
func (m *Model) levels(market int, side string) []Level {
	lots := map[Num]Num{}
	for price, level := range m.books[market][side] {
		for _, order := range level {
			lots[price] += order.Lots
		}
	}
	return sortLevels(lots, side)
}

func sortLevels(lots map[Num]Num, side string) (levels []Level) {
	for _, price := range slices.Sorted(maps.Keys(lots)) {
		if lots[price] > 0 {
			levels = append(levels, Level{Price: price, Lots: lots[price]})
		}
	}
	if side == buy {
		slices.Reverse(levels)
	}
	return levels
}
