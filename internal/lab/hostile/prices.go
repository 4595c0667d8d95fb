package hostile

import (
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
)

// tx is a transaction that works.
type tx struct {
	key uint64
	ops []frame.Op
	counted
}

// counted is the steps that a transaction takes beyond its operations' own. Only edition 4 charges for the last two.
type counted struct{ fills, far, removals, deep, granted int }

// price returns the work that a frame must have for a transaction, how much of that is counted, and its rebate.
func (o *Operator) price(t tx, body []byte) (work, extra, rebate uint32) {
	for i := range t.ops {
		work += exchange.WorkOf(&t.ops[i])
	}
	extra = uint32((t.fills+t.far)*exchange.FillWork + t.removals*exchange.CancelWork)
	if o.Setup.Edition < 4 {
		return work + extra, extra, 0
	}
	if parsed, _ := frame.ParseBody(body); o.prices.IsPlain(&parsed.Entry) {
		rebate = o.prices.Rebate(&parsed.Entry)
		extra = uint32(t.fills*exchange.FillPrice + t.far*exchange.FarPrice + t.removals*exchange.RemovalPrice +
			t.deep*exchange.DeepPrice + t.granted*exchange.GrantedPrice)
	}
	return work + extra, extra, rebate
}

// deduct is for the transaction that was last added.
func (o *Operator) deduct(rebate uint32, c counted) {
	d := &o.drafts[len(o.drafts)-1]
	units := (d.rebate+rebate)/exchange.Parts - d.rebate/exchange.Parts
	d.work, d.rebate, o.left.Work = d.work-units, d.rebate+rebate, o.left.Work+uint64(units)
	d.counted = counted{d.counted.fills + c.fills, d.counted.far + c.far, d.counted.removals + c.removals, d.counted.deep + c.deep, d.counted.granted + c.granted}
}

// frameWork returns the most that one frame can do.
func (o *Operator) frameWork() uint32 {
	if o.Setup.Edition >= 4 {
		return frame.SafeFrameWork
	}
	return frame.MaxFrameWork
}
