package operate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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
	s.backUp("ledger.tar")
	s.run("key", "revoke", "--key", "owner.key", stolen)
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")
	s.refuses("revoked", spend("stolen.key")...)
	s.run(spend("owner.key")...)
	s.client = s.dial()
	s.audit()
}
