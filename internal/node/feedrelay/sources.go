package feedrelay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// A source is given up after this much silence. While it is current, a verifier speaks every second, and a sequencer four times as often.
	sourceSilence, levelsSilence = 3 * time.Second, time.Second
	// stuckAfter is how long a stale verifier may bring no block, and staleAfter how long it may be stale before another is tried.
	staleAfter     = 5 * time.Second
	stuckAfter     = 500 * time.Millisecond
	redialAfter    = 100 * time.Millisecond
	maxSourceBytes = 32 << 20
	// maxPiledBytes bounds the messages of one block or moment. It holds books of 50 million levels, six times the default room.
	maxPiledBytes = 1 << 30
)

var (
	errSilent  = errors.New("it has fallen silent")
	errEnded   = errors.New("it ended its feed")
	errEndless = fmt.Errorf("it sent over %d MiB for one block or moment", maxPiledBytes>>20)
)

// receive passes a stream's messages to take, until either fails.
func receive[Request, T any](ctx context.Context, open func(context.Context, Request) (*connect.ServerStreamForClient[T], error),
	request Request, patience time.Duration, take func(*T) error,
) error {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	silence := time.AfterFunc(max(patience, sourceSilence), func() { hangUp(errSilent) })
	defer silence.Stop()
	stream, err := open(ctx, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer stream.Close()
	defer hangUp(nil) // first, since Close reads what is left
	for ; stream.Receive(); silence.Reset(patience) {
		silence.Stop() // the relay's time is not the source's
		if err := take(stream.Msg()); err != nil {
			return err
		}
	}
	return cmp.Or(context.Cause(ctx), stream.Err(), errEnded)
}

// receiveBlocks passes on only whole blocks, and heartbeats.
func (h *hub) receiveBlocks(ctx context.Context, address string, request *api.WatchBlocksRequest, take func(*news) error) error {
	verifier := apiconnect.NewVerifierServiceClient(h.pin.Hold(h.http), call.URL(address), call.Bounded(maxSourceBytes))
	n := new(news)
	return receive(ctx, verifier.WatchBlocks, request, cmp.Or(h.cfg.patience, sourceSilence), func(m *api.WatchBlocksResponse) error {
		if err := n.add(m); err != nil || m.More {
			return err
		}
		whole := n
		n = new(news)
		return take(whole)
	})
}

// followVerifiers keeps the posted feeds going, and returns what to tell the readers when it no longer can.
func (h *hub) followVerifiers(ctx context.Context) *refused {
	verifiers := h.cfg.Verifiers
	wait := retry.Backoff{First: redialAfter}
	for turn, lacking := rand.N(len(verifiers)), 0; ctx.Err() == nil; turn++ {
		address, before := verifiers[turn%len(verifiers)], h.posted.head()
		err := h.followVerifier(ctx, address)
		if h.posted.head() > before {
			lacking = 0
			wait.Reset()
		} else if connect.CodeOf(err) == connect.CodeOutOfRange {
			lacking++
		}
		if ctx.Err() == nil {
			h.note(&h.health.posted, fmt.Sprintf("verifier %s: %v", address, err))
		}
		switch {
		case errors.Is(err, call.ErrRestored):
			return errRestored
		case lacking > len(verifiers):
			return refusal(unavailable, "this relay is starting again, since no verifier has the blocks after %d; try another", before)
		}
		wait.After(ctx, err)
	}
	return refusal(unavailable, "this relay is stopping; try another")
}

func (h *hub) followVerifier(ctx context.Context, address string) error {
	request := new(api.WatchBlocksRequest)
	if height, started := h.posted.position(); started {
		request.AfterHeight = &height
	}
	moved, current, hasState := time.Now(), time.Now(), false
	return h.receiveBlocks(ctx, address, request, func(n *news) error {
		height, started := h.posted.position()
		isNew := started && n.height > height || n.isSnapshot() && n.height >= height
		hasState = hasState || isNew && n.isSnapshot()
		var stall string
		switch freshness := n.last().Freshness; {
		case started && n.height > height+1:
			return fmt.Errorf("it sent block %d after %d", n.height, height)
		case isNew && !hasState && !n.last().CatchingUp:
			return fmt.Errorf("it sent the changes of block %d with no snapshot", n.height)
		case freshness.GetStale():
			stall = cmp.Or(freshness.Reason, "it is stale")
		case !started && !isNew:
			stall = "it has sent no snapshot"
		}
		if stall == "" {
			moved, current = time.Now(), time.Now()
		} else {
			h.note(&h.health.posted, fmt.Sprintf("verifier %s: %s", address, stall))
		}
		if isNew {
			h.pin.Keep()
			h.publish(n)
			moved = time.Now()
		}
		if stall == "" && h.posted.booksInStep() {
			h.note(&h.health.posted, "")
		}
		h.tip.Store(n.height + n.last().Freshness.GetBlocksBehind())
		h.heard.Notify()
		if stall != "" && (time.Since(moved) > stuckAfter || time.Since(current) > staleAfter) {
			return errors.New(stall)
		}
		return nil
	})
}

// followSequencers keeps the provisional books going until ctx ends. The leader refuses, so it comes to rest on a follower.
func (h *hub) followSequencers(ctx context.Context) {
	sequencers := h.cfg.Sequencers
	wait := retry.Backoff{First: redialAfter / time.Duration(len(sequencers)), Longest: retry.Longest / time.Duration(len(sequencers))}
	for turn := rand.N(len(sequencers)); ; turn++ {
		address, first := sequencers[turn%len(sequencers)], true
		source := apiconnect.NewLevelServiceClient(h.sequencersPin.Hold(h.http), call.URL(address), call.Bounded(maxSourceBytes))
		err := receive(ctx, source.WatchLevels, &api.WatchLevelsRequest{}, cmp.Or(h.cfg.patience, levelsSilence), func(m *api.WatchLevelsResponse) error {
			err := h.provisional.take(m, first)
			first = false
			if err == nil && !m.More {
				h.note(&h.health.provisional, "")
				wait.Reset()
			}
			return err
		})
		if ctx.Err() != nil {
			return
		}
		why := fmt.Sprintf("sequencer %s: %v", address, err)
		h.provisional.forget(why)
		h.note(&h.health.provisional, why)
		wait.After(ctx, err)
	}
}
