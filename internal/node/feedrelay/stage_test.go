package feedrelay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const patience = time.Minute

var (
	testChain = frame.ChainID{1, 2, 3, 4, 5}
	// afterRestore is a later signing id of that chain.
	afterRestore = frame.ChainID{1, 2, 3, 4, 9}
)

// source is a verifier and a sequencer whose streams the test writes. It has markets 0 and 1.
type source struct {
	apiconnect.UnimplementedVerifierServiceHandler
	apiconnect.UnimplementedLevelServiceHandler
	apiconnect.UnimplementedSequencerServiceHandler
	address  string
	stop     func()
	patience time.Duration // that relays have with it
	// clientMiB is the relays' memory for readers.
	clientMiB uint32
	changed   clock.Signal

	mu sync.Mutex
	script
}

type script struct {
	signingID    frame.ChainID
	blocks       [][]*api.WatchBlocksResponse // from block 1
	oldest       uint64                       // it lacks the blocks up to this
	tip          uint64                       // of the ledger, if that is past its blocks
	levels       []*api.WatchLevelsResponse
	down, frozen bool
	backfills    int
}

func inBackground(t *testing.T, run func(ctx context.Context, listen string) error) (address string, stop func()) {
	t.Helper()
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- run(ctx, address) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-done)
	})
	t.Cleanup(stop)
	return address, stop
}

func newSource(t *testing.T) *source {
	t.Helper()
	s := &source{patience: patience, signingID: testChain, levels: []*api.WatchLevelsResponse{{StartOver: true}}}
	s.post(&api.WatchBlocksResponse{Books: []*api.BookChanges{{Market: 0}, {Market: 1}}, Tickers: []*api.Ticker{{Market: 0}}})
	server := serve.New(testChain, func() error { return nil })
	signingID := func() (frame.ChainID, bool) { return s.now().signingID, true }
	path, handler := apiconnect.NewVerifierServiceHandler(s)
	server.Service(path, serve.NameSigningID(handler, signingID))
	path, handler = apiconnect.NewLevelServiceHandler(s)
	server.Service(path, serve.NameSigningID(handler, signingID))
	server.Service(apiconnect.NewSequencerServiceHandler(s))
	s.address, s.stop = inBackground(t, func(ctx context.Context, listen string) error { return server.Run(ctx, serve.Config{Listen: listen}) })
	return s
}

func (s *source) now() script {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.script
}

func (s *source) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	s.changed.Notify()
}

// post adds a block of some messages, and returns its height.
func (s *source) post(parts ...*api.WatchBlocksResponse) (height uint64) {
	s.change(func() {
		s.blocks = append(s.blocks, parts)
		height = uint64(len(s.blocks))
		for i, part := range parts {
			part.Height, part.More = height, i < len(parts)-1
		}
	})
	return height
}

func (s *source) match(levels ...*api.WatchLevelsResponse) {
	s.change(func() { s.levels = append(s.levels, levels...) })
}

// follow calls step with each new script, and at each heartbeat.
func (s *source) follow(ctx context.Context, step func(script) error) error {
	for history := s.now().signingID; ctx.Err() == nil; {
		changed, now := s.changed.Next(), s.now()
		if now.down || now.signingID != history {
			return connect.NewError(connect.CodeUnavailable, errors.New("it is down"))
		}
		if now.frozen {
			<-ctx.Done()
		} else if err := step(now); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(100 * time.Millisecond):
		case <-ctx.Done():
		}
	}
	return nil
}

func (s *source) WatchLevels(ctx context.Context, _ *api.WatchLevelsRequest, stream *connect.ServerStream[api.WatchLevelsResponse]) error {
	sent, opening := 0, len(s.now().levels)
	return s.follow(ctx, func(now script) (err error) {
		for ; sent < len(now.levels); sent++ {
			m := proto.CloneOf(now.levels[sent])
			m.More = m.More || sent < opening-1
			err = errors.Join(err, stream.Send(m))
		}
		last := now.levels[sent-1]
		return errors.Join(err, stream.Send(&api.WatchLevelsResponse{Ticket: last.Ticket, More: last.More}))
	})
}

// WatchBlocks applies no filter, which a relay must not rely on.
func (s *source) WatchBlocks(ctx context.Context, r *api.WatchBlocksRequest, stream *connect.ServerStream[api.WatchBlocksResponse]) error {
	sent, hasState := uint64(len(s.now().blocks))-1, false
	if r.Account != nil {
		s.change(func() { s.backfills++ })
	}
	if r.AfterHeight != nil {
		sent = *r.AfterHeight
		if sent < s.now().oldest {
			return connect.NewError(connect.CodeOutOfRange, errors.New("it lacks that history"))
		}
	}
	return s.follow(ctx, func(now script) (err error) {
		for ; sent < uint64(len(now.blocks)) && (r.UntilHeight == 0 || sent < r.UntilHeight); sent++ {
			atHead := sent+1 == uint64(len(now.blocks))
			for _, part := range now.blocks[sent] {
				if !hasState {
					part = now.withoutChanges(part, atHead)
				}
				err = errors.Join(err, stream.Send(part))
			}
			hasState = hasState || atHead
		}
		return errors.Join(err, stream.Send(&api.WatchBlocksResponse{Height: sent, Freshness: &api.Freshness{BlocksBehind: max(now.tip, sent) - sent}}))
	})
}

// withoutChanges returns a message for a reader that has no state yet.
func (s script) withoutChanges(part *api.WatchBlocksResponse, atHead bool) *api.WatchBlocksResponse {
	m := &api.WatchBlocksResponse{Height: part.Height, More: part.More, Events: part.Events, CatchingUp: !atHead, Snapshot: atHead}
	for _, earlier := range slices.Concat(s.blocks...) {
		if atHead && !part.More {
			proto.Merge(m, &api.WatchBlocksResponse{Books: earlier.Books, Tickers: earlier.Tickers, Candles: earlier.Candles})
			m.Ended = earlier.Ended
		}
	}
	return m
}

func encoded(m proto.Message) []byte {
	bytes, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return bytes
}

func happened(trades []*api.Trade, accounts map[uint64]*api.AccountEvents) *api.WatchBlocksResponse {
	events := &api.BlockEvents{Trades: trades}
	for account, its := range accounts {
		events.Accounts = append(events.Accounts, &api.EncodedAccountEvents{Account: account, Events: encoded(its)})
	}
	return &api.WatchBlocksResponse{Events: encoded(events)}
}

func paid(account, amount uint64) *api.WatchBlocksResponse {
	return happened(nil, map[uint64]*api.AccountEvents{account: {Payments: []*api.StatementLine{{Credit: amount}}}})
}

type relay struct {
	t       *testing.T
	address string
	stop    func()
}

// startRelay returns once both of its sources are current.
func (s *source) startRelay(t *testing.T, maxConnections uint32) *relay {
	t.Helper()
	r := &relay{t: t}
	r.address, r.stop = inBackground(t, func(ctx context.Context, listen string) error {
		cfg := Config{Listen: listen, MaxConnections: maxConnections, ClientMiB: s.clientMiB, Verifiers: []string{s.address}, Sequencers: []string{s.address}, patience: s.patience}
		return Serve(ctx, testChain, cfg, slog.New(slog.DiscardHandler))
	})
	r.awaitReady()
	return r
}

func (r *relay) status() *api.GetRelayStatusResponse {
	client := serve.NewClient()
	defer client.CloseIdleConnections()
	status, _ := apiconnect.NewRelayServiceClient(client, serve.URL(r.address)).GetRelayStatus(r.t.Context(), new(api.GetRelayStatusRequest))
	return status
}

func (r *relay) awaitReady() {
	require.Eventually(r.t, func() bool {
		status := r.status()
		return status.GetReady() && len(status.Problems) == 0
	}, patience, 5*time.Millisecond)
}

type visitor struct {
	t *testing.T
	*websocket.Conn
}

func (r *relay) dial() *visitor {
	ws, response, err := websocket.DefaultDialer.Dial("ws://"+r.address+Path, nil)
	require.NoError(r.t, err)
	require.NoError(r.t, response.Body.Close())
	require.NoError(r.t, ws.SetReadDeadline(time.Now().Add(patience)))
	r.t.Cleanup(func() { ws.Close() })
	return &visitor{r.t, ws}
}

// visit returns a connection that has been greeted, and has sent some requests.
func (r *relay) visit(requests ...string) *visitor {
	v := r.dial()
	require.Equal(r.t, "hello", v.read().Type)
	for _, request := range requests {
		v.ask(request)
	}
	return v
}

func (v *visitor) ask(request string) {
	require.NoError(v.t, v.WriteMessage(websocket.TextMessage, []byte(request)))
}

// read holds each message to the schema.
func (v *visitor) read() *api.RelayMessage {
	v.t.Helper()
	_, text, err := v.ReadMessage()
	require.NoError(v.t, err)
	m := new(api.RelayMessage)
	require.NoError(v.t, protojson.Unmarshal(text, m), "%s", text)
	return m
}

// next passes over heartbeats.
func (v *visitor) next() *api.RelayMessage {
	v.t.Helper()
	for {
		if m := v.read(); m.Type != "heartbeat" {
			return m
		}
	}
}

// expect compares the next messages, but for their times and checksums.
func (v *visitor) expect(messages ...string) {
	v.t.Helper()
	for _, text := range messages {
		want, got := new(api.RelayMessage), v.next()
		require.NoError(v.t, protojson.Unmarshal([]byte(text), want))
		got.RelayTimeUs, got.Checksum = 0, 0
		require.True(v.t, proto.Equal(want, got), "want %v\ngot  %v", want, got)
	}
}

// until reads heartbeats until one passes a test. Nothing else may come.
func (v *visitor) until(passes func(*api.RelayMessage) bool) {
	v.t.Helper()
	for {
		m := v.read()
		require.Equal(v.t, "heartbeat", m.Type, "%v", m)
		if passes(m) {
			return
		}
	}
}

func (v *visitor) expectFarewell(why code) (reason string) {
	v.t.Helper()
	m := v.next()
	require.Equal(v.t, []string{"error", "", string(why)}, []string{m.Type, m.Channel, m.Code}, m.Reason)
	_, _, err := v.ReadMessage()
	require.Equal(v.t, &websocket.CloseError{Code: closeStatus, Text: string(why)}, err)
	return m.Reason
}
