package jobs

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/linktest"
)

// valve holds up the answers that pass through it while it is locked.
type valve struct{ sync.Mutex }

func (v *valve) carry(to io.Writer, data []byte, answer bool) (int, error) {
	if answer {
		v.Lock()
		v.Unlock() //nolint:staticcheck // it only waits
	}
	return to.Write(data)
}

func TestALaggingVerifierIsNotBelievedThatNothingWasPaid(t *testing.T) {
	t.Parallel()
	var blocks valve
	w := chainWith(t, len(machine.Editions())-1, 10, func(o *devnet.Options) {
		o.Via = func(from, to, address string) string {
			if strings.HasPrefix(from, "verifier") && strings.HasPrefix(to, "ledger") {
				return linktest.Start(t, address, blocks.carry).Address
			}
			return address
		}
	})
	second := client.AddressOf(keyOf(taker)).Checksummed()
	w.run(t, 0, "key add --key 1.key --full-rights "+second)
	w.write(t, "saved.csv", "account,amount,asset,reference\n5,1,USD,4201\n")
	payer := w.signer(t, maker)
	must(payer.Do(w.ctx, client.Pay(house, usd, 1, "first")))(t) // so that it has learnt the rules

	blocks.Lock()
	reopen := sync.OnceFunc(blocks.Unlock)
	defer reopen()
	sent := must(payer.Send(w.ctx, client.Pay(firstPayee, usd, 100, "INV-1"), client.Pay(firstPayee, usd, 100, "004201"),
		client.Withdraw(client.AddressOf(keyOf(maker)), usd, 100)))(t)
	check(t, sent.Posted(w.ctx))
	commands := map[string]int{ // and how each ends once it knows
		"transfer --key 2.key --account 1 --to 5 1 USD --reference inv-1": 2,
		"pay --key 2.key --account 1 saved.csv":                           0,
		"tx " + sent.ID:                                                   0,
		"withdrawal 0":                                                    0,
	}
	for _, line := range slices.Sorted(maps.Keys(commands)) { // pay would wait for what transfer had sent
		w.run(t, 1, line+" --timeout 2s")
	}

	reopen()
	for line, code := range commands {
		w.run(t, code, line)
	}
	w.sync(t)
	w.wantBalance(t, firstPayee, riches+200)
}

// lagging returns the flag for a network whose first node of a role gives old answers to some calls, and passes on the rest.
func (w *world) lagging(t *testing.T, role func(*client.Network) *[]string, calls map[string]http.Handler) string {
	network, dir := *w.cluster.Network, t.TempDir()
	target, mux := must(url.Parse(call.URL((*role(&network))[0])))(t), http.NewServeMux()
	mux.Handle("/", &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(target) }, Transport: call.NewClient().Transport})
	for procedure, handler := range calls {
		mux.HandleFunc(procedure, func(answer http.ResponseWriter, request *http.Request) {
			answer.Header().Set(call.ChainHeader, w.Genesis().ID().String())
			handler.ServeHTTP(answer, request)
		})
	}
	*role(&network) = []string{serveMock(t, mux)}
	check(t, network.Save(dir))
	return " --network " + dir
}

// behind answers as a verifier at block 1 that is not stale, unless a request asks for a later block.
func behind[Request, Response any](procedure string, current func(context.Context, *Request) (*Response, error), old *Response, missing error) http.Handler {
	return connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *Request) (*Response, error) {
		if any(r).(interface{ GetAtLeast() *api.Position }).GetAtLeast().GetHeight() <= 1 {
			return old, missing
		}
		answer, err := current(ctx, r)
		if err != nil {
			return nil, connect.NewError(connect.CodeOf(err), errors.New(err.Error()))
		}
		return answer, nil
	})
}

func TestALaggingVerifierIsNotBelievedThatThereIsNoAccount(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(*devnet.Options) {})
	const keys, account, orders, statement = apiconnect.VerifierServiceFindKeysProcedure, apiconnect.VerifierServiceGetAccountProcedure,
		apiconnect.VerifierServiceListOrdersProcedure, apiconnect.VerifierServiceGetStatementProcedure
	v, none := apiconnect.NewVerifierServiceClient(call.NewClient(), call.URL(w.cluster.Verifiers[0])), connect.NewError(connect.CodeNotFound, errors.New("no account"))
	network := w.lagging(t, func(n *client.Network) *[]string { return &n.Verifiers }, map[string]http.Handler{
		keys: behind(keys, v.FindKeys, new(api.FindKeysResponse), nil), account: behind(account, v.GetAccount, nil, none),
		orders: behind(orders, v.ListOrders, nil, none), statement: behind(statement, v.GetStatement, nil, none),
	})
	for line, code := range map[string]int{
		"balance --key 1.key": 0, "balance --account 1": 0, "order list --account 1": 0, "key list --account 1": 0, "statement --account 1": 0,
		"transfer --key 1.key --to 2 1 USD": 0, "deposit --key 1.key --from .quayside/faucet.key --account 1 1 USD": 0,
		"balance --account 10": 8, "balance --key .quayside/faucet.key": 8,
	} {
		w.run(t, code, line+network)
	}
}

func TestALedgerBalanceIncludesThePaymentThatWasJustMade(t *testing.T) {
	t.Parallel()
	w := chainWith(t, len(machine.Editions())-1, 10, func(*devnet.Options) {})
	const procedure = apiconnect.LedgerServiceGetAccountProcedure
	address, ledger := client.AddressOf(keyOf(maker)), apiconnect.NewLedgerServiceClient(call.NewClient(), call.URL(w.cluster.Ledger[0]))
	old := make(chan *api.LedgerGetAccountResponse, 1)
	old <- must(w.LedgerAccount(w.ctx, address))(t)
	network := w.lagging(t, func(n *client.Network) *[]string { return &n.Ledger }, map[string]http.Handler{
		procedure: connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, r *api.LedgerGetAccountRequest) (*api.LedgerGetAccountResponse, error) {
			select {
			case answer := <-old:
				return answer, nil
			default:
				return ledger.GetAccount(ctx, r)
			}
		}),
	})
	w.run(t, 0, "send --key .quayside/faucet.key 7 USD --to "+address.Checksummed())
	w.run(t, 0, "balance --key 1.key --ledger"+network, " 7.00 USD")
}
