package e2e

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ledgerclient/light"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// Another deposit gets in first. One validator, which always answers before the others, leaves that out of its count.
func TestOneValidatorCannotGiveADepositAnothersOutcome(t *testing.T) {
	e := start(t, devnet.Options{Ledgers: 4})
	owner, nodes := e.join("owner", usd, 100_00), e.cluster.Ledger
	e.check(e.LedgerSend(e.ctx, e.cluster.Faucet, client.AddressOf(keyOf("rival")), usd, 100_00))
	overtaken := make(chan error, 1)
	overtake := sync.OnceFunc(func() { overtaken <- e.Deposit(e.ctx, keyOf("rival"), owner.Account, usd, 7_00) })
	var lied sync.Map // the heights at which it has

	c := e.through(nodes, func(node string) map[string]http.Handler {
		submit := func(ctx context.Context, r *api.LedgerSubmitRequest) (*api.LedgerSubmitResponse, error) {
			overtake()
			return ledgerNode(node).Submit(ctx, r)
		}
		outline := func(ctx context.Context, r *api.LedgerGetOutlineRequest) (*api.LedgerGetOutlineResponse, error) {
			told, err := ledgerNode(node).GetOutline(ctx, r)
			if err != nil {
				return nil, err
			}
			if node == nodes[0] {
				clear(told.InboxItems)
				lied.Store(r.Height, true)
			} else if _, ok := lied.Load(r.Height); !ok {
				return nil, connect.NewError(connect.CodeUnavailable, nil)
			}
			return told, nil
		}
		key, err := keyfile.Read(filepath.Join(e.cluster.Of(deploy.Ledger)[slices.Index(nodes, node)].Home, home.KeyFile))
		e.check(err)
		outlines := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetOutlineProcedure, outline)
		return map[string]http.Handler{
			apiconnect.LedgerServiceSubmitProcedure:     connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceSubmitProcedure, submit),
			apiconnect.LedgerServiceGetOutlineProcedure: light.SignAnswers(outlines, key, e.Genesis().ID()),
		}
	})
	require.NoError(t, c.Deposit(e.ctx, e.cluster.Faucet, owner.Account, usd, 5_00))
	require.NoError(t, <-overtaken)
	account, err := c.Account(e.ctx, owner.Account)
	require.NoError(t, err)
	require.EqualValues(t, 112_00, account.Balances[usd].Available)
}
