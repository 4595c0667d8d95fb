package operate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// approve has a key approve a plan.
func (s *site) approve(key, plan string) {
	shown := decode[struct{ Code string }](s.t, s.run("approve", "--key", key, plan, "--json"))
	s.run("approve", "--key", key, plan, "--code", shown.Code)
}

// One company is guarded only in the lost blocks. The other was guarded before, has an open approval, and replaces a stolen owner in them.
func TestARestoreIsNoWayRoundAGuard(t *testing.T) {
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	late, early := fmt.Sprint(s.newAccount("ann.key", "1000")), fmt.Sprint(s.newAccount("eve.key", "1000"))
	bob, cy, fay := s.addKey("ann.key", "bob.key"), s.addKey("ann.key", "cy.key"), s.addKey("eve.key", "fay.key")
	guard := func(sender, approverFile, approver, third string) {
		s.run("guard", "--key", sender, "--approver", approver, "--third", third, "--propose", "guard.plan")
		s.approve(approverFile, "guard.plan")
		s.run("submit", "--key", sender, "guard.plan")
	}
	spend := func(key, account string, more ...string) []string {
		return append([]string{"transfer", "--key", key, "--account", account, "--to", fmt.Sprint(payee), "1", "USD"}, more...)
	}
	guard("eve.key", "fay.key", fay, s.run("key", "new", "stolen.key"))
	s.run(spend("eve.key", early, "--propose", "old.plan")...)
	s.approve("fay.key", "old.plan")
	s.backUp("ledger.tar")

	guard("ann.key", "bob.key", bob, cy)
	guard("eve.key", "fay.key", fay, s.run("key", "new", "gus.key"))
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")

	s.refuses("the ledger has been restored", "submit", "--key", "eve.key", "old.plan")
	require.NotContains(t, s.run("key", "list", "--account", early), "has approved")
	s.refuses("revoked", spend("stolen.key", early)...)
	for key, account := range map[string]string{"ann.key": late, "bob.key": late, "cy.key": late, "eve.key": early} {
		s.refuses("the account is guarded", spend(key, account)...)
	}
	s.run(spend("cy.key", late, "--propose", "new.plan")...)
	s.approve("ann.key", "new.plan")
	s.run("submit", "--key", "cy.key", "new.plan")
	guard("eve.key", "fay.key", fay, s.run("key", "show", "gus.key"))
	s.client = s.dial()
	s.audit()
}
