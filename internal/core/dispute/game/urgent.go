package game

import "slices"

// mostLeisure is the most blocks of a window in which a backing can wait at no cost.
const mostLeisure = 30

// Urgent reports whether a block that left out what waits could cost an honest player anything (A2).
// Releases cannot. Nor can the backings that every batch gets, while there is no crowd and their windows have only just opened.
func (p *Pool) Urgent(s *State) bool {
	if len(p.moves) > 0 || len(p.brakes) > 0 || len(p.backings) >= max(s.params.Tables.Backings, 1) { // in the ranked game, any backing
		return true
	}
	leisure := min(s.params.Early()/4, mostLeisure)
	return slices.ContainsFunc(p.backings, func(waiting *pooled) bool {
		back, _ := waiting.Tx.(*Back)
		return slices.ContainsFunc(back.Entries, func(e Entry) bool {
			opened, open := s.Opened(e.Batch)
			own := waiting.stake.backingOf(e.Batch)
			return open && s.now() > opened+leisure && (own == nil || own.late)
		})
	})
}
