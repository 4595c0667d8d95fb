package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// slowLine carries all calls to nodes, which share its bytes a second.
type slowLine struct {
	rate  time.Duration
	node  http.Handler
	busy  chan struct{}
	calls atomic.Int32
}

func over(t *testing.T, rate time.Duration, nodes int, node http.Handler) (*Client, *slowLine) {
	line, c := &slowLine{rate: rate, node: node, busy: make(chan struct{}, 1)}, &Client{genesis: goods}
	c.life, c.close = context.WithCancelCause(t.Context())
	addresses := strings.Fields(strings.Repeat("node:1 ", nodes))
	c.sequencers.fill("sequencer", line, addresses, maxAnswerBytes, apiconnect.NewSequencerServiceClient)
	c.verifiers.fill("verifier", line, addresses, maxAnswerBytes, apiconnect.NewVerifierServiceClient)
	return c, line
}

func (l *slowLine) Do(request *http.Request) (*http.Response, error) {
	l.calls.Add(1)
	body, err := io.ReadAll(carried{request.Context(), l, request.Body})
	if err != nil {
		return nil, err
	}
	arrived, answer := request.Clone(request.Context()), httptest.NewRecorder()
	arrived.Body = io.NopCloser(bytes.NewReader(body))
	l.node.ServeHTTP(answer, arrived)
	response := answer.Result()
	response.Body = io.NopCloser(carried{request.Context(), l, answer.Body})
	return response, nil
}

type carried struct {
	ctx  context.Context
	line *slowLine
	from io.Reader
}

func (c carried) Read(p []byte) (int, error) {
	c.line.busy <- struct{}{}
	defer func() { <-c.line.busy }()
	n, err := c.from.Read(p[:min(len(p), 4<<10)])
	if !clock.Sleep(c.ctx, time.Duration(n)*time.Second/c.line.rate) {
		return 0, c.ctx.Err()
	}
	return n, err
}

type longStatement struct{ fakeVerifier }

func (longStatement) GetStatement(context.Context, *api.GetStatementRequest) (*api.GetStatementResponse, error) {
	return &api.GetStatementResponse{Lines: []*api.StatementLine{{Reference: strings.Repeat("x", 5<<20)}}}, nil
}

func TestALongAnswerComesDownASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, line := over(t, 450_000, 5, handler(apiconnect.NewVerifierServiceHandler(longStatement{})))
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		statement, err := c.LatestStatement(ctx, 1)
		require.NoError(t, err)
		require.Greater(t, proto.Size(statement), 5<<20)
		require.EqualValues(t, 2, line.calls.Load(), "each further node would share the line")
		time.Sleep(time.Second) // for the other download to notice
	})
}

func TestABacklogGoesUpASlowLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := over(t, 16_000, 1, handler(apiconnect.NewSequencerServiceHandler(&fakeSequencer{script: always(false)})))
		c.posted.start.Do(func() {}) // this node has no marks
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		txs := make([][]Op, 700)
		for i := range txs {
			for range MaxOps {
				txs[i] = append(txs[i], Transfer(1, 0, 1000))
			}
		}
		sent, err := signerOf(t, c).SendRecorded(ctx, txs, nil)
		require.NoError(t, err)
		require.NoError(t, sent[len(sent)-1].Posted(ctx))
	})
}
