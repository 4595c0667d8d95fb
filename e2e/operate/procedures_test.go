package operate

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

func TestProceduresUnderLoad(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 2)
	traffic := s.pay()
	for _, step := range []struct {
		name string
		do   func()
	}{
		{"back up", func() { s.backUp("early.tar") }},
		{"restart in turn", s.restartInTurn},
		{"replace machines", s.replaceMachines},
		{"rotate the posting key", s.rotate},
		{"replace a lost posting key", s.decreeOperator},
		{"restore one node", func() {
			s.shell("mv early.tar ledger.tar")
			require.NoError(t, s.node("ledger3").Wipe())
			s.operate(s.steps("Restore")[0])
		}},
		{"prune", s.prune},
		{"move machines", s.moveMachines},
	} {
		t.Log(step.name)
		step.do()
		traffic.flows()
	}
	traffic.finish()

	t.Log("restore the whole cluster")
	before := s.cents(s.dial(), payee)
	s.backUp("ledger.tar")
	for _, n := range s.Nodes {
		require.NoError(t, n.Wipe())
	}
	s.afterAct("Restore", "")
	s.client = s.dial()
	require.Equal(t, before, s.cents(s.client, payee))
	s.pay().finish()
}

func (s *site) restartInTurn() {
	for _, n := range s.Nodes {
		s.restart(n)
	}
}

func (s *site) replaceMachines() {
	for _, name := range []string{"ledger1", "sequencer1", "verifier1"} {
		s.node(name).Kill()
		s.status(6, name+": dial tcp")
		s.shell("rm -r machines/%[1]s; cp -a cluster/%[1]s machines", name)
		s.start(s.node(name))
		s.settle()
	}
}

func (s *site) moveMachines() {
	for _, name := range []string{"ledger3", "sequencer2"} {
		moved := s.node(name)
		moved.Kill()
		s.run("configure", "cluster", "--move", name+"="+hosts(s.t, 1))
		s.shell("rm -r machines/%[1]s; cp -a cluster/%[1]s machines", name)
		s.start(moved)
		if moved.Role == deploy.Ledger {
			s.run("status", "--wait", "3m", "--node", name)
		}
		for _, n := range s.Nodes {
			if n != moved {
				s.shell("cp cluster/%[1]s/node.toml cluster/%[1]s/tls.* machines/%[1]s", n.Name)
				n.Stop()
				s.start(n)
				s.run("status", "--wait", "3m", "--node", n.Name)
			}
		}
		s.settle()
	}
	s.shell("grep -q keep_blocks machines/ledger4/node.toml")
}

// installKey makes a key, and puts it on each sequencer as the next.
func (s *site) installKey(file string) (public string) {
	public = s.run("key", "new", file)
	s.shell("for home in machines/sequencer? cluster/sequencer?; do cp -p %s $home/operator.next.key; done", file)
	return public
}

func (s *site) retireKey(public string) {
	require.Equal(s.t, strings.ToLower(public), s.settle().Operator)
	s.shell("for home in machines/sequencer? cluster/sequencer?; do mv $home/operator.next.key $home/operator.key; done")
}

func (s *site) rotate() {
	public := s.installKey("second.key")
	s.refuses("the validators must decree a new one", "rotate", "--from", "cluster/faucet.key", "--to", "second.key")
	for range 2 {
		s.run("rotate", "--from", "cluster/sequencer0/operator.key", "--to", "second.key")
	}
	s.retireKey(public)
}

func (s *site) decreeOperator() {
	public := s.installKey("third.key")
	s.run("decree", "operator", "operator.json", "--key", public)
	s.refuses("not a validator's key", "decree", "vote", "operator.json", "--home", "machines/sequencer0")
	s.decree("operator.json")
	s.retireKey(public)
}

func (s *site) backUp(file string) {
	s.settle()
	s.run("backup", file)
}

func (s *site) prune() {
	n := s.node("ledger4")
	s.shell("for file in cluster/ledger4/node.toml machines/ledger4/node.toml; do { echo 'keep_blocks = %d'; cat $file; } >new; mv new $file; done",
		s.Genesis.Game.Window)
	s.restart(n)
	s.until("block 1 is pruned", func() bool {
		return s.get(n.Address, "/v1/blocks/1") == 410
	})
	require.Equal(s.t, 200, s.get(n.Address, fmt.Sprint("/v1/blocks/", s.oldestUndecided())))
	require.Equal(s.t, 200, s.get(s.node("ledger0").Address, "/v1/blocks/1"))
}

// oldestUndecided returns the block that sealed the first batch that is not final.
func (s *site) oldestUndecided() uint64 {
	list, err := s.client.Batches(s.ctx, s.settle().FinalBatch+1, 1)
	require.NoError(s.t, err)
	return list.Batches[0].SealedHeight
}
