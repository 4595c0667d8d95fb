package history

import (
	"errors"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
)

// ErrTooLong means that an order has changed too often since it was placed for one read to go through.
var ErrTooLong = errors.New("the order has too many events to sum up")

// orderBytes of pages are searched for one order.
const orderBytes = 1 << 30

// OrderName names an order. Its owner may use the name again once that is gone.
type OrderName struct {
	Account uint64
	Market  uint16
	ID      uint32
}

// term is a hash whose owner is no key's number.
func (n OrderName) term() segmentlog.Term {
	return hashedTerm(1<<63|uint64(n.Market)<<32|n.Account, uint64(n.ID))
}

// orderTerms passes add a term for each order that the page places or changes.
func (p *page) orderTerms(add func(segmentlog.Term)) {
	for i := range p.events {
		e := &p.events[i]
		if e.changesBook() {
			add(OrderName{e.Account, e.Market, e.OrderID}.term())
		}
		if e.Kind == exchange.Filled {
			add(OrderName{e.Other, e.Market, e.OtherOrderID}.term())
		}
	}
	for i := range p.txs {
		// Only an order that has failed has no event.
		tx := &p.txs[i]
		if slices.ContainsFunc(tx.outcomes, func(outcome byte) bool { return exchange.Outcome(outcome) != exchange.OK }) {
			for _, op := range tx.ops {
				if op.Kind == frame.PlaceOrder {
					add(OrderName{tx.account, op.Market, op.OrderID}.term())
				}
			}
		}
	}
}

// ops yields the operations that have outcomes. Each lasts until the next.
func (e *entry) ops(yield func(int, *frame.Op) bool) {
	body, err := frame.ParseBody(e.body)
	if err != nil || !e.signed() {
		return
	}
	var op frame.Op
	for i, in := 0, body.OpReader(); i < len(e.outcomes) && in.Next(&op) && yield(i, &op); {
		i++
	}
}

// orderStep is what one operation did under an order's name.
type orderStep struct {
	transaction uint64
	op          *frame.Op // nil unless it is the owner's, and places or replaces
	outcome     exchange.Outcome
	events      []*api.OrderEvent
}

func (s *orderStep) places() bool { return s.op != nil && s.op.Kind == frame.PlaceOrder }

// arrives reports whether the step alone shows how much of the order has traded, and how much is open.
func (s *orderStep) arrives() bool {
	return slices.ContainsFunc(s.events, func(e *api.OrderEvent) bool { return e.Incoming || e.Kind == "rested" })
}

func (p *page) orderSteps(i int, name OrderName) (steps []orderStep) {
	tx, number := &p.txs[i], p.first+uint64(i)
	if !p.involves(tx, name.Account) {
		return nil
	}
	steps = make([]orderStep, max(1, len(tx.outcomes)))
	for _, e := range p.orderEvents(i) {
		if name == (OrderName{e.Account, uint16(e.Market), e.OrderId}) {
			steps[e.Operation].transaction, steps[e.Operation].events = number, append(steps[e.Operation].events, e)
		}
	}
	for j, op := range tx.ops {
		if (op.Kind == frame.PlaceOrder || op.Kind == frame.Replace) && name == (OrderName{tx.account, op.Market, op.OrderID}) {
			steps[j].transaction, steps[j].op, steps[j].outcome = number, new(*op), exchange.Outcome(tx.outcomes[j])
		}
		if steps[j].places() { // it may remove an ended order of its own name
			steps[j].events = slices.DeleteFunc(steps[j].events, func(e *api.OrderEvent) bool { return e.Kind == "cancelled" })
		}
	}
	return slices.DeleteFunc(steps, func(s orderStep) bool { return len(s.events) == 0 && !s.places() })
}

// orderSearch goes back through an order's steps.
type orderSearch struct {
	limit     int
	mayBeOpen bool

	steps   []orderStep // newest first
	events  int
	arrived bool
	refusal *orderStep // of a later order of that name
}

// take returns false once it needs no earlier step.
func (s *orderSearch) take(step orderStep) bool {
	if len(step.events) == 0 {
		if len(s.steps) == 0 && s.refusal == nil {
			s.refusal = &step
		}
		return s.mayBeOpen || len(s.steps) > 0
	}
	if s.arrived && s.events >= s.limit && step.transaction != s.steps[len(s.steps)-1].transaction {
		return false
	}
	s.steps, s.events, s.arrived = append(s.steps, step), s.events+len(step.events), s.arrived || step.arrives()
	return !step.places()
}

// Order tells of the latest order of a name before a transaction, with about limit of its latest events.
// It cannot know that an order has ended. The caller may know that none of that name is open.
func (v View) Order(name OrderName, before uint64, limit int, mayBeOpen bool) (*api.GetOrderResponse, error) {
	s := orderSearch{limit: limit, mayBeOpen: mayBeOpen}
	if err := v.searchOrder(&s, name, before); err != nil {
		return nil, err
	}
	out := &api.GetOrderResponse{Order: &api.Order{Id: name.ID, Market: uint32(name.Market)}}
	for _, step := range slices.Backward(s.steps) {
		step.applyTo(out)
	}
	if s.refusal != nil && out.Status != "open" {
		out = &api.GetOrderResponse{Order: &api.Order{Id: name.ID, Market: uint32(name.Market)}}
		s.refusal.applyTo(out)
		out.Status, out.Reason = "refused", s.refusal.outcome.String()
		return out, nil
	} else if !s.arrived {
		return nil, ErrNotFound
	}
	cut := max(0, len(out.Events)-limit)
	for cut > 0 && out.Events[cut-1].Transaction == out.Events[cut].Transaction {
		cut--
	}
	out.Events, out.More = out.Events[cut:], cut > 0 || !s.steps[len(s.steps)-1].places()
	return out, nil
}

func (v View) searchOrder(s *orderSearch, name OrderName, before uint64) error {
	budget := orderBytes
	for p, err := range pages(v.FindBefore(name.term(), name.term(), before)) {
		if err != nil {
			return err
		} else if budget <= 0 {
			return ErrTooLong
		}
		budget -= p.bytes
		for i := int(min(uint64(len(p.txs)), before-p.first)) - 1; i >= 0; i-- {
			for _, step := range slices.Backward(p.orderSteps(i, name)) {
				if !s.take(step) {
					return nil
				}
			}
		}
	}
	if v.LacksTransactions() {
		return ErrDropped
	}
	return nil
}

func (s *orderStep) applyTo(out *api.GetOrderResponse) {
	o := out.Order
	onlyCancels := len(s.events) == 1 && s.events[0].Kind == "cancelled"
	if s.op != nil && !onlyCancels {
		o.Side, o.Price, out.Size, out.Transaction = orderevents.Side(s.op.Side), s.op.Price, s.op.Lots, s.transaction
	}
	if s.arrives() {
		o.Lots, o.Filled = 0, out.Size // but for what rests or is dropped
	}
	for _, e := range s.events {
		out.Status, out.Reason = "filled", ""
		switch {
		case e.Kind == "rested":
			o.Lots, o.Filled = e.Lots, e.Filled
		case e.Kind == "dropped":
			o.Filled, out.Status, out.Reason = o.Filled-e.Lots, "dropped", s.outcome.String()
		case e.Kind == "cancelled":
			o.Lots, out.Status, out.Reason = 0, "cancelled", e.Reason
		case e.Kind == "reduced":
			o.Lots -= e.Lots
		case !e.Incoming:
			o.Lots, o.Filled = o.Lots-e.Lots, o.Filled+e.Lots
		}
	}
	out.Events = append(out.Events, s.events...)
	if o.Lots > 0 {
		out.Status = "open"
	}
}
