package posted

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

func TestALoanThatIsCutShortIsNotTakenAndTheSignersFollowAWholeOne(t *testing.T) {
	g, stop := validatortest.Genesis(validatortest.Keys(1)), func(err error) { t.Error(err) }
	startWith := func(accounts, blocks int) follow.Start {
		base, err := ledger.New(g)
		for ; err == nil && blocks > 0; blocks-- {
			_, err = base.Apply(nil)
		}
		require.NoError(t, err)
		cells := state.New()
		_, err = exchange.Open(cells, workload.Setup(), workload.NewPopulation(1, accounts).Opening())
		require.NoError(t, err)
		return follow.Start{Ledger: base, Cells: cells}
	}
	lent, whole := startWith(50, 20), bytes.NewBuffer([]byte{lends})
	require.NoError(t, image{nil, lent.Ledger.Marshal(), lent.Cells}.write(whole))

	var sent int
	v := New(Options{
		Genesis: g, Ledger: tipAt{height: 100}, Replica: backlog.NewReplica(stop),
		Path: filepath.Join(t.TempDir(), "checkpoint"), Stop: stop, Log: slog.New(slog.DiscardHandler),
		Lenders: Lenders{
			Names: func() []string { return []string{"peer"} },
			Dial: func(context.Context, string) (net.Conn, error) {
				ours, theirs := net.Pipe()
				go func(answer []byte) {
					defer theirs.Close()
					_, _ = io.CopyN(io.Discard, theirs, 8)
					_, _ = theirs.Write(answer)
				}(whole.Bytes()[:sent])
				return ours, nil
			},
		},
	})
	defer v.Wait()
	require.NoError(t, v.Adopt(t.Context(), startWith(2, 0)))
	for sent = whole.Len() - 1; sent >= 0; sent -= 1 + (whole.Len()-sent)/8 {
		require.Nil(t, v.borrow(t.Context()), "%d bytes of %d", sent, whole.Len())
	}

	sent = whole.Len()
	borrowed := v.borrow(t.Context())
	require.NotNil(t, borrowed)
	require.NoError(t, v.Adopt(t.Context(), *borrowed))
	require.False(t, v.Synced(), "the lender is behind the ledger too")
	want := exchange.NewView(lent.Cells)
	require.Equal(t, want.KeyCount(), v.Signers().KeyCount())
	for index := range want.KeyCount() {
		key, _ := want.Key(index)
		got, _ := v.Signers().Key(index)
		require.Equal(t, Signer{&key.PublicKey, key.Account, key.NextSequence, key.Revoked}, got)
	}
}
