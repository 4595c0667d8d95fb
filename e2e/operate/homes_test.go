package operate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestConfigureKeepsWhatIsNoAddress(t *testing.T) { // ER111
	t.Parallel()
	s := laidOut(t)
	s.shell(`cd cluster; sed -i '1i no_reads = true' verifier1/node.toml; sed -i /^history_from/d verifier0/node.toml
		sed -i 's|^ReadWritePaths=.*|& /mnt/archive\nEnvironment=GOMEMLIMIT=3GiB|' ledger0/*.service; chmod 600 ledger0/node.toml`)
	s.run("configure", "cluster", "--add-verifiers", hosts(t, 1))
	s.shell(`cd cluster; grep '^no_reads = true' verifier1/node.toml && ! grep ^history_from verifier0/node.toml && grep ^history_from verifier3/node.toml &&
		grep /mnt/archive ledger0/*.service && grep ^Environment= ledger0/*.service && find ledger0/node.toml -perm 600 | grep .`)
}

func TestNoLostHomeOrKeyStopsTheAddingOfASuccessor(t *testing.T) { // ER111
	t.Parallel()
	s := laidOut(t)
	s.run("configure", "cluster", "--add-gateways", hosts(t, 1))
	s.shell("cd cluster; grep ^gateway_keys sequencer0/node.toml >../before; rm -r ledger0 gateway0/node.key; : >ledger1/node.key")
	s.run("configure", "cluster", "--add-ledger", hosts(t, 1))
	s.shell("cd cluster; grep -Ff ../before sequencer0/node.toml && test -s ledger5/opening.bin && test $(grep -c '^key' ledger5/node.toml) = 5")
}

func TestEmptyMachinesNeitherFoundAChainAgainNorCutItsBackup(t *testing.T) { // ER108
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	s.backUp("early.tar")
	ledgers := func(do string) {
		for _, n := range s.Of(deploy.Ledger) {
			n.Stop()
		}
		s.shell("cd machines; for n in ledger?; do %s; done", do)
		s.start(s.Of(deploy.Ledger)...)
	}
	ledgers("cp -a $n/data $n/image")
	s.pay().finish()
	s.backUp("ledger.tar")
	s.shell("cp cluster/ledger0/witness.bin later.bin")
	ledgers("rm -r $n/data; mv $n/image $n/data; cp ../later.bin $n/witness.bin")
	s.status(7, "rolled back")
	s.run("backup", "rolled-back.tar")
	s.shell("cmp cluster/ledger0/witness.bin later.bin")
	for _, n := range s.Nodes {
		n.Kill()
		s.shell("rm -r machines/%[1]s; cp -a cluster/%[1]s machines", n.Name)
	}
	s.start(s.Of(deploy.Ledger)...)
	s.status(7, "rolled back")
	s.node("ledger0").Stop()
	require.NoFileExists(t, s.path("machines/ledger0/data/blocks/0/1"))

	restore := []string{"act", "act.json", "--home", "machines/ledger0", "--yes", "--backup"}
	s.refuses("--give-up-backup", append(restore, "early.tar")...)
	s.run(append(restore, "ledger.tar")...)
}

func TestConfigureTakesNoSilentLedgerForUnchanged(t *testing.T) { // ER117
	t.Parallel()
	s := laidOut(t)
	s.run("configure", "cluster", "--add-ledger", hosts(t, 1))
	s.refuses("nothing shows whether ledger5", "configure", "cluster", "--remove", "ledger5")
	s.run("configure", "cluster", "--remove", "ledger5", "--offline")
}
