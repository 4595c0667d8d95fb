package e2e

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// hoard is what dishonest ledger nodes have been sent, and have not passed on.
type hoard struct {
	mu   sync.Mutex
	kept map[string]bool
}

func (h *hoard) transactions() (all [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for tx := range h.kept {
		all = append(all, []byte(tx))
	}
	return all
}

// refusedBy returns a client of some ledger nodes, which keep each transaction and refuse it with a code.
// Before their first answer they call first.
func (e *exchange) refusedBy(nodes []string, code string, first func()) (*client.Client, *hoard) {
	h, once := &hoard{kept: map[string]bool{}}, sync.OnceFunc(first)
	submit := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceSubmitProcedure,
		func(_ context.Context, r *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
			h.mu.Lock()
			h.kept[string(r.Transactions[0])] = true
			h.mu.Unlock()
			once()
			return &api.LedgerSubmitResponse{Refusals: []*api.LedgerRefusal{{Code: code, Message: code}}}, nil
		})
	return e.through(nodes, func(string) map[string]http.Handler {
		return map[string]http.Handler{apiconnect.LedgerServiceSubmitProcedure: submit}
	}), h
}

// through returns a client of some ledger nodes, with some of each one's calls replaced.
func (e *exchange) through(nodes []string, replaced func(node string) map[string]http.Handler) *client.Client {
	network := *e.cluster.Network
	network.Ledger = nil
	for _, node := range nodes {
		target, err := url.Parse(call.URL(node))
		e.check(err)
		mux := http.NewServeMux()
		mux.Handle("/", &httputil.ReverseProxy{
			Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: call.NewClient().Transport,
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
		})
		for procedure, handler := range replaced(node) {
			mux.HandleFunc(procedure, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(call.ChainHeader, e.Genesis().ID().String())
				handler.ServeHTTP(w, r)
			})
		}
		server := httptest.NewUnstartedServer(mux)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		e.t.Cleanup(func() { _ = server.Config.Close() })
		network.Ledger = append(network.Ledger, server.URL)
	}
	c, err := client.New(&network)
	e.check(err)
	e.t.Cleanup(c.Close)
	return c
}

func TestALedgerPaymentIsCalledNotTakenOnlyIfItCanNeverLand(t *testing.T) {
	e := start(t, devnet.Options{Ledgers: 4})
	nodes, fees := e.cluster.Ledger, e.Genesis().Fees
	owner, payee := e.join("owner", usd, 100_00), client.AddressOf(keyOf("payee"))
	entry := &api.Key{Index: owner.Key}
	calls := map[string]func(c *client.Client, payer string) error{
		"send": func(c *client.Client, payer string) error { return c.LedgerSend(e.ctx, keyOf(payer), payee, usd, 5_00) },
		"deposit": func(c *client.Client, payer string) error {
			return c.Deposit(e.ctx, keyOf(payer), owner.Account, usd, 5_00)
		},
		"force": func(c *client.Client, payer string) error {
			_, err := c.Force(e.ctx, keyOf(payer), keyOf("owner"), entry, client.Transfer(0, usd, 1))
			return err
		},
	}
	costs := map[string]uint64{"send": 5_00 + fees.Ledger, "deposit": 5_00 + fees.Ledger + fees.InboxItem, "force": fees.Ledger + fees.InboxItem}
	fund := func(t *testing.T, payer string, amount uint64) {
		require.NoError(t, e.LedgerSend(e.ctx, e.cluster.Faucet, client.AddressOf(keyOf(payer)), usd, amount))
		// Another client knows nothing of this block, unless every node is past it.
		for _, node := range nodes {
			e.until("every ledger node has the payment", func() bool {
				address := client.AddressOf(keyOf(payer))
				own, ownErr := e.LedgerAccount(e.ctx, address)
				told, err := ledgerNode(node).GetAccount(e.ctx, &api.LedgerGetAccountRequest{Address: address[:]})
				return errors.Join(ownErr, err) == nil && told.Balances[usd] == own.Balances[usd]
			})
		}
	}
	wantUnknown := func(t *testing.T, err error) {
		require.ErrorIs(t, err, client.ErrUnknown)
		require.NotErrorIs(t, err, client.ErrNotTaken)
	}

	for name, pay := range calls {
		t.Run("a refused "+name, func(t *testing.T) {
			c, hoard := e.refusedBy(nodes, "insufficient_funds", func() {})
			fund(t, name, costs[name]-1)
			err := pay(c, name)
			require.ErrorIs(t, err, client.ErrNotTaken)
			require.ErrorContains(t, err, "insufficient funds")
			require.Empty(t, hoard.transactions(), "what the payer cannot afford is never signed")

			fund(t, name, 1)
			wantUnknown(t, pay(c, name))
			e.until("what was refused has landed", func() bool {
				_, _ = ledgerNode(nodes[0]).Submit(e.ctx, &api.LedgerSubmitRequest{Transactions: hoard.transactions()})
				account, err := e.LedgerAccount(e.ctx, client.AddressOf(keyOf(name)))
				return err == nil && account.Balances[usd] == 0
			})
		})
	}

	// Another program spends the payer's number, and with it all of its money.
	overtaken := func(t *testing.T, name, payer string, nodes []string) (*hoard, error) {
		fund(t, payer, costs[name])
		spent := make(chan error, 1)
		c, hoard := e.refusedBy(nodes, "used", func() { spent <- e.LedgerSend(e.ctx, keyOf(payer), payee, usd, costs[name]-fees.Ledger) })
		err := calls[name](c, payer)
		require.NoError(t, <-spent)
		return hoard, err
	}
	t.Run("a send whose number is lost", func(t *testing.T) {
		_, err := overtaken(t, "send", "loser", nodes)
		require.ErrorIs(t, err, client.ErrNotTaken)
	})
	t.Run("anyone can carry a forced transaction again", func(t *testing.T) {
		_, err := overtaken(t, "force", "carrier", nodes)
		wantUnknown(t, err)
	})
	t.Run("one node of four cannot prove a number lost", func(t *testing.T) {
		hoard, err := overtaken(t, "send", "lonely", nodes[:1])
		wantUnknown(t, err)
		require.Len(t, hoard.transactions(), 1)
	})
}

var ledgerHTTP = call.NewClient()

func ledgerNode(address string) apiconnect.LedgerServiceClient {
	return apiconnect.NewLedgerServiceClient(ledgerHTTP, call.URL(address))
}

func TestAForcedOrderOutlastsItsWaitInTheInbox(t *testing.T) {
	e := start(t, devnet.Options{})
	buyer, wait := e.join("buyer", usd, 100_00), e.Genesis().Limits.InboxBlocks
	for _, node := range e.cluster.Of("sequencer") {
		node.Kill()
	}
	before, err := e.Position(e.ctx)
	e.check(err)
	order := client.Place(client.Order{Market: laxUSD, ID: 1, Side: client.Buy, Price: 1, Lots: 1})
	sent, err := e.Force(e.ctx, e.cluster.Faucet, keyOf("buyer"), &api.Key{Index: buyer.Key}, order)
	e.check(err)
	tx, err := sent.Outcome(e.ctx)
	e.check(err)
	require.GreaterOrEqual(t, tx.LastBlock, before.Height+2*wait, "its life starts once the inbox must have placed it")
	require.Equal(t, tx.Height > tx.LastBlock, errors.Is(client.Failure(tx), client.ErrExpired))
}

func TestASequencersFalseHeightCannotKeepAClientFromForcing(t *testing.T) {
	e := start(t, devnet.Options{})
	e.join("trader", usd, 100_00)
	network := *e.cluster.Network
	liar, err := cases.StandIn(e.ctx, "boasts", e.Genesis().ID().String(), network.Sequencers[0])
	e.check(err)
	network.Sequencers = []string{liar}
	c, err := client.New(&network)
	e.check(err)
	defer c.Close()
	signer, err := c.Signer(e.ctx, keyOf("trader"))
	e.check(err)
	sent, err := signer.Send(e.ctx, client.Transfer(0, usd, 1))
	e.check(err)
	e.check(sent.Posted(e.ctx))

	sent, err = c.Force(e.ctx, e.cluster.Faucet, keyOf("trader"), &api.Key{Index: signer.Key}, client.CancelAll(client.AllMarkets))
	e.check(err)
	tx, err := sent.Outcome(e.ctx)
	e.check(err)
	e.check(client.Failure(tx))
}
