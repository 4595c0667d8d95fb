package operate

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/release"
)

// nextRelease follows CONTRIBUTING.md in a copy of the source, to build a
// release whose rules charge a cent for each transfer.
func nextRelease(t *testing.T) (binary string) {
	t.Helper()
	source := t.TempDir()
	for _, dir := range []string{"api", "client", "cmd", "internal", "web"} {
		require.NoError(t, os.CopyFS(filepath.Join(source, dir), os.DirFS(filepath.Join("..", "..", dir))))
	}
	edit := func(path, old, changed string) {
		text, err := os.ReadFile(filepath.Join(source, path))
		require.NoError(t, err)
		require.Contains(t, string(text), old)
		require.NoError(t, os.WriteFile(filepath.Join(source, path), []byte(strings.Replace(string(text), old, changed, 1)), 0o644))
	}
	const rules, transfer = "internal/core/exchange/rules/", "func (x *exchange) transfer(op *frame.Op) Outcome {\n"
	edit(rules+"balance.go", transfer, fmt.Sprintf("%sif x.since(%d) && !x.pay(x.account, 0, FeeAsset, 1, ByFee) { return InsufficientFunds }\n", transfer, exchange.Draft))
	build := exec.CommandContext(t.Context(), "sh", "-ec", `
		cp ../../go.mod ../../go.sum "$0"; cd "$0/internal/core/machine"
		go generate .
		cp guest.img retired/images/$1.img; cp guest.sym retired/images/$1.sym
		sed -i.old "s/^const Draft = $1$/const Draft = $(($1 + 1))/" ../exchange/rules/edition.go
		go generate .; go build -buildvcs=false -o "$0/quayside" ../../../cmd/quayside`, source, fmt.Sprint(exchange.Draft))
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(source, "quayside")
}

func TestRulesUpgrade(t *testing.T) {
	devnettest.Parallel(t)
	next := nextRelease(t)
	s := found(t, 2)
	fees, traffic := s.cents(s.client, feeAccount), s.pay()
	old, oldImage := s.binary, s.settle().Image
	oldWatcher, _ := s.watch("old-watcher")
	s.refuses("in force already", "decree", "upgrade", "upgrade.json")

	t.Log("install the release in turn, on all but one validator")
	s.binary = next
	newImage := decode[release.Info](t, s.run("version", "--json")).Image.String()
	require.NotEqual(t, oldImage, newImage)
	laggard := s.node("ledger4")
	for _, n := range s.Nodes {
		if n != laggard {
			s.installed.Store(n.Name, next)
			s.restart(n)
		}
	}
	t.Log("it wins a dispute under the old image")
	before := s.beatLiar(s.client)

	t.Log("schedule the upgrade, and think better of it")
	s.scheduleAndCancel()

	t.Log("schedule it for good")
	s.refuses("too soon", "decree", "upgrade", "upgrade.json", "--at", fmt.Sprint(s.settle().Height+s.Genesis.Game.Window))
	s.run("decree", "upgrade", "upgrade.json")
	s.binary = old
	s.refuses("lacks image "+newImage, "decree", "vote", "upgrade.json", "--home", laggard.Home)
	s.binary = next
	stopped := laggard.ExpectExit()
	s.decree("upgrade.json")
	s.status(6, "An upgrade to image "+newImage[:8], "ledger4: its release lacks image")

	t.Log("nodes without the image stop, and the rest go on")
	s.hear(oldWatcher, "lacks the chain's guest image")
	<-oldWatcher.exited
	<-stopped
	require.Contains(t, laggard.LogTail(), "lacks the chain's guest image")
	traffic.flows()
	s.installed.Store(laggard.Name, next)
	s.start(laggard)
	require.Equal(t, newImage, s.settle().Image)
	s.beatLiar(s.client)

	t.Log("empty disks catch up through the upgrade")
	for _, name := range []string{"ledger0", "sequencer0", "verifier1"} {
		require.NoError(t, s.node(name).Wipe())
		s.start(s.node(name))
		s.settle()
	}
	_, address := s.watch("from-genesis")
	traffic.finish()
	fresh := s.reader(address, s.settle().Height)
	require.Equal(t, s.cents(s.client, payee), s.cents(fresh, payee))
	retold, err := fresh.Dispute(s.ctx, before.Batch.Number)
	require.NoError(t, err)
	require.Equal(t, before.Batch.FinalRoot, retold.Batch.TrueRoot)

	// Every transaction but the ledger's mark is a payment, and those after it paid the fee.
	posted, charged := s.account(fresh, payee).Position.Transactions, s.cents(fresh, feeAccount)-fees
	require.Equal(t, traffic.sent.Load()+1, posted)
	require.Positive(t, charged)
	mark := s.transaction(address, posted-charged-1)
	require.Equal(t, api.Route_ROUTE_UPGRADE, mark.Route)
}

func (s *site) transaction(verifier string, number uint64) *api.Transaction {
	s.t.Helper()
	node := apiconnect.NewVerifierServiceClient(serve.NewClient(), serve.URL(verifier))
	found, err := node.GetTransaction(s.ctx, &api.GetTransactionRequest{By: &api.GetTransactionRequest_Number{Number: number}})
	require.NoError(s.t, err)
	return found.Transaction
}

func (s *site) scheduleAndCancel() {
	s.run("decree", "upgrade", "distant.json", "--at", "1000000")
	s.decree("distant.json")
	s.shell("mkdir votes; cp ledger?.json votes")
	s.run("decree", "cancel", "cancel.json")
	s.decree("cancel.json")
	s.refuses("has lapsed", "decree", "send", "votes/ledger0.json", "votes/ledger1.json", "votes/ledger2.json", "votes/ledger3.json")
	require.Zero(s.t, s.settle().UpgradeHeight)
}
