//go:build !guest

package exchange

import (
	"math"
	"slices"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// scoutMoves are fetched for at a time.
const scoutMoves = 48

// accountShard makes the moves of some accounts, in order.
type accountShard struct {
	x      exchange
	host   Host
	number int

	frame, next int  // the move that it has come to
	scouted     int  // how many from there on have been fetched for
	made        int  // moves
	waits       bool // that move needs a new cell for a wallet, and those are numbered over all accounts
	wrong       int  // the first frame with a wrong mark
	failed      int  // an operation of this frame that was marked OK and is not, or -1
	refused     bool // some operation was
	_           cacheLine
}

func (a *accountShard) begin(first int) {
	a.frame, a.next, a.scouted, a.made = first, 0, 0, 0
	a.waits, a.wrong, a.failed, a.refused = false, math.MaxInt, -1, false
}

// Apply takes one shard on to the end of some frames, which have all been settled. The shards may run at once.
func (p *Pipeline) Apply(shard, end int) {
	a := p.accounts[shard]
	a.x.params = p.x.params
	if a.waits {
		return
	}
	for _, f := range p.plans[a.frame:end] {
		moves, afters := f.moves[shard], f.applied[shard].afters
		hint.WillRead(moves[:min(len(moves), frame.MaxSignatures)])
		hint.WillWrite(afters[:min(len(afters), frame.MaxSignatures)])
	}
	a.run(p, end)
}

func (a *accountShard) run(p *Pipeline, end int) {
	for ; a.frame < end; a.frame, a.next, a.failed = a.frame+1, 0, -1 {
		f := p.plans[a.frame]
		moves, afters := f.moves[a.number], &f.applied[a.number].afters
		a.host.writer.Enter(f.wave)
		if a.next == 0 {
			*afters = slices.Grow(emptied(*afters), len(moves))[:len(moves)]
		}
		for ; a.next < len(moves); a.next++ {
			if a.scouted == 0 {
				a.scout(p.plans[a.frame:end])
			}
			if (*afters)[a.next] = a.make(f, &moves[a.next]); a.waits {
				return
			}
			a.scouted--
			a.made++
		}
	}
	if end == p.end {
		a.host.writer.Fold()
	}
}

func (a *accountShard) scout(plans []*plan) {
	first := a.next
	for _, f := range plans {
		moves := f.moves[a.number][first:]
		moves, first = moves[:min(len(moves), scoutMoves-a.scouted)], 0
		for i := range moves {
			a.host.scoutBalance(uint64(moves[i].account), moves[i].asset)
		}
		if a.scouted += len(moves); a.scouted == scoutMoves {
			break
		}
	}
	a.host.writer.Expect(a.scouted)
	a.host.finishScouting()
}

// make does a move's deeds, unless it has to wait. It returns the total of the balance that it adjusts.
func (a *accountShard) make(f *plan, m *move) (after uint64) {
	x := &a.x
	if m.deeds&asks != 0 && int(m.op) != a.failed {
		a.test(f, m)
	}
	if int(m.op) == a.failed {
		return 0 // so that the marks after it are likely to be corrected in this same attempt
	}
	if m.deeds&adjusts != 0 {
		p := x.findPurse(m.account, m.asset)
		if p.index == 0 {
			if owner := get[accountCell](x.host, accountRegion|uint64(m.account)); !a.waits && !slices.Contains(owner.assets[:], 0) {
				a.waits = true
				return 0
			}
			p, a.waits = x.newPurse(m.account, m.asset), false
		}
		after = x.adjustIn(p, m.available, m.held)
	}
	if m.deeds&counts != 0 {
		x.countOrder(m.account, m.market)
	} else if m.deeds&discounts != 0 {
		x.discountOrder(m.account, m.market, m.deeds&isLast != 0)
	}
	return after
}

func (a *accountShard) test(f *plan, m *move) {
	n := need{asset: m.asset, amount: m.amount, rests: m.rests, full: m.full}
	if m.deeds&adjusts == 0 {
		n.fee = m.held
	}
	a.x.account = m.account
	answer := a.x.admit(&n)
	a.refused = a.refused || answer != OK
	if answer != m.answer {
		f.marks[m.op], a.wrong, a.failed = answer, min(a.wrong, a.frame), int(m.op)
	}
}

// growWallets takes the shards that wait to the end of the attempt, always the one with the earliest move first.
// It returns how many moves that was.
func (p *Pipeline) growWallets() (made int) {
	for wallets := p.x.counters.wallets; ; {
		var first *accountShard
		for _, a := range p.accounts[:p.width] {
			if a.waits && (first == nil || a.turn(p) < first.turn(p)) {
				first = a
			}
		}
		if first == nil {
			return made
		}
		f, before := p.plans[first.frame], first.made
		first.x.counters.wallets = wallets
		first.run(p, p.end)
		wallets = first.x.counters.wallets
		f.wallets, made = wallets, made+first.made-before
	}
}

func (a *accountShard) turn(p *Pipeline) uint64 {
	return uint64(a.frame)<<32 | uint64(p.plans[a.frame].moves[a.number][a.next].number)
}
