package ledgerclient_test

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

// Only a decoded checkpoint can be checked, and decoding takes several times its size.
func TestACheckpointFarLargerThanItsPeersIsNotDownloaded(t *testing.T) {
	c, ctx := start(t, 4)
	offering := func(node, size int) string {
		return relay(t, c.Addresses[node], func(r *http.Request, body []byte) []byte {
			if r.URL.Path == "/v1/checkpoint" {
				return make([]byte, size)
			}
			return body
		})
	}
	large := offering(3, 20<<20)
	refusal := func(addresses ...string) error {
		up := must(ledgerclient.New(c.Genesis, addresses))
		defer up.Close()
		_, err := up.Checkpoint(ctx, ledger.BuiltIn(), 0) // none is of use, so all are asked
		return err
	}
	require.ErrorContains(t, refusal(offering(0, 1000), offering(1, 1000), large), "stated length is 20971520")
	require.ErrorIs(t, refusal(large, offering(2, 15<<20)), ledger.ErrDamaged, "one with no proof of its size is heard out if another node has its like")
}

// offered returns a node that is the first one, but for its checkpoint. The flag says whether a reader has taken all of that.
func offered(t *testing.T, address string, checkpoint []byte) (string, *atomic.Bool) {
	whole, proxy := new(atomic.Bool), httputil.NewSingleHostReverseProxy(must(url.Parse(serve.URL(address))))
	return mockNode(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/checkpoint" {
			proxy.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(checkpoint)))
		last := len(checkpoint) - 1
		if _, err := w.Write(checkpoint[:last]); err == nil {
			whole.Store(true)
		}
		_, _ = w.Write(checkpoint[last:])
	}), whole
}

func TestALiarsLargeCheckpointIsNotDownloadedWhenNoOtherIsOfUse(t *testing.T) {
	const large = 48 << 20 // far more than a stream's window
	c, ctx := start(t, 4)
	direct := must(ledgerclient.New(c.Genesis, c.Addresses[:1]))
	defer direct.Close()
	must(direct.Block(ctx, 2))
	state := must(ledger.New(c.Genesis))
	useless, _ := offered(t, c.Addresses[0], ledgerclient.Checkpoint{State: state}.Encode())
	must(must(direct.Block(ctx, 1)).Apply(state))
	truth := ledgerclient.Checkpoint{State: state}.Encode()

	another := validatortest.Genesis(validatortest.Keys(4))
	another.Nonce[0]++
	other := must(ledger.New(another))
	must(other.Apply(nil))

	for want, start := range map[string][]byte{
		"stated length":     nil,
		"must be from 0":    truth,
		"in its checkpoint": ledgerclient.Checkpoint{State: other}.Encode(),
	} {
		liar, downloaded := offered(t, c.Addresses[0], append(start, make([]byte, large)...))
		up := must(ledgerclient.New(c.Genesis, []string{liar, useless}))
		_, err := up.Checkpoint(ctx, ledger.BuiltIn(), 0)
		up.Close()
		require.ErrorContains(t, err, want)
		require.False(t, downloaded.Load(), want)
	}

	only, _ := offered(t, c.Addresses[0], truth)
	up := must(ledgerclient.New(c.Genesis, []string{only}))
	defer up.Close()
	got, err := up.CheckpointWithSlack(ctx, 1)
	require.NoError(t, err, "the only disk is heard out, at any size that it proves")
	require.Equal(t, state.Hash(), got.State.Hash())
}

func TestACheckpointOfEmptyInboxItemsCostsLittle(t *testing.T) {
	const itemBytes, items = 13, 1 << 20
	g := validatortest.Genesis(validatortest.Keys(4))
	empty := ledgerclient.Checkpoint{State: must(ledger.New(g))}.Encode()
	decode := func(at, count, size int) (allocated uint64, _ error) {
		encoded := slices.Concat(empty[:at], binary.LittleEndian.AppendUint32(nil, uint32(count)), make([]byte, size), empty[at+4:])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ledgerclient.DecodeCheckpoint(g, ledger.BuiltIn(), encoded)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc, err
	}
	// The inbox's count is where one empty item gives a state that fails only by its hash.
	at := 0
	for ; ; at++ {
		if _, err := decode(at, 1, itemBytes); bytes.Equal(empty[at:at+4], make([]byte, 4)) && err != nil && strings.Contains(err.Error(), "it hashes to") {
			break
		}
	}
	for _, count := range []int{items, items * itemBytes / (itemBytes + 32)} { // as many as fit, and as many as could be real
		allocated, err := decode(at, count, items*itemBytes)
		require.ErrorIs(t, err, ledger.ErrDamaged)
		require.Less(t, allocated, uint64(4*items*itemBytes), "%d items", count)
	}
}

func TestALargeAnswerIsReadWhole(t *testing.T) {
	sent := make([]byte, 33<<20+1)
	_, _ = rand.Read(sent)
	for _, size := range []int{0, 1, 16 << 20, 16<<20 + 1, len(sent)} {
		got, err := ledgerclient.ReadAll(&http.Response{ContentLength: int64(size), Body: io.NopCloser(bytes.NewReader(sent))}, size)
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent[:size], got), "%d bytes", size)
	}
}

func TestTheOnlyDisksLargeStateOfEdition1IsFetched(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "LG-G", Symptom: "stated length"}, func(t *testing.T) {
		keys := validatortest.Keys(4)
		g := validatortest.Genesis(keys)
		g.Image = machine.Editions()[1].Hash()
		c, ctx := validatortest.Start(t, g, keys, validatortest.Opening), t.Context()
		direct := c.Client(0)
		must(direct.Block(ctx, 2))
		state := must(ledger.New(g))
		must(must(direct.Block(ctx, 1)).Apply(state))
		only, _ := offered(t, c.Addresses[0], ledgerclient.Checkpoint{State: state}.Encode())
		up := must(ledgerclient.New(g, []string{only}))
		defer up.Close()
		must(up.CheckpointWithSlack(ctx, 1<<20))
		_, err := up.CheckpointWithSlack(ctx, 1) // which makes this state a large one
		require.NoError(t, err)
	})
}
