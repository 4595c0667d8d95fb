package budget

import (
	"container/list"
	"time"
)

// longWait is well under the time that any client gives a request.
const longWait = 200 * time.Millisecond

// Line is those who wait for a node's cores. It is first come, first served while it moves.
//
// A line that is longer than its clients' patience must not be. Whoever reached the front would be about to leave,
// and would then come again, so the node would stay busy for ever and serve nobody. So once the first has waited
// long, it takes turns with the newest, who has time left. Nobody waits over twice as long for that.
//
// The zero value is ready. Its user must lock it.
type Line[T any] struct {
	// MoreNewest go before the first each time, if those who have waited long are seldom of any use.
	MoreNewest int

	waiting list.List // of *Place[T]
	newest  int       // have gone since the first did
}

// Place is one's place in a [Line].
type Place[T any] struct {
	who    T
	joined time.Time
	at     *list.Element // nil once it is out
}

// Join takes the last place.
func (l *Line[T]) Join(who T) *Place[T] {
	p := &Place[T]{who: who, joined: time.Now()}
	p.at = l.waiting.PushBack(p)
	return p
}

// Leave gives up a place, and reports whether it was still in the line.
func (l *Line[T]) Leave(p *Place[T]) bool {
	if p.at == nil {
		return false
	}
	l.take(p.at)
	return true
}

// Len counts those who wait.
func (l *Line[T]) Len() int { return l.waiting.Len() }

// Waited returns how long the first has, or 0.
func (l *Line[T]) Waited() time.Duration {
	if l.Len() == 0 {
		return 0
	}
	return time.Since(l.waiting.Front().Value.(*Place[T]).joined)
}

// Next takes out the one whose turn it is. The line must not be empty.
func (l *Line[T]) Next() T {
	if l.newest <= l.MoreNewest && l.Waited() > longWait {
		l.newest++
		return l.take(l.waiting.Back())
	}
	l.newest = 0
	return l.First()
}

// First takes out the one who has waited longest. The line must not be empty.
func (l *Line[T]) First() T { return l.take(l.waiting.Front()) }

func (l *Line[T]) take(at *list.Element) T {
	p := l.waiting.Remove(at).(*Place[T])
	p.at = nil
	return p.who
}
