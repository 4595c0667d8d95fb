package budget

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// A challenger that waits for the next block is quieter than a flood, and holds no less than each key of it.
func TestAWaitingChallengerKeepsItsConnectionAmongStakersWhoRedial(t *testing.T) {
	const symptom = "the challenger's connection was closed"
	knownbug.Expect(t, knownbug.Bug{ID: "D19", Symptom: symptom}, func(t *testing.T) {
		limits := Limits{Connections: 8192, Bytes: 1 << 30}
		b := New(limits, limits, limits)
		dial := func(key string) *conn {
			end, _ := net.Pipe()
			c := &conn{Conn: end, budget: b, heard: time.Now(), dropped: make(chan struct{})}
			b.pools[Staker].join(c, key)
			return c
		}
		challenger := dial("challenger")
		for i := range 4 * limits.Connections {
			dial(fmt.Sprint("staker ", i%2000))
		}
		require.False(t, challenger.gone, symptom)
	})
}
