package hostile

import "github.com/tidewell/quayside/internal/core/frame"

// almsAsset is what the paying keys pay. It is the one that fewest accounts open with.
const almsAsset = 12

// hirePayers gives a paying key to a third of the accounts, as far as there is room.
func (p preparer) hirePayers() {
	room, _ := p.rooms()
	for i := range min(p.Population.Size()/3+1, int(room.NewKeys)/2) {
		p.holders, p.sequences = append(p.holders, uint64(i*scatter%p.Population.Size())), append(p.sequences, 0)
	}
	p.fillWallets(p.holders, almsAsset)
	p.block(len(p.holders), func(i int) tx {
		op := frame.Op{Kind: frame.AddPayingKey, Asset: almsAsset, Amount: ample, PublicKey: p.Population.PublicKey(p.holders[i])}
		return tx{key: p.holders[i], ops: []frame.Op{op}}
	})
	p.age()
}

func (o *Operator) almsTx() tx {
	key := uint64(o.Population.Size() + o.rng.IntN(len(o.holders)))
	return o.repeat(key, 1, func() frame.Op { return payment(almsAsset, o.holders[o.rng.IntN(len(o.holders))], 1) })
}
