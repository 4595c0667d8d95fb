package disputelog

import (
	"cmp"
	"slices"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// Stakes back only the last batch of a period, so only that one has an outline and a story. The others share its fate.

// Period returns the batches that are decided with this one.
func (o *Outline) Period() game.Period {
	return game.Period{First: o.Number - o.Earlier, Last: o.Number}
}

// Records returns the records of the period's batches, among others.
func (o *Outline) Records() ledger.Records { return o.records }

// Find returns the outline of a batch's period, or nil if that is not among them.
func Find(outlines []Outline, batch uint64) *Outline {
	at, _ := slices.BinarySearchFunc(outlines, batch, func(o Outline, n uint64) int { return cmp.Compare(o.Number, n) })
	if at == len(outlines) || batch < outlines[at].Period().First {
		return nil
	}
	return &outlines[at]
}

// seal records a batch. If its period has others, it takes the last one's place.
func (c *Chronicle) seal(sealed ledger.Batch, g *game.State) {
	b := &batch{Batch: sealed, First: sealed.Posted, Earlier: sealed.Number - g.PeriodOf(sealed.Number).First, Game: g.Params(), Counts: c.OpenCounts}
	for _, count := range b.Counts {
		b.First -= uint64(count)
	}
	b.PeriodFrom = b.First
	if before := c.batch(b.Number - 1); before != nil && b.Earlier > 0 {
		b.PeriodFrom, c.Batches = before.PeriodFrom, c.Batches[:len(c.Batches)-1]
	}
	c.Batches, c.OpenCounts = append(c.Batches, b), nil
	if b.Game.IsLong() {
		c.Records = c.Records.With(sealed)
	}
}

// BatchIn describes any batch of a period, with up to limit of its roots. Only the last has any.
func (j Judge) BatchIn(o *Outline, number uint64, limit int) *api.Batch {
	if number == o.Number {
		return j.Batch(o, limit)
	}
	j = j.of(o)
	record, _ := o.records.Batch(number)
	first := o.PeriodFrom
	if before, kept := o.records.Batch(number - 1); kept {
		first = before.Posted
	}
	return j.describe(o, record, first)
}

// Decided tells each recorded batch of a decided period, for history to keep. The last is the whole story.
func (j Judge) Decided(s *Story) (told []*api.GetDisputeResponse) {
	for number := max(s.Period().First, s.records.First); number < s.Number; number++ {
		told = append(told, &api.GetDisputeResponse{Batch: j.BatchIn(&s.Outline, number, 0)})
	}
	return append(told, j.Dispute(s))
}
