// Package jobs does each user's job on a running cluster, through the command line and the Go client.
//
// With -full, the jobs have their real sizes and blocks, and -v prints their times.
package jobs

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/core/parallel"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

var full = flag.Bool("full", false, "3 million accounts, 500,000 payments and 2 s blocks")

var programs string // the folder of quayside and the examples

func TestMain(m *testing.M) {
	var err error
	if programs, err = devnettest.Programs(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// The opening accounts. Each has a key file named for its number.
const (
	maker = iota + 1
	taker
	house
	carrier
	firstPayee
)

const (
	usd     = 0
	markets = 12
	// Every opening account has this many cents, and those before firstPayee have riches of every asset instead.
	opening = 125_050
	riches  = 100_000_000_000
)

func sized[T any](small, large T) T {
	if *full {
		return large
	}
	return small
}

type world struct {
	*client.Client
	cluster  *devnet.Cluster
	ctx      context.Context
	dir      string
	accounts int
}

// TestJobs shares one cluster. The steps that break nodes come last.
func TestJobs(t *testing.T) {
	t.Parallel()
	w := found(t)
	t.Run("carrier", w.carrier)
	t.Run("fast withdrawals", w.fastWithdrawals)
	t.Run("market maker", w.marketMaker)
	t.Run("clearing house", w.clearingHouse)
	t.Run("accountant", w.accountant)
	t.Run("auditor", w.auditor)
	t.Run("bad and edited files", w.badFiles)
	t.Run("one file on two machines", w.copiedPayments)
	t.Run("a file and a spreadsheet's copy at once", w.rewrittenPayments)
	t.Run("one file in two folders", w.otherFolders)
	t.Run("one file with two keys", w.twoKeys)
	t.Run("next month", w.nextMonth)
	t.Run("references", w.references)
	t.Run("typed numbers and addresses", w.typing)
	t.Run("first deposits at once", w.firstDeposits)
	t.Run("failures after the money has moved", w.lateFailures)
	t.Run("interrupted payments", w.interruptedPayments)
	t.Run("payments delivered late", w.latePayments)
	t.Run("onboarding", w.onboarding)
	t.Run("many keys", w.manyKeys)
	t.Run("a key buried under newer ones", w.buriedKey)
	t.Run("one key, many users", w.sharedKey)
	t.Run("a lane's life", w.lane)
	t.Run("frozen nodes", w.frozenNodes)
	t.Run("no sequencers", w.noSequencers)
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func timed(t *testing.T, what string) func() {
	began := time.Now()
	return func() { t.Logf("TIME %s: %v", what, time.Since(began).Round(time.Millisecond)) }
}

func keyOf(account int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, "jobs ", account))
	return ed25519.NewKeyFromSeed(seed[:])
}

// found is Tidewell's job: a chain from two files, as a German spreadsheet saves them.
func found(t *testing.T) *world {
	w := &world{dir: t.TempDir(), accounts: sized(6_000, 3_000_000)}
	assets := "\ufeffName;Decimals;Supply;Base;Quote;Lot;Tick\r\nUSD;2;1.000.000.000.000;;;;\r\n"
	for m := range markets {
		assets += fmt.Sprintf("L%d;0;1000000000000;;;;\r\nL%[1]d-USD;;;L%[1]d;USD;1;0,01\r\n", m)
	}
	keys := make([]client.Address, w.accounts)
	parallel.For(len(keys), func(i int) { keys[i] = client.AddressOf(keyOf(i)) })
	balances := []byte("\ufeffOpening balances;;\r\n;;\r\nPublic Key;Asset;Balance\r\n")
	for i, key := range keys {
		if i >= firstPayee {
			balances = fmt.Appendf(balances, "%s;usd;1.250,50\r\n", key.Checksummed())
			continue
		}
		check(t, keyfile.Write(filepath.Join(w.dir, fmt.Sprint(i, ".key")), keyOf(i)))
		balances = fmt.Appendf(balances, "%s;USD;%d\r\n", key.Checksummed(), riches/100)
		for m := range markets {
			balances = fmt.Appendf(balances, "%s;L%d;%d\r\n", key.Checksummed(), m, riches)
		}
	}
	w.write(t, "assets.csv", assets)
	w.write(t, "balances.csv", string(balances))
	done := timed(t, fmt.Sprintf("devnet from %d opening balances", w.accounts))
	stop := startDevnet(t, w.command("devnet --assets assets.csv --balances balances.csv --block-time "+sized("100ms", "2s")))
	done()
	stop()

	devnettest.Readdress(t, filepath.Join(w.dir, ".quayside"))
	w.cluster = devnettest.Start(t, 8*time.Minute, devnet.Options{Dir: filepath.Join(w.dir, ".quayside"), Binary: filepath.Join(programs, "quayside"), Provider: true})
	w.Client, w.ctx = must(client.New(w.cluster.Network))(t), w.cluster.Context()
	t.Cleanup(w.Close)
	w.wantBalance(t, w.accounts-1, opening)
	return w
}

// startDevnet returns once the command says that its cluster is up.
func startDevnet(t *testing.T, cmd *exec.Cmd) (stop func()) {
	var stderr bytes.Buffer
	if cmd.Stderr = &stderr; cmd.Cancel != nil {
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	}
	stdout := must(cmd.StdoutPipe())(t)
	check(t, cmd.Start())
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.Contains(line, "is up") {
		t.Fatal(line, cmd.Wait(), stderr.String())
	}
	return func() {
		_ = cmd.Process.Signal(os.Interrupt)
		_ = cmd.Wait()
	}
}

func (w *world) write(t *testing.T, name, text string) {
	check(t, os.WriteFile(filepath.Join(w.dir, name), []byte(text), 0o644))
}

func (w *world) read(t *testing.T, name string) string {
	return string(must(os.ReadFile(filepath.Join(w.dir, name)))(t))
}

func (w *world) command(line string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(programs, "quayside"), strings.Fields(line)...)
	cmd.Dir = w.dir
	return cmd
}

// run runs a command, and checks its exit code and that it printed each of wants.
func (w *world) run(t *testing.T, code int, line string, wants ...string) string {
	t.Helper()
	cmd := w.command(line)
	output, _ := cmd.CombinedOutput()
	if got := cmd.ProcessState.ExitCode(); got != code {
		t.Errorf("quayside %s: exit code %d, want %d\n%s", line, got, code, output)
	}
	for _, want := range wants {
		if !bytes.Contains(output, []byte(want)) {
			t.Errorf("quayside %s did not print %q:\n%s", line, want, output)
		}
	}
	return strings.TrimSpace(string(output))
}

func (w *world) json(t *testing.T, line string) (result map[string]any) {
	t.Helper()
	output := w.run(t, 0, line+" --json")
	check(t, json.Unmarshal([]byte(output[strings.LastIndexByte(output, '\n')+1:]), &result))
	return result
}

func (w *world) signer(t *testing.T, account int) *client.Signer {
	signer := must(w.Signer(w.ctx, keyOf(account)))(t)
	t.Cleanup(signer.Close)
	return signer
}

// sync makes this client's reads include all that has been posted.
func (w *world) sync(t *testing.T) {
	must(w.signer(t, 0).Do(w.ctx, client.Transfer(0, usd, 1)))(t)
}

// syncVerifiers waits until every verifier shows all that has been posted. A command may ask any, and one may be a few blocks behind.
func (w *world) syncVerifiers(t *testing.T) {
	now := w.now(t)
	for _, verifier := range w.cluster.Verifiers {
		network := *w.cluster.Network
		network.Verifiers = []string{verifier}
		reader := must(client.New(&network))(t)
		for must(reader.Position(w.ctx))(t).Transactions < now {
			time.Sleep(10 * time.Millisecond)
		}
		reader.Close()
	}
}

func (w *world) balance(t *testing.T, account int) uint64 {
	first := must(w.Account(w.ctx, uint64(account)))(t).Balances[0]
	return first.Available + first.Held
}

func (w *world) wantBalance(t *testing.T, account int, want uint64) {
	t.Helper()
	if got := w.balance(t, account); got != want {
		t.Errorf("account %d has %d cents, want %d", account, got, want)
	}
}
