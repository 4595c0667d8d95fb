package ledgerclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// MaxOffered is how many labels one offer may have.
	MaxOffered = 128
	// fetchingBytes bounds the chunks that are fetched side by side. It counts bytes and not chunks,
	// or a node that took its time over each of a block's 300 could hold a reader up for long.
	fetchingBytes = 24 << 20
	// ChunkTimeout bounds the upload of a chunk, and the first try at its download.
	ChunkTimeout = 30 * time.Second
)

// Answer is what a ledger node says of a chunk that it is offered or sent.
type Answer struct {
	// Code is one of those below, or a refusal's.
	Code    string `json:"code"`
	Message string `json:"message,omitempty"`
}

// The answers that are not refusals.
const (
	Held   = "held"   // it is on the node's disk, and has a receipt
	Wanted = "wanted" // send it now; others are told to wait
	Coming = "coming" // someone else is sending it
	Later  = "later"  // offer it again, after sending those that are wanted
)

// Nodes returns how many nodes the client has. They are numbered in the order of their addresses.
func (c *Client) Nodes() int { return len(c.listed) }

// Offer asks one node which of these chunks it wants.
func (c *Client) Offer(ctx context.Context, node int, labels []ledger.Label) ([]Answer, error) {
	var body []byte
	for _, label := range labels {
		body = label.Append(body)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var answers []Answer
	err := c.postFor(ctx, c.listed[node], "/v1/offers", bytes.NewReader(body), len(body), &answers)
	if err == nil && len(answers) != len(labels) {
		return nil, fmt.Errorf("%s: it gave %d answers for %d chunks", c.listed[node].url, len(answers), len(labels))
	}
	return answers, err
}

func (c *Client) postFor(ctx context.Context, n *node, path string, body io.Reader, size int, answer any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url+path, body)
	if err != nil {
		return err
	}
	request.ContentLength = int64(size)
	response, err := do(c.http, request)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnreachable, n.url, err)
	}
	return nil
}

// ChunkFrom fetches a chunk from one node, and checks it.
func (c *Client) ChunkFrom(ctx context.Context, node int, of ledger.Summary) (*ledger.Data, error) {
	return c.chunkFrom(ctx, c.listed[node], of, c.chunkTimeout)
}

func (c *Client) chunkFrom(ctx context.Context, n *node, of ledger.Summary, timeout time.Duration) (*ledger.Data, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errThinLink)
	defer cancel()
	response, err := c.openData(ctx, fmt.Sprintf("%s/v1/chunks/%d/%s", n.url, of.Number, of.Hash))
	if errors.Is(err, errThinLink) {
		return nil, context.DeadlineExceeded // more time is only for an answer that has begun
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	frames, err := readAll(response, of.Bytes)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return of.Open(frames)
}

// Chunk fetches a chunk from whichever node has it, and fails once each has.
// If one ran out of time as it was sending, all get twice as long, or a thin link would never bring the chunk.
func (c *Client) Chunk(ctx context.Context, of ledger.Summary) (*ledger.Data, error) {
	if err := c.fetching.Acquire(ctx, int64(of.Bytes)); err != nil {
		return nil, err
	}
	defer c.fetching.Release(int64(of.Bytes))
	for timeout := c.chunkTimeout; ; timeout *= 2 {
		if d, err := c.tryChunk(ctx, of, timeout); !errors.Is(err, errThinLink) || ctx.Err() != nil {
			return d, err
		}
	}
}

// tryChunk asks each node. Meanwhile it keeps asking those that were busy or out of reach, since the one that is left may hang on purpose.
func (c *Client) tryChunk(ctx context.Context, of ledger.Summary, timeout time.Duration) (*ledger.Data, error) {
	// Patience doubles with each download in progress, since it may be our own link that is slow.
	patience := max(c.genesis.BlockTime()/4, minPatience)
	began := time.Now()
	hedge := func(ctx context.Context) <-chan struct{} { return every(patience + time.Since(began))(ctx) }
	order := c.ranking.order(began)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var retried atomic.Pointer[ledger.Data]
	d, err := first(ctx, c, hedge, func(ctx context.Context, n *node) (*ledger.Data, error) {
		d, err := c.chunkFrom(ctx, n, of, timeout)
		go func(err error) {
			for wait := (retry.Backoff{First: patience, Longest: 2 * patience}); mayPass(err) && wait.Wait(ctx); {
				var d *ledger.Data
				if d, err = c.chunkFrom(ctx, n, of, timeout); err == nil {
					retried.Store(d)
					stop()
				}
			}
		}(err)
		return d, err
	})
	if late := retried.Load(); late != nil {
		d, err = late, nil
	}
	// A node that only just outruns the hedge must not get to do so for every chunk of a block.
	if err == nil && time.Since(began) > max(patience/4, minPatience)+time.Duration(of.Bytes)*bytePatience {
		c.ranking.replace(order[0], order[1%len(order)], time.Now())
	}
	return d, err
}

// mayPass reports whether a node that failed to give a chunk may have it all the same.
func mayPass(err error) bool {
	if refusal, ok := errors.AsType[*statusError](err); ok {
		return refusal.status != http.StatusNotFound
	}
	return err != nil && !errors.Is(err, ledger.ErrMalformed)
}

// Reuse keeps the client from downloading chunks that its owner has. From now on it fetches
// blocks without their data, and then only those chunks for which atHand returns nil.
func (c *Client) Reuse(atHand func(ledger.Summary) *ledger.Data) { c.atHand.Store(&atHand) }

func (c *Client) gather(ctx context.Context, labels []ledger.Label, atHand func(ledger.Summary) *ledger.Data) ([]*ledger.Data, error) {
	data := make([]*ledger.Data, len(labels))
	fetches, ctx := errgroup.WithContext(ctx)
	for i, label := range labels {
		data[i] = atHand(label.Summary)
		if data[i] == nil {
			fetches.Go(func() (err error) {
				data[i], err = c.chunkUnlessAtHand(ctx, label.Summary, atHand)
				return err
			})
		}
	}
	return data, fetches.Wait()
}

// chunkUnlessAtHand gives up the download if the owner gets the chunk another way meanwhile, as a validator's consensus does.
func (c *Client) chunkUnlessAtHand(ctx context.Context, of ledger.Summary, atHand func(ledger.Summary) *ledger.Data) (*ledger.Data, error) {
	ctx, stop := context.WithCancel(ctx)
	held := make(chan *ledger.Data, 1)
	go func() {
		defer stop()
		var d *ledger.Data
		for d == nil && clock.Sleep(ctx, minPatience) {
			d = atHand(of)
		}
		held <- d
	}()
	fetched, err := c.Chunk(ctx, of)
	stop()
	if d := <-held; d != nil {
		return d, nil
	}
	return fetched, err
}
