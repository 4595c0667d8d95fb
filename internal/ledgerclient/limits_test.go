package ledgerclient_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const proxiedBlock = time.Second

var aPlay = append([]byte{byte(ledger.KindPlay)}, bytes.Repeat([]byte{1}, 2*ledger.TxOverhead)...)

// A limit returns the status with which a proxy turns a request away, or 0 and what to call when the request ends.
type limit func(host, path string) (status int, done func())

// proxied is five nodes behind a limit, with no sockets. They take every transaction, and make a reader wait for block 9.
type proxied struct {
	limit      limit
	retryAfter string
	mostBytes  int64

	mu    sync.Mutex
	calls []proxiedCall
}

type proxiedCall struct {
	at         time.Time
	host, path string
	passed     bool
	bytes      int64
}

func (p *proxied) RoundTrip(r *http.Request) (*http.Response, error) {
	var size int64
	if r.Body != nil {
		size, _ = io.Copy(io.Discard, r.Body)
		_ = r.Body.Close()
	}
	p.mu.Lock()
	status, done := p.limit(r.URL.Host, r.URL.Path)
	if p.mostBytes > 0 && size > p.mostBytes {
		status = http.StatusRequestEntityTooLarge
	}
	p.calls = append(p.calls, proxiedCall{time.Now(), r.URL.Host, r.URL.Path, status == 0, size})
	p.mu.Unlock()
	takes := time.Millisecond
	if status == 0 && r.URL.Path == "/v1/blocks/9" {
		takes = 20 * time.Second
	}
	live := clock.Sleep(r.Context(), takes)
	if done != nil {
		p.mu.Lock()
		done()
		p.mu.Unlock()
	}
	if !live {
		return nil, context.Cause(r.Context())
	} else if status != 0 {
		return &http.Response{StatusCode: status, Header: http.Header{"Retry-After": {p.retryAfter}}, Body: http.NoBody}, nil
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{call.ChainHeader: {"1"}, "Content-Type": {"application/proto"}}, Body: http.NoBody}, nil
}

func (p *proxied) seen(path string) []proxiedCall {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.calls), func(c proxiedCall) bool { return !strings.Contains(c.path, path) })
}

// run gives test a client, and a way to start work that ends with it.
func (p *proxied) run(t *testing.T, test func(t *testing.T, up *ledgerclient.Client, start func(func(context.Context)))) {
	g := validatortest.Genesis(validatortest.Keys(5))
	g.BlockMillis = int(proxiedBlock.Milliseconds())
	synctest.Test(t, func(t *testing.T) {
		up := must(ledgerclient.New(g, []string{"mock://0", "mock://1", "mock://2", "mock://3", "mock://4"}))
		up.RegisterProtocol("mock", p)
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // for every goroutine to end
		defer up.Close()
		defer stop()
		test(t, up, func(work func(context.Context)) { go work(ctx) })
	})
}

func shared(string) string    { return "" }
func each(host string) string { return host }

func perSecond(by func(string) string, count rate.Limit, burst, status int) limit {
	buckets := map[string]*rate.Limiter{}
	return func(host, _ string) (int, func()) {
		if buckets[by(host)] == nil {
			buckets[by(host)] = rate.NewLimiter(count, burst)
		}
		if buckets[by(host)].Allow() {
			return 0, nil
		}
		return status, nil
	}
}

func atOnce(by func(string) string) limit {
	busy := map[string]bool{}
	return func(host, _ string) (int, func()) {
		if busy[by(host)] {
			return http.StatusServiceUnavailable, nil
		}
		busy[by(host)] = true
		return 0, func() { busy[by(host)] = false }
	}
}

func always(status int) limit { return func(string, string) (int, func()) { return status, nil } }

// The readers here take every turn that the client lets them have.
func TestAPlayGoesBeforeAllElseUnderALimit(t *testing.T) {
	for name, c := range map[string]struct {
		limit      limit
		retryAfter string
		path       string
	}{
		"15 a second for all":       {perSecond(shared, 15, 15, http.StatusTooManyRequests), "", "/v1/blocks/1"},
		"5 a second, with no burst": {perSecond(shared, 5, 1, http.StatusServiceUnavailable), "", "/v1/blocks/1"},
		"2 a second for each":       {perSecond(each, 2, 2, http.StatusForbidden), "", "/v1/blocks/1"},
		"with a long Retry-After":   {perSecond(shared, 15, 15, http.StatusTooManyRequests), "60", "/v1/blocks/1"},
		"one at once for all":       {atOnce(shared), "", "/v1/blocks/9"},
		"one at once for each":      {atOnce(each), "", "/v1/blocks/9"},
	} {
		t.Run(name, func(t *testing.T) {
			p := &proxied{limit: c.limit, retryAfter: c.retryAfter}
			p.run(t, func(t *testing.T, up *ledgerclient.Client, start func(func(context.Context))) {
				for node := range 5 {
					start(func(ctx context.Context) {
						for clock.Sleep(ctx, time.Millisecond) {
							_ = up.Get(ctx, fmt.Sprint("mock://", node, c.path))
						}
					})
				}
				time.Sleep(3 * proxiedBlock / 2)
				_ = up.Submit(t.Context(), aPlay) // sending goes on
				time.Sleep(proxiedBlock + time.Millisecond)
				took := map[string]bool{}
				for _, call := range p.seen("Submit") {
					require.NotZero(t, call.bytes, "an empty request was sent")
					if call.passed {
						took[call.host] = true
					}
				}
				require.Greater(t, len(took), up.Validators().Faulty(), "within a block, no honest node need have it")
			})
		})
	}
}

func TestNodesThatTurnEveryPlayAwayDoNotKeepBlocksFromComing(t *testing.T) {
	for refusers, most := range map[string]time.Duration{"1": 0, "1234": proxiedBlock / 2} {
		p := &proxied{limit: func(host, _ string) (int, func()) {
			if strings.Contains(refusers, host) {
				return http.StatusTooManyRequests, nil
			}
			return 0, nil
		}}
		p.run(t, func(t *testing.T, up *ledgerclient.Client, _ func(func(context.Context))) {
			for range 10 {
				require.NoError(t, up.Submit(t.Context(), aPlay))
				time.Sleep(proxiedBlock / 3)
				began := time.Now()
				require.NoError(t, up.Get(t.Context(), "mock://0/v1/blocks/1"))
				require.LessOrEqual(t, time.Since(began), most+2*time.Millisecond)
			}
		})
	}
}

func TestAReaderBacksOffAndKeepsToRetryAfter(t *testing.T) {
	for retryAfter, least := range map[string]time.Duration{"": retryFloor, "3": 3 * time.Second} {
		p := &proxied{limit: always(http.StatusTooManyRequests), retryAfter: retryAfter}
		p.run(t, func(t *testing.T, up *ledgerclient.Client, start func(func(context.Context))) {
			start(func(ctx context.Context) { _, _ = up.Block(ctx, 1) })
			time.Sleep(time.Minute)
			calls := slices.DeleteFunc(p.seen(""), func(c proxiedCall) bool { return c.host != "0" })
			require.Greater(t, len(calls), 10)
			for i := 5; i < len(calls); i++ {
				require.GreaterOrEqual(t, calls[i].at.Sub(calls[i-1].at), least)
			}
		})
	}
}

const retryFloor = proxiedBlock / 5

func TestAProxysAnswerIsNoVerdict(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusNotFound, http.StatusGone, http.StatusNotImplemented} {
		(&proxied{limit: always(status)}).run(t, func(t *testing.T, up *ledgerclient.Client, _ func(func(context.Context))) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			up.Show(ctx, []byte{1}, func(bool) { t.Errorf("HTTP %d counted as a validator's answer", status) })
			_, err := up.Block(ctx, 1)
			require.ErrorIs(t, err, context.DeadlineExceeded, "HTTP %d", status)
		})
	}
}

func TestTransactionsGoInAsManyRequestsAsAProxysLimitOnBodiesNeeds(t *testing.T) {
	p := &proxied{limit: always(0), mostBytes: 3 * int64(len(aPlay))}
	p.run(t, func(t *testing.T, up *ledgerclient.Client, _ func(func(context.Context))) {
		require.NoError(t, up.Submit(t.Context(), slices.Repeat([][]byte{aPlay}, 11)...))
	})
}

func TestARollCallGetsPastTheWaitForTheNextBlock(t *testing.T) {
	p := &proxied{limit: atOnce(shared)}
	p.run(t, func(t *testing.T, up *ledgerclient.Client, start func(func(context.Context))) {
		start(func(ctx context.Context) { _ = up.Get(ctx, "mock://0/v1/blocks/9") })
		synctest.Wait()
		for range 2 {
			_, _ = up.FreshHeight(t.Context()) // these nodes vouch for nothing
		}
		require.Len(t, slices.DeleteFunc(p.seen("GetStatus"), func(c proxiedCall) bool { return !c.passed }), 5)
	})
}
