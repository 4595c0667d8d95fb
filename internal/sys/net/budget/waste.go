package budget

import (
	"context"
	"maps"
	"net"
	"time"
)

// Dropping a connection frees its memory, but not the time that its calls took, and a stranger can make them again at once.
// So an address may waste only so much. Then its large requests are read slowly, and it may have only a modest number of calls.
const (
	wastePerSecond = 1 << 20
	// freeWaste is how far ahead of that rate an address may be, and mostWaste how far it can get.
	freeWaste, mostWaste = 16 * time.Second, 26 * time.Second
	// hangUpWaste is small, so that a client which tries again a few times a second gets its room back.
	hangUpWaste = wastePerSecond / 4
	// slowPerSecond is shared by all the addresses that are further ahead.
	slowPerSecond = 16 << 20
	promptCalls   = 4
	slowRead      = 64 << 10
)

// waste remembers strangers' addresses after their connections have gone. The budget's lock guards all but turn.
type waste struct {
	paidBy map[string]time.Time
	tidied time.Time
	turn   chan struct{}
}

func newWaste() waste { return waste{paidBy: map[string]time.Time{}, turn: make(chan struct{}, 1)} }

func (w *waste) add(address string, bytes int64, now time.Time) {
	if now.Sub(w.tidied) > mostWaste {
		maps.DeleteFunc(w.paidBy, func(_ string, at time.Time) bool { return at.Before(now) })
		w.tidied = now
	}
	owed := max(w.paidBy[address].Sub(now), 0) + time.Duration(bytes)*time.Second/wastePerSecond
	w.paidBy[address] = now.Add(min(owed, mostWaste))
}

func (w *waste) slows(address string, now time.Time) bool {
	return w.paidBy[address].Sub(now) > freeWaste
}

// WastefulStreams is how many calls at once a connection from a [Wasteful] address may start.
// The last of them closes it, or it could go on to queue a refusal for each further one.
const WastefulStreams = modestCalls + 1

// Wasteful reports whether a connection that has just been accepted is from an address that is being held back.
func Wasteful(accepted net.Conn) bool {
	c := counted(accepted)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.budget.waste.slows(c.client.name, time.Now())
}

// crowded reports whether a stranger has more than a modest number of calls on c.
func (c *conn) crowded() bool {
	return c.client.pool.standing == Stranger && len(c.calls) > modestCalls
}

// excess is how far a stranger's request has gone past a modest size.
func (k *call) excess() int64 {
	if k.conn.client.pool.standing != Stranger {
		return 0
	}
	return k.received/expansion - modestBytes
}

// pause takes the time of a slow read, in turn with the others. It ends early with the call, whose memory must not wait.
func (k *call) pause(ctx context.Context, bytes int) {
	turn := k.conn.budget.waste.turn
	select {
	case turn <- struct{}{}:
		time.Sleep(time.Duration(bytes) * time.Second / slowPerSecond)
		<-turn
	case <-k.conn.dropped:
	case <-ctx.Done():
	}
}

// awaitTurn holds back a wasteful address's call, unless it is one of a few, and reports whether it is still wanted.
// Otherwise each new connection would have modestCalls served before it was closed.
func (k *call) awaitTurn(ctx context.Context) (wanted bool) {
	c, waits := k.conn, false
	k.locked(func() {
		waits = len(c.calls) > promptCalls && c.client.pool.standing == Stranger && c.budget.waste.slows(c.client.name, time.Now())
	})
	if !waits {
		return true
	}
	k.pause(ctx, callBytes)
	k.locked(func() { wanted = !c.gone })
	return wanted
}
