package chaos

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// The chunks of blocksAhead wait at the ledger, so that no block lacks its own.
	blocksAhead  = 3
	censorsChunk = 8192 // transactions, which fit a ledger transaction's bytes
	censorsFrame = 128  // transactions
	transferWork = exchange.TransferWork
)

// censor is an operator who posts valid chunks, and never an inbox marker. While
// an item waits it fills the blocks, to leave the item no room.
type censor struct {
	*run
	stop     func()
	perBlock int // the chunks that fill a block
	// The chunks that the ledger took while an item waited, and since.
	during, after atomic.Uint64
}

// startCensor needs the real sequencers to be gone.
func (r *run) startCensor(ctx context.Context) (*censor, error) {
	key, err := r.cluster.Operator()
	if err != nil {
		return nil, err
	}
	up, err := ledgerclient.New(r.cluster.Genesis, r.cluster.Ledger)
	if err != nil {
		return nil, err
	}
	last, err := up.Cursors(ctx)
	if err != nil {
		up.Close()
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var posting sync.WaitGroup
	c := &censor{run: r, stop: func() { cancel(); posting.Wait(); up.Close() }}
	c.perBlock = (capacity(r.cluster.Genesis) + censorsChunk - 1) / censorsChunk
	posting.Go(func() {
		var unposted [][]byte
		own, firstSequence := map[merkle.Hash]bool{}, c.flooders[0].next
		for number, prev := last.NextChunk, merkle.Hash(last.LastChunkHash); clock.Sleep(ctx, r.cluster.Genesis.BlockTime()); {
			now, err := up.Cursors(ctx)
			if err != nil || now.NextChunk < last.NextChunk {
				continue
			}
			if tip := merkle.Hash(now.LastChunkHash); now.NextChunk > last.NextChunk && !own[tip] { // the sequencers left it at the ledger
				last, unposted, number, prev = now, nil, now.NextChunk, tip
				c.flooders[0].next = firstSequence
			}
			taken, size := now.NextChunk-last.NextChunk, 1
			if now.InboxPlaced < now.InboxAdded {
				c.during.Add(taken)
				size = capacity(r.cluster.Genesis) / c.perBlock
			} else if c.during.Load() > 0 {
				c.after.Add(taken)
			}
			for last, unposted = now, unposted[taken:]; len(unposted) < blocksAhead*c.perBlock; number++ {
				chunk := &ledger.Chunk{Number: number, Prev: prev, Frames: c.frames(size)}
				unposted, prev = append(unposted, ledger.Sign(key, r.chain, chunk)), chunk.Hash()
				own[prev] = true
			}
			_ = up.Submit(ctx, unposted...) // check shows whether they landed
		}
	})
	return c, nil
}

// frames signs count payments by a friend of the operator's. One core could not sign a large block's worth in its time.
func (c *censor) frames(count int) [][]byte {
	friend, script := c.flooders[0], workload.Script{Population: c.population, Chain: c.chain}
	frames := make([][]byte, (count+censorsFrame-1)/censorsFrame)
	parallel.For(len(frames), func(i int) {
		var txs [][]byte
		for n := i * censorsFrame; n < min(count, (i+1)*censorsFrame); n++ {
			txs = append(txs, frame.Sign(friend.private, c.chain, frame.DomainSequenced, friend.key, friend.next+uint64(n), []frame.Op{{Kind: frame.Transfer, Amount: 1}}))
		}
		frames[i] = script.Frame(uint32(transferWork*len(txs)), txs...).Bytes
	})
	friend.next += uint64(count)
	return frames
}

// check fails if the operator was not really posting while the user got out.
func (c *censor) check() error {
	during, after := c.during.Load(), c.after.Load()
	c.Progress("%4.0f s: the user is paid. The censor posted %d chunks while the inbox waited, and %d since.", c.record.Now().Seconds(), during, after)
	if least := uint64(c.perBlock) * c.cluster.Genesis.Limits.InboxBlocks / 2; during < least || after < least {
		return fmt.Errorf("the censor posted only %d chunks while the inbox waited, and %d since", during, after)
	}
	return nil
}
