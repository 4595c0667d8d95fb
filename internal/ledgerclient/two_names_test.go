package ledgerclient_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// outvote lists one liar of four validators under two names, and some honest nodes that answer only after it has.
func outvote(t *testing.T, honest int) {
	g := validatortest.Genesis(validatortest.Keys(4))
	var asked [2]atomic.Int32
	var addresses []string
	for i := range len(asked) + honest {
		addresses = append(addresses, mockNode(t, func(w http.ResponseWriter, _ *http.Request) {
			balance := uint64(5)
			if i < len(asked) {
				balance = 999
				asked[i].Add(1)
			} else if min(asked[0].Load(), asked[1].Load()) < 2 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.Header().Set(call.ChainHeader, g.ID().String())
			w.Header().Set("Content-Type", "application/proto")
			_, _ = w.Write(must(proto.Marshal(&api.LedgerGetAccountResponse{Height: 1, Balances: []uint64{balance}})))
		}))
	}
	account, err := must(light.New(g, call.NewClient(), addresses)).Account(t.Context(), genesis.Address{})
	require.NoError(t, err)
	require.Equal(t, []uint64{5}, account.Balances, "the liar was believed")
}

func TestALiarUnderTwoNamesIsOutvoted(t *testing.T) { outvote(t, 3) }

func TestALiarWhoseSecondNameReplacesAnotherNodeIsOutvoted(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "CL112", Symptom: "the liar was believed"}, func(t *testing.T) { outvote(t, 2) })
}
