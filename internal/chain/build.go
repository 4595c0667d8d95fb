package chain

import (
	"slices"

	"github.com/tidewell/quayside/internal/genesis"
)

// Build returns a valid next block. Each lane first fills the share that it is
// sure of, and then what the others have left. The game goes first both times,
// so that a send cannot spend what a backing is about to lock.
func (p *Pool) Build() [][]byte {
	l, block := p.s.genesis.Limits, p.s.newPlan()
	queues := [Lanes][]*Tx{GameLane: p.plays(), DataLane: p.chunks.waiting, OrdinaryLane: p.ordinary()}
	for lane, share := range [Lanes]genesis.Lane{GameLane: l.GameLane, DataLane: l.DataLane, OrdinaryLane: l.OrdinaryLane} {
		queues[lane] = p.fill(block, queues[lane], share)
	}
	for _, queue := range queues {
		p.fill(block, queue, genesis.Lane{Slots: l.BlockTxs - len(block.txs), Bytes: l.BlockBytes - block.bytes})
	}
	raws := make([][]byte, len(block.txs))
	for i, tx := range block.txs {
		raws[i] = tx.Raw
	}
	return raws
}

// fill offers transactions to the block until the next does not fit in room,
// and returns the rest.
func (p *Pool) fill(block *plan, queue []*Tx, room genesis.Lane) []*Tx {
	for i, tx := range queue {
		if room.Slots == 0 || len(tx.Raw) > room.Bytes {
			return queue[i:]
		}
		if (p.Skip == nil || !p.Skip(tx)) && block.add(tx) == nil {
			room.Slots--
			room.Bytes -= len(tx.Raw)
		}
	}
	return nil
}

func (p *Pool) plays() []*Tx {
	l := p.s.genesis.Limits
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
	early := min(len(payouts), (p.s.genesis.Limits.OrdinaryLane.Slots+1)/2)
	return slices.Concat(p.orders(), payouts[:early], p.paying.inTurn(), payouts[early:])
}
