package verifier

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/keyindex"
	"github.com/tidewell/quayside/internal/node/saleboard"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	maxRequestBytes = 4 << 10
	maxLookupBytes  = 64 << 10
	// positionPatience is how long a read waits for the position that it asks for.
	positionPatience = 2 * time.Second
	// coresPerReader limits reads that take more than microseconds to a share of
	// the cores, so that however many come, replay and duels keep the rest.
	coresPerReader = 4
)

// service is the public API.
type service struct {
	*node
	apiconnect.UnimplementedVerifierServiceHandler
	chain *api.GetChainResponse
	keys  keyindex.Index
	board *saleboard.Board
	ended endedOrders

	readers          *budget.Turns
	feeds, snapshots *budget.Seats
	exports          *rate.Limiter
}

func (n *node) serve(ctx context.Context) error {
	s := &service{
		node: n, readers: budget.NewTurns(parallel.Cores() / coresPerReader),
		feeds: budget.NewSeats(maxFeeds, "feeds"), snapshots: budget.NewSeats(maxSnapshotReaders, "downloads of a snapshot"),
		exports: newExportLimiter(n.genesis.BlockTime()), board: saleboard.New(n.genesis.BlockTime()),
	}
	var err error
	if s.chain, err = describeChain(n.genesis); err != nil {
		return err
	}
	server := serve.New(n.genesis.ID(), n.ready)
	server.Standing = n.standing
	server.Metrics.MustRegister(append(n.metrics.all, gauges{n})...)
	path, handler := apiconnect.NewVerifierServiceHandler(s, serve.HandlerOptions(maxRequestBytes), connect.WithConditionalHandlerOptions(roomForLists))
	server.Service(path, n.callsAfterMoves(serve.NameSigningID(handler, n.knownSigningID)))
	server.Mux.HandleFunc("GET "+ledgerclient.RestoresPath, n.serveRestores)
	if n.cfg.Explorer != nil {
		server.Mux.Handle("/", n.cfg.Explorer)
	}
	return server.Run(ctx, n.cfg.Config)
}

// knownSigningID returns false until the node has heard from the ledger, since a new node could not tell of a restore before.
func (n *node) knownSigningID() (frame.ChainID, bool) {
	id, current := n.lookout.SigningID()
	return id, current && n.contact.called.Load()
}

func refuse(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// notFound is an answer too, so it also says if it is stale.
func (s *service) notFound(height uint64, format string, args ...any) error {
	fresh, text := s.contact.freshness(height), fmt.Sprintf(format, args...)
	if fresh.Stale {
		text += "; this answer is stale: " + fresh.Reason
	}
	refusal := connect.NewError(connect.CodeNotFound, errors.New(text))
	if detail, err := connect.NewErrorDetail(fresh); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}

// awaitPosition waits until what a stage has published may answer a read for atLeast.
func awaitPosition[T any](ctx context.Context, n *node, stage *latest[T], at func(*T) history.Position, atLeast *api.Position) (*T, error) {
	good := func(value *T) bool {
		p := at(value)
		return p.Height >= atLeast.GetHeight() && p.Transactions >= atLeast.GetTransactions() && n.contact.notReached(p.Height) == ""
	}
	// The head is published last at a start, and the floor is raised before that.
	if n.head.get() == nil {
		return nil, refuse(connect.CodeUnavailable, "this node is loading its state; retry, or ask another verifier")
	} else if trouble := n.lookout.Trouble(); trouble != "" {
		return nil, refuse(connect.CodeUnavailable, "%s", trouble)
	} else if value := stage.get(); good(value) {
		return value, nil
	}
	ctx, cancel := context.WithTimeout(ctx, positionPatience)
	defer cancel()
	if value := stage.await(ctx, good); value != nil {
		return value, nil
	}
	p := at(stage.get())
	if reason := n.contact.notReached(p.Height); reason != "" {
		return nil, refuse(connect.CodeUnavailable, "this node does not answer yet: %s; retry, or ask another verifier", reason)
	}
	return nil, refuse(connect.CodeUnavailable, "this node is at block %d with %d transactions, short of block %d with %d; retry, or ask another verifier",
		p.Height, p.Transactions, atLeast.GetHeight(), atLeast.GetTransactions())
}

func (s *service) awaitHead(ctx context.Context, atLeast *api.Position) (*head, error) {
	return awaitPosition(ctx, s.node, s.head, func(h *head) history.Position { return h.Position }, atLeast)
}

func (s *service) awaitLedger(ctx context.Context, atLeast *api.Position) error {
	_, err := awaitPosition(ctx, s.node, s.ledger, func(v *ledgerView) history.Position { return v.Position }, atLeast)
	return err
}

// awaitRecorded waits for history to reach a head, so that a read of history is never behind an earlier read of the state.
func (s *service) awaitRecorded(ctx context.Context, h *head) (*history.View, error) {
	return awaitPosition(ctx, s.node, s.recorded, func(v *history.View) history.Position { return v.End() }, position(&h.facts))
}

func (s *service) awaitHistory(ctx context.Context, atLeast *api.Position) (*history.View, error) {
	h, err := s.awaitHead(ctx, atLeast)
	if err != nil {
		return nil, err
	}
	return s.awaitRecorded(ctx, h)
}

func (s *service) stamp(at history.Position) (*api.Position, *api.Freshness) {
	return &api.Position{Height: at.Height, Transactions: at.Transactions}, s.contact.freshness(at.Height)
}

// heavy runs a read that may take milliseconds, in its turn, and gives its error a code.
func (s *service) heavy(ctx context.Context, read func() error) error {
	done, err := s.readers.Take(ctx)
	if err != nil {
		return err
	}
	defer done()
	s.readAfterMoves(ctx) // with its turn held, so that few run however many come
	err = read()
	switch _, coded := errors.AsType[*connect.Error](err); {
	case err == nil || coded:
		return err
	case ctx.Err() != nil: // the node's files may have been closed under it
		return refuse(connect.CodeUnavailable, "this node is stopping; ask another verifier")
	case errors.Is(err, history.ErrDropped):
		return s.outOfRange()
	case errors.Is(err, disk.ErrDamaged):
		return s.mend(err)
	}
	s.log.Error("a read failed", "error", err)
	return refuse(connect.CodeUnavailable, "this node cannot read its disk; ask another verifier")
}

// limitOf applies a request's limit, which is 0 for the default.
func limitOf(asked uint32, usual, most int) (int, error) {
	if asked == 0 {
		return usual, nil
	} else if int(asked) > most {
		return 0, refuse(connect.CodeInvalidArgument, "%d is past the limit of %d", asked, most)
	}
	return int(asked), nil
}

// GetVerifierStatus implements the API.
func (s *service) GetVerifierStatus(context.Context, *api.GetVerifierStatusRequest) (*api.GetVerifierStatusResponse, error) {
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
