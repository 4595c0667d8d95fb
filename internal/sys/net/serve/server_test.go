package serve_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/flood"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/pass"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	submit    = apiconnect.LedgerServiceSubmitProcedure
	clientMiB = 32
	patience  = time.Minute
	poll      = 10 * time.Millisecond
)

var (
	chain    = frame.ChainID{1}
	defender = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

type node struct {
	apiconnect.UnimplementedLedgerServiceHandler
	*serve.Server
	t       *testing.T
	address string
	stop    context.CancelFunc
}

func (*node) Submit(context.Context, *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
	return new(api.LedgerSubmitResponse), nil
}

// start runs a small node, after prepare has added its handlers.
func start(t *testing.T, prepare func(*serve.Server)) *node {
	address, err := serve.FreeAddress()
	require.NoError(t, err)
	n := &node{Server: serve.New(chain, func() error { return nil }), t: t, address: address}
	n.Standing = func(key [32]byte) budget.Standing {
		return map[bool]budget.Standing{true: budget.Staker}[bytes.Equal(key[:], defender.Public().(ed25519.PublicKey))]
	}
	n.Service(apiconnect.NewLedgerServiceHandler(n, serve.HandlerOptions(8<<20)))
	n.Mux.HandleFunc("/large", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 256<<10)) })
	n.Mux.HandleFunc("/wait", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	prepare(n.Server)
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- n.Run(ctx, serve.Config{Listen: address, ClientMiB: clientMiB, MaxConnections: 200}) }()
	n.stop = stop
	t.Cleanup(func() { require.NoError(t, <-done) })
	require.Eventually(t, func() bool { return n.get(t.Context(), "/healthz", "") == http.StatusOK }, patience, poll)
	return n
}

func plain(*serve.Server) {}

// get calls on a new connection, and returns the status, or 0.
func (n *node) get(ctx context.Context, path, shown string) int {
	client := call.NewClient()
	defer client.CloseIdleConnections()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, call.URL(n.address)+path, nil)
	request.Header.Set(pass.Header, shown)
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

func (n *node) flood(sources, count int, kind flood.Kind) *flood.Flood {
	strangers := &flood.Flood{Sources: sources}
	n.t.Cleanup(strangers.Wait)
	strangers.Start(n.t.Context(), n.address, count, kind)
	return strangers
}

func (n *node) metric(name, standing string) float64 {
	families, err := n.Metrics.Gather()
	require.NoError(n.t, err)
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "quayside_client_"+name && m.Label[0].GetValue() == standing {
				return m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	return 0
}

func liveMiB() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the second empties the pools of buffers
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc+stats.StackInuse) >> 20
}

func TestStrangersCostABoundedAmountAndOthersAreServed(t *testing.T) {
	for name, attack := range map[string]struct {
		count int
		kind  flood.Kind
	}{
		"a compressed request": {8, flood.Bomb(256 << 20)},
		"unread downloads":     {24, flood.UnreadGets("/large")},
		"unread small answers": {24, flood.UnreadGets("/healthz")},
		"calls that wait":      {24, flood.UnreadGets("/wait")},
		"unread bodies":        {150, flood.UnreadCalls("/wait", make([]byte, 1000))},
		"empty elements":       {16, flood.Post(submit, flood.EmptyList(1, 8<<20))},
		"unfinished uploads":   {64, flood.Unfinished(submit, 7<<20)},
		"large headers":        {150, flood.LargeHeaders("/wait")},
		"idle connections":     {600, flood.Kind{}},
	} {
		t.Run(name, func(t *testing.T) {
			n, before := start(t, plain), liveMiB()
			strangers := n.flood(8, attack.count, attack.kind)
			require.Eventually(t, func() bool { return strangers.Dialled.Load() >= int64(attack.count) }, patience, poll)
			for range 5 {
				time.Sleep(100 * time.Millisecond)
				require.Equal(t, http.StatusOK, n.get(t.Context(), "/large", pass.Sign(defender, chain, n.address)), "a staker")
				require.Eventually(t, func() bool { return n.get(t.Context(), "/large", "") == http.StatusOK }, patience, poll, "a stranger")
				require.LessOrEqual(t, n.metric("connections", "stranger"), 200.0)
			}
			// Goroutines that have been dropped, or are about to be refused, may take a moment to end.
			require.Eventually(t, func() bool { return liveMiB()-before < 3*clientMiB }, patience, poll)
		})
	}
}

// A chunk is a large upload, so posting would stop if strangers' uploads could take its room.
func TestAProvedKeyUploadsWhileStrangersFillTheirRoom(t *testing.T) {
	n := start(t, plain)
	n.flood(8, 64, flood.Unfinished(submit, 7<<20))
	require.Eventually(t, func() bool { return n.metric("refusals_total", "stranger")+n.metric("drops_total", "stranger") > 0 }, patience, poll)
	client := call.NewClient()
	defer client.CloseIdleConnections()
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set(pass.Header, pass.Sign(defender, chain, n.address))
	_, err := apiconnect.NewLedgerServiceClient(client, call.URL(n.address)).Submit(ctx, &api.LedgerSubmitRequest{Transactions: [][]byte{make([]byte, 4<<20)}})
	require.NoError(t, err)
}

func TestAStakersConnectionOutlastsAnyNumberOfStrangers(t *testing.T) {
	n := start(t, plain)
	var ended atomic.Bool
	go func() {
		n.get(t.Context(), "/wait", pass.Sign(defender, chain, n.address))
		ended.Store(true)
	}()
	require.Eventually(t, func() bool { return n.metric("connections", "staker") == 1 }, patience, poll)
	n.flood(0, 600, flood.Kind{}) // from its own address
	require.Eventually(t, func() bool { return n.metric("drops_total", "stranger") > 1500 }, patience, poll)
	require.False(t, ended.Load())
}

func TestOnlyAGoodPassGivesRoom(t *testing.T) {
	stranger := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	var stakers atomic.Int64
	var n *node
	n = start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/count", func(http.ResponseWriter, *http.Request) { stakers.Store(int64(n.metric("connections", "staker"))) })
	})
	for _, shown := range []string{
		"nonsense", pass.Sign(stranger, chain, n.address), pass.Sign(defender, frame.ChainID{2}, n.address), pass.Sign(defender, chain, "other:1"),
	} {
		require.Equal(t, http.StatusOK, n.get(t.Context(), "/count", shown))
		require.Zero(t, stakers.Load())
	}
	require.Equal(t, http.StatusOK, n.get(t.Context(), "/count", pass.Sign(defender, chain, n.address)))
	require.EqualValues(t, 1, stakers.Load())
}

func TestRequestsThatWouldGrowAreRefused(t *testing.T) {
	n := start(t, plain)
	for _, codec := range []connect.ClientOption{connect.WithClientOptions(), connect.WithProtoJSON()} {
		client := apiconnect.NewLedgerServiceClient(call.NewClient(), call.URL(n.address), codec)
		_, err := client.Submit(t.Context(), &api.LedgerSubmitRequest{Transactions: make([][]byte, 4096)})
		require.NoError(t, err)
		_, err = client.Submit(t.Context(), &api.LedgerSubmitRequest{Transactions: make([][]byte, 100_000)})
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
		require.ErrorContains(t, err, "send fewer at a time")
	}
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost,
		call.URL(n.address)+"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", strings.NewReader(""))
	request.Header = http.Header{"Content-Type": {"application/grpc"}, "Grpc-Encoding": {"gzip"}}
	response, err := call.NewClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	require.Contains(t, response.Header.Get("Grpc-Message")+response.Trailer.Get("Grpc-Message"), "unknown compression")
}

func TestAThousandWaitingCallsDelayAnotherConnectionByOne(t *testing.T) {
	turns, finish := budget.NewTurns(1), make(chan struct{})
	var waiting atomic.Int64
	n := start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/costly", func(_ http.ResponseWriter, r *http.Request) {
			waiting.Add(1)
			if done, err := turns.Take(r.Context()); err == nil {
				defer done()
				select {
				case <-finish:
				case <-r.Context().Done():
				}
			}
		})
	})
	client := call.NewClient()
	for i := range int64(200) {
		go func() {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, call.URL(n.address)+"/costly", nil)
			if response, err := client.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		require.Eventually(t, func() bool { return waiting.Load() > i }, patience, time.Millisecond)
	}
	answered := make(chan int)
	go func() { answered <- n.get(t.Context(), "/costly", "") }()
	require.Eventually(t, func() bool { return waiting.Load() > 200 }, patience, poll)
	for ahead := 0; ; ahead++ {
		select {
		case finish <- struct{}{}:
			time.Sleep(20 * time.Millisecond)
		case status := <-answered:
			require.Equal(t, http.StatusOK, status)
			require.Less(t, ahead, 50)
			return
		}
	}
}

func TestTheClientWithMostSeatsGivesWay(t *testing.T) {
	seats := budget.NewSeats(4, "feeds")
	var refused atomic.Bool
	n := start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/feed", func(w http.ResponseWriter, r *http.Request) {
			leave, err := seats.Take(r.Context())
			if err != nil {
				refused.Store(true)
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			defer leave()
			if host, _, _ := net.SplitHostPort(r.RemoteAddr); host != "127.0.0.1" {
				<-r.Context().Done()
			}
		})
	})
	n.flood(1, 1, flood.UnreadGets("/feed"))
	require.Eventually(t, func() bool { return seats.Taken() == 4 && refused.Load() }, patience, poll)
	require.Equal(t, http.StatusOK, n.get(t.Context(), "/feed", ""))
}

func TestCallsFinishWhileTheServerDrains(t *testing.T) {
	var n *node
	n = start(t, func(s *serve.Server) {
		s.Drain = patience
		s.Mux.HandleFunc("/last", func(w http.ResponseWriter, r *http.Request) {
			n.stop()
			if time.Sleep(200 * time.Millisecond); r.Context().Err() != nil {
				w.WriteHeader(http.StatusGone)
			}
		})
	})
	require.Equal(t, http.StatusOK, n.get(t.Context(), "/last", ""))
}

// An upload that is refused has still been read. Sent again and again, such uploads could take all of a node's time.
func TestAWastefulAddressIsHeldBack(t *testing.T) {
	const wasted, atLeast, crowd = 80 << 20, 2 * time.Second, 100
	var read atomic.Int64
	n := start(t, func(s *serve.Server) {
		s.Mux.HandleFunc("/reject", func(w http.ResponseWriter, r *http.Request) {
			size, _ := io.Copy(io.Discard, r.Body)
			read.Add(size)
			w.WriteHeader(http.StatusBadRequest)
		})
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	client, upload := call.NewClient(), make([]byte, 2<<20)
	defer client.CloseIdleConnections()
	began := time.Now()
	for ctx.Err() == nil && read.Load() < wasted {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, call.URL(n.address)+"/reject", bytes.NewReader(upload))
		if response, err := client.Do(request); err == nil {
			require.NoError(t, response.Body.Close())
		}
	}
	require.Greater(t, time.Since(began), atLeast)

	ended := make(chan error, crowd)
	for range crowd {
		go func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, call.URL(n.address)+"/wait", nil)
			response, err := client.Do(request)
			if err == nil {
				_ = response.Body.Close()
			}
			ended <- err
		}()
	}
	require.NotErrorIs(t, <-ended, context.DeadlineExceeded, "the address kept a crowded connection")
	require.Equal(t, http.StatusOK, n.get(t.Context(), "/healthz", ""))
}

func TestEveryStreamTellsProxiesNotToBufferIt(t *testing.T) {
	n := start(t, plain)
	for kind, want := range map[string]string{"application/connect+json": "no", "application/grpc-web+proto": "no", "application/proto": ""} {
		answer, err := http.Post(serve.URL(n.address)+"/large", kind, nil)
		require.NoError(t, err)
		require.NoError(t, answer.Body.Close())
		require.Equal(t, want, answer.Header.Get("X-Accel-Buffering"), kind)
	}
}
