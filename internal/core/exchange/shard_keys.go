//go:build !guest

package exchange

import (
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
)

// signIn is what a shard of keys needs of a transaction.
type signIn struct {
	sequence     uint64
	key          uint32
	firstOp, ops uint16 // none, if it has expired
}

// signer is what the shard found.
type signer struct {
	account            uint32
	status             Status
	revoked, tradeOnly bool
}

// acts reports whether the transaction's orders get as far as their markets.
func (s signer) acts() bool { return s.status == Executed && !s.revoked }

// keyShard uses up the sequence numbers of some keys.
type keyShard struct {
	x    exchange
	host Host
	load int // its recent transactions
	// cancelled holds 1 + some accounts that have cancelled an order in this attempt.
	cancelled [1024]uint32
	askers    []asker
	_         cacheLine
}

func (f *plan) signInsOf(shard int) []signIn {
	return f.signIns[f.spans[shard].first:f.spans[shard].end]
}

// SignIn does one shard's part of an attempt. The shards may run at once, and all must end before any later step starts.
func (p *Pipeline) SignIn(shard int) {
	k, plans := p.keys[shard], p.plans[p.first:p.end]
	k.x.params = p.x.params
	for _, f := range plans {
		hint.WillRead(f.signInsOf(shard))
	}
	k.fetch(plans[0], shard)
	for i, f := range plans {
		if i+1 < len(plans) {
			k.fetch(plans[i+1], shard)
		}
		k.run(f, shard)
	}
	k.host.writer.Fold()
	if p.wary > 0 {
		k.guessMarks(p, shard)
	}
}

func (k *keyShard) fetch(f *plan, shard int) {
	signIns := f.signInsOf(shard)
	hint.WillWrite(f.signers[f.spans[shard].first:f.spans[shard].end])
	for i := range signIns {
		k.host.fetch(keyRegion | uint64(signIns[i].key))
	}
	k.host.scout.flush()
	k.host.writer.Expect(2 * len(signIns))
}

func (k *keyShard) run(f *plan, shard int) {
	x, span := &k.x, f.spans[shard]
	k.host.writer.Enter(f.wave)
	k.load += int(span.end - span.first)
	var tx frame.Entry
	for seat := span.first; seat < span.end; seat++ {
		tx.Key, tx.Sequence = uint64(f.signIns[seat].key), f.signIns[seat].sequence
		found := &f.signers[seat]
		found.status = x.signIn(&tx, f.placed.Kind == frame.Forced)
		found.account, found.revoked, found.tradeOnly = x.account, x.revoked, x.tradeOnly
	}
}

// asker is an operation whose mark is to be guessed.
type asker struct {
	account, op uint32
	need        need // nothing, for a cancel
}

// guessMarks marks the orders and payments that the balances before the attempt would refuse. It spares an
// account that has just cancelled an order, since a dealer places the next with the same money.
func (k *keyShard) guessMarks(p *Pipeline, shard int) {
	clear(k.cancelled[:])
	for i, f := range p.plans[p.first:p.end] {
		if next := p.first + i + 1; next < p.end {
			fetchOps(p.plans[next], shard)
		}
		if f.guessed {
			continue
		}
		k.listAskers(p, f, shard)
		for n := range k.askers {
			a := &k.askers[n]
			cancelled := &k.cancelled[a.account%uint32(len(k.cancelled))]
			if k.x.account = a.account; a.need.amount == 0 {
				*cancelled = a.account + 1
			} else if *cancelled != a.account+1 {
				k.guess(&f.marks[a.op], &a.need)
			}
		}
	}
}

// guess writes only a refusal, since other shards have marks in the same cache line.
func (k *keyShard) guess(mark *Outcome, n *need) {
	if answer := k.x.admit(n); answer != OK {
		*mark = answer
	}
}

func fetchOps(f *plan, shard int) {
	for _, in := range f.signInsOf(shard) {
		hint.WillRead(f.scratch.ops[in.firstOp:][:in.ops])
	}
}

// listAskers finds the shard's orders, cancels and payments in a frame, and fetches the balances that they need.
func (k *keyShard) listAskers(p *Pipeline, f *plan, shard int) {
	k.askers = k.askers[:0]
	for seat := f.spans[shard].first; seat < f.spans[shard].end; seat++ {
		in := &f.signIns[seat]
		for n := uint32(in.firstOp); n < uint32(in.firstOp)+uint32(in.ops); n++ {
			op := &f.scratch.ops[n]
			if op.kind == 0 || op.kind == frame.RevokeKey {
				continue
			}
			a := extend(&k.askers)
			*a = asker{}
			a.account, a.op = f.signers[seat].account, n
			switch op.kind {
			case frame.Transfer:
				a.need.asset, a.need.amount = op.where%MaxAssets, op.size
			case frame.PlaceOrder:
				a.need.rests = op.timeInForce != frame.ImmediateOrCancel
				a.need.asset, a.need.amount = p.terms[op.where].stake(op.side, uint32(op.target), op.size)
			default:
			}
			if a.need.amount != 0 {
				k.host.scoutBalance(uint64(a.account), a.need.asset)
			}
		}
	}
	k.host.finishScouting()
}
