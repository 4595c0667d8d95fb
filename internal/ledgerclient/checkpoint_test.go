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
	require.ErrorIs(t, refusal(large), ledger.ErrDamaged, "a node that may have the only disk is heard out")
}

// besideALiar asks two nodes of four for a checkpoint: a liar with a large one, and then an honest node, whose own may be of use.
// It reports whether the liar's was downloaded.
func besideALiar(t *testing.T, ofUse bool) (downloaded bool, _ error) {
	c, ctx := start(t, 4)
	direct := must(ledgerclient.New(c.Genesis, c.Addresses[:1]))
	defer direct.Close()
	state := must(ledger.New(c.Genesis))
	if must(direct.Block(ctx, 2)); ofUse {
		must(must(direct.Block(ctx, 1)).Apply(state))
	}
	const large = 48 << 20 // far more than a stream's window
	var whole atomic.Bool
	offering := func(checkpoint []byte) string {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(serve.URL(c.Addresses[0]))))
		return mockNode(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/checkpoint" {
				proxy.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Length", strconv.Itoa(len(checkpoint)))
			last := len(checkpoint) - 1
			if _, err := w.Write(checkpoint[:last]); err == nil && len(checkpoint) == large {
				whole.Store(true)
			}
			_, _ = w.Write(checkpoint[last:])
		})
	}
	up := must(ledgerclient.New(c.Genesis, []string{offering(make([]byte, large)), offering(ledgerclient.Checkpoint{State: state}.Encode())}))
	defer up.Close()
	up.AskFirst(0)
	_, err := up.Checkpoint(ctx, ledger.BuiltIn(), 0)
	return whole.Load(), err
}

func TestTheOnlyTrueCheckpointIsTriedBeforeALiarsLargerOne(t *testing.T) {
	downloaded, err := besideALiar(t, true)
	require.NoError(t, err)
	require.False(t, downloaded)
}

// Nothing shows a checkpoint to be false until it has been decoded, and the liar may have the only disk.
func TestALiarsLargeCheckpointIsNotDownloadedWhenNoOtherIsOfUse(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "LG-G", Symptom: "the liar's checkpoint was downloaded"}, func(t *testing.T) {
		downloaded, err := besideALiar(t, false)
		require.Error(t, err)
		require.False(t, downloaded, "the liar's checkpoint was downloaded")
	})
}

func TestCheckpointsAreTriedFromTheSmallestThatMayBeTrue(t *testing.T) {
	const mib, slack, gib = 1 << 20, 16 << 20, 1 << 30
	for name, c := range map[string]struct {
		faulty       int
		offers, want []int
	}{
		"enough to outvote a liar":      {1, []int{gib, mib, mib, 0}, []int{2*mib + slack}},
		"one disk and a liar":           {1, []int{0, gib, mib, 0}, []int{2*mib + slack, gib}},
		"one disk between two liars":    {2, []int{1, 50 * mib, 0, 0, 9 * gib, 0}, []int{2 + slack, 100*mib + slack, gib}},
		"two that agree":                {2, []int{mib, mib + 1, 0, 0, 0, 0}, []int{2*mib + slack}},
		"a state that has grown large":  {2, []int{3 * gib, 3 * gib, 3 * gib, 3 * gib, 3 * gib, 0}, []int{6*gib + slack}},
		"the same, from just enough":    {2, []int{3 * gib, 3 * gib, 3 * gib, 0, 0, 0}, []int{6*gib + slack}},
		"a size that only liars offer":  {2, []int{3 * gib, 3 * gib, 0, 0, 0, 0}, []int{gib}},
		"a client that knows one node":  {2, []int{mib}, []int{2*mib + slack}},
		"nobody has answered in time":   {1, []int{0, 0, 0}, []int{slack}},
		"a ledger with a single member": {0, []int{mib}, []int{2*mib + slack}},
	} {
		require.Equal(t, c.want, ledgerclient.CheckpointLimits(c.offers, c.faulty), name)
	}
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
