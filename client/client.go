// Package client is the Go client of a Quayside exchange.
//
// A [Client] reads from verifiers, and a [Signer] sends one key's transactions
// to the sequencers. Between them they take care of sequence numbers, batching,
// back-off, failover and resending:
//
//	c, _ := client.Open(".quayside/network.toml")
//	defer c.Close()
//	s, _ := c.Signer(ctx, key)
//	usd, cents, _ := c.ParseAmount("1,250.50 USD")
//	sent, _ := s.Send(ctx, client.Transfer(42, usd, cents))
//	tx, err := sent.Outcome(ctx) // from a verifier, once it is posted
//
// A call keeps trying until its context ends, so give it a deadline. Reads
// through one Client never go back in the posted order, whichever node answers.
package client

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/frame"
	"github.com/tidewell/quayside/internal/genesis"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/network"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/uplink"
)

type (
	// Network is a chain's genesis and the addresses of its nodes.
	Network = network.Network
	// Genesis founds a chain. It lists the assets and markets.
	Genesis = genesis.Genesis
	// Address is a public key, which names an account on the base ledger.
	Address = genesis.Address
)

const (
	// attemptTimeout is how long one node may take over a call before the next is asked.
	attemptTimeout = 5 * time.Second
	firstBackoff   = 20 * time.Millisecond
	longestBackoff = 500 * time.Millisecond
)

// ErrClosed means that the Client or Signer was closed.
var ErrClosed = errors.New("the client is closed")

// Client talks to one chain. It is safe for concurrent use.
type Client struct {
	genesis    *Genesis
	chain      frame.ChainID
	http       *http.Client
	ledger     *uplink.Client
	sequencers ring[apiconnect.SequencerServiceClient]
	verifiers  ring[apiconnect.VerifierServiceClient]

	life  context.Context
	close context.CancelCauseFunc

	height atomic.Uint64 // the highest ledger block that an answer has named
	posted postedWatch

	ledgerTurn sync.Mutex // one ledger transaction at a time, since each takes the next number
}

// Open returns a client for the cluster that a network.toml describes. It dials nothing yet.
func Open(path string) (*Client, error) {
	n, err := network.Load(path)
	if err != nil {
		return nil, err
	}
	return New(n)
}

// New returns a client for a cluster. It dials nothing yet.
func New(n *Network) (*Client, error) {
	ledger, err := uplink.New(n.Genesis, n.Ledger)
	if err != nil {
		return nil, err
	}
	c := &Client{genesis: n.Genesis, chain: n.Genesis.ID(), http: serve.NewClient(), ledger: ledger}
	c.life, c.close = context.WithCancelCause(context.Background())
	c.sequencers.fill("sequencer", c.http, n.Sequencers, apiconnect.NewSequencerServiceClient)
	c.verifiers.fill("verifier", c.http, n.Verifiers, apiconnect.NewVerifierServiceClient)
	c.posted.changed = make(chan struct{})
	return c, nil
}

// Close ends the client's signers and frees its connections.
func (c *Client) Close() {
	c.close(ErrClosed)
	c.ledger.Close()
	c.http.CloseIdleConnections()
}

// Genesis returns the chain's genesis, which must not be changed.
func (c *Client) Genesis() *Genesis { return c.genesis }

// ReadKey loads a key file, as `quayside key new` writes them.
func ReadKey(path string) (ed25519.PrivateKey, error) { return keyfile.Read(path) }

// AddressOf returns a key's public half.
func AddressOf(key ed25519.PrivateKey) Address { return keyfile.Public(key) }

// saw makes later reads include the block at height.
func (c *Client) saw(height uint64) {
	for seen := c.height.Load(); height > seen && !c.height.CompareAndSwap(seen, height); {
		seen = c.height.Load()
	}
}

func (c *Client) atLeast() *api.Position { return &api.Position{Height: c.height.Load()} }

// ring is the nodes of one role. Callers stay with one until it fails them.
type ring[Node any] struct {
	role      string
	addresses []string
	nodes     []Node
	turn      atomic.Uint64
}

func (r *ring[Node]) fill(role string, h *http.Client, addresses []string, dial func(connect.HTTPClient, string, ...connect.ClientOption) Node) {
	r.role, r.addresses = role, addresses
	for _, address := range addresses {
		r.nodes = append(r.nodes, dial(h, serve.URL(address)))
	}
	r.turn.Store(uint64(rand.Uint32()))
}

// try calls nodes in turn until one gives an answer, or an error that another would give too.
func (r *ring[Node]) try(ctx context.Context, call func(Node) error) error {
	if len(r.nodes) == 0 {
		return fmt.Errorf("the network lists no %s", r.role)
	}
	var wait backoff
	var last error
	for lacking := 0; ; {
		turn := r.turn.Load()
		at := turn % uint64(len(r.nodes))
		err := call(r.nodes[at])
		if connect.CodeOf(err) == connect.CodeOutOfRange { // another may keep more history
			lacking++
		}
		if err == nil || final(err) || lacking == len(r.nodes) {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = fmt.Errorf("%s: %w", r.addresses[at], err)
		}
		if ctx.Err() == nil {
			r.turn.CompareAndSwap(turn, turn+1)
		}
		if wait.sleep(ctx) != nil {
			return fmt.Errorf("no %s answered (%w); the last was %w", r.role, context.Cause(ctx), last)
		}
	}
}

func final(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeInvalidArgument || code == connect.CodeNotFound || code == connect.CodeFailedPrecondition
}

// backoff doubles its wait each time, with jitter so that clients do not return together.
type backoff struct{ last time.Duration }

func (b *backoff) sleep(ctx context.Context) error {
	b.last = min(max(2*b.last, firstBackoff), longestBackoff)
	return sleep(ctx, b.last/2+rand.N(b.last/2))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}
