package operate

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/lab/liar"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// quickChanges makes the window, and so the time between two changes of validators, 8 s.
var quickChanges = []string{"--block-time", "100ms", "--set", "game.window=80,game.clock=72"}

// reconfigure runs configure, copies the homes out as install_node does, and returns the nodes that are new.
func (s *site) reconfigure(flags ...string) []*devnet.Node {
	s.t.Helper()
	s.run(append([]string{"configure", "cluster"}, flags...)...)
	s.shell("tar -C cluster -c . | tar -C machines -x")
	described, err := network.Load(s.path("cluster"))
	require.NoError(s.t, err)
	return s.Adopt(described)
}

// roll restarts nodes in turn, as the guide does.
func (s *site) roll(nodes ...*devnet.Node) {
	s.t.Helper()
	for _, n := range nodes {
		n.Stop()
		s.start(n)
		s.run("status", "--wait", "3m", "--node", n.Name)
	}
}

func (s *site) keyOf(n *devnet.Node) string { return s.run("key", "show", n.Home+"/node.key") }

func (s *site) vote(draft string, voters ...*devnet.Node) {
	s.t.Helper()
	for _, n := range voters {
		s.run("decree", "vote", draft, "--home", n.Home)
	}
}

func (s *site) saveProof(file string) (proof client.BalanceProof) {
	s.t.Helper()
	s.run("proof", "get", "--account", fmt.Sprint(payee), "--out", file)
	text, err := os.ReadFile(s.path(file))
	require.NoError(s.t, err)
	require.NoError(s.t, json.Unmarshal(text, &proof))
	return proof
}

func TestEveryValidatorIsReplacedUnderLoadAndInADispute(t *testing.T) {
	devnettest.Parallel(t)
	s := foundWith(t, quickChanges, 1)
	s.shell("mkdir founding; cp cluster/genesis.json cluster/ca.pem founding")
	require.Empty(t, s.saveProof("before.json").Handovers)
	founders, others := s.Of(deploy.Ledger), slices.Clone(s.Nodes)
	outsider := []string{"watch", "--genesis", "founding/genesis.json", "--ledger", strings.Join(s.Ledger, ","), "--dir", "outsider", "--listen", s.freeAddress()}
	watching := s.spawn(s.binary, outsider...)

	newcomers := s.reconfigure("--add-ledger", hosts(t, len(founders)))
	s.run("decree", "validator", "early.json", "--add", s.keyOf(newcomers[0]))
	s.refuses("its node does not answer", "decree", "vote", "early.json", "--home", newcomers[0].Home)
	s.refuses("not a validator's key", "decree", "vote", "early.json", "--home", newcomers[1].Home)
	s.refuses("is a validator already", "decree", "validator", "twice.json", "--add", s.keyOf(founders[0]))
	s.refuses("is not a validator", "decree", "validator", "stranger.json", "--remove", s.keyOf(newcomers[0]))
	s.refuses("ledger0 is still a validator", "configure", "cluster", "--remove", "ledger0")
	traffic := s.pay()
	s.roll(append(slices.Clone(newcomers), others...)...)

	members, duels := slices.Clone(founders), 0
	var attack *process
	for i, newcomer := range newcomers {
		draft := fmt.Sprintf("change%d.json", i)
		s.run("decree", "validator", draft, "--add", s.keyOf(newcomer), "--remove", s.keyOf(founders[i]))
		members = slices.DeleteFunc(members, func(n *devnet.Node) bool { return n == founders[i] })
		s.vote(draft, members...)
		s.refuses("must sign too", "decree", "send", draft)
		s.vote(draft, newcomer)
		if i == 0 { // it backs a false root in one batch after another, and draws each duel out
			attack = s.spawn(s.binary, "liar", "heaviest-frame", "--json", "--seed", "1", "--count", "20", "--batches", "20", "--spread", "--style", "slow")
			s.until("a duel has begun", func() bool { return s.duels() > 0 })
		}
		s.run("decree", "send", draft)
		require.EqualValues(t, i+1, s.provenEra(), "configure may run next")
		duels += min(s.duels(), 1)
		members = append(members, newcomer)
		founders[i].Stop()
		traffic.flows()
	}
	t.Logf("%d of the changes came in a duel", duels)
	require.Positive(t, duels)
	<-attack.exited
	require.Zero(t, attack.cmd.ProcessState.ExitCode())
	report := decode[liar.Report](t, attack.output())
	require.Positive(t, report.Admitted)
	require.Equal(t, report.Admitted, report.Removed)

	s.reconfigure("--remove", "ledger0,ledger1,ledger2,ledger3,ledger4")
	traffic.finish()
	screen := s.run("status")
	require.Contains(t, screen, "ledger9")
	require.NotContains(t, screen, "ledger0")

	t.Log("a stranger with only the genesis checks proofs, and follows the chain from the new validators alone")
	s.wantAStrangerConvinced(len(founders))

	t.Log("a watcher that lists only the founders restarts with a key, and defends the chain alone") // UP85
	watching.stop()
	s.wantAnOutsiderToDefend(outsider)

	t.Log("the new validators govern")
	s.wantToGovern(members[1:], founders[0])

	t.Log("an act passes over a retired node, and finds the others by their names") // ER83
	stop(members...)
	require.Contains(t, s.run("act", "act.json", "--home", founders[0].Home, "--yes", "--lossy"), "Nothing was signed")
	require.FileExists(t, s.path("act.json"))
	s.run("act", "--all", "machines", "--yes")
	s.start(members...)
	s.audit()
}

func (s *site) wantAStrangerConvinced(changes int) {
	require.Len(s.t, s.saveProof("after.json").Handovers, changes)
	for _, genesis := range []string{"founding/genesis.json", "cluster/genesis.json"} {
		s.run("proof", "check", "after.json", "--genesis", genesis)
	}
	s.run("proof", "check", "before.json", "--genesis", "founding/genesis.json")
	s.refuses("its signers have retired", "proof", "check", "before.json", "--genesis", "cluster/genesis.json")
	require.Contains(s.t, s.run("proof", "check", "before.json"), "The ledger has that block now")
	address := s.freeAddress()
	watcher := s.spawn(s.binary, "watch", "--genesis", "founding/genesis.json", "--ledger", strings.Join(s.Ledger, ","), "--dir", "watcher", "--listen", address)
	s.hear(watcher, "In step with the ledger")
	require.Equal(s.t, s.cents(s.dial(), payee), s.cents(s.reader(address, 0), payee))
}

// provenEra returns the newest era of which a ledger node has the handover.
func (s *site) provenEra() uint64 {
	up, err := ledgerclient.New(s.Genesis, s.Ledger)
	require.NoError(s.t, err)
	defer up.Close()
	up.Statuses(s.ctx)
	return up.Eras.List().Newest().Number
}

func (s *site) duels() int {
	nodes := serve.NewClient()
	defer nodes.CloseIdleConnections()
	status, err := apiconnect.NewVerifierServiceClient(nodes, serve.URL(s.Verifiers[0])).GetVerifierStatus(s.ctx, new(api.GetVerifierStatusRequest))
	require.NoError(s.t, err)
	return int(status.Duels)
}

// wantAnOutsiderToDefend takes the arguments of a watcher, which end with its address.
func (s *site) wantAnOutsiderToDefend(outsider []string) {
	s.run("key", "new", "outsider.key")
	s.run("send", "--key", "cluster/faucet.key", "--to", s.run("key", "show", "outsider.key"), fmt.Sprint(s.Genesis.Game.MinBond/100+1), "USD")
	watching := s.spawn(s.binary, append(outsider, "--key", "outsider.key", "--reads")...)
	s.hear(watching, "In step with the ledger")
	traffic := s.pay()
	s.node("verifier0").Stop()
	s.beatLiar(s.reader(outsider[len(outsider)-1], 0))
	s.start(s.node("verifier0"))
	traffic.finish()
}

func (s *site) wantToGovern(voters []*devnet.Node, retired *devnet.Node) {
	s.run("key", "new", "next.key")
	s.shell("for home in machines/sequencer*; do cp -p next.key $home/operator.next.key; done")
	s.run("decree", "operator", "operator.json", "--key", s.run("key", "show", "next.key"))
	s.refuses("not a validator's key", "decree", "vote", "operator.json", "--home", retired.Home)
	s.vote("operator.json", voters...)
	s.run("decree", "send", "operator.json")
}
