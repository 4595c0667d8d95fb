package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/node/keyindex"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// feedSilence is when a sequencer's feed, which speaks every second while it is current, is given up.
const feedSilence = 3 * time.Second

const (
	// feedBuffer is how much of a feed may wait here for its reader: 256 MiB for all of them.
	feedBuffer = 256 << 10
	// maxAnswerBytes is well over an update of two frames, whatever they do.
	maxAnswerBytes = 64 << 20
)

var (
	errNoFeed      = errors.New("this node has lost the provisional feed; try again, or try another node")
	errNoSequencer = errors.New("this node has no answer from a sequencer; try again, or try another node")
)

// service is the node's API.
type service struct {
	*front.Desk
	node  *node
	feeds *http.Client
}

// WatchProvisional passes on a sequencer's feed, since a gateway runs nothing.
func (s service) WatchProvisional(ctx context.Context, request *api.WatchProvisionalRequest, out *connect.ServerStream[api.ProvisionalUpdate]) error {
	leave, err := s.Feeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	source, found := s.source()
	if !found {
		return connect.NewError(connect.CodeUnavailable, errNoFeed)
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer context.AfterFunc(s.node.stopping, hangUp)()
	silence := time.AfterFunc(feedSilence, hangUp)
	defer silence.Stop()
	in, err := source.WatchProvisional(ctx, request)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, errNoFeed)
	}
	defer in.Close()
	defer hangUp() // first, since Close reads what is left
	for ; in.Receive(); silence.Reset(feedSilence) {
		silence.Stop() // the reader's time is not the sequencer's
		if _, err := front.Tell(ctx, s.FeedTime, out, in.Msg); err != nil {
			return err
		}
	}
	refusal, _ := errors.AsType[*connect.Error](in.Err())
	if connect.IsWireError(in.Err()) && (refusal.Code() == connect.CodeInvalidArgument || refusal.Code() == connect.CodeResourceExhausted) {
		return connect.NewError(refusal.Code(), errors.New(refusal.Message()))
	}
	return connect.NewError(connect.CodeUnavailable, errNoFeed)
}

// FindSigner asks a sequencer, since a gateway cannot search the key table.
func (s service) FindSigner(ctx context.Context, request *api.FindSignerRequest) (*api.FindSignerResponse, error) {
	if _, err := keyindex.Parse(request.PublicKey); err != nil {
		return nil, err
	}
	source, found := s.source()
	if !found {
		return nil, connect.NewError(connect.CodeUnavailable, errNoSequencer)
	}
	ctx, hangUp := context.WithTimeout(ctx, feedSilence)
	defer hangUp()
	response, err := source.FindSigner(ctx, request)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, errNoSequencer)
	}
	return response, nil
}

func (s service) source() (_ apiconnect.SequencerServiceClient, found bool) {
	address, found := s.node.feedSource()
	return apiconnect.NewSequencerServiceClient(call.Pin(s.feeds, s.node.chain), call.URL(address), call.Bounded(maxAnswerBytes)), found
}

// feedSource draws the client address of a sequencer that is ready. It spares the leader if it can.
func (n *node) feedSource() (address string, found bool) {
	o, now := n.outlook.Load(), time.Now()
	for _, i := range rand.Perm(len(n.cfg.Sequencers)) {
		s := n.cfg.Sequencers[i]
		if heard := o.heard[s.Name]; heard.fresh(now) && heard.Ready && (!found || !heard.Leading) {
			address, found = s.API, true
		}
	}
	return address, found
}
