package ledger

import (
	"fmt"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/genesis"
)

// The open game can have thousands of moves due, and a block has 300 slots. So
// its moves travel in bundles, as trades travel in chunks. A bundle is its kind
// and then signed moves, each after its length. The proposer makes it, and nobody
// signs it. A block has one valid packing: each run of moves fills as few as it can.
const lengthSize = 4

// Unbundle returns a valid block's transactions, with its moves in the place of each bundle.
func Unbundle(raws [][]byte) [][]byte {
	flat, _ := unbundle(raws, len(raws)+MaxBundledMoves)
	return flat
}

// MaxBundledMoves bounds the moves of one block, under any terms.
const MaxBundledMoves = 1 << 16

func unbundle(raws [][]byte, limit int) ([][]byte, error) {
	flat := make([][]byte, 0, len(raws))
	for i, raw := range raws {
		if len(raw) == 0 || Kind(raw[0]) != KindBundle {
			flat = append(flat, raw)
			continue
		}
		r := &reader{rest: raw[1:]}
		for len(r.rest) > 0 && !r.short {
			if len(flat) >= limit {
				return nil, fmt.Errorf("%w: the bundles hold more moves than a block takes", ErrTooLarge)
			}
			flat = append(flat, r.bytes())
		}
		if err := r.done(); err != nil {
			return nil, fmt.Errorf("transaction %d (bundle): %w", i, err)
		}
	}
	return flat, nil
}

// packing is how a block's transactions lie in its slots.
type packing struct {
	slots []slot
	lanes [Lanes]genesis.Lane
	bytes int
	named int // the part of bytes that references name, and that is not in the block
}

type slot struct {
	txs, bytes int // not counting named bytes
	bundle     bool
}

func (s *State) isBundled(tx *Tx) bool {
	if play, ok := tx.Body.(*Play); ok && !s.game.Params().Ranked() {
		_, isMove := play.Tx.(*game.Move)
		return isMove
	}
	return false
}

// cost returns what tx would take of the block if it came next.
func (p *plan) cost(tx *Tx) genesis.Lane {
	if !p.s.isBundled(tx) {
		return genesis.Lane{Slots: 1, Bytes: tx.Size()}
	}
	size := lengthSize + len(tx.Raw)
	if n := len(p.slots); n > 0 && p.slots[n-1].bundle && p.slots[n-1].bytes+size <= p.s.Limits().TxBytes {
		return genesis.Lane{Bytes: size}
	}
	return genesis.Lane{Slots: 1, Bytes: 1 + size}
}

// room returns what is left of the block.
func (p *plan) room() genesis.Lane {
	l := p.s.Limits()
	return genesis.Lane{Slots: l.BlockTxs - len(p.slots), Bytes: l.BlockBytes - p.bytes}
}

func fits(cost, room genesis.Lane) bool { return cost.Slots <= room.Slots && cost.Bytes <= room.Bytes }

// pack appends a transaction that has passed its checks.
func (p *plan) pack(tx *Tx) {
	cost := p.cost(tx)
	if cost.Slots > 0 {
		p.slots = append(p.slots, slot{bundle: p.s.isBundled(tx)})
	}
	last, lane := &p.slots[len(p.slots)-1], &p.lanes[tx.Body.Kind().Lane()]
	last.txs, last.bytes = last.txs+1, last.bytes+cost.Bytes-tx.named()
	lane.Slots, lane.Bytes = lane.Slots+cost.Slots, lane.Bytes+cost.Bytes
	p.txs, p.bytes, p.named = append(p.txs, tx), p.bytes+cost.Bytes, p.named+tx.named()
}

// raws returns the block.
func (p *plan) raws() [][]byte {
	raws, txs := make([][]byte, len(p.slots)), p.txs
	for i, slot := range p.slots {
		raws[i] = txs[0].Raw
		if slot.bundle {
			raws[i] = append(make([]byte, 0, slot.bytes), byte(KindBundle))
			for _, tx := range txs[:slot.txs] {
				raws[i] = appendBytes(raws[i], tx.Raw)
			}
		}
		txs = txs[slot.txs:]
	}
	return raws
}

// checkPacking compares a block with the plan of its unbundled transactions.
// Any other grouping of them gives some slot another size.
func (p *plan) checkPacking(raws [][]byte) error {
	for i, raw := range raws {
		if i >= len(p.slots) || len(raw) != p.slots[i].bytes {
			return fmt.Errorf("%w: block %d, slot %d: the open game's moves, and nothing else, go in as few bundles as they can",
				ErrMalformed, p.height, i)
		}
	}
	return nil
}
