package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

// disputeBlocks is how long after a move the client counts as in a dispute.
const disputeBlocks = 16

// rank says which requests give way to which, once something in front of the nodes turns them away.
type rank int

const (
	poll     rank = iota // it is soon asked again anyway
	needed               // blocks, chunks, and whatever else somebody waits for
	rollCall             // after one has failed; a node serves nobody until it has had one
	play                 // the game's transactions
	ranks
)

type rankKey struct{}

func ranked(ctx context.Context, r rank) context.Context { return context.WithValue(ctx, rankKey{}, r) }

func rankOf(request *http.Request) rank {
	if r, given := request.Context().Value(rankKey{}).(rank); given {
		return r
	}
	switch request.URL.Path {
	case apiconnect.LedgerServiceGetStatusProcedure, apiconnect.LedgerServiceGetCursorsProcedure,
		apiconnect.LedgerServiceSwapHeartbeatProcedure, AdvertsPath:
		return poll
	}
	return needed
}

// gate is the transport of all that a client asks of the nodes. It holds nothing back until a request fails.
//
// A proxy may limit requests a second or at once, for each node or for all together, and does not say which.
// So a request that is turned away leaves a claim on its node, and those of lower rank wait while their node has one, or
// more nodes than may lie do. Faulty validators can thus hold up only what is asked of them. Every wait is bounded, so a
// client that most nodes turn away for good still follows the ledger through the rest. See journal/proxies.md.
type gate struct {
	identity
	blockTime time.Duration
	faulty    func() int

	mu       sync.Mutex
	doors    map[string]*door // by host
	disputed time.Time        // until when
	changed  clock.Signal     // a play or a roll call has made a claim, or given one up
}

// door is what is known of the way to one node.
type door struct {
	claimed [ranks]time.Time // until when
	limited bool             // a limit may be what turned the last play away
	advised time.Time        // when an answer last had a Retry-After
	advice  time.Duration
}

// playPause is the longest that a play waits between tries, unless it is told to.
func playPause(blockTime time.Duration) time.Duration {
	return min(max(blockTime/4, minPatience), retry.Longest)
}

func (g *gate) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, host, r := request.Context(), request.URL.Host, rankOf(request)
	waited, err := g.await(ctx, host, r)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // as every transport must
		}
		return nil, err
	}
	var response *http.Response
	if request.Method == http.MethodGet && !waited {
		response, err = g.unlessInTheWay(request, r)
	} else {
		response, err = g.identity.RoundTrip(request)
	}
	var advice time.Duration
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		advice, err = retry.Header(response.Header), call.NotFromNode(response)
	}
	g.note(host, r, advice, err)
	if err != nil {
		return nil, err
	}
	return response, nil
}

var errInTheWay = errors.New("it made way for another request")

// unlessInTheWay withdraws a request, once, if a play or a roll call is turned away before its answer has begun.
// The wait for the next block may be what holds the last place under a limit on requests at once.
func (g *gate) unlessInTheWay(request *http.Request, r rank) (*http.Response, error) {
	ctx, withdraw := context.WithCancelCause(request.Context()) // it must outlive this call, and ends with the request's
	answered, watched, changed := make(chan struct{}), make(chan struct{}), g.changed.Next()
	go func() {
		defer close(watched)
		for {
			select {
			case <-answered:
				return
			case <-changed:
				if changed = g.changed.Next(); g.isInTheWay(request.URL.Host) {
					withdraw(errInTheWay)
				}
			}
		}
	}()
	response, err := g.identity.RoundTrip(request.WithContext(ctx))
	close(answered)
	if <-watched; !errors.Is(context.Cause(ctx), errInTheWay) {
		return response, err
	}
	if err == nil {
		_ = response.Body.Close() // it has been cut short
	}
	if _, err := g.await(request.Context(), request.URL.Host, r); err != nil {
		return nil, err
	}
	return g.identity.RoundTrip(request)
}

// await holds a request back while one of higher rank has a claim. It fails it at once if the node has asked for a rest.
func (g *gate) await(ctx context.Context, host string, r rank) (waited bool, _ error) {
	for began := time.Now(); ; waited = true {
		changed := g.changed.Next()
		most, err := g.review(host, r)
		left := most - time.Since(began)
		if left <= 0 {
			return waited, err
		}
		select {
		case <-changed:
		case <-time.After(min(minPatience, left)): // claims also lapse
		case <-ctx.Done():
			return waited, context.Cause(ctx)
		}
	}
}

// review returns the longest that a request is to give way, as things stand.
func (g *gate) review(host string, r rank) (most time.Duration, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now, own := time.Now(), g.door(host)
	rest := own.advice
	if r == play || r == needed && now.Before(g.disputed) { // a clock runs, and a move needs the block before it
		rest = min(rest, g.blockTime-playPause(g.blockTime))
	}
	if left := own.advised.Add(rest).Sub(now); left > 0 {
		g.claim(own, r, now)
		return 0, fmt.Errorf("it has asked not to be called for another %v", left.Round(time.Millisecond))
	}
	for higher := r + 1; higher < ranks; higher++ {
		claimed := func(d *door) bool { return now.Before(d.claimed[higher]) }
		switch {
		case !g.concerns(own, claimed):
		case r == poll || higher == play && claimed(own): // a play is kept no longer than this
			return keepBlocks * g.blockTime, nil
		default: // time for two more tries, which costs a reader in step nothing
			most = g.blockTime / 2
		}
	}
	return most, nil
}

func (g *gate) isInTheWay(host string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now()
	return g.concerns(g.door(host), func(d *door) bool {
		return d.limited && now.Before(d.claimed[play]) || now.Before(d.claimed[rollCall])
	})
}

// concerns reports whether a thing holds of a door, or of so many that they may share a limit with it. It needs the lock.
func (g *gate) concerns(own *door, holds func(*door) bool) bool {
	count := 0
	for _, d := range g.doors {
		if holds(d) {
			count++
		}
	}
	return holds(own) || count > g.faulty()
}

// door needs the lock.
func (g *gate) door(host string) *door {
	if g.doors[host] == nil {
		g.doors[host] = new(door)
	}
	return g.doors[host]
}

// claim lasts until the request has been tried again. It needs the lock.
func (g *gate) claim(d *door, r rank, now time.Time) {
	d.claimed[r] = now.Add(2 * playPause(g.blockTime))
}

// note takes in how a request ended. A play claims after any failure, since a limit may also drop or reset what is over it.
func (g *gate) note(host string, r rank, advice time.Duration, err error) {
	limited := mayBeLimit(err)
	if r != play && advice == 0 && !limited {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now, d := time.Now(), g.door(host)
	if advice > 0 {
		d.advised, d.advice = now, retry.Spread(advice)
	}
	if err != nil {
		g.claim(d, r, now)
	}
	if r == rollCall {
		g.changed.Notify()
	}
	if r != play || err == nil && d.claimed[play].IsZero() {
		return
	}
	if d.limited = limited; limited {
		g.disputed = now.Add(disputeBlocks * g.blockTime)
	} else if err == nil {
		d.claimed[play] = time.Time{}
	}
	g.changed.Notify()
}

// moved notes that the client has a move to make.
func (g *gate) moved() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disputed = time.Now().Add(disputeBlocks * g.blockTime)
}

func mayBeLimit(err error) bool {
	proxy, ok := errors.AsType[*call.ProxyError](err)
	return ok && proxy.MayBeLimit()
}
