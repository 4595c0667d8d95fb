package ledger

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/genesis"
)

// Build returns a valid next block. Each lane first fills the share that it is
// sure of, and then what the others have left. The game goes first both times,
// so that a send cannot spend what a backing is about to lock. The references are
// those that the caller is ready to name, in order, as [State.Decode] returns them.
func (p *Pool) Build(references ...*Tx) [][]byte {
	l, block := p.s.Limits(), p.s.newPlan()
	block.rationed = p.s.rationed()
	queues := [Lanes][]*Tx{GameLane: p.plays(), DataLane: references, OrdinaryLane: p.ordinary()}
	for lane, share := range [Lanes]genesis.Lane{GameLane: l.GameLane, DataLane: l.DataLane, OrdinaryLane: l.OrdinaryLane} {
		queues[lane] = p.fill(block, queues[lane], share)
	}
	for _, queue := range queues {
		p.fill(block, queue, block.room())
	}
	return block.raws()
}

// fill offers transactions to the block until the next does not fit in room,
// and returns the rest.
func (p *Pool) fill(block *plan, queue []*Tx, room genesis.Lane) []*Tx {
	for i, tx := range queue {
		cost := block.cost(tx)
		if !fits(cost, room) {
			return queue[i:]
		}
		if (p.Skip == nil || !p.Skip(tx)) && block.add(tx) == nil {
			room.Slots -= cost.Slots
			room.Bytes -= cost.Bytes
		}
	}
	return nil
}

func (p *Pool) plays() []*Tx {
	l := p.s.Limits()
	var txs []*Tx
	for _, signed := range p.game.Build(p.s.game, p.s.Env(), l.BlockTxs, l.BlockBytes) {
		txs = append(txs, &Tx{Raw: signed.Raw, Signer: Address(signed.Signer), Body: &Play{signed.Tx}})
	}
	return txs
}

// ordinary gives payouts half of the lane ahead of those who pay a fee, so that
// neither can starve the other.
func (p *Pool) ordinary() []*Tx {
	payouts := p.payouts.run()
	early := min(len(payouts), (p.s.Limits().OrdinaryLane.Slots+1)/2)
	return slices.Concat(p.orders(), payouts[:early], p.paying.inTurn(), payouts[early:])
}
