package leader

import (
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
)

// foresight is the memory in which the builder writes a batch's.
type foresight struct {
	bytes []byte
	ends  []int
	asOf  uint64 // or 0 if it has none
	told  []byte // of a frame
}

// foresee gives the answers of drafts that have been run their outcomes and fills, if only a miss could change those.
func (b *builder) foresee(d *drafts) {
	asOf, exact := b.scribe.Exact(&d.Trial)
	f, record := &b.foresight, &d.Record
	if f.asOf = 0; !exact || asOf < d.unsure {
		return
	}
	f.bytes, f.ends, f.asOf = f.bytes[:0], f.ends[:0], asOf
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

// forLog returns what the log keeps of a frame's. The result is good until the next call.
func (f *foresight) forLog(answers []*job.Answer) []byte {
	if f.asOf == 0 {
		return nil
	}
	f.told = job.AppendForesights(f.told[:0], f.asOf, answers, backlog.MaxTold)
	return f.told
}

// retell gives transactions that were sent again what their first attempts were told, by this leader or an earlier one. The log must have their frames.
func retell(jobs []*job.Job, log *backlog.Log, scribe preview.Scribe) {
	var oldest uint64
	var some bool
	for _, j := range jobs {
		for i := range j.Answers {
			a := &j.Answers[i]
			if !a.Verdict.HasTicket() || a.Foresight != "" {
				continue
			}
			if !some { // most batches have no such answer, and need no lock
				if oldest, some = scribe.Standing(); !some {
					return
				}
			}
			told, place := log.Told(a.Number)
			a.Foresight = job.ForesightAt(told, place, oldest)
		}
	}
}
