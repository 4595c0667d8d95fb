package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/lab/cases"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	lax         = 1
	shortWindow = 100
)

// smallChain starts one node of each role, with a short window, under an edition of the rules.
// The carrier has 500 LAX and nothing else.
func smallChain(t *testing.T, edition int) *world {
	return chainWith(t, edition, 1000, func(*devnet.Options) {})
}

func chainWith(t *testing.T, edition, size int, adjust func(*devnet.Options)) *world {
	w := &world{dir: t.TempDir(), accounts: size}
	var accounts []exchange.OpeningAccount
	for i := range w.accounts {
		account := exchange.OpeningAccount{PublicKey: client.AddressOf(keyOf(i)), Holdings: []exchange.Holding{{Asset: usd, Amount: riches}}}
		if i == carrier {
			account.Holdings = []exchange.Holding{{Asset: lax, Amount: 500}}
		}
		if accounts = append(accounts, account); i < firstPayee {
			check(t, keyfile.Write(filepath.Join(w.dir, fmt.Sprint(i, ".key")), keyOf(i)))
		}
	}
	g := devnet.Sample(devnettest.BlockTime)
	g.Image = machine.Editions()[edition].Hash()
	g.Game = g.Game.Shortened(shortWindow, game.Ledger{Slots: g.Limits.GameLane.Slots, Validators: 1, BatchBlocks: g.Limits.BatchBlocks})
	options := devnet.Options{
		Dir: filepath.Join(w.dir, ".quayside"), Binary: filepath.Join(programs, "quayside"),
		Ledgers: 1, Sequencers: 1, Genesis: g, Accounts: slices.Values(accounts),
	}
	adjust(&options)
	w.cluster = devnettest.Start(t, 5*time.Minute, options)
	w.ctx = w.cluster.Context()
	w.connect(t)
	return w
}

// connect makes a client that has seen no block.
func (w *world) connect(t *testing.T) {
	w.Client = must(client.New(w.cluster.Network))(t)
	t.Cleanup(w.Close)
}

// whileStopped changes each node's data while the whole cluster is down.
func (w *world) whileStopped(t *testing.T, change func(data string) error) {
	for _, node := range w.cluster.Nodes {
		node.Kill()
	}
	for _, node := range w.cluster.Nodes {
		check(t, change(node.DataDir()))
		check(t, node.Start())
	}
	check(t, w.cluster.WaitReady(w.ctx))
	w.connect(t)
}

func TestAChainFromABackupIsPaidAgain(t *testing.T) {
	t.Parallel()
	for edition := range machine.Editions() {
		t.Run(fmt.Sprint("edition ", edition), func(t *testing.T) {
			t.Parallel()
			w := smallChain(t, edition)
			w.whileStopped(t, func(data string) error { return os.CopyFS(data+".backup", os.DirFS(data)) })
			w.payFile(t, 0, "small.csv", heading+"500,1234.56,USD,INV-9\n501,99.10,USD,INV-10\n", "2 of 2 rows are paid.")
			w.whileStopped(t, func(data string) error {
				check(t, os.RemoveAll(data))
				return os.Rename(data+".backup", data)
			})
			w.run(t, 0, "pay --key 3.key small.csv", "2 of 2 rows are paid.")
			w.wantPaidOnce(t, 0, map[uint64]uint64{500: 123456, 501: 9910})
		})
	}
}

// TestOldRules pays under edition 0, where the chain has no references, and then through the upgrade.
func TestOldRules(t *testing.T) {
	t.Parallel()
	w := smallChain(t, 0)
	owed := map[uint64]uint64{}
	var rows []string
	for account := uint64(100); account < 900; account++ {
		rows, owed[account] = append(rows, fmt.Sprintf("%d,1.00,USD,INV-%[1]d\n", account)), 100
	}
	w.run(t, 3, "transfer --key 3.key --to 50 1 USD --reference a", "reference")

	t.Log("one key on two machines, with the rows in two orders")
	check(t, keyfile.Write(filepath.Join(w.dir, "copy.key"), keyOf(house)))
	w.write(t, "3.csv", heading+strings.Join(rows, ""))
	slices.Reverse(rows)
	w.write(t, "copy.csv", heading+strings.Join(rows, ""))
	var both sync.WaitGroup
	for _, name := range []string{"3", "copy"} {
		both.Go(func() {
			output, _ := w.command(fmt.Sprintf("pay --key %s.key %[1]s.csv", name)).CombinedOutput()
			t.Logf("%.400s", output)
		})
	}
	both.Wait()
	w.wantPaidOnce(t, 0, owed)

	t.Log("what it cannot be sure of")
	w.payFile(t, 2, "part.csv", heading+rows[0], "when the rules had no references", "--since")
	w.run(t, 0, "key add --key 3.key --full-rights "+w.run(t, 0, "key new second.key"))
	w.write(t, "new.csv", heading+"20,5.00,USD,a\n21,7.50,USD,b\n")
	w.run(t, 2, "pay --key second.key --account 3 new.csv", "another of the account's keys")
	short, dir := *w.cluster.Network, t.TempDir()
	short.Verifiers = []string{must(cases.StandIn(t.Context(), "short", w.Genesis().ID().String(), short.Verifiers[0]))(t)}
	check(t, short.Save(dir))
	w.run(t, 2, "pay --key 3.key new.csv --network "+dir, "no verifier keeps enough history")
	w.run(t, 0, "pay --key 3.key new.csv", "2 of 2 rows are paid.")
	w.payFile(t, 0, "new.csv", heading+"21,7.50,USD,b\n20,5.00,USD,a\n", "2 of them before")
	w.payFile(t, 2, "new.csv", heading+"23,5.00,USD,a\n21,7.50,USD,b\n", "changed or gone")
	w.payFile(t, 2, "new.csv", heading+"20,5.01,USD,a\n21,7.50,USD,b\n", `"a" has paid 5.00 USD`)
	since := fmt.Sprint(" --since ", w.now(t))
	w.payFile(t, 0, "april.csv"+since, heading+"20,5.00,USD,April\n", "1 of 1 rows are paid.")
	w.payFile(t, 2, "again.csv"+since, heading+"20,5.00,USD,April\n", "was paid in block")

	t.Log("after the upgrade, the earlier payments still have no references")
	w.upgrade(t)
	w.run(t, 2, "pay --key 3.key part.csv", "when the rules had no references")
	w.run(t, 0, "pay --key 3.key april.csv", "1 of them before")
	w.payFile(t, 0, "later.csv", heading+"22,1.00,USD,c\n")
	w.payFile(t, 0, "later2.csv", heading+"22,1.00,USD,c\n", "1 of them before")
	owed[20], owed[21], owed[22] = 1000, 750, 100
	w.wantPaidOnce(t, 0, owed)
}

func (w *world) upgrade(t *testing.T) {
	w.run(t, 0, "decree upgrade upgrade.json")
	w.run(t, 0, "decree vote upgrade.json --home "+w.cluster.Of(deploy.Ledger)[0].Home)
	w.run(t, 0, "decree send upgrade.json")
	for must(w.References(w.ctx, house, nil))(t).RulesEdition == 0 {
		time.Sleep(devnettest.BlockTime)
	}
}
