package cast

import "github.com/tidewell/quayside/internal/core/dispute/game"

// chain is entries for the open game, where a stake must back every undecided
// batch before the one that it is after. A liar backs the true roots of those.
func (g *Gang) chain(s *game.State, m *member, backed []game.Backing) (entries []game.Entry, done bool) {
	first, last := g.attack.Span(m.index)
	if last > s.Final().Batch {
		last = s.PeriodOf(last).Last
	}
	done = last <= s.LastOpen() && m.style != Churn
	parent, astray, wanted := s.Final().Root, false, 0
	for batch := s.Next(); batch <= min(last, s.LastOpen()); batch = s.After(batch) {
		truth, known := g.truth.Claim(batch)
		if len(backed) > 0 {
			parent, backed = backed[0].Root, backed[1:]
			astray = astray || known && parent != truth.Root
			continue
		}
		entry, own := truth, batch >= first && (astray || s.CanBack(batch, parent) == nil)
		if own {
			entry, known = m.story.Claim(batch)
		}
		if !known || own && !astray && !g.due(s, m, batch, parent) || wanted > 0 && m.style.trickles() {
			done = false
			break
		}
		entries = append(entries, game.Entry{Batch: batch, Parent: parent, Root: entry.Root})
		parent, astray = entry.Root, astray || entry.Root != truth.Root
		if own {
			wanted, done = len(entries), false
		}
	}
	return entries[:wanted], done
}

// crowdBudget returns how many Crowd stakes back after this block. Just enough
// to crowd one block in every calm stretch makes them last the longest.
func crowdBudget(s *game.State) int {
	if t := s.Params().Tables; s.Height()%t.Calm == 0 {
		return t.Backings
	}
	return 0
}
