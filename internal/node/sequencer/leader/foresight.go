package leader

import "github.com/tidewell/quayside/internal/node/sequencer/job"

// foresight is the memory in which the builder writes a batch's.
type foresight struct {
	bytes []byte
	ends  []int
}

// foresee gives the answers of drafts that have been run their outcomes and fills, if only a miss could change those.
func (b *builder) foresee(d *drafts) {
	asOf, exact := b.scribe.Exact(&d.Trial)
	if !exact || asOf < d.unsure {
		return
	}
	f, record := &b.foresight, &d.Record
	f.bytes, f.ends = f.bytes[:0], f.ends[:0]
	for i := range record.Txs {
		if tx := &record.Txs[i]; tx.Ops > 0 {
			f.bytes = job.AppendForesight(f.bytes, asOf, record.OutcomesOf(tx), record.EventsOf(tx))
		}
		f.ends = append(f.ends, len(f.bytes))
	}
	all, start := job.Foresight(f.bytes), 0
	for i, end := range f.ends {
		d.answers[i].Foresight, start = all[start:end], end
	}
}
