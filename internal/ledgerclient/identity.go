package ledgerclient

import (
	"crypto/ed25519"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

// Identify proves key to the nodes from now on. If it is a validator's, the
// operator's or a staker's, they give this client room that strangers cannot take.
func (c *Client) Identify(key ed25519.PrivateKey) {
	c.gate.key.Store(&key)
	c.gate.passes.Purge()
}

// Identified returns a client that proves the same key, if there is one, to any node of the chain.
func (c *Client) Identified(client *http.Client) connect.HTTPClient { return identified{c, client} }

type identified struct {
	ledger *Client
	http   *http.Client
}

func (i identified) Do(request *http.Request) (*http.Response, error) {
	if key := i.ledger.gate.key.Load(); key != nil {
		request.Header.Set(pass.Header, pass.Sign(*key, i.ledger.chain, request.URL.Host))
	}
	return i.http.Do(request)
}

// identity is a transport that shows each node its pass.
type identity struct {
	*http.Transport
	chain  frame.ChainID
	passes *lru.Cache[string, string] // by host
	key    atomic.Pointer[ed25519.PrivateKey]
}

func (i *identity) init(inner *http.Transport, chain frame.ChainID) {
	i.Transport, i.chain = inner, chain
	i.passes, _ = lru.New[string, string](2 * genesis.MaxValidators) // it fails only for a size of 0
}

func (i *identity) is(public genesis.Address) bool {
	key := i.key.Load()
	return key != nil && genesis.Address(key.Public().(ed25519.PublicKey)) == public
}

func (i *identity) RoundTrip(request *http.Request) (*http.Response, error) {
	if key := i.key.Load(); key != nil {
		shown, signed := i.passes.Get(request.Host)
		if !signed {
			shown = pass.Sign(*key, i.chain, request.Host)
			i.passes.Add(request.Host, shown)
		}
		request = request.Clone(request.Context())
		request.Header.Set(pass.Header, shown)
	}
	return i.Transport.RoundTrip(request)
}

// StandingOf says whose room a node gives to a client that has proved key.
func StandingOf(s *ledger.State, key ledger.Address) budget.Standing {
	switch {
	case key == s.Operator() || s.Validators().Has(key):
		return budget.Peer
	case s.Balance(key, 0) >= s.Game().Params().MinBond || len(s.Game().StakesOf(game.Key(key))) > 0:
		return budget.Staker
	}
	return budget.Stranger
}
