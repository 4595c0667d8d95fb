package ledgerclient

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// LastData returns when bytes of a block or a chunk last came, which tells a thin link from one that brings nothing.
func (c *Client) LastData() time.Time {
	if at := c.lastData.Load(); at != nil {
		return *at
	}
	return time.Time{}
}

// openData opens the download of a block or a chunk.
func (c *Client) openData(ctx context.Context, url string) (*http.Response, error) {
	response, err := open(ctx, c.http, url)
	if err == nil {
		response.Body = timedBody{response.Body, &c.lastData}
	}
	return response, err
}

type timedBody struct {
	io.ReadCloser
	last *atomic.Pointer[time.Time]
}

func (b timedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if n > 0 {
		b.last.Store(new(time.Now()))
	}
	return n, err
}
