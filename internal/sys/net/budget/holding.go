package budget

import "context"

// Holding is memory that a handler keeps for one client, beyond the message that it is sending.
// Its user must release it. The zero value belongs to no client, and counts nothing.
type Holding struct {
	conn  *conn
	bytes int64 // the budget's lock guards it
}

// NewHolding returns an empty one, for the client whose call ctx belongs to.
func NewHolding(ctx context.Context) *Holding { return &Holding{conn: connOf(ctx)} }

// Set says how much is held now. It returns the refusal to send if that has grown, and the client may not have so much.
func (h *Holding) Set(bytes int) error {
	c := h.conn
	if c == nil {
		return nil
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	growth := int64(bytes) - h.bytes
	h.bytes += growth
	c.charge(growth)
	if growth <= 0 || c.client.pool.allows(c, bytes <= callBytes) {
		return nil
	}
	c.client.pool.usage.Refused++
	return c.shortage()
}

// Release says that nothing is held.
func (h *Holding) Release() { _ = h.Set(0) } // only growth is refused
