package ledgerclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sites is a reader at the site of nodes 3 and 4, which has heard from all seven.
func sites(now time.Time) *ranking {
	r := newRanking(7, 2*time.Second)
	hear(r, now)
	return r
}

func hear(r *ranking, now time.Time) {
	for range 2 { // the first time, it knows too little to compare
		for node, millis := range []int{80, 81, 80, 1, 3, 60, 61} {
			r.timed(node, time.Duration(millis)*time.Millisecond, now)
		}
	}
}

func TestReadersSpreadOverTheNodesOfTheirOwnSite(t *testing.T) {
	now, readers := time.Now(), map[int]int{}
	for range 200 {
		order := sites(now).order(now)
		require.ElementsMatch(t, []int{3, 4}, order[:2])
		require.ElementsMatch(t, []int{0, 1, 2, 5, 6}, order[2:])
		readers[order[0]]++
	}
	require.Len(t, readers, 2)
}

func TestANearNodeThatHoldsBackBlocksIsLeftForAWhile(t *testing.T) {
	now := time.Now()
	r := sites(now)
	order := r.order(now)
	r.replace(order[0], order[1], now)
	r.replace(order[1], 0, now)
	hear(r, now.Add(r.shunFor-time.Second))
	require.NotContains(t, order[:2], r.order(now)[0])
	hear(r, now.Add(r.shunFor))
	require.Contains(t, order[:2], r.order(now)[0])
}

func TestAFavouriteThatFallsSilentIsLeft(t *testing.T) {
	now := time.Now()
	r := sites(now)
	order := r.order(now)
	r.timed(order[0], 0, now)
	require.Equal(t, order[1], r.order(now)[0])
}

func TestRotatingTriesEveryNodeThoughSomeAreNear(t *testing.T) {
	c, asked := &Client{ranking: sites(time.Now())}, map[int]bool{}
	for range 7 {
		asked[c.ranking.order(time.Now())[0]] = true
		c.Rotate()
	}
	require.Len(t, asked, 7)
}
