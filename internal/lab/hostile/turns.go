package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// The most work for a span goes evenly to as many markets as the width. They are others in each frame, so no core's cache has them.

// Gain returns how many times its declared work each of the operator's frames uses.
func (c Config) Gain() float64 {
	width := float64(c.Setup.Width)
	switch {
	case c.Turns == 0:
		return 1
	case c.Attack.isInLanes():
		return 4 * width / (3*width + 1)
	}
	return width
}

// anyMarket returns that of the next transaction.
func (o *Operator) anyMarket() int {
	markets := len(o.books.markets)
	if o.Turns == 0 {
		return o.rng.IntN(markets)
	}
	if len(o.drafts) == 0 || o.ended {
		o.firstMarket = o.rng.IntN(markets)
		return o.firstMarket
	}
	return (o.firstMarket + len(o.drafts[len(o.drafts)-1].bodies)%int(o.Setup.Width)) % markets
}

// joinTurn is for the transaction that was last added. If that cannot be in a turn, its frame has none.
func (o *Operator) joinTurn(extra uint32) {
	d := &o.drafts[len(o.drafts)-1]
	tx, err := frame.ParseBody(d.bodies[len(d.bodies)-1])
	if err == nil && tx.Desk != frame.NoDesk && (tx.Desk.IsMarket() || int(tx.Desk.Number()) < o.Setup.Assets) {
		tx.Extra = extra
		d.turn = append(d.turn, tx.Entry)
	}
	size := frame.MaxExtraSize
	if len(d.bodies) == 1 {
		size += frame.MaxTurnSize
	}
	d.size, o.left.bytes = d.size+size, o.left.bytes-size
	o.ended = float64(d.work) >= float64(o.Turns)*o.Gain() && len(d.bodies)%int(o.Setup.Width) == 0
}

// endTurn has the last frame declare only its span, if that is less.
func (o *Operator) endTurn() {
	if len(o.drafts) == 0 {
		return
	}
	d := &o.drafts[len(o.drafts)-1]
	if len(d.turn) == len(d.bodies) && d.extras == nil {
		if span, _ := exchange.SpanOf(exchange.SpreadOf(o.Setup), d.turn, frame.Turn{Txs: len(d.turn)}); span < d.work {
			o.left.Work, d.work = o.left.Work+uint64(d.work-span), span
			for i := range d.turn {
				d.extras = append(d.extras, d.turn[i].Extra)
			}
		}
	}
	d.turn = nil
}

// declare gives a draft's frame its turn, if it has one.
func (d *draft) declare(data []byte) []byte {
	if d.extras == nil {
		return data
	}
	return frame.AppendTurn(nil, data, d.work, frame.Turn{Txs: len(d.extras)}, d.extras)
}
