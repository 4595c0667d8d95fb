package leave

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestEmptying(t *testing.T) {
	const usd, lax, rtm, fee = 0, 1, 2, 10
	var to client.Address
	out := func(asset uint16, amount uint64) client.Op { return client.Withdraw(to, asset, amount) }
	for name, tc := range map[string]struct {
		usd, lax, rtm uint64
		waived        waiver
		want          plan
	}{
		"the fees come out of the cash":  {100, 5, 6, ifShort, plan{ops: []client.Op{out(lax, 5), out(rtm, 6), out(usd, 70)}}},
		"no cash, and the fee is waived": {0, 500, 0, ifShort, plan{ops: []client.Op{out(lax, 500)}}},
		"cash for one fee and a bit":     {13, 5, 6, ifShort, plan{ops: []client.Op{out(lax, 5), out(rtm, 6), out(usd, 3)}}},
		"the old rules want every fee":   {13, 5, 6, never, plan{ops: []client.Op{out(lax, 5), out(rtm, 6)}, topUp: 7}},
		"the fee would take it all":      {10, 0, 0, ifShort, plan{}},
		"nothing":                        {0, 0, 0, never, plan{}},
	} {
		balances := []*api.Balance{{Asset: usd, Available: tc.usd}, {Asset: lax, Available: tc.lax}, {Asset: rtm, Available: tc.rtm}}
		require.Equal(t, tc.want, emptying(balances, to, fee, tc.waived), name)
	}
	held := emptying([]*api.Balance{{Asset: usd, Available: 30, Held: 20}}, to, fee, ifShort)
	require.Equal(t, []client.Op{client.CancelAll(client.AllMarkets), out(usd, 40)}, held.ops)
}

func TestManyAssetsLeaveInTurnsAndTheCashGoesLast(t *testing.T) {
	balances := []*api.Balance{{Available: 10_000}}
	for asset := range uint32(assetsAtOnce + 1) {
		balances = append(balances, &api.Balance{Asset: 300 + asset, Available: 1})
	}
	first := emptying(balances, client.Address{}, 10, ifShort)
	require.True(t, first.partial)
	require.Len(t, first.ops, assetsAtOnce)

	last := emptying(balances[:1+assetsAtOnce], client.Address{}, 10, ifShort)
	require.False(t, last.partial)
	require.Equal(t, client.Withdraw(client.Address{}, 0, 10_000-10*(assetsAtOnce+1)), last.ops[assetsAtOnce])
}

func TestWhichRootsLackABacker(t *testing.T) {
	valid := &api.RootClaim{Verdict: api.Verdict_VERDICT_VALID, Standing: api.Standing_STANDING_LIVE}
	beaten := &api.RootClaim{Verdict: api.Verdict_VERDICT_VALID, Standing: api.Standing_STANDING_BEATEN}
	invalid := &api.RootClaim{Verdict: api.Verdict_VERDICT_INVALID, Standing: api.Standing_STANDING_LIVE}
	for name, tc := range map[string]struct {
		batch *api.Batch
		lacks bool
	}{
		"backed":            {&api.Batch{Number: 1, TrueRoot: "r", Roots: []*api.RootClaim{valid}}, false},
		"no root":           {&api.Batch{Number: 1, TrueRoot: "r"}, true},
		"its backer is out": {&api.Batch{Number: 1, TrueRoot: "r", Roots: []*api.RootClaim{beaten, invalid}}, true},
		"disputed":          {&api.Batch{Number: 1, TrueRoot: "r", Roots: []*api.RootClaim{valid, invalid}}, false},
		"not replayed":      {&api.Batch{Number: 1}, false},
		"a later batch":     {&api.Batch{Number: 2, TrueRoot: "r"}, false},
		"a later lie":       {&api.Batch{Number: 2, TrueRoot: "r", WindowCloses: 300, Roots: []*api.RootClaim{invalid}}, true},
	} {
		require.Equal(t, tc.lacks, lacksBacker([]*api.Batch{tc.batch}, 1), name)
	}
}

func TestABalanceOfExactlyTheFeeLeavesFromEdition4(t *testing.T) { // PR1
	p := emptying([]*api.Balance{{Available: 10}}, client.Address{}, 10, waiverOf(4))
	require.Equal(t, []client.Op{client.Withdraw(client.Address{}, 0, 10)}, p.ops)
}

func TestABalanceOfExactlyTheFeeLeaves(t *testing.T) {
	const symptom = "the balance stays"
	knownbug.Expect(t, knownbug.Bug{ID: "PR1", Symptom: symptom}, func(t *testing.T) {
		const fee = 10
		p := emptying([]*api.Balance{{Available: fee}}, client.Address{}, fee, waiverOf(3))
		require.NotEmpty(t, p.ops, symptom)
	})
}
