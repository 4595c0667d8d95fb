package operate

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/comet"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// withServices is [onThisMachine], but each systemctl is written to descriptor 3, and waits for a line on 4.
const withServices = `
install_node() { on $1 "systemctl ${2-restart} quayside-$1" </dev/null; }
nodes() { (cd cluster && ls -d ${1:-ledger* sequencer* verifier*} 2>/dev/null); }
on() { sh -c "$(printf %s "$2" | sed -E "s|/var/lib/quayside|$PWD/machines|g
  s/systemctl ([a-z]+) quayside-([a-z0-9-]+)/{ echo \1 \2 >\&3; read done <\&4; }/g")"; }
`

// afterAct follows the guide's last steps under a heading, which need the functions of a restore.
func (s *site) afterAct(heading, variables string) {
	steps := s.steps(heading)
	s.operate(variables + "\n" + s.steps("Restore")[1] + steps[len(steps)-1])
}

// operate runs a script that stops and starts nodes, except those that are away.
// The test's context cannot end the shell's children, so their waits are cut to its patience.
func (s *site) operate(script string, away ...string) {
	script = strings.NewReplacer("720h", "3m", "1h", "3m").Replace(script)
	orders, ordering, err := os.Pipe()
	require.NoError(s.t, err)
	defer orders.Close()
	hearing, done, err := os.Pipe()
	require.NoError(s.t, err)
	defer done.Close()
	var output strings.Builder
	cmd := s.script(withServices + script)
	cmd.ExtraFiles, cmd.Stdout, cmd.Stderr = []*os.File{ordering, hearing}, &output, &output
	require.NoError(s.t, cmd.Start())
	require.NoError(s.t, ordering.Close())
	require.NoError(s.t, hearing.Close())
	for lines := bufio.NewScanner(orders); lines.Scan(); {
		verb, name, _ := strings.Cut(lines.Text(), " ")
		n := s.node(name)
		if n.Stop(); verb == "stop" && n.Role == deploy.Ledger {
			s.shell("cp cluster/%[1]s/node.key machines/%[1]s", name) // as install_node would
		} else if !slices.Contains(away, name) {
			s.start(n)
		}
		_, err := done.WriteString("\n")
		require.NoError(s.t, err)
	}
	require.NoError(s.t, cmd.Wait(), &output)
}

func (s *site) newAccount(key, usd string) uint64 {
	s.run("key", "new", key)
	s.run("deposit", "--key", key, "--from", "cluster/faucet.key", usd, "USD")
	number, err := decode[struct{ Account json.Number }](s.t, s.run("balance", "--key", key, "--json")).Account.Int64()
	require.NoError(s.t, err)
	return uint64(number)
}

func (s *site) addKey(owner, file string) (public string) {
	public = s.run("key", "new", file)
	s.run("key", "add", "--key", owner, "--full-rights", public)
	return public
}

// copyBlocks returns what any stranger can keep of the blocks after a height: their transactions, and their chunks as they are uploaded.
func (s *site) copyBlocks(after uint64) (txs, uploads [][]byte) {
	up := s.ledger()
	for height, last := after+1, s.settle().Height; height <= last; height++ {
		b, err := up.Block(s.ctx, height)
		require.NoError(s.t, err)
		txs = append(txs, b.Txs...)
		for i, label := range ledger.References(b.Txs) {
			uploads = append(uploads, append(label.Append(nil), slices.Concat(b.Data[i].Pieces()...)...))
		}
	}
	return txs, uploads
}

func (s *site) ledger() *ledgerclient.Client {
	up, err := ledgerclient.New(s.Genesis, s.Ledger)
	require.NoError(s.t, err)
	s.t.Cleanup(up.Close)
	return up
}

// A carrier opens an account after the backup and is paid, and the posting key is replaced twice.
func TestNothingOfTheLostBlocksCountsAfterARestore(t *testing.T) { // OP32
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	payer := s.newAccount("payer.key", "1000")
	s.backUp("ledger.tar")
	kept := s.settle().Height
	carrier := s.newAccount("carrier.key", "1")
	s.run("transfer", "--key", "payer.key", "--to", fmt.Sprint(carrier), "900", "USD", "--reference", "INV-1")
	s.decreeOperator()
	output, err := s.follow("Rotate the posting key", onThisMachine)
	require.NoError(t, err, output)
	posting := s.settle().Operator
	txs, uploads := s.copyBlocks(kept)
	require.NotEmpty(t, uploads)

	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.node("verifier-challenger0").Stop()
	restore, _, _ := strings.Cut(s.steps("Restore")[2], " && quayside status")
	s.operate(s.steps("Restore")[1]+restore, "verifier-challenger0")
	s.status(7, "waits until a challenger stands at its last block")
	s.start(s.node("verifier-challenger0"))
	require.Equal(t, posting, s.settle().Operator)

	stranger := s.newAccount("stranger.key", "1")
	require.NotEqual(t, carrier, stranger)
	nodes := serve.NewClient()
	defer nodes.CloseIdleConnections()
	for _, address := range s.Ledger {
		node := apiconnect.NewLedgerServiceClient(nodes, serve.URL(address))
		answer, err := node.Submit(s.ctx, &api.LedgerSubmitRequest{Transactions: txs})
		require.NoError(t, err)
		require.Len(t, answer.Refusals, len(txs), "a lost deposit, play, decree or rotation was taken")
		for _, upload := range uploads {
			response, err := nodes.Post(serve.URL(address)+"/v1/chunks", "application/octet-stream", bytes.NewReader(upload))
			require.NoError(t, err)
			var taken ledgerclient.Answer
			require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&taken), response.Body.Close()))
			require.NotEqual(t, ledgerclient.Held, taken.Code)
		}
	}
	_, _, code := s.try("transfer", "--key", "payer.key", "--to", fmt.Sprint(carrier), "900", "USD", "--reference", "INV-1")
	require.NotZero(t, code, "a lost account was paid")
	s.client = s.dial()
	s.pay().finish()
	require.EqualValues(t, 100, s.cents(s.client, stranger))
	require.EqualValues(t, 100_000, s.cents(s.client, payer))
	require.Equal(t, posting, s.settle().Operator)

	lostKey := s.addKey("payer.key", "lost.key")

	t.Log("every ledger machine is lost, with its record of that restore, and the same backup is restored again")
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}
	s.shell("rm machines/ledger?/handovers.bin")
	s.afterAct("Restore", "")
	second := s.newAccount("second.key", "1")
	require.Greater(t, second, stranger)
	s.run("transfer", "--key", "payer.key", "--to", fmt.Sprint(second), "7", "USD", "--reference", "INV-2")
	require.Contains(t, s.run("statement", "--key", "second.key"), "INV-2")

	t.Log("a lost key's number has gone to another key of its account, and is still in the commands' cache")
	s.wantNoOtherKeyRevoked(lostKey, payer, second)
	s.client = s.dial()
	s.audit()
}

// audit judges every block so far, and what the nodes answer during some payments.
func (s *site) audit() {
	s.t.Helper()
	described, err := network.Load(s.path("cluster"))
	require.NoError(s.t, err)
	record, err := audit.NewRecorder(s.path("record"), described)
	require.NoError(s.t, err)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var reads sync.WaitGroup
	reads.Go(func() { record.Observe(ctx, 1) })
	s.pay().finish()
	stop()
	reads.Wait()
	require.NoError(s.t, record.Close())
	s.shell("cp cluster/ca.pem record")
	s.run("audit", "record", "--fetch", "--partial")
}

func TestALedgerThatWaitsForALostKeyGoesOnAndLosesNothing(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 1)
	traffic := s.pay()
	require.NoError(t, s.node("ledger4").Wipe())
	s.shell("rm cluster/ledger4/node.key machines/ledger4/node.key")
	restarted := s.Of(deploy.Ledger)[:2]
	for _, n := range restarted {
		n.Stop()
	}
	s.start(restarted...)
	s.status(7, "quayside act --replace")
	s.finishOpenBlock()

	s.afterAct("Go on without a lost key", "lost="+s.Genesis.Validators[4].String())
	s.node("ledger0").Stop() // so that the new key is needed
	traffic.flows()
	s.start(s.node("ledger0"))
	traffic.finish()
}

// finishOpenBlock has the four validators that are left decide one block more, since some may have voted for it.
func (s *site) finishOpenBlock() {
	screen, _, _ := s.try("status", "--json")
	next := fmt.Sprint(decode[health.Report](s.t, screen).Height + 1)
	left := s.Of(deploy.Ledger)[:4]
	for _, n := range left {
		n.Stop()
		s.run("act", "--finish", next, "--home", n.Home)
	}
	s.start(left...)
	s.status(7, "stuck at block "+next, "ledger0, ledger1, ledger2, ledger3 will make no more until an act")
}

func TestImagesOfEveryDiskBesideARunningVerifierStopTheLedgerUntilAnAct(t *testing.T) { // OP24
	devnettest.Parallel(t)
	s := found(t, 1)
	validators := s.Of(deploy.Ledger)
	withAllStopped := func(script string) {
		for _, n := range validators {
			n.Stop()
		}
		s.shell("for home in machines/ledger?; do %s; done", script)
		s.start(validators...)
	}
	withAllStopped("cp -a $home/data $home/image")
	s.settle()
	s.pay().finish()
	withAllStopped("rm -r $home/data; mv $home/image $home/data")
	s.status(7, "it has been rolled back", "quayside act --lossy")
	s.awaitOneHeight()

	s.afterAct("Go on after a rollback or a lost block", "")
	s.client = s.dial()
	s.pay().finish()
}

func TestALedgerThatHasLostADecidedBlockGoesOnAfterAnAct(t *testing.T) { // LE6
	devnettest.Parallel(t)
	s := found(t, 1)
	s.pay().finish()
	paid, lost := s.cents(s.client, payee), s.killBetweenBlocks()
	s.shell("rm -f machines/ledger?/data/blocks/0/%d machines/ledger?/data/consensus/wal*", lost)
	s.start(s.Of(deploy.Ledger)...)
	s.status(7, fmt.Sprintf("block %d was decided, and no validator that is up has it", lost), "quayside act --lossy")
	s.node("ledger0").Stop()
	s.refuses("has cast its second vote", "act", "act.json", "--home", "machines/ledger0", "--yes")

	s.afterAct("Go on after a rollback or a lost block", "")
	s.client = s.dial()
	require.Equal(t, paid, s.cents(s.client, payee))
	s.pay().finish()
}

// killBetweenBlocks kills the validators at a moment when the last vote of each was its second for one block, which it returns.
func (s *site) killBetweenBlocks() uint64 {
	for validators := s.Of(deploy.Ledger); ; s.start(validators...) {
		after := s.settle().Height + 3
		_, err := s.ledger().Block(s.ctx, after)
		require.NoError(s.t, err)
		var kills sync.WaitGroup
		for _, n := range validators {
			kills.Go(n.Kill)
		}
		kills.Wait()
		records := map[comet.Record]bool{}
		var last comet.Record
		for _, n := range validators {
			last, err = comet.ReadRecord(filepath.Join(n.DataDir(), "consensus"), era.First(s.Genesis))
			require.NoError(s.t, err)
			records[last] = true
		}
		if len(records) == 1 && last.Signed == last.Precommitted {
			return last.Signed
		}
	}
}

func TestADevnetFromABackupSaysWhichCommandLetsItGoOn(t *testing.T) {
	devnettest.Parallel(t)
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: devnettest.Binary(t)}
	options := devnet.Options{Dir: s.path("devnet"), Binary: s.binary, Ledgers: 4, Sequencers: 1, Verifiers: 1, Genesis: devnet.Sample(blockTime)}
	first, err := devnet.Start(s.ctx, options)
	require.NoError(t, err)
	first.Close()
	s.shell("rm -r devnet/ledger?/data/consensus")
	_, err = devnet.Start(s.ctx, options)
	require.ErrorContains(t, err, "run `quayside act --all")
	s.refuses("draft with --lossy", "act", "--all", "devnet", "--yes")
	s.refuses("nothing was signed", "act", "--all", "devnet")
	s.run("act", "--all", "devnet", "--yes", "--lossy")
	devnettest.Start(t, patience, options)
}

func (s *site) awaitOneHeight() {
	up := s.ledger()
	s.until("every ledger node has stopped at one block", func() bool {
		nodes := up.Statuses(s.ctx)
		return !slices.ContainsFunc(nodes, func(n ledgerclient.NodeStatus) bool {
			return n.Err != nil || n.Status.Voting || n.Status.Height != nodes[0].Status.GetHeight()
		})
	})
}

func (s *site) wantNoOtherKeyRevoked(lostKey string, payer, second uint64) {
	s.addKey("payer.key", "kept.key")
	s.run("send", "--key", "cluster/faucet.key", "--to", s.run("key", "show", "payer.key"), "5", "USD")
	s.node("verifier0").Stop()
	_, _, code := s.try("key", "revoke", "--force", "--timeout", "8s", "--key", "payer.key", lostKey)
	require.NotZero(s.t, code)
	s.start(s.node("verifier0"))
	s.run("transfer", "--key", "kept.key", "--account", fmt.Sprint(payer), "--to", fmt.Sprint(second), "1", "USD")
}
