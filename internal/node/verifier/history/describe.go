package history

import (
	"encoding/hex"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
)

func (e *entry) route() api.Route {
	if e.key == frame.OperatorKey {
		return api.Route_ROUTE_OPERATOR
	}
	return api.Route(e.kind + 1)
}

// transaction describes the page's i'th transaction in full.
func (p *page) transaction(chain frame.ChainID, i int) *api.Transaction {
	tx := &p.txs[i]
	out := &api.Transaction{
		Number: p.first + uint64(i), Height: p.height, Batch: p.batch,
		Route: tx.route(), Effect: tx.effect, Account: tx.account, Key: tx.key, Sequence: tx.sequence,
		SignatureTag: hex.EncodeToString(tx.signatureTag), InboxNumber: tx.inboxNumber,
	}
	var earmarking decodedTx
	var deposit frame.DepositItem
	var listing frame.ListingItem
	if tx.kind == frame.Deposit && deposit.Decode(tx.body) {
		out.Operations = []*api.Operation{describeDeposit(&deposit)}
	} else if tx.kind == frame.Listing && listing.Decode(tx.body) {
		out.Operations = []*api.Operation{describeListing(&listing)}
	} else if body, err := frame.ParseBody(tx.body); err == nil {
		out.Id, out.LastBlock = p.id(tx, chain).String(), body.LastBlock
		ops := body.OpReader()
		for op := (frame.Op{}); ops.Next(&op); {
			out.Operations = append(out.Operations, describeOp(&op))
		}
	}
	// Decoding a page leaves its bodies unread, so one may have fewer operations than its outcomes.
	for len(out.Operations) < tx.operations() {
		out.Operations = append(out.Operations, new(api.Operation))
	}
	for j, outcome := range tx.outcomes {
		out.Operations[j].Outcome = exchange.Outcome(outcome).String()
	}
	for _, e := range p.orderEvents(i) {
		out.Operations[e.Operation].OrderEvents = append(out.Operations[e.Operation].OrderEvents, e)
	}
	events := p.eventsOf(tx)
	for j := range events {
		v := &events[j]
		switch op := out.Operations[v.Op]; v.Kind {
		case exchange.Filled:
			op.Trades = append(op.Trades, p.trade(events[j:]))
		case exchange.Withdrew:
			op.Withdrawal = &api.Payout{Number: v.After, To: op.PublicKey, Asset: uint32(v.Asset), Amount: v.Amount}
			if tx.kind == frame.Deposit {
				op.Withdrawal.To = hex.EncodeToString(deposit.Refund[:])
			}
		case exchange.AccountOpened:
			op.NewAccount, op.NewKey = new(v.Account), new(v.After)
		case exchange.KeyAdded:
			op.NewKey = new(v.After)
		case exchange.EarmarkNoted:
			op.Earmark = earmarkAfter(tx, earmarking.op(tx.body, int(v.Op)), v)
		}
	}
	return out
}

func describeDeposit(d *frame.DepositItem) *api.Operation {
	op := &api.Operation{Kind: "deposit", Asset: uint32(d.Asset), Amount: d.Amount}
	if d.Account == frame.NewAccount {
		op.PublicKey = hex.EncodeToString(d.PublicKey[:])
	} else {
		op.To = d.Account
	}
	return op
}

func describeListing(l *frame.ListingItem) *api.Operation {
	if l.Action == frame.ListAsset {
		return &api.Operation{Kind: l.Action.String(), Asset: uint32(l.Number)}
	}
	return &api.Operation{
		Kind: l.Action.String(), Market: uint32(l.Number), To: l.FeeAccount, MakerRate: uint32(l.MakerFee), TakerRate: uint32(l.TakerFee),
	}
}

func describeOp(op *frame.Op) *api.Operation {
	out := &api.Operation{
		Kind: op.Kind.String(), Asset: uint32(op.Asset), Amount: max(op.Amount, op.MaxFee), To: op.Account,
		Market: uint32(op.Market), Price: op.Price, Lots: op.Lots, OrderId: op.OrderID, TradeOnly: op.TradeOnly, NoLimit: op.NoLimit, Key: op.Key,
		Reference: op.Reference.String(), Aliases: slices.Clone(op.Aliases.Names[:op.Aliases.Count]), After: op.Aliases.After, LastBlock: op.LastBlock,
	}
	if op.AtMarket {
		out.Slippage = new(uint32(op.Slippage))
	}
	switch op.Kind {
	case frame.Grant, frame.Transfer:
		out.Amount, out.MaxFees = op.Amount, op.MaxFee
	case frame.Earmark:
		out.Amount, out.MaxFees, out.Lots = op.Amount, op.MaxFee, 0
		if arbiter, has := op.Arbiter(); has {
			out.Arbiter = &arbiter
		}
	case frame.ReleaseEarmark, frame.ReturnEarmark:
		out.Payer, out.Remaining, out.To, out.Lots = new(op.Account), op.Lots, 0, 0
	case frame.PlaceOrder, frame.Replace:
		out.Side, out.TimeInForce = orderevents.Side(op.Side), op.TimeInForce.String()
	case frame.Withdraw, frame.OpenAccount, frame.AddKey, frame.KeepKey, frame.RevokePublicKey, frame.Guard:
		out.PublicKey = hex.EncodeToString(op.PublicKey[:])
	case frame.AddPayingKey:
		out.PublicKey, out.Amount, out.MaxFees, out.Lots = hex.EncodeToString(op.PublicKey[:]), op.Amount, op.Lots, 0
	case frame.Approve, frame.UseApproval:
		out.StepHash, out.Step, out.Amount = hex.EncodeToString(op.PublicKey[:]), op.Amount, 0
	}
	return out
}

// trade describes the Filled event that events start with, which is told from the maker's side.
func (p *page) trade(events []event) *api.Trade {
	var fill [orderevents.FillEvents]exchange.Event
	for i := range min(len(fill), len(events)) {
		fill[i] = events[i].Event
	}
	v := &events[0]
	takerFee, makerFee := orderevents.Fees(fill[:])
	return &api.Trade{
		Transaction: p.number(v), Height: p.height, Market: uint32(v.Market), Price: v.Price, Lots: v.Amount,
		TakerSide: orderevents.Side(v.Side.Opposite()), Taker: v.Other, TakerOrder: v.OtherOrderID, Maker: v.Account, MakerOrder: v.OrderID,
		TakerFee: takerFee, MakerFee: makerFee, Id: p.tradeID(v).String(), TimeMs: p.timeMs,
	}
}

// fillOf describes one account's side of the trade that an event settles.
func (p *page) fillOf(v *event) *api.Fill {
	t := p.trade(p.events[v.fill:])
	fill := &api.Fill{TradeId: t.Id, Market: t.Market, Price: t.Price, Lots: t.Lots, OrderId: t.TakerOrder, Side: t.TakerSide, Fee: t.TakerFee}
	if v.Account == t.Maker {
		fill.OrderId, fill.Side, fill.Fee, fill.Maker = t.MakerOrder, orderevents.Side(p.events[v.fill].Side), t.MakerFee, true
	}
	return fill
}

// decodedTx keeps one transaction's id and operations, since a statement may have a line for each of 256.
type decodedTx struct {
	next uint64 // 1 more than its number
	id   string
	ops  []frame.Op
}

func (d *decodedTx) op(body []byte, n int) *frame.Op {
	if len(d.ops) == 0 {
		tx, _ := frame.ParseBody(body)
		d.ops = tx.AppendOps(d.ops)
	}
	if n >= len(d.ops) {
		return new(frame.Op)
	}
	return &d.ops[n]
}

// line describes an event that [event.isLine].
func (p *page) line(chain frame.ChainID, v *event, last *decodedTx) *api.StatementLine {
	line := &api.StatementLine{
		Transaction: p.number(v), Operation: uint32(v.Op), Height: p.height, TimeMs: p.timeMs,
		Reason: v.Reason.String(), Asset: uint32(v.Asset), Balance: v.After,
	}
	tx := &p.txs[v.tx]
	if last.next != line.Transaction+1 {
		*last = decodedTx{next: line.Transaction + 1, ops: last.ops[:0]}
		if tx.signed() {
			last.id = p.id(tx, chain).String()
		}
	}
	line.TransactionId = last.id
	if v.settlesTrade() {
		line.Fill = p.fillOf(v)
	}
	if v.Kind == exchange.Credited {
		line.Credit = v.Amount
	} else {
		line.Debit = v.Amount
	}
	if v.Other != exchange.NoAccount {
		line.Counterparty = new(v.Other)
	}
	if v.Reason == exchange.ByTransfer {
		line.Reference = last.op(tx.body, int(v.Op)).Reference.String()
	}
	if v.isNote() || v.Reason == exchange.ByTransfer && last.op(tx.body, int(v.Op)).Kind == frame.ReleaseEarmark {
		p.addEarmark(line, v, last.op(tx.body, int(v.Op)))
	}
	if tx.signed() && tx.account == v.Account {
		line.Signer = new(tx.key)
		if first := last.op(tx.body, 0); first.Kind == frame.UseApproval { // nothing moves unless it was good
			line.Approver = new(first.Key)
		}
	}
	return line
}
