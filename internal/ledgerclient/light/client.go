// Package light reads the base ledger without its blocks, for whoever only sends
// a transaction now and then or checks a proof. It links nothing of a node.
//
// It trusts no node. What the validators signed is checked against the genesis and
// the handovers since, and the rest is believed once more validators say it than may lie.
package light

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

const (
	// MaxAnswerBytes bounds an answer to anything but a block or a file.
	MaxAnswerBytes = 1 << 20
	// callTimeout bounds a call that a node should answer at once.
	callTimeout = 5 * time.Second
	// firstPause follows a node's first answer that settled nothing.
	firstPause = 50 * time.Millisecond
)

// ErrUnreachable means that no ledger node gave a usable answer. Try again.
var ErrUnreachable = errors.New("no ledger node answered")

// Client talks to a chain's ledger nodes. It is safe for concurrent use.
type Client struct {
	Eras  *Eras
	nodes []node
	// mayNotSign says that the chain began under a release whose nodes sign no answer.
	mayNotSign bool
}

type node struct {
	url string
	// An answer that is signed needs no word of its chain, so it may come from a node of any release.
	signed, pinned apiconnect.LedgerServiceClient
}

// New returns a client for the nodes at addresses, each "host:port" or a URL. It does no I/O.
func New(g *genesis.Genesis, http connect.HTTPClient, addresses []string) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no ledger address was given")
	}
	http = challenging{http, g.ID()}
	c, pinned := &Client{Eras: NewEras(g), mayNotSign: retired.Edition(g.Image) < signingEdition}, call.Pin(http, g.ID())
	for _, address := range addresses {
		url := call.URL(address)
		if slices.ContainsFunc(c.nodes, func(n node) bool { return n.url == url }) {
			continue // or a liar that is listed twice would agree with itself
		}
		c.nodes = append(c.nodes, node{
			url:    url,
			signed: apiconnect.NewLedgerServiceClient(call.ShortErrors(http), url, call.Bounded(MaxAnswerBytes)),
			pinned: apiconnect.NewLedgerServiceClient(pinned, url, call.Bounded(MaxAnswerBytes)),
		})
	}
	return c, nil
}

// faulty returns how many validators may lie without harm.
func (c *Client) faulty() int { return c.Eras.List().Newest().Validators.Faulty() }

// witnesses returns how many validators must sign a thing.
func (c *Client) witnesses() int { return min(len(c.nodes), c.faulty()+1) }

// OutnumbersLiars reports whether the client knows enough nodes for what they agree on to be true.
func (c *Client) OutnumbersLiars() bool { return len(c.nodes) > c.faulty() }

type answer[T any] struct {
	value T
	err   error
}

// askAll asks each node once. The channel has room for every answer, so it need not be drained.
func askAll[T any](ctx context.Context, c *Client, ask func(context.Context, node) (T, error)) <-chan answer[T] {
	answers := make(chan answer[T], len(c.nodes))
	for _, n := range c.nodes {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			value, err := ask(ctx, n)
			if err != nil {
				err = fmt.Errorf("%s: %w", n.url, err)
			}
			answers <- answer[T]{value, err}
		}()
	}
	return answers
}
