package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/signed"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/retry"
)

const (
	// A reader that is behind fetches blocks side by side, as many as fit in
	// prefetchBytes at the last block's size, and at most maxPrefetch. Large
	// blocks come one at a time, so that they do not starve each other on a thin link.
	maxPrefetch   = 8
	prefetchBytes = 16 << 20
	// minPatience is the least time that a node gets before another is asked too.
	minPatience = 50 * time.Millisecond
	// bytePatience is what a node gets for each byte of an old block: 1 s for 100 MB.
	bytePatience = 10 * time.Nanosecond
)

// ErrPruned means that the nodes no longer keep a block. Start from a snapshot,
// or from a node that keeps all blocks.
var ErrPruned = errors.New("the ledger nodes have pruned the block")

// Follow passes each block to fn, in order from the height from, as soon as it
// commits. The first block is 1. Follow rides out any trouble with the nodes, and returns
// only fn's error, the context's, [ErrPruned] or [ErrRolledBack]. If fn refuses
// a block with [ErrRetired], it gets that height again.
func (c *Client) Follow(ctx context.Context, from uint64, fn func(Block) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() { c.watchTip(ctx) })

	next := max(from, 1)
	var last *blockPlace
	for wait := c.Backoff(); ; {
		err := c.stream(ctx, next, func(eras era.List, b *Block) error {
			switch {
			case last != nil && !last.in(eras):
				return last.lost()
			case b == nil:
				return nil
			case !b.place().in(eras): // it was fetched before a handover was known
				return ErrRetired
			}
			err := fn(*b)
			if err == nil {
				last, next = new(b.place()), next+1
				wait.Reset()
			}
			return err
		})
		if !errors.Is(err, ErrRetired) {
			return err
		}
		c.Rotate()
		wait.Wait(ctx) // the next stream notices if ctx has ended
	}
}

// stream passes each block from a height on to take, with the eras as they are then known. It also calls take with no block when those change.
func (c *Client) stream(ctx context.Context, from uint64, take func(era.List, *Block) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	var fetcher sync.WaitGroup
	defer fetcher.Wait()
	defer cancel()
	ready := make(chan fetched, 1) // fetching goes on while take runs
	fetcher.Go(func() { c.prefetch(ctx, from, ready) })
	for changed := c.Eras.Changed(); err == nil && ctx.Err() == nil; {
		select {
		case next := <-ready:
			err = next.err
			if err == nil {
				err = take(c.Eras.List(), &next.block)
			}
		case <-changed:
			changed = c.Eras.Changed()
			err = take(c.Eras.List(), nil)
		case <-ctx.Done():
		}
	}
	return cmp.Or(err, ctx.Err())
}

type fetched struct {
	block Block
	err   error
}

// prefetch sends the blocks from height on to ready, until one fails.
func (c *Client) prefetch(ctx context.Context, height uint64, ready chan<- fetched) {
	var pending []chan fetched
	for width := 1; ; {
		for len(pending) == 0 || len(pending) < width && height <= c.Tip().Height {
			result := make(chan fetched, 1)
			go func(height uint64) {
				block, err := c.Block(ctx, height)
				result <- fetched{block, err}
			}(height)
			pending, height = append(pending, result), height+1
		}
		next := <-pending[0]
		pending = pending[1:]
		select {
		case ready <- next:
		case <-ctx.Done():
			return
		}
		if next.err != nil {
			return
		}
		width = min(maxPrefetch, prefetchBytes/next.block.Size())
	}
}

// Block returns the block at height, and waits for it if need be. It fails only
// with the context's error or [ErrPruned].
func (c *Client) Block(ctx context.Context, height uint64) (Block, error) {
	for timeout, wait := c.blockTimeout, c.Backoff(); ; {
		block, err := c.tryBlock(ctx, height, timeout)
		if err == nil {
			c.tip.raise(block.place())
			c.landed(block)
			return block, nil
		}
		if errors.Is(err, ErrPruned) {
			return Block{}, err
		}
		if errors.Is(err, errThinLink) {
			timeout *= 2
		}
		if !wait.Wait(ctx) {
			return Block{}, ctx.Err()
		}
	}
}

// Backoff is for asking the nodes again after all have failed. It costs a fraction of a block once they are back.
// The client itself keeps to each node's Retry-After.
func (c *Client) Backoff() *retry.Backoff {
	return &retry.Backoff{First: minPatience, Longest: min(max(c.genesis.BlockTime()/2, 4*minPatience), retry.Longest)}
}

// errThinLink means that downloads ran out of time as they were arriving. With no more time, they might never come.
var errThinLink = errors.New("the download did not arrive in time")

// tryBlock asks each node at most once.
func (c *Client) tryBlock(ctx context.Context, height uint64, timeout time.Duration) (Block, error) {
	var (
		blockTime = c.genesis.BlockTime()
		arriving  atomic.Int32 // answers whose bytes have begun
		cutShort  atomic.Int32 // of those, the ones that ran out of time
		gone      atomic.Int32
		existed   = height <= c.Tip().Height
		atHand    = c.atHand.Load()
		path      = fmt.Sprintf("/v1/blocks/%d", height)
	)
	if atHand != nil {
		path += "?" + WithoutData
	}
	// Waiting is fine until the block is known to exist. Then a node must begin
	// at once, and be quicker than the ledger. Patience grows with each download
	// in progress, since it may be our own link that is slow.
	hedge := func(ctx context.Context) <-chan struct{} {
		due := make(chan struct{})
		go func() {
			defer close(due)
			if c.tip.await(ctx, height) == nil && clock.Sleep(ctx, max(blockTime/8, minPatience)) {
				clock.Sleep(ctx, time.Duration(arriving.Load())*blockTime*5/8)
			}
		}()
		return due
	}
	download := func(ctx context.Context, n *node) (Block, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		response, err := c.openData(ctx, n.url+path)
		if err != nil {
			if refusal, ok := errors.AsType[*statusError](err); ok && refusal.status == http.StatusGone {
				gone.Add(1)
			}
			return Block{}, err
		}
		defer response.Body.Close()
		arriving.Add(1)
		defer func() {
			arriving.Add(-1)
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				cutShort.Add(1)
			}
		}()
		if atHand != nil {
			return readRecord(c.validatorsAt(height), response.Body, response.ContentLength, height)
		}
		return ReadBlock(c.validatorsAt(height), response.Body, response.ContentLength, height)
	}
	fetch := func(ctx context.Context, n *node) (Block, error) {
		known := c.Eras.List().At(height).ID
		block, err := download(ctx, n)
		if !errors.Is(err, signed.ErrUnsigned) {
			return block, err
		}
		_ = c.Eras.LearnFrom(ctx, n.api) // the block may be of an era that is news; if not, its error stands
		if c.Eras.List().At(height).ID == known {
			return block, err
		}
		return download(ctx, n)
	}
	// A node is timed from when it was asked, or one that outran several that hang would be left as slow.
	type answer struct {
		block Block
		asked time.Time
	}
	got, err := first(ctx, c, hedge, func(ctx context.Context, n *node) (answer, error) {
		asked := time.Now()
		block, err := fetch(ctx, n)
		return answer{block, asked}, err
	})
	block := got.block
	if err != nil && int(cutShort.Load()) >= min(len(c.panel()), c.faulty()+1) { // more than faulty nodes can explain
		return Block{}, errThinLink
	} else if err != nil {
		return Block{}, c.orPruned(err, height, int(gone.Load()))
	}
	if atHand != nil {
		if block.Data, err = c.gather(ctx, ledger.References(block.Txs), *atHand); err != nil {
			return Block{}, err
		}
	}
	if existed && time.Since(got.asked) > max(blockTime/4, minPatience)+time.Duration(block.Size())*bytePatience {
		c.Rotate() // so that no node can make catching up crawl
	}
	return block, nil
}

// orPruned believes that a block is gone once no node has given it, and more have said so than may lie.
func (c *Client) orPruned(err error, height uint64, saidGone int) error {
	if errors.Is(err, ErrUnreachable) && saidGone >= min(len(c.panel()), c.faulty()+1) {
		return fmt.Errorf("block %d: %w", height, ErrPruned)
	}
	return err
}
