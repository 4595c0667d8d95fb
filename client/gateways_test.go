package client

import (
	"context"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// promptNode accepts every transaction, and has posted it by its next mark.
type promptNode struct {
	fakeSequencer
	tickets  atomic.Uint64
	passesAt uint64 // the ticket with which it says to try another
}

func (n *promptNode) Submit(_ context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	out := new(api.SubmitResponse)
	for range r.Transactions {
		out.Receipts = append(out.Receipts, &api.Receipt{Status: api.Receipt_ACCEPTED, Ticket: n.tickets.Add(1)})
	}
	out.TryAnother = n.tickets.Load() == n.passesAt
	return out, nil
}

func (n *promptNode) WatchPosted(ctx context.Context, _ *api.WatchPostedRequest, stream *connect.ServerStream[api.PostedMark]) error {
	for height := uint64(1); clock.Sleep(ctx, time.Second); height++ {
		if err := stream.Send(&api.PostedMark{Ticket: n.tickets.Load(), Height: height}); err != nil {
			return err
		}
	}
	return nil
}

// inMemory answers for every host with no sockets, so that it can run on a test's own clock.
type inMemory struct {
	node   http.Handler
	mu     sync.Mutex
	called map[string]bool
}

type pipedAnswer struct {
	*io.PipeWriter
	header http.Header
	begun  func()
}

func (a pipedAnswer) Header() http.Header { return a.header }
func (a pipedAnswer) WriteHeader(int)     { a.begun() }
func (a pipedAnswer) Flush()              { a.begun() }

func (a pipedAnswer) Write(p []byte) (int, error) {
	a.begun()
	return a.PipeWriter.Write(p)
}

func (m *inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	m.mu.Lock()
	m.called[r.URL.Host] = true
	m.mu.Unlock()
	body, writer := io.Pipe()
	header, headers := http.Header{call.ChainHeader: {goods.ID().String()}}, make(chan http.Header, 1)
	answer := pipedAnswer{writer, header, sync.OnceFunc(func() { headers <- header.Clone() })}
	context.AfterFunc(r.Context(), func() { _ = writer.CloseWithError(r.Context().Err()) })
	go func() {
		defer writer.Close()
		defer answer.begun()
		m.node.ServeHTTP(answer, r)
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: <-headers, Body: body, ContentLength: -1}, nil
}

func TestAClientStaysWithAGatewayUntilThatPassesItOn(t *testing.T) {
	for n := range 40 { // the order of the nodes is drawn at random
		passes := n % 2
		synctest.Test(t, func(t *testing.T) {
			c, err := New(&Network{
				Genesis: goods, Ledger: []string{"ledger"},
				Gateways: []string{"gateway0", "gateway1"}, Sequencers: []string{"sequencer0", "sequencer1", "sequencer2"},
			})
			require.NoError(t, err)
			defer c.Close()
			nodes := &inMemory{node: handler(apiconnect.NewSequencerServiceHandler(&promptNode{passesAt: uint64(10 * passes)})), called: map[string]bool{}}
			c.http.Transport = nodes
			signer := signerOf(t, c)
			for range 30 {
				require.NoError(t, post(t.Context(), signer, Transfer(1, 0, 1)))
			}
			nodes.mu.Lock()
			defer nodes.mu.Unlock()
			require.Len(t, nodes.called, 1+passes)
			require.Subset(t, map[string]bool{"gateway0": true, "gateway1": true}, nodes.called)
		})
	}
}
