package budget

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

const closed = "the challenger's connection was closed"

// stakers returns a way to connect to a pool of the default size, as a key that is in so many duels.
func stakers() (dial func(key string, duels int) *conn) {
	limits := Limits{Connections: 8192, Bytes: 512 << 20}
	b := New(limits, limits, limits)
	return func(key string, duels int) *conn {
		end, _ := net.Pipe()
		c := &conn{Conn: end, budget: b, heard: time.Now(), calls: map[*call]struct{}{}, dropped: make(chan struct{})}
		b.pools[Staker].join(c, key)
		InDuels(context.WithValue(context.Background(), connKey{}, c), duels)
		return c
	}
}

// A challenger that waits for the next block is quieter than a flood, and holds no less than each key of it.
func redialAround(t *testing.T, duels, liars int) {
	dial := stakers()
	challenger := dial("challenger", duels)
	for i := range 4 * 8192 {
		if key := i % 20_000; key < liars {
			dial(fmt.Sprint("liar ", key), 1)
		} else {
			dial(fmt.Sprint("staker ", key), 0)
		}
	}
	require.False(t, challenger.gone, closed)
}

func TestAChallengerInADuelKeepsItsConnectionAmongStakersWhoRedial(t *testing.T) { // D19
	redialAround(t, 1, 0)
	redialAround(t, 1, 1000)
	redialAround(t, 200, 20_000)
}

func TestAChallengerInNoDuelKeepsItsConnectionAmongStakersWhoRedial(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "D19", Symptom: closed}, func(t *testing.T) { redialAround(t, 0, 0) })
}

// Its wait for the next block is the oldest call of all.
func TestAChallengerInADuelKeepsItsConnectionAmongStakersWhoRenewTheirCalls(t *testing.T) { // D19
	dial := stakers()
	hold := func(c *conn, calls int) {
		for range calls {
			_ = (&call{conn: c, began: time.Now()}).begin(false) // a refusal is charged too
		}
	}
	challenger := dial("challenger", 1)
	hold(challenger, 12)
	for i := range 2200 {
		hold(dial(fmt.Sprint("staker ", i), 0), 8)
	}
	require.NotZero(t, challenger.budget.Usage(Staker).Dropped)
	require.False(t, challenger.gone, closed)
}
