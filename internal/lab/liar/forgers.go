package liar

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/state"
)

// searched is how many frames from a batch's end, or accounts from the first,
// a forger looks through for a victim.
const searched = 256

// A plot is a lie about money, worked out natively. The machine tells the same
// lie by making all of its writes in one step.
type plot struct {
	frame  int
	state  *state.Store // the true one, before the frame
	story  string
	before func(*exchange.Host) // mischief before the frame runs
	after  func(*exchange.Host) // or after it
	forced bool                 // the frame's bad signature passes
}

// A forger finds a plot in a batch, or returns nil if the batch gives it no chance.
type forger func(*batch, thief) *plot

type thief struct {
	address [32]byte
	money   func(asset uint16, units uint64) string // as people write it
}

var forgers = map[Lie]forger{
	InventedWithdrawal: inventWithdrawal,
	MovedCent:          moveCent,
	WrongFill:          misplaceFill,
	ForgedSignature:    passForgery,
}

// stateBefore returns the true state before a frame.
func (b *batch) stateBefore(index int) *state.Store {
	host := exchange.NewHost(b.before.Clone())
	b.run(host, 0, index)
	return host.State
}

func inventWithdrawal(b *batch, t thief) *plot {
	p := &plot{frame: len(b.frames) - 1}
	p.state = b.stateBefore(p.frame)
	// The rules refund a deposit to an account that does not exist, so one that
	// was never made becomes a withdrawal that nobody paid for.
	item := frame.DepositItem{Account: frame.NewAccount - 1, Refund: t.address, Amount: max(exchange.NewView(p.state).Totals()[0]/2, 1)}
	p.story = fmt.Sprintf("a withdrawal of %s, half of what the exchange holds, appears in the liar's name", t.money(0, item.Amount))
	p.after = func(h *exchange.Host) { h.Apply(frame.Placed{Kind: frame.Deposit, Bytes: item.Append(nil)}, true) }
	return p
}

// victim returns a key whose account has some of the first asset to steal.
func victim(view exchange.View) (exchange.Key, bool) {
	for index := range min(view.UsableKeys(), searched) {
		key, _ := view.Key(index)
		if key.Account != exchange.FeeAccount && !key.Revoked && key.HasFullRights() && !key.Owner && view.Balance(key.Account, 0).Available > 0 {
			return key, true
		}
	}
	return exchange.Key{}, false
}

var stolenCent = frame.Op{Kind: frame.Transfer, Account: exchange.FeeAccount, Amount: 1}

// impersonate runs an operation that a key never signed, and leaves the key's
// sequence number as it was.
func impersonate(h *exchange.Host, index uint64, op frame.Op) {
	var at state.Index
	probe := h.State.Clone()
	probe.Watch(func(i state.Index) { at = i })
	exchange.SignerKey(exchange.NewHost(probe), true, index, new([32]byte)) // reads the key's cell last
	cell := *h.State.Get(at)
	key, _ := exchange.NewView(h.State).Key(index)
	tx, err := frame.ParseTx(append(frame.AppendBody(nil, index, key.NextSequence, []frame.Op{op}), make([]byte, 64)...))
	if err == nil {
		h.ExecuteTx(&tx, 0)
	}
	h.State.Set(at, &cell)
}

func moveCent(b *batch, t thief) *plot {
	p := &plot{frame: len(b.frames) - 1}
	p.state = b.stateBefore(p.frame)
	end := exchange.NewHost(p.state.Clone())
	b.run(end, p.frame, len(b.frames))
	key, ok := victim(exchange.NewView(end.State))
	if !ok {
		return nil
	}
	p.story = fmt.Sprintf("%s moves from account %d to the operator's, with no transaction", t.money(0, 1), key.Account)
	p.after = func(h *exchange.Host) { impersonate(h, key.Index, stolenCent) }
	return p
}

func misplaceFill(b *batch, _ thief) *plot {
	first := max(len(b.frames)-searched, 0)
	host := exchange.NewHost(b.stateBefore(first))
	for i := first; i < len(b.frames); i++ {
		before := host.State.Clone()
		for _, fill := range b.fills(host, i) {
			keys := exchange.NewView(before).Keys(fill.Account, 1)
			if len(keys) == 0 {
				continue
			}
			hide := func(h *exchange.Host) {
				impersonate(h, keys[0].Index, frame.Op{Kind: frame.Cancel, Market: fill.Market, OrderID: fill.OrderID})
			}
			trial := exchange.NewHost(before.Clone())
			hide(trial)
			instead := b.fills(trial, i)
			sameTaker := func(e exchange.Event) bool { return e.Other == fill.Other && e.OtherOrderID == fill.OtherOrderID }
			sameMaker := func(e exchange.Event) bool { return e.Account == fill.Account && e.OrderID == fill.OrderID }
			if at := slices.IndexFunc(instead, sameTaker); at >= 0 && !slices.ContainsFunc(instead, sameMaker) {
				return &plot{frame: i, state: before, before: hide, story: fmt.Sprintf(
					"a fill that was due to order %d of account %d goes to order %d of account %d",
					fill.OrderID, fill.Account, instead[at].OrderID, instead[at].Account)}
			}
		}
	}
	return nil
}

// fills runs a frame, and returns the first fill of each order that took some.
func (b *batch) fills(host *exchange.Host, index int) []exchange.Event {
	host.Recorder = &exchange.Recorder{}
	b.run(host, index, index+1)
	fills := slices.DeleteFunc(host.Recorder.Events, func(e exchange.Event) bool { return e.Kind != exchange.Filled })
	host.Recorder = nil
	return slices.CompactFunc(fills, func(a, b exchange.Event) bool { return a.Other == b.Other && a.OtherOrderID == b.OtherOrderID })
}

func passForgery(b *batch, _ thief) *plot {
	for i, verdict := range slices.Backward(b.verdicts) {
		if verdict != exchange.NotAuthentic {
			continue
		}
		before := b.stateBefore(i)
		trial := exchange.NewHost(before.Clone())
		trial.Recorder = &exchange.Recorder{}
		trial.Apply(b.frames[i], true)
		if len(trial.Recorder.Outcomes) > 0 {
			return &plot{frame: i, state: before, forced: true, story: fmt.Sprintf(
				"a transaction from account %d is applied although its signature is forged", trial.Recorder.Txs[0].Account)}
		}
	}
	return nil
}

// step returns the step of the true run at which the machine tells the lie.
func (p *plot) step(calls []machine.HostCall) (uint32, bool) {
	is := func(call abi.Call) func(machine.HostCall) bool {
		return func(c machine.HostCall) bool { return c.Call == call }
	}
	switch {
	case p.forced:
		at := slices.IndexFunc(calls, is(abi.CheckSignature))
		return calls[max(at, 0)].Step, at >= 0
	case p.before != nil:
		return calls[0].Step, true
	}
	for _, call := range slices.Backward(calls) {
		if call.Call == abi.StoreCell {
			return call.Step, true
		}
	}
	return calls[len(calls)-1].Step, true
}
