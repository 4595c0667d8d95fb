package ledgerclient

import (
	"crypto/ed25519"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/sys/net/budget"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

// Identify proves key to the nodes from now on. If it is a validator's, the
// operator's or a staker's, they give this client room that strangers cannot take.
func (c *Client) Identify(key ed25519.PrivateKey) {
	passes := map[string]string{}
	for _, n := range c.nodes {
		if request, err := http.NewRequest(http.MethodGet, n.url, nil); err == nil {
			passes[request.Host] = pass.Sign(key, c.chain, request.Host)
		}
	}
	c.identity.passes.Store(&passes)
	c.identity.key.Store(&key)
}

// Identified returns a client that proves the same key, if there is one, to any node of the chain.
func (c *Client) Identified(client *http.Client) connect.HTTPClient { return identified{c, client} }

type identified struct {
	ledger *Client
	http   *http.Client
}

func (i identified) Do(request *http.Request) (*http.Response, error) {
	if key := i.ledger.identity.key.Load(); key != nil {
		request.Header.Set(pass.Header, pass.Sign(*key, i.ledger.chain, request.URL.Host))
	}
	return i.http.Do(request)
}

// identity is a transport that shows each node its pass.
type identity struct {
	*http.Transport
	passes atomic.Pointer[map[string]string] // by host
	key    atomic.Pointer[ed25519.PrivateKey]
}

func (i *identity) RoundTrip(request *http.Request) (*http.Response, error) {
	if passes := i.passes.Load(); passes != nil {
		request = request.Clone(request.Context())
		request.Header.Set(pass.Header, (*passes)[request.URL.Host])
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
