package operate

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

// foundLong founds a chain of five validators whose long window lasts two minutes.
func foundLong(t *testing.T) *site {
	if !*week {
		t.Skip("needs -week")
	}
	devnettest.Parallel(t)
	return foundWith(t, []string{"--block-time", "100ms", "--window", "1260", "--set", "game.window=1260,game.clock=175"}, 1)
}

func TestUnderALongWindowAStandbyWinsWhileAValidatorIsReplaced(t *testing.T) {
	s := foundLong(t)
	founders, others := s.Of(deploy.Ledger), slices.Clone(s.Nodes)
	newcomer := s.reconfigure("--add-ledger", hosts(t, 1))[0]
	traffic := s.pay()
	s.roll(append(others, newcomer)...)
	s.run("decree", "validator", "change.json", "--add", s.keyOf(newcomer), "--remove", s.keyOf(founders[1]))
	s.vote("change.json", founders[0], founders[2], founders[3], founders[4], newcomer)

	t.Log("the verifier stops in a duel, and a standby with an empty disk takes over")
	s.spawn(s.binary, "liar", "invented-withdrawal", "--json", "--seed", "1", "--style", "slow")
	s.until("a duel has begun", func() bool { return s.duels() > 0 })
	disputed, err := s.client.Periods(s.ctx, 0, 100)
	require.NoError(t, err)
	lied := disputed.Batches[slices.IndexFunc(disputed.Batches, func(b *api.Batch) bool { return len(b.Roots) > 1 })].Number
	s.node("verifier0").Stop()
	s.run("decree", "send", "change.json")
	require.EqualValues(t, 1, s.provenEra())
	standby, address := s.watch("standby", "--key", "cluster/verifier0/node.key", "--reads")
	reader := s.reader(address, 0)
	s.until("the liar is out", func() bool {
		story, err := reader.Dispute(s.ctx, lied)
		require.NoError(t, err)
		require.Equal(t, api.Defeat_DEFEAT_NONE, story.Rivals[0].Out)
		return story.Rivals[1].Out != api.Defeat_DEFEAT_NONE
	})
	s.start(s.node("verifier0"))
	standby.stop()
	founders[1].Stop()
	s.reconfigure("--remove", founders[1].Name)

	s.until("its period is final", func() bool { return s.settle().FinalBatch >= lied })
	require.NotEmpty(t, s.saveProof("proof.json").Handovers)
	s.run("proof", "check", "proof.json")
	s.prune()
	traffic.finish()
}

// startedFrom returns the batch in a node's last log line with that message.
func (s *site) startedFrom(n *devnet.Node, message string) uint64 {
	s.t.Helper()
	log, err := os.ReadFile(n.LogFile())
	require.NoError(s.t, err)
	lines := regexp.MustCompile(message+`.* batch=(\d+)`).FindAllSubmatch(log, -1)
	require.NotEmpty(s.t, lines)
	batch, err := strconv.ParseUint(string(lines[len(lines)-1][1]), 10, 64)
	require.NoError(s.t, err)
	return batch
}

func TestUnderALongWindowNeitherAnEmptySequencerNorARestoreReplaysIt(t *testing.T) {
	s := foundLong(t)
	traffic := s.pay()
	s.newAccount("leaver.key", "70")
	s.until("a period is final", func() bool { return s.settle().FinalBatch > 0 })
	sequencer := s.node("sequencer0")
	require.NoError(t, sequencer.Wipe())
	s.start(sequencer)
	final := s.settle().FinalBatch
	require.Greater(t, s.startedFrom(sequencer, "started from a snapshot"), final)

	s.until("the next is final", func() bool { return s.settle().FinalBatch > final })
	sealed := s.settle().SealedBatch
	s.until("a batch follows", func() bool { return s.settle().SealedBatch > sealed })
	s.backUp("ledger.tar")
	lost := s.newAccount("lost.key", "1")
	traffic.finish()
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")
	require.Greater(t, s.startedFrom(s.node("verifier0"), "replaying"), s.settle().FinalBatch)
	s.refuses(fmt.Sprint(lost), "balance", "--account", fmt.Sprint(lost))
	s.client = s.dial()
	s.pay().finish()

	t.Log("the operator goes, and a user leaves under a root that it backs itself")
	for _, n := range append(s.Of(deploy.Sequencer), s.Of(deploy.Verifier)...) {
		n.Stop()
	}
	s.run("leave", "--key", "leaver.key", "--from", "cluster/faucet.key", "--dir", "leaving")
	leaver, err := keyfile.Read(s.path("leaver.key"))
	require.NoError(t, err)
	account, err := s.client.LedgerAccount(s.ctx, client.AddressOf(leaver))
	require.NoError(t, err)
	require.Equal(t, 70_00-s.Genesis.Fees.Withdrawal, account.Balances[usd])
}
