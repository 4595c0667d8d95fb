package operate

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

func stop(nodes ...*devnet.Node) {
	for _, n := range nodes {
		n.Stop()
	}
}

func (s *site) setAside(dataDir string) []string {
	folders, err := filepath.Glob(filepath.Join(dataDir, "lost-*", "*"))
	require.NoError(s.t, err)
	return folders
}

func TestNodesThatAreLeftRunningFollowTheLedgerThroughActs(t *testing.T) {
	devnettest.Parallel(t)
	s := foundWith(t, append([]string{"--gateways", hosts(t, 1), "--relays", hosts(t, 1)}, quickChanges...), 3)
	ledgers, early, late := s.Of(deploy.Ledger), s.node("verifier1"), s.node("verifier2")
	watcher, watched := s.watch("watcher")

	t.Log("an act that loses nothing: what was accepted while the ledger stood is posted")
	traffic := s.pay()
	traffic.flows()
	stop(ledgers...)
	s.until("payments wait", func() bool { return traffic.sent.Load() > traffic.posted.Load()+100 })
	s.run("act", "--all", "machines", "--yes")
	s.start(ledgers...)
	traffic.finish()

	early.Stop()
	s.shell("cp -a machines/verifier1/data early")
	s.start(early)
	s.backUp("ledger.tar")
	kept, old := s.cents(s.client, payee), s.dial()
	feedEnded := s.endOf(s.dial().Live("payments/0"))
	s.pay().finish()
	s.run("decree", "operator", "lost.json", "--key", s.keyOf(early))
	s.vote("lost.json", ledgers...)
	signer, err := old.Signer(s.ctx, seeded.PrivateKey(loadSeed, payee+1))
	require.NoError(t, err)

	t.Log("a restore: one verifier is before the cut, one starts afterwards, and all else runs on")
	stop(append(slices.Clone(ledgers), early, late)...)
	s.shell("rm -r machines/ledger*/data machines/verifier1/data; mv early machines/verifier1/data")
	s.run("act", "--all", "machines", "--backup", "ledger.tar", "--yes")
	s.start(append(slices.Clone(ledgers), early)...)
	s.hear(watcher, "set its data aside")
	s.start(late)
	s.hear(watcher, "Any verdict on a batch that it lost no longer holds")
	height := s.settle().Height
	for _, n := range slices.Concat(s.Of(deploy.Sequencer), s.Of(deploy.Verifier)) {
		require.Equal(t, n != early, len(s.setAside(n.DataDir())) > 0, n.Name)
	}
	require.Contains(t, s.run("status"), "verifier0: the ledger was restored and lost blocks")
	for _, address := range append(slices.Clone(s.Verifiers), watched) {
		require.Equal(t, kept, s.cents(s.reader(address, height), payee), address)
	}

	_, err = old.Account(s.ctx, payee)
	require.ErrorIs(t, err, client.ErrRestored)
	_, err = signer.Do(s.ctx, client.Transfer(payee, usd, 1))
	require.ErrorIs(t, err, client.ErrRestored)
	require.ErrorIs(t, <-feedEnded, client.ErrRestored)
	require.ErrorIs(t, <-s.endOf(resumed(s.dial(), old.CursorAt(1))), client.ErrRestored)
	s.refuses("drafted before the ledger was restored", "decree", "send", "lost.json")

	t.Log("new clients and commands need no word of it, by any route")
	s.client = s.dial()
	s.pay().finish()
	faucet := filepath.Join("cluster", devnet.FaucetFile)
	s.run("key", "new", "new.key")
	s.run("send", "--key", faucet, "--to", s.run("key", "show", "new.key"), "5000 USD")
	s.run("deposit", "--key", "new.key", "1000 USD")
	s.run("transfer", "--key", "new.key", "--to", "1", "1 USD")
	s.run("transfer", "--key", "new.key", "--to", "1", "2 USD", "--force")
	s.run("withdraw", "--key", "new.key", "10 USD", "--wait")
	s.run("rotate", "--from", "cluster/sequencer0/operator.key", "--to", s.stageKey())
	traffic = s.pay()
	s.beatLiar(s.client)
	traffic.finish()
}

// stageKey gives the sequencers a next posting key, and returns its file.
func (s *site) stageKey() string {
	s.run("key", "new", "next.key")
	s.shell("for home in machines/sequencer*; do cp -p next.key $home/operator.next.key; done")
	return "next.key"
}
