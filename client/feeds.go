package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
)

// Filter narrows a feed. A nil field lets everything through.
type Filter struct {
	Account *uint64
	Market  *uint32 // for trades only
}

// Feeds has the feeds and look-ups that take the transaction or withdrawal numbers of one history. A restore of the ledger
// gives the numbers of lost ones to others, so each fails with [ErrRestored] if one has come since.
// A [Client]'s own Feeds take the numbers of a chain that was never restored. Any feed may start at 0.
type Feeds struct {
	client    *Client
	signingID string
}

// Under returns the feeds for a number that was saved together with a message's SigningId.
func (c *Client) Under(signingID string) Feeds { return Feeds{c, signingID} }

// SinceRead returns the feeds for a number that one of this client's own reads has named.
func (c *Client) SinceRead() Feeds { return c.Under(c.SeenSigningID().String()) }

// WatchTransactions follows posted transactions from the one numbered from.
//
// Like every posted feed it moves to another verifier when one fails, falls silent
// or goes stale, with no gap and no repeat. A message comes at least once a second,
// and its Next and SigningId are where to resume: see [Client.Under]. The feed ends with an error
// only when ctx does, the request is wrong, the ledger is restored, or no verifier keeps history that old.
func (f Feeds) WatchTransactions(ctx context.Context, from uint64, filter Filter) iter.Seq2[*api.WatchTransactionsResponse, error] {
	return posted(ctx, f, from, 0, verifier.WatchTransactions, func(from *uint64, _ uint64, signingID string) *api.WatchTransactionsRequest {
		return &api.WatchTransactionsRequest{From: from, SigningId: signingID, Account: filter.Account}
	})
}

// WatchTrades follows posted trades: see [Feeds.WatchTransactions].
func (f Feeds) WatchTrades(ctx context.Context, from uint64, filter Filter) iter.Seq2[*api.WatchTradesResponse, error] {
	return posted(ctx, f, from, 0, verifier.WatchTrades, func(from *uint64, _ uint64, signingID string) *api.WatchTradesRequest {
		return &api.WatchTradesRequest{From: from, SigningId: signingID, Account: filter.Account, Market: filter.Market}
	})
}

// WatchOutcomes follows the ids and outcomes of all posted transactions, in columns: see [Feeds.WatchTransactions].
func (f Feeds) WatchOutcomes(ctx context.Context, from uint64) iter.Seq2[*api.WatchOutcomesResponse, error] {
	return posted(ctx, f, from, 0, verifier.WatchOutcomes, func(from *uint64, _ uint64, signingID string) *api.WatchOutcomesRequest {
		return &api.WatchOutcomesRequest{From: from, SigningId: signingID, Ids: true}
	})
}

// WatchBook follows the changes to a market's price levels: see [Feeds.WatchTransactions].
// [Client.FollowBook] applies them for you.
func (f Feeds) WatchBook(ctx context.Context, from uint64, market uint16) iter.Seq2[*api.WatchBookResponse, error] {
	return f.watchBook(ctx, &api.Position{Transactions: from}, market, false)
}

func (f Feeds) watchBook(ctx context.Context, at *api.Position, market uint16, allowReset bool) iter.Seq2[*api.WatchBookResponse, error] {
	return posted(ctx, f, at.Transactions, at.Height, verifier.WatchBook, func(from *uint64, height uint64, signingID string) *api.WatchBookRequest {
		return &api.WatchBookRequest{From: from, SigningId: signingID, Height: height, Market: uint32(market), AllowReset: allowReset}
	})
}

// WatchProvisional follows the likely outcomes of transactions as they are accepted,
// for these accounts and markets, or for all if there are none. They can change until posted.
//
// An update with a Reset withdraws all before it. The first has one, and so has
// the first from each new node. Nothing is replayed, so keep your books by a posted feed.
func (c *Client) WatchProvisional(ctx context.Context, accounts []uint64, markets []uint32) iter.Seq2[*api.ProvisionalUpdate, error] {
	request := &api.WatchProvisionalRequest{Accounts: accounts, Markets: markets}
	return func(yield func(*api.ProvisionalUpdate, error) bool) {
		nodes := &c.sequencers
		if len(c.previews.nodes) > 0 { // or seeking the leader would draw the signers from their gateway
			nodes = &c.previews
		}
		preferLeader(ctx, nodes)
		err := nodes.try(ctx, func(node sequencer) error {
			return receive(ctx, node, sequencer.WatchProvisional, request, func(update *api.ProvisionalUpdate) (bool, error) {
				c.sequencersPin.Keep()
				return yield(update, nil), nil
			})
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

// preferLeader moves to the leading sequencer, which knows of a commit before the others.
func preferLeader(ctx context.Context, nodes *ring[sequencer]) {
	_, _ = ask(ctx, nodes, func(ctx context.Context, node sequencer) (_ struct{}, stale bool, _ error) {
		status, err := node.Status(ctx, &api.SequencerStatusRequest{})
		return struct{}{}, status.GetRole() != "leader", err
	}) // any node will do if none leads
}

type feedMessage[T any] interface {
	*T
	GetNext() uint64
	GetHeight() uint64
	GetSigningId() string
	GetFreshness() *api.Freshness
}

// staleFeed is how long a feed stays with a stale node that still has news for it.
const staleFeed = 3 * time.Second

var errStale = errors.New("its feed is stale")

func posted[Request, T any, Message feedMessage[T]](ctx context.Context, f Feeds, from, fromHeight uint64,
	open func(verifier, context.Context, Request) (*connect.ServerStreamForClient[T], error), request func(from *uint64, height uint64, signingID string) Request,
) iter.Seq2[*T, error] {
	return func(yield func(*T, error) bool) {
		c, next, height, signingID := f.client, from, fromHeight, cmp.Or(f.signingID, f.client.chain.String())
		err := c.verifiers.try(ctx, func(node verifier) error {
			moved, current := time.Now(), time.Now()
			began := next
			err := receive(ctx, node, open, request(new(next), height, signingID), func(received *T) (bool, error) {
				m := Message(received)
				advanced := m.GetNext() > next || m.GetHeight() > height
				// A node that is behind the last one has nothing to add yet.
				if advanced || m.GetHeight() == height {
					next, height = max(next, m.GetNext()), max(height, m.GetHeight())
					signingID = cmp.Or(m.GetSigningId(), signingID)
					if c.named(m.GetHeight()); m.GetNext() > from { // which is the caller's, and may not be posted yet
						raise(&c.fed, m.GetNext())
					}
					if !yield(received, nil) {
						return false, nil
					}
				}
				if fresh := m.GetFreshness(); !fresh.GetStale() || fresh.ReaderBehind {
					moved, current = time.Now(), time.Now()
				} else if advanced {
					moved = time.Now()
				}
				if len(c.verifiers.nodes) > 1 && (time.Since(moved) > hedgeAfter || time.Since(current) > staleFeed) {
					return false, errStale
				}
				return true, nil
			})
			return afterProgress(err, next > began)
		})
		if connect.CodeOf(err) == connect.CodeFailedPrecondition && signingID != c.SeenSigningID().String() {
			err = fmt.Errorf("%w: %w", ErrRestored, err)
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

var (
	errStreamEnded = errors.New("the feed ended or fell silent")
	errNeverBegan  = errors.New("it sent nothing before the caller gave up")
)

// receive passes one node's stream to take, until that returns false or the node falls silent.
func receive[Node, Request, T any](ctx context.Context, node Node,
	open func(Node, context.Context, Request) (*connect.ServerStreamForClient[T], error), request Request, take func(*T) (more bool, err error),
) (err error) {
	caller, opened, begun := ctx, time.Now(), false
	defer func() {
		if !begun && caller.Err() != nil && (errors.Is(caller.Err(), context.DeadlineExceeded) || time.Since(opened) > hedgeAfter) {
			err = errNeverBegan
		}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(feedSilence, cancel)
	defer silence.Stop()
	stream, err := open(node, onProgress(ctx, func() { silence.Reset(feedSilence) }), request)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // first, since Close reads what is left
	for ; stream.Receive(); silence.Reset(feedSilence) {
		begun = true
		silence.Stop() // the caller's time is not the node's
		if more, err := take(stream.Msg()); !more {
			return err
		}
	}
	if ctx.Err() != nil || stream.Err() == nil {
		return errStreamEnded
	}
	return stream.Err()
}
