package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
)

func TestFreshHeightCountsKeysThatRemember(t *testing.T) {
	g := &genesis.Genesis{Validators: make([]genesis.Address, 5)}
	for i := range g.Validators {
		g.Validators[i][0] = byte(i + 1)
	}
	node := func(i int, voting bool, condition api.LedgerCondition) NodeStatus {
		return NodeStatus{Status: &api.LedgerGetStatusResponse{Validator: g.Validators[i][:], Voting: voting, Condition: condition}}
	}
	up := func(i int) NodeStatus { return node(i, true, api.LedgerCondition_LEDGER_CONDITION_CURRENT) }
	behind, wiped := node(3, true, api.LedgerCondition_LEDGER_CONDITION_BEHIND), node(4, false, api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM)
	down := NodeStatus{Err: ErrUnreachable}
	unmoved := func(i int) NodeStatus {
		return NodeStatus{Status: &api.LedgerGetStatusResponse{Validator: g.Validators[i][:], Problem: AwaitsMove}}
	}
	for name, c := range map[string]struct {
		statuses []NodeStatus
		want     Fresh
	}{
		"all":                      {[]NodeStatus{up(0), up(1), up(2), up(3), up(4)}, Fresh{7, true}},
		"three":                    {[]NodeStatus{up(0), up(1), up(2), down, down}, Fresh{8, true}},
		"three that await a move":  {[]NodeStatus{unmoved(0), unmoved(1), unmoved(2), down, down}, Fresh{7, true}},
		"one says it awaits one":   {[]NodeStatus{unmoved(0), up(1), up(2), down, down}, Fresh{8, true}},
		"two":                      {[]NodeStatus{up(0), up(1), down, down, down}, Fresh{}},
		"two, and two that forgot": {[]NodeStatus{up(0), up(1), down, behind, wiped}, Fresh{}},
		"one by four addresses":    {[]NodeStatus{up(0), up(0), up(0), up(0), down}, Fresh{}},
		"the only one listed":      {[]NodeStatus{up(0)}, Fresh{8, false}},
		"the only one is behind":   {[]NodeStatus{behind}, Fresh{}},
	} {
		got, err := freshHeight(g.Validators, c.statuses, 7)
		require.Equal(t, c.want, got, name)
		require.Equal(t, c.want == Fresh{}, err != nil, name)
	}
}
