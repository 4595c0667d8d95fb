package client

// SeenSigningID returns the signing id of the history that the client's reads have come from. It does no I/O.
// Keep it beside any key number that you store, since a restore gives the numbers of lost keys out again.
func (c *Client) SeenSigningID() ChainID { return c.readPin.Seen() }
