package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/machine"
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
	g.Image = machine.OfEdition(uint32(edition)).Hash()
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
	for _, edition := range []int{1, exchange.Edition} {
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
