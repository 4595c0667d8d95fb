package feedrelay

import (
	"time"

	"github.com/tidewell/quayside/internal/sys/ladder"
)

// books is every market's whole book, from one source, or else changes to them.
type books struct {
	markets map[uint32]*ladder.Book
	// position is a height if they are posted, and otherwise a ticket.
	position uint64
}

// view is the part of a book that a topic's readers have.
type view struct {
	ladder.Book
	sequence, position uint64
}

func (b *books) of(market uint32) *ladder.Book {
	if b.markets == nil {
		b.markets = map[uint32]*ladder.Book{}
	}
	if b.markets[market] == nil {
		b.markets[market] = new(ladder.Book)
	}
	return b.markets[market]
}

func (t *topic) draft(kind string, at time.Time) draft {
	d := newDraft(kind, t.name).stamp(at).long("sequence", t.view.sequence)
	if t.provisional() {
		return d.flag("provisional", true).long("ticket", t.view.position)
	}
	return d.long("height", t.view.position)
}

func (t *topic) snapshot(reason string, at time.Time) []byte {
	return t.draft("snapshot", at).text("reason", reason).levels(t.view.Book).checksum(t.view.Book).done()
}

// greet returns the snapshot for a topic's new reader. That is the view which its other readers have, though it may be up to a pace old.
func (b *books) greet(t *topic) []byte {
	now := time.Now()
	if t.view == nil || b.of(t.number).Top(int(t.depth)).Since(t.view.Book).Empty() {
		b.advance(t, "", now)
		t.view.sequence = max(t.view.sequence, 1)
	}
	return t.snapshot("subscribed", now)
}

// advance brings a topic's view up to date, and returns the message for its readers. With a reason that is a
// snapshot. Otherwise it is nil if nothing has changed.
func (b *books) advance(t *topic, reason string, at time.Time) []byte {
	if t.view == nil {
		t.view = new(view)
	}
	t.view.position = b.position
	top := b.of(t.number).Top(int(t.depth))
	changes := top.Since(t.view.Book)
	if changes.Empty() && reason == "" {
		return nil
	}
	t.view.Copy(top)
	t.view.sequence++
	if reason != "" || t.depth == best {
		return t.snapshot(reason, at)
	}
	return t.draft("update", at).levels(changes).checksum(top).done()
}

// appendUpdates advances a market's topics of one pace and cohort, at every depth.
func (b *books) appendUpdates(posts []post, on *board, c channel, at time.Time) []post {
	for _, depth := range depths {
		c.kind, c.depth = book, uint16(depth)
		if t := on.topics[c]; t != nil {
			if update := b.advance(t, "", at); update != nil {
				posts = append(posts, t.post(update))
			}
		}
	}
	return posts
}
