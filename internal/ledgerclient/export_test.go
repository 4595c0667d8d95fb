package ledgerclient

import (
	"context"
	"net/http"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
)

func (c *Client) SetBlockTimeout(timeout time.Duration) { c.blockTimeout = timeout }

func (c *Client) Gather(ctx context.Context, labels []ledger.Label, atHand func(ledger.Summary) *ledger.Data) ([]*ledger.Data, error) {
	return c.gather(ctx, labels, atHand)
}

func (c *Client) SetChunkTimeout(timeout time.Duration) { c.chunkTimeout = timeout }

var ReadAll = readAll

func (c *Client) CheckpointWithSlack(ctx context.Context, slack int) (Checkpoint, error) {
	return c.checkpoint(ctx, ledger.BuiltIn(), 0, 0, slack)
}

func (c *Client) AskFirst(node int) {
	c.ranking.replace(c.ranking.order(time.Now())[0], node, time.Now())
}

func (c *Client) RegisterProtocol(scheme string, transport http.RoundTripper) {
	c.gate.RegisterProtocol(scheme, transport)
}

func (c *Client) Get(ctx context.Context, url string) error {
	_, err := download(ctx, c.http, url, 0)
	return err
}
