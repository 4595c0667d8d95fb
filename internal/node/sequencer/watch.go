package sequencer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/orderevents"
	"github.com/tidewell/quayside/internal/node/sequencer/front"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/node/sequencer/preview"
)

const (
	// feedPatience is how many heartbeats a feed may be out of date before it ends.
	feedPatience = 5
	maxFiltered  = 1024
	// readsPerTurn may be passed over by a filter before another feed has its turn.
	readsPerTurn = 32
	// A feed also ends once it has not been compared with the last uncheckedBlocks, nor with those of the last
	// uncheckedTime. That is half of what POST-7 allows: what it shows last has yet to be posted.
	uncheckedBlocks, uncheckedTime = 5, 5 * time.Second
)

var errFeedStale = errors.New("this node's provisional state is not current; try another node")

func (s service) WatchProvisional(ctx context.Context, request *api.WatchProvisionalRequest, stream *connect.ServerStream[api.ProvisionalUpdate]) error {
	wanted, err := newFilter(request)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	leave, err := s.Feeds.Take(ctx)
	if err != nil {
		return err
	}
	defer leave()
	feed, stale, ran := &s.preview.Feed, 0, s.view.Ran()
	cursor, unwatch := feed.Open()
	defer unwatch()
	for tick := time.Tick(front.Heartbeat); ctx.Err() == nil; {
		if s.stopping.Err() != nil {
			return connect.NewError(connect.CodeUnavailable, front.ErrStopping)
		}
		grew, idle, overdue := feed.Grew.Next(), false, false
		_, err := front.Tell(ctx, s.FeedTime, stream, func() (update *api.ProvisionalUpdate) {
			checked := feed.Checked()
			update, idle = wanted.next(feed, cursor)
			if overdue = s.overdue(checked); overdue {
				return nil
			}
			return update
		})
		if overdue {
			return connect.NewError(connect.CodeUnavailable, errFeedStale)
		}
		if idle {
			select {
			case <-grew:
			case <-s.stopping.Done():
			case <-ctx.Done():
			case <-tick:
				stale++
				current := feed.Current() && s.router.Connected() && !s.missesBlocks(ran)
				if ran = s.view.Ran(); current {
					stale, err = 0, stream.Send(new(api.ProvisionalUpdate))
				} else if stale >= feedPatience {
					return connect.NewError(connect.CodeUnavailable, errFeedStale)
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// overdue reports whether the ledger may have gone too far past the last block that a feed was compared with.
// Raft brings transactions however slowly the node runs blocks, so progress alone says nothing.
func (n *node) overdue(checked uint64) bool {
	slack := max(uncheckedBlocks, uint64(uncheckedTime/n.genesis.BlockTime()))
	return checked > 0 && (max(n.replica.Log().Posted().Height, n.ledger.Tip().Height) > checked+slack || n.ledgerSilent() || n.logLags())
}

// missesBlocks reports whether the node has run no block since an earlier one, though others may have come.
// It could not then withdraw an outcome that they contradict.
func (n *node) missesBlocks(earlier *posted.Head) bool {
	ran := n.view.Ran()
	return ran == nil || ran == earlier && (n.replica.Log().Posted().Height > ran.Height || n.ledgerSilent())
}

// filter picks the transactions that a reader wants. An empty one picks all.
type filter struct {
	accounts map[uint64]bool
	markets  map[uint16]bool
}

func newFilter(request *api.WatchProvisionalRequest) (*filter, error) {
	if len(request.Accounts) > maxFiltered {
		return nil, fmt.Errorf("a feed follows at most %d accounts, not %d", maxFiltered, len(request.Accounts))
	}
	f := &filter{accounts: map[uint64]bool{}, markets: map[uint16]bool{}}
	for _, account := range request.Accounts {
		f.accounts[account] = true
	}
	for _, market := range request.Markets {
		if market >= frame.MaxMarkets { // any other may have been listed in a block that this node has yet to see
			return nil, fmt.Errorf("there is no market %d; a chain has at most %d, numbered from 0", market, frame.MaxMarkets)
		}
		f.markets[uint16(market)] = true
	}
	return f, nil
}

func (f *filter) picks(tx *preview.Tx) bool {
	return len(f.accounts)+len(f.markets) == 0 || f.accounts[tx.Account] ||
		slices.ContainsFunc(tx.Events, func(e exchange.Event) bool {
			return f.accounts[e.Account] || e.Kind == exchange.Filled && f.markets[e.Market]
		})
}

var resetReasons = map[preview.Cause]api.ProvisionalReset_Reason{
	preview.Opened: api.ProvisionalReset_START, preview.Rebuilt: api.ProvisionalReset_REBUILT, preview.Skipped: api.ProvisionalReset_TOO_SLOW,
}

// next reads a feed until there is something to tell, and reports whether it came to the end instead.
func (f *filter) next(feed *preview.Feed, cursor *preview.Cursor) (update *api.ProvisionalUpdate, idle bool) {
	for reads := 0; update == nil && !idle && reads < readsPerTurn; reads++ {
		reset, records := feed.Read(cursor)
		update, idle = f.update(reset, records), reset == nil && len(records) == 0
	}
	return update, idle
}

// update returns what to tell the reader, or nil.
func (f *filter) update(reset *preview.Reset, records []*preview.Record) *api.ProvisionalUpdate {
	if reset != nil {
		return &api.ProvisionalUpdate{Reset_: &api.ProvisionalReset{Reason: resetReasons[reset.Cause], NextTicket: reset.Ticket, LogId: reset.LogID, Height: reset.Height}}
	}
	var picked []*api.ProvisionalTransaction
	var forced []*api.OrderEvent
	for _, record := range records {
		for i := range record.Forced {
			if tx := &record.Forced[i]; f.picks(tx) {
				forced = append(forced, tx.Describe()...)
			}
		}
		for i := range record.Txs {
			if tx := &record.Txs[i]; f.picks(tx) {
				picked = append(picked, provisional(record.Ticket+uint64(i), tx))
			}
		}
	}
	if len(picked)+len(forced) == 0 {
		return nil
	}
	return &api.ProvisionalUpdate{Transactions: picked, ForcedOrderEvents: forced}
}

func provisional(ticket uint64, tx *preview.Tx) *api.ProvisionalTransaction {
	out := &api.ProvisionalTransaction{Ticket: ticket, Key: tx.Key, Sequence: tx.Sequence, Account: tx.Account, Fills: orderevents.Fills(tx.Events), OrderEvents: tx.Describe()}
	for _, outcome := range tx.Outcomes {
		out.Outcomes = append(out.Outcomes, outcome.String())
	}
	return out
}
