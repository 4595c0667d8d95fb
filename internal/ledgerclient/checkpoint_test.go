package ledgerclient_test

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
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
