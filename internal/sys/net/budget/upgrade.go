package budget

import (
	"context"
	"io"
	"net"
)

// Upgrade says that a call's connection has left HTTP. It stays counted, but its new owner bounds its memory, and must
// leave some of the pool for others, since it is not closed to make room.
// All later writes, also those of TLS, go to what adopt makes of the connection as it was accepted.
func Upgrade(ctx context.Context, adopt func(net.Conn) io.Writer) {
	c := connOf(ctx)
	c.out.Store(new(adopt(c.Conn)))
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.setUnread(0)
	c.upgraded = true
}
