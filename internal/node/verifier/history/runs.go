package history

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
)

// runBytes of pages, and one more, give under 4 MiB of events.
const runBytes = 192 << 10

// Run is some of one block's transactions. It depends only on where it starts, so readers can share it.
type Run struct {
	Height uint64 // 0 if history had nothing more
	// Covered has the number of the next transaction to read, and the last block before that.
	Covered Position
}

// run passes take the pages of the first block that has any.
func (v View) run(f Filter, from uint64, budget int, take func(*page)) (run Run, err error) {
	run.Covered.Transactions, run.Covered.Height, err = v.step(pages(v.matching(f, from)), from, budget, func(p *page) bool {
		if run.Height != 0 && run.Height != p.height {
			return false
		}
		run.Height = p.height
		take(p)
		return true
	})
	return run, err
}

// MarketRun is what a run did in each market. Nobody may change it.
type MarketRun struct {
	Run
	Markets map[uint16]*MarketChanges
	Items   int // levels and trades
}

// MarketChanges are a market's trades, and the levels that changed, with the lots that each was left with.
type MarketChanges struct {
	Levels map[Level]uint64
	Trades []*api.Trade
}

// MarketRun returns the one that starts at a transaction.
func (v View) MarketRun(from uint64) (_ *MarketRun, err error) {
	out := &MarketRun{Markets: map[uint16]*MarketChanges{}}
	out.Run, err = v.run(Filter{}, from, compactStepBytes, func(p *page) {
		events := p.eventsFrom(from)
		for i := range events {
			e := &events[i]
			if !e.changesBook() {
				continue
			}
			m := out.Markets[e.Market]
			if m == nil {
				m = &MarketChanges{Levels: map[Level]uint64{}}
				out.Markets[e.Market] = m
			}
			m.Levels[Level{e.Side, e.Price}] = e.After
			if e.Kind == exchange.Filled {
				m.Trades = append(m.Trades, p.trade(events[i:]))
			}
		}
	})
	for _, m := range out.Markets {
		out.Items += len(m.Levels) + len(m.Trades)
	}
	return out, err
}

// EventRun is a run's trades, order events and payments.
type EventRun struct {
	Run
	Encoded []byte // an [api.BlockEvents]
}

// The numbers of the fields of [api.AccountEvents].
const orderEventsField, paymentsField protowire.Number = 1, 2

// EventRun returns the first from a transaction on that may have a match: a market's trades, an account's events, or all of both.
func (v View) EventRun(f Filter, from uint64) (*EventRun, error) {
	all, accounts := new(api.BlockEvents), map[uint64]*api.EncodedAccountEvents{}
	tell := func(account uint64, field protowire.Number, m proto.Message) {
		own := accounts[account]
		if own == nil {
			own = &api.EncodedAccountEvents{Account: account}
			accounts[account], all.Accounts = own, append(all.Accounts, own)
		}
		own.Events = protowire.AppendVarint(protowire.AppendTag(own.Events, field, protowire.BytesType), uint64(proto.Size(m)))
		own.Events, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(own.Events, m) // its strings are ASCII
	}
	var last decodedTx
	run, err := v.run(f, from, runBytes, func(p *page) {
		events := p.eventsFrom(from)
		for i := range events {
			e := &events[i]
			if f.Account == nil && f.takesTrade(e) {
				all.Trades = append(all.Trades, p.trade(events[i:]))
			} else if e.isPayment() && f.takesAccount(e.Account) {
				tell(e.Account, paymentsField, p.line(v.chain, e, &last))
			}
		}
		for i := p.indexFrom(from); i < len(p.txs) && f.Market == nil; i++ {
			if f.Account != nil && !p.involves(&p.txs[i], *f.Account) {
				continue
			}
			for _, e := range p.orderEvents(i) {
				if f.takesAccount(e.Account) {
					tell(e.Account, orderEventsField, e)
				}
			}
		}
	})
	if err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(all)
	return &EventRun{run, encoded}, err
}

func (f Filter) takesAccount(account uint64) bool {
	return f.Market == nil && (f.Account == nil || *f.Account == account)
}
