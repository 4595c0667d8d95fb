package budget

import (
	"context"
	"net"
)

// Upgrade says that a call's connection has left HTTP. It stays counted, but its new owner bounds its memory, and must
// leave some of the pool for others, since it is not closed to make room. Upgrade returns the connection as it was accepted.
func Upgrade(ctx context.Context) net.Conn {
	c := connOf(ctx)
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.setUnread(0)
	c.upgraded = true
	return c.Conn
}
