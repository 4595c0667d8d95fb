package gamesim

import (
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
)

var siegeKey = game.Key{0xfe}

// A siege spends every bond that nobody else owns on keeping the first verifier's
// backing out of a window. It opens each window at once, and holds its fire until
// that backing is on its way. Then each of its stakes queues ahead of it, and so does
// all that it can release, or win from itself, and lock again. It never moves.
type siege struct {
	nextTag uint32
	sentAt  map[uint32]uint64
	waiting []uint32 // tags that it has sent and that are not locked
}

func (m *sim) besiege(verifierWaits bool) {
	s, g := m.state, &m.siege
	for _, release := range player.Retire(s, siegeKey) {
		_ = m.send(siegeKey, release)
	}
	back := func(tag uint32, entries []game.Entry) {
		if at, sent := g.sentAt[tag]; len(entries) > 0 && (!sent || s.Height() >= at+m.Params.Life()) {
			g.sentAt[tag] = s.Height()
			_ = m.send(siegeKey, &game.Back{Tag: tag, Amount: m.Params.MinBond, Entries: entries, Until: s.Height() + m.Params.Life()})
		}
	}
	if opener, _ := player.Backing(s, siegeKey, m.balances[siegeKey], m.roots(0)); opener != nil && !verifierWaits {
		_ = m.send(siegeKey, opener)
		g.nextTag = max(g.nextTag, opener.Tag+1)
	}
	if !verifierWaits {
		return
	}
	for _, stake := range s.StakesOf(siegeKey) {
		if stake.BackedAt == s.Height() {
			delete(g.sentAt, stake.Tag)
		}
		if _, sent := g.sentAt[stake.Tag]; stake.Out == game.NotOut && (!sent || s.Height()%8 == 0) {
			back(stake.Tag, m.shortest(stake.Tag))
		}
	}
	g.waiting = g.unlocked(s)
	for free := m.balances[siegeKey] / m.Params.MinBond; uint64(len(g.waiting)) < free; g.nextTag++ {
		g.waiting = append(g.waiting, g.nextTag)
	}
	truth := m.shortest(g.nextTag)
	for _, tag := range g.waiting {
		entries := truth
		if m.SiegeLies && len(truth) > 0 {
			entries = append([]game.Entry(nil), truth...)
			entries[len(entries)-1].Root[20] = byte(1 + tag%2)
		}
		back(tag, entries)
	}
}

func (g *siege) unlocked(s *game.State) (tags []uint32) {
	for _, tag := range g.waiting {
		if _, locked := s.StakeByTag(siegeKey, tag); !locked && s.Height() < g.sentAt[tag]+s.Params().Life() {
			tags = append(tags, tag)
		}
	}
	return tags
}

// shortest returns the true backing that ties a stake of the siege down for the least time.
func (m *sim) shortest(tag uint32) []game.Entry {
	entries := player.Entries(m.state, siegeKey, tag, m.roots(0))
	for n := 1; n < len(entries); n++ {
		if m.state.WouldBack(siegeKey, tag, entries[:n]) {
			return entries[:n]
		}
	}
	return entries
}
