package leave

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
)

func TestLeavingReturnsWhatHasRunOutAndLeavesOtherEarmarks(t *testing.T) {
	open, runOut := &api.Earmark{Reference: "A", Remaining: 30, Status: "open"}, &api.Earmark{Reference: "B", Remaining: 20, Status: "run_out"}
	planFor := func(available, held uint64, earmarks ...*api.Earmark) plan {
		return emptyingAround(earmarks, []*api.Balance{{Available: available, Held: held}}, client.Address{}, 1, ifNoMore)
	}
	withdrawal := func(units uint64) client.Op { return client.Withdraw(client.Address{}, 0, units) }
	require.Equal(t, plan{}, planFor(0, 30, open))
	require.Equal(t, plan{ops: []client.Op{withdrawal(99)}}, planFor(100, 30, open))
	require.Equal(t, plan{ops: []client.Op{withdrawal(99)}}, planFor(100, 10, open), "the two reads may differ")
	require.Equal(t, plan{ops: []client.Op{client.ReturnEarmark(runOut), client.CancelAll(client.AllMarkets), withdrawal(124)}}, planFor(100, 55, open, runOut))
	require.Equal(t, plan{ops: slices.Repeat([]client.Op{client.ReturnEarmark(runOut)}, returnsAtOnce), partial: true},
		planFor(0, 2000, slices.Repeat([]*api.Earmark{runOut}, 100)...))
}
