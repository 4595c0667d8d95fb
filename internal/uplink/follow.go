package uplink

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/ledger/signed"
	"github.com/tidewell/quayside/internal/merkle"
	"github.com/tidewell/quayside/internal/wake"
)

const (
	// A reader that is behind fetches blocks side by side, as many as fit in
	// prefetchBytes at the last block's size, and at most maxPrefetch. Large
	// blocks come one at a time, so that they do not starve each other on a thin link.
	maxPrefetch   = 8
	prefetchBytes = 16 << 20
	// minPatience is the least time that a node gets before another is asked too.
	minPatience = 50 * time.Millisecond
)

// ErrPruned means that the nodes no longer keep a block. Start from a snapshot,
// or from a node that keeps all blocks.
var ErrPruned = errors.New("the ledger nodes have pruned the block")

// Block is a ledger block that a quorum of validators signed.
type Block struct {
	Height uint64
	// Time is the validators' median clock when they decided the block before.
	Time time.Time
	// PriorState is the hash of the ledger's state before this block.
	PriorState merkle.Hash
	// Txs belong to the reader.
	Txs [][]byte
	// Record is the block as consensus knows it.
	Record *signed.Record
}

// Follow passes each block to fn, in order from the height from, as soon as it
// commits. The first block is 1. Follow rides out any trouble with the nodes,
// and returns only fn's error, the context's, or [ErrPruned].
func (c *Client) Follow(ctx context.Context, from uint64, fn func(Block) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()

	ready := make(chan fetched, 1) // fetching goes on while fn runs
	workers.Go(func() { c.watchTip(ctx) })
	workers.Go(func() { c.prefetch(ctx, max(from, 1), ready) })
	for ctx.Err() == nil {
		select {
		case next := <-ready:
			if next.err == nil {
				next.err = fn(next.block)
			}
			if next.err != nil {
				return next.err
			}
		case <-ctx.Done():
		}
	}
	return ctx.Err()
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
		width = min(maxPrefetch, prefetchBytes/len(next.block.Record.Body))
	}
}

// Block returns the block at height, and waits for it if need be. It fails only
// with the context's error or [ErrPruned].
func (c *Client) Block(ctx context.Context, height uint64) (Block, error) {
	for {
		record, err := c.tryBlock(ctx, height)
		if err == nil {
			c.tip.raise(height)
			block := NewBlock(record)
			c.landed(block)
			return block, nil
		}
		if errors.Is(err, ErrPruned) {
			return Block{}, err
		}
		if !wake.Sleep(ctx, retryPause) {
			return Block{}, ctx.Err()
		}
	}
}

// NewBlock returns the block in a record that is known to be signed.
func NewBlock(r *signed.Record) Block {
	b := Block{Height: uint64(r.Block.Height), Time: r.Block.Time, Txs: r.Block.Txs.ToSliceOfBytes(), Record: r}
	copy(b.PriorState[:], r.Block.AppHash)
	return b
}

// tryBlock asks each node at most once.
func (c *Client) tryBlock(ctx context.Context, height uint64) (*signed.Record, error) {
	var (
		blockTime = c.genesis.BlockTime()
		arriving  atomic.Int32 // answers whose bytes have begun
		gone      atomic.Int32
		began     = time.Now()
		existed   = height <= c.Tip().Height
	)
	// Waiting is fine until the block is known to exist. Then a node must begin
	// at once, and be quicker than the ledger. Patience grows with each download
	// in progress, since it may be our own link that is slow.
	hedge := func(ctx context.Context) <-chan struct{} {
		due := make(chan struct{})
		go func() {
			defer close(due)
			if c.tip.await(ctx, height) == nil && wake.Sleep(ctx, max(blockTime/8, minPatience)) {
				wake.Sleep(ctx, time.Duration(arriving.Load())*blockTime*5/8)
			}
		}()
		return due
	}
	record, err := first(ctx, c, hedge, func(ctx context.Context, n *node) (*signed.Record, error) {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		response, err := open(ctx, c.http, fmt.Sprintf("%s/v1/blocks/%d", n.url, height))
		if err != nil {
			if refusal, ok := errors.AsType[*statusError](err); ok && refusal.status == http.StatusGone {
				gone.Add(1)
			}
			return nil, err
		}
		defer response.Body.Close()
		arriving.Add(1)
		defer arriving.Add(-1)
		encoded, err := readAll(response, c.validators.MaxRecordBytes())
		if err != nil {
			return nil, err
		}
		return c.validators.Record(encoded, height)
	})
	if err == nil && existed && time.Since(began) > max(blockTime/4, minPatience) {
		c.Rotate() // so that no node can make catching up crawl
	}
	return record, c.orPruned(err, height, int(gone.Load()))
}

// orPruned believes that a block is gone once no node has given it, and more have said so than may lie.
func (c *Client) orPruned(err error, height uint64, saidGone int) error {
	if errors.Is(err, ErrUnreachable) && saidGone >= min(len(c.nodes), c.faulty()+1) {
		return fmt.Errorf("block %d: %w", height, ErrPruned)
	}
	return err
}
