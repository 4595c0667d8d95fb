package reads

import (
	"cmp"
	"context"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/verifier/history"
	"github.com/tidewell/quayside/internal/sys/net/budget"
)

const (
	// maxBlockFeeds of everything may be open.
	maxBlockFeeds = 64
	// nearBlocks from the head, a feed of blocks sets out for the state there.
	nearBlocks = 30
	// feedTickerPatience is how long a block waits for its tickers.
	feedTickerPatience = heartbeat / 4
)

// WatchBlocks implements the API.
func (s *Service) WatchBlocks(ctx context.Context, r *api.WatchBlocksRequest, stream *connect.ServerStream[api.WatchBlocksResponse]) error {
	filter := history.Filter{Market: r.Market, Account: r.Account}
	switch {
	case r.Market != nil && r.Account != nil:
		return malformed("give an account or a market, and not both")
	case r.Market != nil:
		if err := s.checkMarket(*r.Market, nil); err != nil {
			return err
		}
	case r.Account == nil:
		leave, err := s.blockFeeds.Take(ctx)
		if err != nil {
			return err
		}
		defer leave()
	}
	return seated(ctx, s, stream, start{}, func(stream sender[api.WatchBlocksResponse], _ uint64) error {
		f := &blockFeed{service: s, stream: stream, until: cmp.Or(r.UntilHeight, math.MaxUint64), due: time.Now().Add(heartbeat), holding: budget.NewHolding(ctx)}
		defer f.holding.Release()
		var err error
		step := f.sendNext
		if filter != (history.Filter{}) {
			step = func(ctx context.Context) error { return f.sendMatching(ctx, filter) }
		}
		if r.AfterHeight == nil && filter == (history.Filter{}) {
			err = f.startAtHead(ctx)
		} else {
			err = f.moveTo(ctx, *cmp.Or(r.AfterHeight, &s.Head.Get().Height))
		}
		for err == nil && f.at.Height < f.until {
			err = step(ctx)
		}
		return err
	})
}

// blockFeed is one reader's feed of whole blocks.
type blockFeed struct {
	service *Service
	stream  sender[api.WatchBlocksResponse]
	until   uint64
	holding *budget.Holding

	at     history.Position // after the last block that the reader has whole
	timeMs int64
	state  toldState
	due    time.Time // of its next message
}

// send stamps a message with a block, or as a heartbeat with none.
func (f *blockFeed) send(out *api.WatchBlocksResponse, block *api.BlockSummary) error {
	out.Height, out.Next, out.TimeMs = f.at.Height, f.at.Transactions, f.timeMs
	if block != nil {
		out.Height, out.Next, out.TimeMs = block.Height, endOf(block), block.TimeMs
	}
	if !out.More {
		f.at, f.timeMs = history.Position{Height: out.Height, Transactions: out.Next}, out.TimeMs
	}
	out.Freshness, f.due = f.service.feedFreshness(out.Height), time.Now().Add(heartbeat)
	return f.stream.Send(out)
}

func endOf(block *api.BlockSummary) uint64 {
	return block.FirstTransaction + uint64(block.Transactions)
}

// await sends heartbeats until history has a block.
func (f *blockFeed) await(ctx context.Context, height uint64) error {
	for f.service.Recorded.AwaitUntil(ctx, f.due, func(v *history.View) bool { return v.End().Height >= height }) == nil {
		if err := cmp.Or(ctx.Err(), f.send(&api.WatchBlocksResponse{CatchingUp: true}, nil)); err != nil {
			return err
		}
	}
	return nil
}

// summary waits for a block. The one before the first has no time.
func (f *blockFeed) summary(ctx context.Context, height uint64) (block *api.BlockSummary, _ error) {
	if err := f.await(ctx, height); err != nil || height == 0 {
		return new(api.BlockSummary), err
	}
	err := f.service.withHistory(ctx, nil, func(v history.View) (err error) {
		block, err = v.AroundBlock(height).Block(height)
		return err
	})
	return block, err
}

// moveTo puts the reader after a block.
func (f *blockFeed) moveTo(ctx context.Context, height uint64) error {
	f.at = f.service.Recorded.Get().AroundBlock(height + 1).Start()
	if f.at.Height == height {
		return nil
	}
	f.at = history.Position{Height: height}
	block, err := f.summary(ctx, height)
	if err == nil {
		f.at.Transactions, f.timeMs = endOf(block), block.TimeMs
	}
	return err
}

func (f *blockFeed) startAtHead(ctx context.Context) error {
	goal, err := f.state.look(ctx, f.service)
	if err != nil {
		return err
	}
	if f.service.Recorded.Await(ctx, func(v *history.View) bool { return v.End().Height >= goal.Height }) == nil {
		return ctx.Err()
	}
	block, err := f.summary(ctx, goal.Height)
	if err != nil {
		return err
	}
	return f.sendState(ctx, block, goal)
}

// sendNext sends the blocks up to the head, or some of them.
func (f *blockFeed) sendNext(ctx context.Context) (err error) {
	if err := f.await(ctx, f.at.Height+1); err != nil {
		return err
	}
	var goal *outlook
	last := min(f.at.Height+nearBlocks, f.until)
	if f.service.Head.Get().Height > last {
		f.state = toldState{}
	} else {
		goal, err = f.state.look(ctx, f.service)
		if err != nil {
			return err
		}
		last = min(goal.Height, f.until)
	}
	for f.at.Height < last && err == nil {
		if goal != nil && goal.Height == f.at.Height+1 {
			return f.sendBlock(ctx, goal)
		}
		err = f.sendBlock(ctx, nil)
	}
	return err
}

// sendBlock sends the next one, with the state after it unless that is nil.
func (f *blockFeed) sendBlock(ctx context.Context, state *outlook) error {
	block, err := f.summary(ctx, f.at.Height+1)
	if err != nil {
		return err
	}
	for next := f.at.Transactions; next < endOf(block); {
		var run *history.EventRun
		err := f.service.withHistory(ctx, nil, func(v history.View) (err error) {
			if block.Height+nearBlocks < v.End().Height { // nobody else should wait for the archive
				run, err = v.AroundBlock(block.Height).EventRun(history.Filter{}, next)
			} else {
				run, err = f.service.eventRun(v.AroundBlock(block.Height), next)
			}
			return err
		})
		if err != nil {
			return err
		}
		out := &api.WatchBlocksResponse{Events: run.Encoded, More: true, CatchingUp: state == nil, Snapshot: state != nil && f.state.books == nil}
		if err := f.send(out, block); err != nil {
			return err
		}
		next = run.Covered.Transactions
	}
	err = f.state.gather(ctx, f.service, f.at.Transactions, endOf(block))
	if err := cmp.Or(err, f.holding.Set(f.state.bytes())); err != nil {
		return err
	} else if state == nil {
		return f.send(&api.WatchBlocksResponse{CatchingUp: true}, block)
	}
	return f.sendState(ctx, block, state)
}

// sendMatching sends the next block that may have a match, or else moves on to the last that there is.
func (f *blockFeed) sendMatching(ctx context.Context, filter history.Filter) error {
	if err := f.await(ctx, f.at.Height+1); err != nil {
		return err
	}
	for next, more := f.at.Transactions, true; more; {
		var run *history.EventRun
		var block *api.BlockSummary
		err := f.service.withHistory(ctx, nil, func(v history.View) (err error) {
			v = v.AroundBlock(f.at.Height + 1)
			run, err = v.Between(f.at.Height, f.until).EventRun(filter, next)
			if err == nil {
				block, err = v.Block(cmp.Or(run.Height, min(v.End().Height, f.until)))
			}
			return err
		})
		if err != nil {
			return err
		}
		next, more = run.Covered.Transactions, run.Covered.Transactions < endOf(block)
		if err := f.send(&api.WatchBlocksResponse{Events: run.Encoded, More: more, CatchingUp: true}, block); err != nil {
			return err
		}
	}
	return nil
}
