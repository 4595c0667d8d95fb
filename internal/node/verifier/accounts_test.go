package verifier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestManyAccountsAtOnceAreWhatEachIsAlone(t *testing.T) {
	t.Parallel()
	const crowded, absent = 1, 1 << 63
	w := newWorld(t, setup{})
	p := w.watcher().start()
	w.trade(2)
	var keys []frame.Op
	for i := range 70 {
		keys = append(keys, frame.Op{Kind: frame.AddKey, PublicKey: keyfile.Public(validatortest.Key(fmt.Sprint("bot", i))), TradeOnly: true})
	}
	w.post(w.script.Frame(uint32(32*len(keys)), w.script.Tx(crowded, keys...)).Bytes)
	end := w.trade(1)
	read := func(accounts ...uint64) (*api.GetAccountsResponse, error) {
		return p.GetAccounts(t.Context(), &api.GetAccountsRequest{Accounts: accounts, AtLeast: end})
	}
	p.reach(end)

	got, present := must(read(3, absent, crowded, 0, 3)), []uint64{3, crowded, 0, 3}
	require.Len(t, got.Accounts, len(present))
	require.Zero(t, got.Unread)
	require.True(t, got.Accounts[1].MoreKeys)
	for i, account := range present {
		alone := must(p.GetAccount(t.Context(), &api.GetAccountRequest{Account: account, AtLeast: end}))
		alone.Position, alone.Freshness = got.Position, got.Freshness // only empty blocks have come between
		require.True(t, proto.Equal(alone, got.Accounts[i]), "want %v\ngot  %v", alone, got.Accounts[i])
	}

	long := must(read(slices.Repeat([]uint64{crowded}, 128)...))
	require.Positive(t, long.Unread)
	require.Len(t, long.Accounts, 128-int(long.Unread))
	requireCode(t, "invalid_argument", second(read(make([]uint64, 129)...)))
}
