package ledgerclient_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var (
	errDone = errors.New("done")
	rich    = validatortest.Key("rich")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func start(t testing.TB, validators int) (*validatortest.Cluster, context.Context) {
	keys := validatortest.Keys(validators)
	c := validatortest.Start(t, validatortest.Genesis(keys), keys, validatortest.Opening)
	ctx, cancel := context.WithTimeout(t.Context(), validatortest.Patience)
	t.Cleanup(cancel)
	return c, ctx
}

func mockNode(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler(&namesAChain{w}, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// namesAChain makes a mock's refusals a node's, and not a proxy's.
type namesAChain struct{ http.ResponseWriter }

func (w *namesAChain) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *namesAChain) WriteHeader(status int) {
	if status >= http.StatusBadRequest && w.Header().Get(call.ChainHeader) == "" {
		w.Header().Set(call.ChainHeader, "any")
	}
	w.ResponseWriter.WriteHeader(status)
}

// relay is a node that gives what the one at address gives, changed by edit.
func relay(t *testing.T, address string, edit func(r *http.Request, body []byte) []byte) string {
	return mockNode(t, func(w http.ResponseWriter, r *http.Request) {
		request := must(http.NewRequestWithContext(r.Context(), r.Method, serve.URL(address)+r.URL.RequestURI(), r.Body))
		request.Header.Set("Content-Type", r.Header.Get("Content-Type"))
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		body = edit(r, body)
		w.Header().Set("Content-Type", response.Header.Get("Content-Type"))
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.WriteHeader(response.StatusCode)
		_, _ = w.Write(body)
	})
}

func rewrite[T proto.Message](body []byte, message T, change func(T)) []byte {
	_ = proto.Unmarshal(body, message) // an error answer becomes a lie all the same
	change(message)
	return must(proto.Marshal(message))
}

func fetch(address, path string) []byte {
	response, err := http.Get(serve.URL(address) + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func badNodes(t *testing.T, honest, otherChain string) map[string]string {
	refusing := func(status int) string {
		return mockNode(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) })
	}
	return map[string]string{
		"dead":          must(serve.FreeAddress()),
		"frozen":        mockNode(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }),
		"rate-limited":  refusing(http.StatusTooManyRequests),
		"claims pruned": refusing(http.StatusGone),
		"another chain": otherChain,
		"stops midway": mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", "1000")
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		}),
		"claims a terabyte": mockNode(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "1000000000000") }),
		"flips a bit": relay(t, honest, func(_ *http.Request, body []byte) []byte {
			if len(body) > 0 {
				body[len(body)*2/3] ^= 1
			}
			return body
		}),
		"serves slower than the ledger": relay(t, honest, func(_ *http.Request, body []byte) []byte {
			time.Sleep(3 * time.Second)
			return body
		}),
		"tells plausible lies": relay(t, honest, func(r *http.Request, body []byte) []byte {
			switch path := r.URL.Path; {
			case strings.HasPrefix(path, "/v1/blocks/"):
				return fetch(honest, "/v1/blocks/1")
			case strings.HasSuffix(path, "/GetAccount"):
				return rewrite(body, &api.LedgerGetAccountResponse{}, func(m *api.LedgerGetAccountResponse) { m.Balances = []uint64{1} })
			case strings.HasSuffix(path, "/GetFinalRoot"):
				return rewrite(body, &api.LedgerGetFinalRootResponse{}, func(m *api.LedgerGetFinalRootResponse) { m.Batch = 9 })
			case strings.HasSuffix(path, "/GetStatus"):
				return rewrite(body, &api.LedgerGetStatusResponse{}, func(m *api.LedgerGetStatusResponse) { m.Height = 1 << 40 })
			}
			return body
		}),
	}
}

func TestABadNodeCostsOnlyTime(t *testing.T) {
	c, ctx := start(t, 4)
	other, _ := start(t, 1)
	sequence, payee := uint64(0), genesis.Address(keyfile.Public(validatortest.Key("payee")))
	for name, bad := range badNodes(t, c.Addresses[0], other.Addresses[0]) {
		// It is listed most often, so it is nearly always the first to be asked.
		up := must(ledgerclient.New(c.Genesis, append(slices.Repeat([]string{bad}, 6), c.Addresses[1])))
		tx := ledger.Sign(rich, c.Genesis.ID(), &ledger.Send{Sequence: sequence, To: payee, Amount: 10})
		sequence++
		state := must(ledger.New(c.Genesis))
		err := up.FollowState(ctx, state, func(b ledgerclient.Block, _ *ledger.Effects) error {
			if state.Sequence(keyfile.Public(rich)) == sequence {
				return errDone
			}
			if b.Height == 1 || b.Height >= up.Tip().Height {
				_ = up.Submit(ctx, tx) // only the block counts
			}
			return nil
		})
		if !errors.Is(err, errDone) {
			t.Fatalf("%s: following: %v", name, err)
		}
		if err := up.CheckState(ctx, state); err != nil {
			t.Errorf("%s: checking a true state: %v", name, err)
		}
		if tip := up.Tip(); tip.Height < state.Height() || tip.Height > 1<<20 {
			t.Errorf("%s: the tip is %d, at block %d", name, tip.Height, state.Height())
		}
		up.Close()

		must(c.Client().Block(ctx, state.Height()+3))
		up = must(ledgerclient.New(c.Genesis, []string{bad, c.Addresses[1], c.Addresses[2]}))
		if account, err := up.Account(ctx, payee); err != nil || account.Balances[0] != 10*sequence {
			t.Errorf("%s: the account is %v, %v", name, account, err)
		}
		if root, err := up.FinalRoot(ctx); err != nil || root.Final != state.Final() {
			t.Errorf("%s: the final root is %v, %v", name, root, err)
		}
		up.Close()
	}
}

func TestALoneLiarIsNeverBelieved(t *testing.T) {
	c, ctx := start(t, 1)
	other, _ := start(t, 1)
	bad := badNodes(t, c.Addresses[0], other.Addresses[0])
	for _, name := range []string{"another chain", "tells plausible lies"} {
		up := must(ledgerclient.New(c.Genesis, []string{bad[name]}))
		brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		if _, err := up.Block(brief, 2); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: Block = %v", name, err)
		}
		cancel()
		if root, err := up.FinalRoot(ctx); !errors.Is(err, ledgerclient.ErrUnreachable) {
			t.Errorf("%s: FinalRoot = %v, %v", name, root, err)
		}
	}
	if _, err := must(ledgerclient.New(c.Genesis, []string{bad["flips a bit"]})).Opening(ctx); !errors.Is(err, ledgerclient.ErrUnreachable) {
		t.Errorf("a changed opening file: %v", err)
	}
	if got := must(must(ledgerclient.New(c.Genesis, []string{bad["flips a bit"], c.Addresses[0]})).Opening(ctx)); !bytes.Equal(got, validatortest.Opening) {
		t.Errorf("the opening file is %q", got)
	}
}

func TestASnapshotIsCheckedAgainstASignedHeader(t *testing.T) { // fault V2
	c, ctx := start(t, 1)
	up := c.Client()
	honest, forged := must(ledger.New(c.Genesis)), must(ledger.New(c.Genesis))
	must(honest.Apply(nil))
	must(forged.Apply([][]byte{ledger.Sign(rich, forged.ID(), &ledger.Send{To: c.Genesis.Operator, Amount: 1})}))
	if err := up.CheckState(ctx, must(ledger.Unmarshal(c.Genesis, honest.Marshal()))); err != nil {
		t.Errorf("the true state: %v", err)
	}
	if err := up.CheckState(ctx, must(ledger.Unmarshal(c.Genesis, forged.Marshal()))); !errors.Is(err, ledgerclient.ErrStateMismatch) {
		t.Errorf("a state with a cent moved: %v", err)
	}
	if err := up.FollowState(ctx, forged, nil); !errors.Is(err, ledgerclient.ErrStateMismatch) || forged.Height() != 1 {
		t.Errorf("following from it: %v, at block %d", err, forged.Height())
	}
}

func TestTheTipStaysFreshBehindASlowReader(t *testing.T) { // fault V3
	c, ctx := start(t, 1)
	up := c.Client()
	err := up.Follow(ctx, 1, func(ledgerclient.Block) error {
		for up.Tip().Height < 30 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		return errors.Join(errDone, ctx.Err())
	})
	if errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the tip stayed at %d", up.Tip().Height)
	}
}

// FuzzRecord checks that no change to a block's record can change what a reader takes from it.
func FuzzRecord(f *testing.F) {
	// The validators' signatures hold in the fuzzer's other processes only if the chain is the same.
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	g.Nonce, g.Created = [32]byte{}, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	// So must the block be, which bears the time. They inherit it.
	const variable = "FUZZ_RECORD"
	if os.Getenv(variable) == "" {
		c := validatortest.New(f, g, keys, validatortest.Opening)
		c.Nodes[0].Hooks.Now = func() time.Time { return g.Created }
		c.StartAll()
		f.Setenv(variable, hex.EncodeToString(fetch(c.Addresses[0], "/v1/blocks/2"))) // the first with a commit inside
		c.StopAll()
	}
	record, validators := must(hex.DecodeString(os.Getenv(variable))), signed.NewValidators(g)
	want := must(validators.Record(record, 2))
	f.Add(record)
	for i := range record {
		changed := slices.Clone(record)
		changed[i] ^= 1
		f.Add(changed)
		f.Add(record[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := validators.Record(data, 2); err == nil && !bytes.Equal(got.Body, want.Body) {
			t.Errorf("another block was accepted: %v", got.Block)
		}
	})
}

func TestFreshHeightCoversABlockThatIsServedAndNotYetRun(t *testing.T) { // FR1
	t.Parallel()
	cluster, ctx := start(t, 1)
	up := cluster.Client()
	must(up.Block(ctx, 2))
	old := up.Statuses(ctx)[0].Status
	old.ServedCommit = nil // a busy node may have one, which would prove the next block by itself
	old.Tip = must(up.Block(ctx, old.Height+1)).Height
	for want, serves := range map[uint64]bool{old.Tip: true, old.Height: false} {
		running := relay(t, cluster.Addresses[0], func(r *http.Request, body []byte) []byte {
			if strings.HasSuffix(r.URL.Path, "/GetStatus") {
				return must(proto.Marshal(old))
			} else if !serves {
				return nil
			}
			return body
		})
		reader := must(ledgerclient.New(cluster.Genesis, []string{running}))
		t.Cleanup(reader.Close)
		if got := must(reader.FreshHeight(ctx)); got.Height != want {
			t.Errorf("the fresh height is %d, want %d", got.Height, want)
		}
	}
}
