package reads

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/node/keyindex"
	"github.com/tidewell/quayside/internal/node/saleboard"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	maxRequestBytes = 4 << 10
	maxLookupBytes  = 64 << 10
	// positionPatience is how long a read waits for the position that it asks for.
	positionPatience = 2 * time.Second
)

// Service is the public API.
type Service struct {
	*Historian
	status func() *api.GetVerifierStatusResponse
	chain  func() (*api.GetChainResponse, error)
	keys   keyindex.Index
	board  *saleboard.Board
	ended  endedOrders

	tickers       *replica.Latest[tickers]
	tickersWanted chan struct{}
	marketRuns    sharedRuns[history.MarketRun]
	eventRuns     sharedRuns[history.EventRun]

	readers, oldReaders, accountReaders *budget.Turns
	feeds, blockFeeds, snapshots        *budget.Seats
	exports                             *rate.Limiter

	archiveWarnings rate.Sometimes
	counted         atomic.Pointer[finalCount]

	OpenFeeds      atomic.Int64
	droppedReaders prometheus.Counter
	FeedLevels     int // the most in a book feed's message
	StateItems     int // the most in a message of a feed of blocks
}

// NewService returns the API of a node, which has that status. Any player must be attached already.
func NewService(h *Historian, status func() *api.GetVerifierStatusResponse) *Service {
	s := &Service{
		Historian: h, status: status, chain: sync.OnceValues(func() (*api.GetChainResponse, error) { return describeChain(h.Genesis) }),
		board: saleboard.New(h.Genesis.BlockTime()), readers: budget.NewTurns(readerTurns(h.Player != nil)),
		archiveWarnings: rate.Sometimes{Interval: time.Minute}, oldReaders: budget.NewTurns(max(leastOldReaders, parallel.Cores()/coresPerOldReader)),
		feeds: budget.NewSeats(maxFeeds, "feeds"), snapshots: budget.NewSeats(MaxSnapshotReaders, "downloads of a snapshot"),
		exports: newExportLimiter(h.Genesis.BlockTime()), FeedLevels: maxLevels, StateItems: stateItems,
		accountReaders: budget.NewTurns(readerTurns(h.Player != nil)),
		droppedReaders: h.Metrics.Counter("feed_readers_dropped_total", "Feeds ended because their readers stopped reading."),
		blockFeeds:     budget.NewSeats(maxBlockFeeds, "feeds of whole blocks"), tickers: replica.NewLatest[tickers](), tickersWanted: make(chan struct{}, 1),
	}
	h.OnceOpen(s.keepTickers)
	return s
}

// readerTurns limits reads that take more than microseconds to a share of
// the cores, so that however many come, replay and any duels keep the rest.
func readerTurns(staked bool) int {
	if staked {
		return parallel.Cores() / 4
	}
	return parallel.Cores() / 2
}

// Handler returns the API's path and handler.
func (s *Service) Handler() (string, http.Handler) {
	path, handler := apiconnect.NewVerifierServiceHandler(s, serve.HandlerOptions(maxRequestBytes), connect.WithConditionalHandlerOptions(roomForLists),
		connect.WithInterceptors(qualifier{s}, s.readers.Answers()))
	return path, s.callsAfterMoves(compressingCatalog(handler))
}

// StatusOnly returns those of a node that serves no reads.
func StatusOnly(status func() *api.GetVerifierStatusResponse) (string, http.Handler) {
	path, handler := apiconnect.NewVerifierServiceHandler(&Service{status: status}, serve.HandlerOptions(maxRequestBytes))
	refusals := connect.NewErrorWriter()
	return path, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == apiconnect.VerifierServiceGetVerifierStatusProcedure {
			handler.ServeHTTP(w, r)
			return
		}
		_ = refusals.Write(w, r, refuse(connect.CodeUnavailable, "this node only challenges; ask a verifier that serves reads")) // the caller has gone
	})
}

func shortOfRestore() error {
	return refuse(connect.CodeUnavailable, "the ledger was restored, and this node has yet to reach that block; retry, or ask another verifier")
}

// awaitPosition waits until what a stage has published may answer a read for atLeast.
func awaitPosition[T any](ctx context.Context, r *replica.Replica, stage *replica.Latest[T], at func(*T) history.Position, atLeast *api.Position) (*T, error) {
	floor := r.Contact.Floor(ctx, atLeast)
	good := func(value *T) bool {
		p := at(value)
		_, current := r.Lookout.SigningID()
		return current && p.Height >= floor && p.Transactions >= atLeast.GetTransactions() && r.Contact.NotReached(p.Height) == ""
	}
	// The head is published last at a start, and the floor is raised before that.
	if r.Head.Get() == nil {
		return nil, refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	} else if trouble := r.Lookout.Trouble(); trouble != "" {
		return nil, refuse(connect.CodeUnavailable, "%s", trouble)
	} else if value := stage.Get(); good(value) {
		return value, nil
	}
	ctx, cancel := context.WithTimeout(ctx, positionPatience)
	defer cancel()
	if value := stage.Await(ctx, good); value != nil {
		return value, nil
	}
	p := at(stage.Get())
	if reason := r.Contact.NotReached(p.Height); reason != "" {
		return nil, refuse(connect.CodeUnavailable, "this node does not answer yet: %s; retry, or ask another verifier", reason)
	} else if _, current := r.Lookout.SigningID(); !current {
		return nil, shortOfRestore()
	}
	return nil, refuse(connect.CodeUnavailable, "this node is at block %d with %d transactions, short of block %d with %d; retry, or ask another verifier",
		p.Height, p.Transactions, floor, atLeast.GetTransactions())
}

func (s *Service) awaitHead(ctx context.Context, atLeast *api.Position) (*replica.Head, error) {
	return awaitPosition(ctx, s.Replica, s.Head, func(h *replica.Head) history.Position { return h.Position }, atLeast)
}

func (s *Service) awaitLedger(ctx context.Context, atLeast *api.Position) error {
	_, err := awaitPosition(ctx, s.Replica, s.Ledger, func(v *replica.LedgerView) history.Position { return v.Position }, atLeast)
	return err
}

// awaitRecorded waits for history to reach a head, so that a read of history is never behind an earlier read of the state.
func (s *Service) awaitRecorded(ctx context.Context, h *replica.Head) (*history.View, error) {
	return awaitPosition(ctx, s.Replica, s.Recorded, func(v *history.View) history.Position { return v.End() }, replica.DescribePosition(h.Position))
}

func (s *Service) awaitHistory(ctx context.Context, atLeast *api.Position) (*history.View, error) {
	h, err := s.awaitHead(ctx, atLeast)
	if err != nil {
		return nil, err
	}
	return s.awaitRecorded(ctx, h)
}

func (s *Service) stamp(at history.Position) (*api.Position, *api.Freshness) {
	return replica.DescribePosition(at), s.Contact.Freshness(at.Height)
}

// heavy runs a read that may take milliseconds, in its turn, and gives its error a code.
func (s *Service) heavy(ctx context.Context, read func() error) error {
	done, err := s.readers.Take(ctx)
	if err != nil {
		return err
	}
	defer done()
	s.readAfterMoves(ctx) // with its turn held, so that few run however many come
	return s.refusal(ctx, read())
}

func (s *Service) refusal(ctx context.Context, err error) error {
	switch _, coded := errors.AsType[*connect.Error](err); {
	case err == nil || coded:
		return err
	case ctx.Err() != nil: // the node's files may have been closed under it
		return refuse(connect.CodeUnavailable, "this node is stopping; ask another verifier")
	case errors.Is(err, history.ErrDropped):
		return s.outOfRange()
	case archive.Failed(err):
		return s.archiveRefusal(err)
	case errors.Is(err, disk.ErrDamaged):
		return s.mend(err)
	}
	s.Log.Error("a read failed", "error", err)
	return refuse(connect.CodeUnavailable, "this node cannot read its disk; ask another verifier")
}

// limitOf applies a request's limit, which is 0 for the default.
func limitOf(asked uint32, usual, most int) (int, error) {
	if asked == 0 {
		return usual, nil
	} else if int(asked) > most {
		return 0, malformed("%d is past the limit of %d", asked, most)
	}
	return int(asked), nil
}

// GetVerifierStatus implements the API.
func (s *Service) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
	return s.status(), nil
}

// roomForLists lets the requests that carry lists be larger than the others.
func roomForLists(spec connect.Spec) []connect.HandlerOption {
	switch spec.Procedure {
	case apiconnect.VerifierServiceFindReferencesProcedure, apiconnect.VerifierServiceFindKeysProcedure:
		return []connect.HandlerOption{connect.WithReadMaxBytes(maxLookupBytes)}
	case apiconnect.VerifierServicePostTermsProcedure, apiconnect.VerifierServiceCheckPurchaseProcedure:
		return []connect.HandlerOption{connect.WithReadMaxBytes(maxProviderBytes)}
	}
	return nil
}
