package main

// The ledger's clock, by "The clock" in docs/contributors/ledger-rules.md.

const clockEdition, mostAhead = 4, 9

func (j *Judge) clocksByHeight() map[Num][]Clock {
	clocks := map[Num][]Clock{}
	for _, e := range j.events {
		if e.Read != nil && e.Read.Reader == auditor {
			for _, block := range e.Read.Answer.Blocks {
				clocks[block.Height] = block.Clocks
			}
		}
	}
	return clocks
}

// setClock comes before each transaction. It takes a verifier's word for a block's clocks, within their bounds. No scenario fills the outbox.
func (p *replay) setClock(tx *Tx, clocks []Clock) {
	if len(clocks) == 0 && (p.next == 0 || p.posted[p.next-1].Height != tx.Height) {
		p.model.BeginBlock(uint64(tx.Height), 0)
		p.clock = tx.Height
	}
	for _, c := range clocks {
		if c.Transaction != tx.Number {
			continue
		}
		latest := tx.Height
		if p.model.Edition() >= clockEdition {
			latest += mostAhead
		}
		p.insist("RULE-1", max(p.clock, tx.Height) <= c.Clock && c.Clock <= latest, "number %d, of block %d, ran at the height %d, after one at %d", tx.Number, tx.Height, c.Clock, p.clock)
		if p.clock = c.Clock; c.First {
			p.model.BeginBlock(uint64(c.Clock), 0)
		} else {
			p.model.At(uint64(c.Clock), 0)
		}
	}
}
