package feedrelay

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell/quayside/api"
)

// endedOrders can no longer trade, and have yet to be removed. No event tells of that, so a reader that resumes is told them all.
type endedOrders map[uint32]map[orderName]*api.OrderEvent

type orderName struct{ market, id uint32 }

func (p *posted) endedPosts(n *news) (posts []post) {
	before := p.ended
	p.ended = endedOrders{}
	fresh := map[*topic][]*api.OrderEvent{}
	for _, m := range n.messages {
		for _, event := range m.Ended {
			account, name := uint32(event.Account), orderName{event.Market, event.OrderId}
			if p.ended[account] == nil {
				p.ended[account] = map[orderName]*api.OrderEvent{}
			}
			p.ended[account][name] = event
			// After any event of the account, this may be another order of the same name.
			if t := p.topics[channel{kind: orders, number: account}]; t != nil && (before[account][name] == nil || t.touched == n.height) {
				fresh[t] = append(fresh[t], event)
			}
		}
	}
	for t, events := range fresh {
		posts = append(posts, t.post(p.endedMessages(t, events, n.arrived)...))
	}
	return posts
}

// allEnded returns the messages for a topic's new reader. They are made once for each block, since that holds the lock.
func (p *posted) allEnded(t *topic) [][]byte {
	if t.kind != orders || p.ended[t.number] == nil {
		return nil
	}
	if p.endedTold[t.number] == nil {
		p.endedTold[t.number] = p.endedMessages(t, slices.Collect(maps.Values(p.ended[t.number])), time.Now())
	}
	return p.endedTold[t.number]
}

func (p *posted) endedMessages(t *topic, events []*api.OrderEvent, at time.Time) (messages [][]byte) {
	for some := range slices.Chunk(events, itemsPerMessage) {
		item := func(to []byte, i int) []byte { return lists[orders].appendMessage(to, some[i]) }
		messages = append(messages, newDraft("ended", t.name).stamp(at).long("height", p.height).list("events", len(some), item).done())
	}
	return messages
}
