package ledgerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestFaultyNodesCannotMoveThePace(t *testing.T) {
	for name, c := range map[string]struct {
		counts []uint64
		want   Pace
	}{
		"two say too much":   {[]uint64{9, 900, 9, 900, 8, 9, 9}, Pace{Excess: 9, Sure: true}},
		"two say too little": {[]uint64{0, 9, 0, 9, 9}, Pace{Excess: 9, Sure: true}},
		"too few answer":     {[]uint64{0, 0, 9}, Pace{Excess: 9}},
	} {
		answers := make([]*api.LedgerGetCursorsResponse, 7)
		for i, count := range c.counts {
			answers[i] = &api.LedgerGetCursorsResponse{Excess: count}
		}
		got, answered := paceOf(answers, 2)
		require.True(t, answered, name)
		require.Equal(t, c.want, got, name)
	}
}

func TestLiarsCannotChangeTheBond(t *testing.T) {
	for _, bonds := range [][]uint64{{0, 0, 5, 5, 5}, {5, 5, 5, 9, 9}, {5, 9, 9}} {
		var answers []*api.LedgerGetCursorsResponse
		for _, bond := range bonds {
			answers = append(answers, &api.LedgerGetCursorsResponse{Bond: bond})
		}
		got, _ := paceOf(answers, 2)
		require.EqualValues(t, 5, got.Bond, bonds)
	}
}
