package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// slowNode gives the same receipts to every request after a while, or fails if it has none.
type slowNode struct {
	sequencer
	after    time.Duration
	statuses []api.Receipt_Status
}

func (n *slowNode) Submit(ctx context.Context, _ *api.SubmitRequest) (*api.SubmitResponse, error) {
	if !clock.Sleep(ctx, n.after) || n.statuses == nil {
		return nil, errors.New("no answer")
	}
	response := new(api.SubmitResponse)
	for _, status := range n.statuses {
		response.Receipts = append(response.Receipts, &api.Receipt{Status: status})
	}
	return response, nil
}

func TestALateRequestAlsoGoesToTheNextNode(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	var (
		both    = []api.Receipt_Status{api.Receipt_ACCEPTED, api.Receipt_ACCEPTED}
		spent   = []api.Receipt_Status{api.Receipt_USED, api.Receipt_ACCEPTED}
		one     = []api.Receipt_Status{api.Receipt_ACCEPTED, api.Receipt_REFUSED}
		neither = []api.Receipt_Status{api.Receipt_REFUSED, api.Receipt_REFUSED}
	)
	node := func(after time.Duration, statuses []api.Receipt_Status) sequencer {
		return &slowNode{after: after, statuses: statuses}
	}
	for name, tc := range map[string]struct {
		own, next sequencer
		want      []api.Receipt_Status
		at        time.Duration
		doubtful  bool // the second transaction
		turn      uint64
	}{
		"the first is prompt":                              {node(10*ms, both), node(0, both), both, 10 * ms, false, 0},
		"the first is frozen":                              {node(never, nil), node(10*ms, both), both, 310 * ms, true, 1},
		"the first is frozen, and a number is spent":       {node(never, nil), node(10*ms, spent), spent, 310 * ms, true, 1},
		"the first is frozen, and the next takes a part":   {node(never, nil), node(10*ms, one), one, 610 * ms, true, 1},
		"the next takes a part, and then the first all":    {node(400*ms, both), node(10*ms, one), both, 400 * ms, false, 0},
		"the first refuses, and then the next takes all":   {node(400*ms, neither), node(200*ms, both), both, 500 * ms, false, 1},
		"the next refuses, and much later the first takes": {node(900*ms, both), node(10*ms, neither), both, 900 * ms, false, 0},
		"the next is frozen":                               {node(400*ms, both), node(never, nil), both, 400 * ms, true, 0},
		"the next is frozen, and a number is spent":        {node(400*ms, spent), node(never, nil), spent, 400 * ms, true, 0},
		"the next is frozen, and the first takes a part":   {node(400*ms, one), node(never, nil), one, 400 * ms, true, 0},
		"the next is frozen, and the first refuses":        {node(400*ms, neither), node(never, nil), neither, 700 * ms, true, 0},
		"both refuse":                    {node(400*ms, neither), node(200*ms, neither), neither, 500 * ms, false, 0},
		"the next's answer is of no use": {node(400*ms, neither), node(10*ms, nil), neither, 400 * ms, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := new(Client)
				c.sequencers.nodes = []sequencer{tc.own, tc.next}
				ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
				defer cancel()
				s, batch, began := &sender{Signer: &Signer{client: c}, shown: func() string { return "" }}, []*flight{{}, {}}, time.Now()
				answer := s.hedged(ctx, tc.own, &api.SubmitRequest{Transactions: make([][]byte, len(batch))}, batch, submitHedge)
				require.Equal(t, tc.at, time.Since(began))
				require.NoError(t, answer.err)
				require.Equal(t, tc.want, []api.Receipt_Status{answer.response.Receipts[0].Status, answer.response.Receipts[1].Status})
				require.Equal(t, tc.doubtful, batch[1].doubtful)
				require.Equal(t, tc.turn, c.sequencers.turn.Load())
			})
		})
	}
}
