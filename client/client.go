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
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/amount"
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

// ErrClosed means that the Client or Signer was closed.
var ErrClosed = errors.New("the client is closed")

// Client talks to one chain. It is safe for concurrent use.
type Client struct {
	// Tip is paid on top of the fee of each ledger transaction, in units of asset 0,
	// to go ahead of others when blocks are full. Set it before the client is used.
	Tip uint64

	genesis    *Genesis
	assets     amount.Assets
	chain      frame.ChainID
	http       *http.Client
	ledger     *uplink.Client
	sequencers ring[apiconnect.SequencerServiceClient]
	verifiers  ring[apiconnect.VerifierServiceClient]

	life  context.Context
	close context.CancelCauseFunc

	height atomic.Uint64 // the highest ledger block that an answer has named
	posted postedWatch

	ledgerTurns turns[Address] // one ledger transaction of an address at a time, since each takes the next number
	forcedTurns turns[uint64]
	nextForced  sync.Map // by key index: the number after the last that this client forced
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
	c := &Client{genesis: n.Genesis, assets: amount.Of(n.Genesis.Assets), chain: n.Genesis.ID(), http: serve.NewClient(), ledger: ledger}
	c.life, c.close = context.WithCancelCause(context.Background())
	c.sequencers.fill("sequencer", c.http, n.Sequencers, apiconnect.NewSequencerServiceClient)
	c.verifiers.fill("verifier", c.http, n.Verifiers, apiconnect.NewVerifierServiceClient)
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
