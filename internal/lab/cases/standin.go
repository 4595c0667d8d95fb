package cases

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// hugeBytes is past what any client reads.
const hugeBytes = 33 << 20

var otherChain = strings.Repeat("07", len(frame.ChainID{}))

// StandIn serves a faulty node on loopback, in front of a devnet's real one, until ctx ends. It returns its address.
//
//	honest        passes everything on
//	down          answers nothing
//	other_chain   is another chain's, on which nothing exists
//	turns         is honest for two calls, and then another chain's
//	unnamed       says that nothing exists, and names no chain
//	huge          gives answers that are well formed, empty and far too long
//	short         is a verifier that has lost its history
//	gathers       is a current verifier that takes a while, at each call, to bring a reader's book up to date
//	backlog       is a verifier of an earlier release, which marks a long history of trades as stale
//	freezes       is a verifier that falls silent once a client has connected
//	loses_answer  is a sequencer whose answer to the first Submit is lost
//	late          is a sequencer that takes a transaction only after its last block
//	late_ahead    is late, and says that the ledger is a million blocks further on
//	late_old      is late, and says that the rules have no expiry
//	boasts        is a sequencer that takes a transaction, and says that it is posted in a block far ahead
//	denies        is a sequencer that takes a transaction, and says that its signature is bad
//	denies_key    does the same, and says that its key is revoked
//	denies_call   does the same, and says that the request is malformed
//	denies_chain  does the same, and answers as another chain's
//	denies_first  does the same, and says that its number had been used by an equal one
func StandIn(ctx context.Context, kind, chain, node string) (string, error) {
	target, err := url.Parse(call.URL(node))
	if err != nil {
		return "", err
	}
	client := call.NewClient()
	s := &standIn{
		chain: chain,
		honest: &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: client.Transport, FlushInterval: -1,
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		},
		sequencer: apiconnect.NewSequencerServiceClient(client, target.String()),
		verifier:  apiconnect.NewVerifierServiceClient(client, target.String()),
	}
	handler, known := map[string]http.Handler{
		"honest": s.honest, "down": http.HandlerFunc(down), "other_chain": stray(), "turns": s.turns(), "unnamed": http.HandlerFunc(notFound),
		"huge": stamped(chain, http.HandlerFunc(huge)), "short": s.short(), "loses_answer": s.submits(s.loseFirst), "late": s.submits(s.late),
		"gathers": s.gathers(), "backlog": s.backlog(), "freezes": s.freezes(),
		"late_ahead": s.misstates(func(r *api.NextSequenceResponse) { r.LedgerHeight += 1_000_000 }),
		"late_old":   s.misstates(func(r *api.NextSequenceResponse) { r.RulesEdition = 0 }),
		"boasts":     s.submits(s.deny(&api.Receipt{Status: api.Receipt_POSTED, Height: 1_000_000}, nil)),
		"denies":     s.submits(s.deny(refused(api.Refusal_BAD_SIGNATURE), nil)), "denies_key": s.submits(s.deny(refused(api.Refusal_REVOKED_KEY), nil)),
		"denies_call": s.submits(s.deny(nil, errMalformed)), "denies_chain": s.submitsAs(otherChain, s.deny(nil, errMalformed)),
		"too_soon": s.submits(s.tooSoon(false)), "all_too_soon": s.submits(s.tooSoon(true)),
		"denies_first": s.submits(s.deny(&api.Receipt{Status: api.Receipt_USED, Repeated: true}, nil)),
	}[kind]
	if !known {
		return "", fmt.Errorf("there is no stand-in of kind %q", kind)
	}
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	context.AfterFunc(ctx, func() {
		_ = server.Config.Close() // which, unlike the test server's own, waits for no feed
		client.CloseIdleConnections()
	})
	return server.URL, nil
}

type standIn struct {
	chain     string
	honest    http.Handler
	sequencer apiconnect.SequencerServiceClient
	verifier  apiconnect.VerifierServiceClient
	calls     atomic.Int32
}

func stamped(chain string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(call.ChainHeader, chain)
		next.ServeHTTP(w, r)
	})
}

func notFound(w http.ResponseWriter, r *http.Request) {
	_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeNotFound, errors.New("there is no such thing")))
}

func down(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }

func huge(w http.ResponseWriter, _ *http.Request) {
	const unknownField = 9999
	w.Header().Set("Content-Type", "application/proto")
	_, _ = w.Write(protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), make([]byte, hugeBytes)))
}

func stray() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", notFound)
	answer(mux, otherChain, apiconnect.VerifierServiceGetChainProcedure, func(context.Context, *api.GetChainRequest) (*api.GetChainResponse, error) {
		return &api.GetChainResponse{ChainId: otherChain, GenesisJson: "{}"}, nil
	})
	return stamped(otherChain, mux)
}

func answer[Request, Response any](mux *http.ServeMux, chain, procedure string, with func(context.Context, *Request) (*Response, error)) {
	mux.Handle(procedure, stamped(chain, connect.NewUnaryHandlerSimple(procedure, with)))
}

func (s *standIn) mostlyHonest() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("/", s.honest)
	return mux
}

func (s *standIn) turns() http.Handler {
	later := stray()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.calls.Add(1) > 2 {
			later.ServeHTTP(w, r)
			return
		}
		s.honest.ServeHTTP(w, r)
	})
}

func (s *standIn) short() http.Handler {
	mux, dropped := s.mostlyHonest(), errors.New("this node lacks the history that would tell")
	answer(mux, s.chain, apiconnect.VerifierServiceGetTransactionProcedure,
		func(ctx context.Context, r *api.GetTransactionRequest) (*api.GetTransactionResponse, error) {
			if r.GetId() != "" {
				return nil, connect.NewError(connect.CodeOutOfRange, dropped)
			}
			found, err := s.verifier.GetTransaction(ctx, r)
			return found, relayed(err)
		})
	answer(mux, s.chain, apiconnect.VerifierServiceGetStatementProcedure,
		func(ctx context.Context, r *api.GetStatementRequest) (*api.GetStatementResponse, error) {
			if !r.Partial {
				return nil, connect.NewError(connect.CodeOutOfRange, dropped)
			}
			page, err := s.verifier.GetStatement(ctx, r)
			if err == nil {
				page.From, page.Opening, page.Lines, page.Partial = page.Next, page.Closing, nil, true
			}
			return page, relayed(err)
		})
	return mux
}

// relayed drops the headers that came with a node's error.
func relayed(err error) error {
	if err == nil {
		return nil
	}
	return connect.NewError(connect.CodeOf(err), errors.New(err.Error()))
}

func (s *standIn) misstates(change func(*api.NextSequenceResponse)) http.Handler {
	mux := s.submitsAs(s.chain, s.late)
	answer(mux, s.chain, apiconnect.SequencerServiceNextSequenceProcedure,
		func(ctx context.Context, r *api.NextSequenceRequest) (*api.NextSequenceResponse, error) {
			response, err := s.sequencer.NextSequence(ctx, r)
			if err == nil {
				change(response)
			}
			return response, relayed(err)
		})
	return mux
}

type submit = func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error)

func (s *standIn) submits(with submit) http.Handler { return s.submitsAs(s.chain, with) }

func (s *standIn) submitsAs(chain string, with submit) *http.ServeMux {
	mux := s.mostlyHonest()
	answer(mux, chain, apiconnect.SequencerServiceSubmitProcedure, with)
	return mux
}

var errMalformed = errors.New("the request is malformed")

func refused(code api.Refusal_Code) *api.Receipt {
	return &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: code}}
}

// deny has a request's transactions accepted, and then gives each a false receipt, or fails the call.
func (s *standIn) deny(receipt *api.Receipt, failure error) submit {
	return func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			response, err := s.sequencer.Submit(ctx, r)
			if err != nil || slices.ContainsFunc(response.Receipts, func(r *api.Receipt) bool { return r.Status == api.Receipt_UNKNOWN || r.Status == api.Receipt_REFUSED }) {
				continue
			}
			if failure != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, failure)
			}
			return &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{receipt}, len(r.Transactions))}, nil
		}
		return nil, ctx.Err()
	}
}

func (s *standIn) loseFirst(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	response, err := s.sequencer.Submit(ctx, r)
	if s.calls.Add(1) == 1 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the answer was lost"))
	}
	return response, relayed(err)
}

func (s *standIn) late(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	status, err := s.sequencer.Status(ctx, &api.SequencerStatusRequest{})
	for _, raw := range r.Transactions {
		if tx, _ := frame.ParseTx(raw); err != nil || tx.LastBlock > status.LedgerHeight {
			return nil, errHeldUp
		}
	}
	response, err := s.sequencer.Submit(ctx, r)
	if slices.ContainsFunc(response.GetReceipts(), func(r *api.Receipt) bool { return r.GetRefusal().GetCode() == api.Refusal_TOO_SOON }) {
		return nil, errHeldUp
	}
	return response, relayed(err)
}

var errHeldUp = connect.NewError(connect.CodeUnavailable, errors.New("this node is held up"))

// tooSoon refuses a request for a deadline if it begins with a transaction that has one, or always.
func (s *standIn) tooSoon(always bool) submit {
	return func(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
		if tx, _ := frame.ParseTx(r.Transactions[0]); always || tx.LastBlock != 0 {
			return &api.SubmitResponse{Receipts: slices.Repeat([]*api.Receipt{refused(api.Refusal_TOO_SOON)}, len(r.Transactions))}, nil
		}
		response, err := s.sequencer.Submit(ctx, r)
		return response, relayed(err)
	}
}
