package volumes

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// hedge is how long a peer may be silent before the next is asked too.
const hedge = time.Second

var errNoPeer = errors.New("there is no other verifier to ask")

// Rota remembers which of some peers answered last, so that a silent one holds up little. It is safe for concurrent use.
type Rota struct{ first atomic.Int64 }

// Pass has another peer asked first.
func (r *Rota) Pass() { r.first.Add(1) }

// Ask returns the first answer of any peer, or all their errors. It asks them in turn, and waits for each only briefly.
func Ask[P, T any](ctx context.Context, r *Rota, peers []P, ask func(context.Context, P) (T, error)) (none T, failures error) {
	if len(peers) == 0 {
		return none, errNoPeer
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		place int
		value T
		err   error
	}
	answers, first := make(chan answer, len(peers)), int(r.first.Load())
	for asked, failed := 0, 0; failed < len(peers); {
		if place := (first + asked) % len(peers); asked < len(peers) {
			asked++
			go func() {
				value, err := ask(ctx, peers[place])
				answers <- answer{place, value, err}
			}()
		}
		select {
		case a := <-answers:
			if a.err == nil {
				r.first.Store(int64(a.place))
				return a.value, nil
			}
			failed, failures = failed+1, errors.Join(failures, a.err)
		case <-time.After(hedge):
		}
	}
	return none, failures
}
