package operate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestARestoreRevivesNoKeyThatAVerifierSawRevoked(t *testing.T) { // ER113
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	owner := s.newAccount("owner.key", "1000")
	stolen := s.addKey("owner.key", "stolen.key")
	spend := func(key string) []string {
		return []string{"transfer", "--key", key, "--account", fmt.Sprint(owner), "--to", fmt.Sprint(payee), "1", "USD"}
	}
	s.run(spend("stolen.key")...)
	trader := s.run("key", "new", "trader.key")
	limit := func(verb, loss string) {
		s.run("key", verb, "--key", "owner.key", trader, "--max-loss", loss+" USD", "--at", s.Genesis.Markets[0].Name+"=1.00")
	}
	limit("add", "500")
	s.backUp("ledger.tar")
	limit("limit", "50")              // ER116
	s.addKey("owner.key", "next.key") // ER420: to spare a replaced key would bring its thief back
	s.run("key", "revoke", "--key", "owner.key", stolen)
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")
	s.refuses("revoked", spend("stolen.key")...)
	s.run(spend("owner.key")...)
	s.client = s.dial()
	account, err := s.client.Account(s.ctx, owner)
	require.NoError(t, err)
	limited, err := s.client.Key(s.ctx, account.Keys[slices.IndexFunc(account.Keys, (*api.Key).GetTradeOnly)].Index)
	require.NoError(t, err)
	require.False(t, limited.Key.Revoked)
	require.Empty(t, limited.Grants, "its higher limit is back")
	s.audit()
}
