package front

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	// wakeCost and writeCost are charged for the work before and after a turn, which cannot be timed.
	wakeCost, writeCost = 5 * time.Microsecond, 30 * time.Microsecond
	// savedUp of a ration that went unused may be spent at once, so that a few readers never wait.
	savedUp = 100 * time.Millisecond
)

var errNoTurn = errors.New("this node has no time for so many feeds; open fewer, filter them, or try another node")

// Ration is the share of a node's cores that one kind of feed may use. Go's scheduler has no priorities,
// so readers who each made their own messages at will would hold up the heartbeats, and cost the group its leader.
// Clients take turns, so one with a thousand feeds delays another no more than a few would.
type Ration struct {
	cores    float64
	patience time.Duration
	turns    *budget.Turns

	mu     sync.Mutex
	paidAt time.Time // when all work so far is within the share
}

// newRation ends a feed that has waited for its turn for longer than patience.
func newRation(share float64, patience time.Duration) *Ration {
	cores := share * float64(parallel.Cores())
	return &Ration{cores: cores, patience: patience, turns: budget.NewTurns(int(math.Ceil(cores)))}
}

// Stream is a call that answers with many messages.
type Stream interface {
	Conn() connect.StreamingHandlerConn
}

// Tell makes a feed's next message in its turn, and sends it unless it is nil. A slow reader holds no turn.
func Tell[M any](ctx context.Context, r *Ration, stream Stream, next func() *M) (told bool, err error) {
	var encoded serve.Encoded
	refusal := r.spend(ctx, func() (writes bool) {
		message := next()
		if told = message != nil; told {
			encoded, err = serve.Encode(stream.Conn(), message)
		}
		return told
	})
	if err = cmp.Or(refusal, err); err != nil || !told {
		return false, err
	}
	return true, stream.Conn().Send(encoded)
}

func (r *Ration) spend(ctx context.Context, work func() (writes bool)) error {
	waiting, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	done, err := r.turns.Take(waiting)
	if err != nil {
		return cmp.Or[error](ctx.Err(), connect.NewError(connect.CodeUnavailable, errNoTurn))
	}
	defer done()
	if debt := r.charge(wakeCost); debt > 0 && !clock.Sleep(ctx, debt) {
		return ctx.Err()
	}
	var writes bool
	cost := clock.Busy(func() { writes = work() })
	if writes {
		cost += writeCost
	}
	r.charge(cost)
	return nil
}

// charge counts processor time, and returns how long the next work must wait for it.
func (r *Ration) charge(cost time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	debt := max(r.paidAt.Sub(now), -savedUp) + time.Duration(float64(cost)/r.cores)
	r.paidAt = now.Add(debt)
	return debt
}
