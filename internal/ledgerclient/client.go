// Package ledgerclient is how every other part of Quayside talks to the base ledger.
//
// A [Client] knows the genesis and the addresses of some ledger nodes, and
// trusts none of them. Blocks, headers, the final root and the opening file are
// checked against the validators' signatures or the genesis, and any node can
// prove who the validators have become since. So a node that
// lies, stalls or refuses costs only time, as long as one node is honest.
//
// A typical reader keeps the ledger's state beside the blocks:
//
//	up, _ := ledgerclient.New(g, addresses)
//	defer up.Close()
//	err := up.FollowState(ctx, state, func(b ledgerclient.Block, effects *ledger.Effects) error { ... })
//
// A typical writer calls [Client.Submit], and again each block until it has
// seen the transaction in one. Only inclusion is success.
package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	maxAnswerBytes = light.MaxAnswerBytes
	// callTimeout bounds a call that a node should answer at once.
	callTimeout = 5 * time.Second
	// pollTimeout bounds a call that a node may hold for 20 s.
	pollTimeout = time.Minute
)

// ErrUnreachable means that no ledger node gave a usable answer. Try again.
var ErrUnreachable = light.ErrUnreachable

// Client talks to a chain's ledger nodes. It is safe for concurrent use.
type Client struct {
	*light.Client // the reads that need no block

	genesis    *genesis.Genesis
	chain      frame.ChainID
	signers    signers
	http       *http.Client
	gate       gate
	listed     []*node
	roster     atomic.Pointer[roster]
	meeting    sync.Mutex // keeps the roster and the ranking in step
	ranking    *ranking
	tip        tipTracker
	inBlocks   held
	fetching   *semaphore.Weighted // bytes of chunks
	atHand     atomic.Pointer[func(ledger.Summary) *ledger.Data]
	lastData   atomic.Pointer[time.Time]
	rollFailed atomic.Bool // the last one did

	// blockTimeout bounds the first try at a block, and chunkTimeout that at a chunk.
	blockTimeout, chunkTimeout time.Duration

	// life ends the sends that outlast a call to Submit.
	life context.Context
	end  context.CancelFunc
}

type node struct {
	url    string
	api    apiconnect.LedgerServiceClient
	held   held
	moves  sentMoves
	pieces atomic.Pointer[pieceLimit]

	// The game's transactions have a queue of their own, so that they wait behind nothing else.
	plays, others outbox

	answers, timing atomic.Bool // it gave its last status; watchTip is asking for one
}

func (c *Client) newNode(url string) *node {
	return &node{url: url, api: apiconnect.NewLedgerServiceClient(c.http, url, call.Bounded(maxAnswerBytes)), held: newHeld()}
}

// New returns a client for the nodes at addresses, each "host:port" or a URL.
// It does no I/O.
func New(g *genesis.Genesis, addresses []string) (*Client, error) {
	c := &Client{genesis: g, chain: g.ID(), signers: signers{genesis: g}, http: call.NewClient(), inBlocks: newHeld()}
	c.fetching, c.blockTimeout, c.chunkTimeout = semaphore.NewWeighted(fetchingBytes), pollTimeout, ChunkTimeout
	transport := c.http.Transport.(*http.Transport)
	bounds := &fence{faulty: c.faulty, resolve: net.DefaultResolver.LookupNetIP, connect: transport.DialContext}
	transport.DialContext = bounds.dial
	c.gate.init(transport, c.chain)
	c.gate.blockTime, c.gate.faulty, c.gate.doors = g.BlockTime(), c.faulty, map[string]*door{}
	c.http.Transport = &c.gate
	var err error
	if c.Client, err = light.New(g, c.http, addresses); err != nil {
		return nil, err
	}
	c.tip.eras = c.Eras
	c.life, c.end = context.WithCancel(context.Background())
	for _, address := range addresses {
		if c.NodeAt(address) >= 0 {
			continue // or a liar that is listed twice would vouch for itself
		}
		bounds.list(call.URL(address))
		c.listed = append(c.listed, c.newNode(call.URL(address)))
	}
	c.roster.Store(&roster{all: c.listed})
	c.ranking = newRanking(len(c.listed), g.BlockTime())
	return c, nil
}

// NodeAt returns the number of the node at address, or -1. One that is listed twice has one number.
func (c *Client) NodeAt(address string) int {
	return indexOf(c.listed, call.URL(address))
}

// Close abandons the transactions that have not gone out, and frees the connections.
func (c *Client) Close() {
	c.end()
	c.http.CloseIdleConnections()
}

// first returns the first good answer. It asks the favourite node, and one more
// whenever a node fails or the channel from hedge closes.
func first[T any](ctx context.Context, c *Client, hedge func(context.Context) <-chan struct{},
	ask func(context.Context, *node) (T, error),
) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from  int
		value T
		err   error
	}
	nodes, order := c.ranked()
	var (
		none     T
		failures []error
		answers  = make(chan answer, len(nodes))
	)
	for asked := 0; len(failures) < len(nodes); {
		var impatient <-chan struct{}
		if asked < len(nodes) {
			i := asked
			go func() {
				value, err := ask(ctx, nodes[i])
				answers <- answer{i, value, err}
			}()
			asked++
			if asked < len(nodes) {
				impatient = hedge(ctx)
			}
		}
		select {
		case a := <-answers:
			if a.err == nil {
				c.ranking.replace(order[0], order[a.from], time.Now())
				return a.value, nil
			}
			failures = append(failures, fmt.Errorf("%s: %w", nodes[a.from].url, a.err))
		case <-impatient:
		case <-ctx.Done():
			return none, ctx.Err()
		}
	}
	if err := ctx.Err(); err != nil {
		return none, err
	}
	return none, fmt.Errorf("%w: %w", ErrUnreachable, errors.Join(failures...))
}

// every is a hedge for [first] that asks another node at a steady interval.
func every(interval time.Duration) func(context.Context) <-chan struct{} {
	return func(context.Context) <-chan struct{} {
		due := make(chan struct{})
		time.AfterFunc(interval, func() { close(due) })
		return due
	}
}
