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
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
)

type (
	// Network is a chain's genesis and the addresses of its nodes.
	Network = network.Network
	// Genesis founds a chain. Its assets and markets are only the first: see [Client.Catalog].
	Genesis = genesis.Genesis
	// Address is a public key, which names an account on the base ledger.
	Address = genesis.Address
	// Handover proves a change of validators, or a restart of the ledger.
	Handover = era.Handover
	// ChainID is a chain's id, or a signing id.
	ChainID = frame.ChainID
)

var (
	// ErrClosed means that the Client or Signer was closed.
	ErrClosed = errors.New("the client is closed")
	// ErrOtherChain means that the nodes which a call needs serve another chain than
	// the genesis's. Every answer is checked, and one such node is only passed over.
	ErrOtherChain = call.ErrOtherChain
	// ErrRestored means that the ledger was restored from a backup after this client first heard from it. What the
	// client has read may be undone, and what it has signed counts no more. It is of no more use: open another.
	ErrRestored = call.ErrRestored
)

// maxAnswerBytes bounds a message from a sequencer or a verifier. The longest, a page of a statement, has about 10 MB.
const maxAnswerBytes = 32 << 20

// Client talks to one chain. It is safe for concurrent use.
type Client struct {
	// Tip is paid on top of the fee of each ledger transaction, in units of asset 0,
	// to go ahead of others when blocks are full. Set it before the client is used.
	// It is 0 by default, since it buys nothing while blocks have room. Set it when ledger transactions
	// wait; the time saved was not measured. See journal/independent-reading.md.
	Tip uint64
	// OrderBlocks is how many ledger blocks a transaction that places an order may take to
	// be posted, or [Forever]. After that none of it takes effect: see [ErrExpired].
	// By default it is the chain's inbox_blocks, a minute. Set it before the client is used.
	OrderBlocks uint64
	// NamesFromVerifiers takes listed assets and markets from a verifier while the ledger cannot be read, so that
	// their orders can still be shown. It is off since a false name or decimal point would misdirect money.
	// Set it, before use, on a client that only reads and cancels. See journal/bugs/CL153-a-cancel-in-a-listed-market-needs-the-ledger.md.
	NamesFromVerifiers bool

	Feeds

	genesis    *Genesis
	known      catalogCache
	chain      frame.ChainID
	http       *http.Client
	ledger     *light.Client
	validators ring[apiconnect.LedgerServiceClient]
	sequencers ring[apiconnect.SequencerServiceClient] // any gateways come first
	previews   ring[apiconnect.SequencerServiceClient] // only with gateways: see WatchProvisional
	verifiers  ring[apiconnect.VerifierServiceClient]
	witnesses  witnesses
	relays     []string
	relayTLS   *tls.Config

	// The sequencers have a pin of their own, so that their word cannot stop a call that goes past them.
	readPin, sequencersPin call.SigningPin

	life  context.Context
	close context.CancelCauseFunc

	height atomic.Uint64 // the highest ledger block that a verifier or the ledger has named
	// sure is the highest that the ledger or two verifiers have named.
	sure atomic.Uint64
	// fed counts the transactions that feeds have covered. A message can hold part of a block, which height does not show.
	fed atomic.Uint64
	// reported is the highest in which the sequencers say that they posted. It may be false, so calls that go past them do not wait for it.
	reported atomic.Uint64
	// ledgerRead is the last block that the ledger has answered from. Only reads of the ledger wait for it, as a verifier may be behind.
	ledgerRead atomic.Uint64
	posted     postedWatch
	slowRead   atomic.Pointer[time.Time] // see [Client.Briefly]

	accountReads accountReads
	referenceFee referenceFee

	ledgerTurns turns[Address] // one ledger transaction of an address at a time, since each takes the next number
	forcedTurns turns[uint64]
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
	c := &Client{genesis: n.Genesis, chain: n.Genesis.ID(), http: call.NewUserClient(n.Roots)}
	c.relays, c.relayTLS = n.Relays, &tls.Config{RootCAs: n.Roots, MinVersion: tls.VersionTLS12}
	c.Feeds = c.Under("")
	c.known.keep(n.Genesis.Catalog())
	var err error
	if c.ledger, err = light.New(n.Genesis, c.http, n.Ledger); err != nil {
		return nil, err
	}
	if err := c.ledger.Eras.Learn(n.Handovers...); err != nil {
		return nil, err
	}
	c.life, c.close = context.WithCancelCause(context.Background())
	pinned := call.Pin(c.http, c.chain)
	c.validators.fill("ledger node", pinned, n.Ledger, light.MaxAnswerBytes, apiconnect.NewLedgerServiceClient)
	c.readPin.Chain, c.sequencersPin.Chain, c.sequencersPin.Seed = c.chain, c.chain, &c.readPin
	takers := slices.Concat(shuffled(n.Gateways), shuffled(n.Sequencers))
	c.sequencers.fill("sequencer", c.sequencersPin.Hold(pinned), takers, maxAnswerBytes, apiconnect.NewSequencerServiceClient)
	c.sequencers.turn.Store(0)
	if len(n.Gateways) > 0 {
		c.previews.fill("sequencer", c.sequencersPin.Hold(pinned), slices.Concat(n.Sequencers, n.Gateways), maxAnswerBytes, apiconnect.NewSequencerServiceClient)
	}
	c.witnesses.fill("verifier", pinned, n.Verifiers, maxAnswerBytes, apiconnect.NewVerifierServiceClient)
	c.verifiers.fill("verifier", c.readPin.Hold(pinned), n.Verifiers, maxAnswerBytes, apiconnect.NewVerifierServiceClient)
	return c, nil
}

// shuffled spreads clients over the nodes, also when one fails.
func shuffled(addresses []string) []string {
	list := slices.Clone(addresses)
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// Close ends the client's signers and frees its connections.
func (c *Client) Close() {
	c.close(ErrClosed)
	c.http.CloseIdleConnections()
}

// Genesis returns the chain's genesis, which must not be changed.
func (c *Client) Genesis() *Genesis { return c.genesis }

// ReadKey loads a key file, as `quayside key new` writes them.
func ReadKey(path string) (ed25519.PrivateKey, error) { return keyfile.Read(path) }

// AddressFromAPI reads an address or a public key as a node gives it. That has no checksum, so never use it for what a person typed.
func AddressFromAPI(text string) (Address, error) { return genesis.ParseAddress(text) }

// ParseChecksummed reads an address that a person may have typed. It must have its checksum.
func ParseChecksummed(text string) (Address, error) { return genesis.ParseChecksummed(text) }

// AddressOf returns a key's public half.
func AddressOf(key ed25519.PrivateKey) Address { return keyfile.Public(key) }

// saw makes later reads include the block at height.
func (c *Client) saw(height uint64) {
	c.readPin.Keep()
	raise(&c.sure, height)
	raise(&c.height, height)
}

func raise(highest *atomic.Uint64, height uint64) {
	for seen := highest.Load(); height > seen && !highest.CompareAndSwap(seen, height); {
		seen = highest.Load()
	}
}

func (c *Client) atLeast() *api.Position {
	at := c.atLeastSeen()
	if reported := c.reported.Load(); reported > at.Height {
		at.Height, at.VerifiedHeight = reported, new(at.Height)
	}
	return at
}

// atLeastSeen is atLeast without the sequencers' word.
func (c *Client) atLeastSeen() *api.Position {
	return &api.Position{Height: c.height.Load(), Transactions: c.fed.Load()}
}
