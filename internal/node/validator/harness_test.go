package validator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var (
	operator, rich = validatortest.Key("operator"), validatortest.Key("rich")
	errDone        = errors.New("done")
)

// world is a cluster, and a reader's own state from which tests judge it.
type world struct {
	*validatortest.Cluster
	t     testing.TB
	up    *ledgerclient.Client
	state *ledger.State
}

func newWorld(t testing.TB, validators int, changes ...func(*genesis.Genesis)) *world {
	t.Helper()
	keys := validatortest.Keys(validators)
	g := validatortest.Genesis(keys)
	g.BlockMillis = 100
	for _, change := range changes {
		change(g)
	}
	w := &world{Cluster: validatortest.New(t, g, keys, validatortest.Opening), t: t}
	w.up, w.state = w.Client(), must(ledger.New(g))
	return w
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func (w *world) sign(key ed25519.PrivateKey, body ledger.Body) []byte {
	return ledger.Sign(key, w.state.ID(), body)
}

// followUntil applies blocks to the reader's state until done says so.
func (w *world) followUntil(what string, done func(ledgerclient.Block, *ledger.Effects) bool) {
	w.t.Helper()
	ctx, cancel := context.WithTimeout(w.t.Context(), validatortest.Patience)
	defer cancel()
	err := w.up.FollowState(ctx, w.state, func(b ledgerclient.Block, e *ledger.Effects) error {
		if done(b, e) {
			return errDone
		}
		return nil
	})
	if !errors.Is(err, errDone) {
		w.t.Fatalf("waiting for %s, at block %d: %v", what, w.state.Height(), err)
	}
}

// advance waits for blocks past any that a running node has now.
func (w *world) advance(blocks uint64) {
	w.t.Helper()
	w.up.Statuses(w.t.Context())
	goal := max(w.up.Tip().Height, w.state.Height()) + blocks
	w.followUntil("more blocks", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height >= goal })
}

// land sends transactions until each has been in a block.
func (w *world) land(txs ...[]byte) {
	w.t.Helper()
	missing := slices.Clone(txs)
	refusal := w.up.Submit(w.t.Context(), txs...)
	w.followUntil("transactions to land", func(b ledgerclient.Block, _ *ledger.Effects) bool {
		missing = slices.DeleteFunc(missing, b.Has)
		if len(missing) > 0 && b.Height >= w.up.Tip().Height && (refusal != nil || b.Height%10 == 0) {
			refusal = w.up.Submit(w.t.Context(), txs...)
		}
		return len(missing) == 0
	})
}

func (w *world) eventually(what string, holds func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(validatortest.Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// asBlocksPass is eventually for what takes many blocks. It allows as many as a ledger that keeps time makes
// in [validatortest.Patience], and has that patience for each, so that a slow machine does not fail it.
func (w *world) asBlocksPass(node int, what string, holds func() bool) {
	w.t.Helper()
	height := w.status(node).GetHeight()
	for last := height + uint64(validatortest.Patience/w.Genesis.BlockTime()); !holds(); {
		if height > last {
			w.t.Fatalf("gave up at block %d waiting until %s", height, what)
		}
		seen := height
		w.eventually(what, func() bool {
			height = max(height, w.status(node).GetHeight())
			return height > seen || holds()
		})
	}
}

var httpClient = &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (w *world) api(i int) apiconnect.LedgerServiceClient {
	return apiconnect.NewLedgerServiceClient(httpClient, serve.URL(w.Addresses[i]))
}

// status returns nil, whose getters give zeros, for a node that is down.
func (w *world) status(i int) *api.LedgerGetStatusResponse {
	status, _ := w.api(i).GetStatus(w.t.Context(), &api.LedgerGetStatusRequest{})
	return status
}

func (w *world) get(i int, path string) (status int, body string) {
	response, err := httpClient.Get(serve.URL(w.Addresses[i]) + path)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func (w *world) metric(i int, name string) float64 {
	w.t.Helper()
	_, text := w.get(i, "/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (\S+)$`).FindStringSubmatch(text)
	if match == nil {
		w.t.Fatalf("node %d has no metric %s", i, name)
	}
	return must(strconv.ParseFloat(match[1], 64))
}

// agree checks that each node is ready with a state that the reader has too, and that no key signed twice.
func (w *world) agree(nodes ...int) {
	w.t.Helper()
	for _, i := range nodes {
		var s *api.LedgerGetStatusResponse
		w.eventually("a node is ahead of the reader", func() bool {
			s = w.status(i)
			return s.GetVoting() && s.Problem == "" && s.Height > w.state.Height()
		})
		w.followUntil("a node's height", func(b ledgerclient.Block, _ *ledger.Effects) bool { return b.Height == s.Height })
		if got := merkle.Hash(s.StateHash); got != w.state.Hash() {
			w.t.Fatalf("node %d has state %s at block %d, and a clean replay has %s", i, got, s.Height, w.state.Hash())
		}
	}
	for i := range w.Nodes {
		if line := regexp.MustCompile(`.*(signed two|conflicting vote).*`).FindString(w.Log(i)); line != "" {
			w.t.Fatalf("node %d saw a key sign twice: %s", i, line)
		}
	}
}

// chunker makes the operator's chunks, in order.
type chunker struct {
	id     frame.ChainID
	number uint64
	prev   merkle.Hash
}

// next returns a signed chunk of exactly size bytes.
func (c *chunker) next(size int) []byte {
	const frameBytes = 8 << 10
	c.number++
	chunk := &ledger.Chunk{Number: c.number, Prev: c.prev}
	for left := size - ledger.ChunkOverhead; left > 0; {
		n := frameBytes
		if left < 2*frameBytes {
			n = left
		}
		data := frame.Header{Length: uint16(n - frame.HeaderSize), Signatures: 1, Work: 1}.Append(make([]byte, 0, n))
		chunk.Frames, left = append(chunk.Frames, data[:n]), left-n
	}
	c.prev = chunk.Hash()
	return ledger.Sign(operator, c.id, chunk)
}

// post keeps the ledger supplied with chunks, as a sequencer does: count of them
// each block time, resent until they land. The function that it returns waits
// for the last to land, and gives their number.
func (w *world) post(count, size int) (finish func() uint64) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var landed, made atomic.Uint64
	var finishing atomic.Bool
	var tasks sync.WaitGroup
	up := w.Client()
	w.t.Cleanup(func() { cancel(); tasks.Wait() })
	tasks.Go(func() {
		state := must(ledger.New(w.Genesis))
		err := up.FollowState(ctx, state, func(ledgerclient.Block, *ledger.Effects) error {
			number, _ := state.LastChunk()
			landed.Store(number)
			return nil
		})
		if ctx.Err() == nil {
			w.t.Errorf("the poster stopped following: %v", err)
		}
	})
	tasks.Go(func() {
		c := chunker{id: w.Genesis.ID()}
		var waiting [][]byte
		stuck := 0
		for tick := time.Tick(w.Genesis.BlockTime()); ctx.Err() == nil; <-tick {
			if left := int(c.number - landed.Load()); left < len(waiting) {
				waiting, stuck = waiting[len(waiting)-left:], 0
			}
			from := len(waiting)
			if stuck++; stuck%4 == 0 {
				from = 0
			}
			for i := 0; i < count && len(waiting) < 3*count && !finishing.Load(); i++ {
				made.Add(1)
				waiting = append(waiting, c.next(size))
			}
			_ = up.Submit(ctx, waiting[from:]...) // only landing counts
		}
	})
	return func() uint64 {
		finishing.Store(true)
		w.eventually("every chunk has landed", func() bool { return landed.Load() == made.Load() })
		cancel()
		tasks.Wait()
		return landed.Load()
	}
}

func wantError(t *testing.T, err error, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if err == nil || !strings.Contains(err.Error(), part) {
			t.Errorf("got the error %v, want one with %q", err, part)
		}
	}
}
