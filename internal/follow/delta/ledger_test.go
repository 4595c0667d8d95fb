package delta_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/delta"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// This fails if the ledger's encoding stops keeping its balances in place.
func TestALedgerStateCostsItsChange(t *testing.T) {
	const holders, sends = 20_000, 20
	holder := func(i uint64) genesis.Address { return keyfile.Public(validatortest.Key(strconv.FormatUint(i, 10))) }
	g := validatortest.Genesis(validatortest.Keys(1))
	for i := range uint64(holders) {
		g.Balances = append(g.Balances, genesis.Balance{Address: holder(i), Amount: 1})
	}
	base, err := ledger.New(g)
	require.NoError(t, err)
	before := base.Marshal()
	for i := range uint64(sends) { // half of them to new addresses
		send := &ledger.Send{Sequence: i, To: holder(i * 2 * holders / sends), Amount: 5}
		_, err := base.Apply([][]byte{ledger.Sign(validatortest.Key("rich"), base.ID(), send)})
		require.NoError(t, err)
	}
	after := base.Marshal()
	change := delta.Make(before, after)
	t.Logf("a state of %d bytes, and a delta of %d", len(after), len(change))
	require.Less(t, len(change), len(after)/200)
	got, err := delta.Apply(before, change)
	require.NoError(t, err)
	require.Equal(t, after, got)
}
