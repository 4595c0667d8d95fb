package budget

import (
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPingsThatComeWhileAWriteWaitsStayChargedUntilTheyAreAnswered(t *testing.T) { // NT460
	synctest.Test(t, func(t *testing.T) {
		const pings = 9000 * 17
		near, far := net.Pipe()
		limits := Limits{Connections: 1, Bytes: 1 << 30}
		c := &conn{Conn: near, budget: New(limits, limits, limits), calls: map[*call]struct{}{}, dropped: make(chan struct{})}
		c.budget.pools[Stranger].join(c, "stranger")
		defer c.Close()
		charged := func() int64 {
			synctest.Wait()
			c.budget.mu.Lock()
			defer c.budget.mu.Unlock()
			c.forgetFraming() // as the end of any call does
			return c.bytes
		}
		go func() { _, _ = io.Copy(io.Discard, c) }()
		go func() { _, _ = c.Write(make([]byte, pings)) }()
		require.Zero(t, charged())

		_, err := far.Write(make([]byte, pings))
		require.NoError(t, err)
		require.Greater(t, charged(), int64(2*pings))

		_, err = io.CopyN(io.Discard, far, pings)
		require.NoError(t, err)
		require.Zero(t, charged())
	})
}
