package ledgerclient

import "time"

func (c *Client) SetBlockTimeout(timeout time.Duration) { c.blockTimeout = timeout }
