package jobs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/client"
	"github.com/tidewell/quayside/internal/user/network"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// mayLag finds the reads whose text is checked, and which may rightly come from a verifier that lacks the last command's block.
// The test waits before those alone. Every other command runs straight after the one before.
var mayLag = regexp.MustCompile(`(?m)^(quayside (order list|statement|proof get) |address\(\))`)

// awaitVerifiers waits until each verifier of a devnet has every block that the ledger has now.
func awaitVerifiers(t *testing.T, dir string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	all := must(network.Load(filepath.Join(dir, ".quayside")))(t)
	for _, verifier := range all.Verifiers {
		one := *all
		one.Verifiers = []string{verifier}
		c := must(client.New(&one))(t)
		c.SeeLedger(ctx)
		tip := must(c.LedgerAccount(ctx, all.Genesis.Operator))(t).Height
		for must(c.Position(ctx))(t).Height < tip {
			time.Sleep(10 * time.Millisecond)
		}
		c.Close()
	}
}

func blocks(t *testing.T, page string) (scripts []string) {
	text := must(os.ReadFile(filepath.Join("../../docs", page)))(t)
	for _, match := range shellBlock.FindAllSubmatch(text, -1) {
		scripts = append(scripts, string(match[1]))
	}
	return scripts
}

// TestTutorial is also the carrier's job from end to end, since it waits out a withdrawal.
func TestTutorial(t *testing.T) {
	t.Parallel()
	if *full {
		t.Skip("the tutorial has one size")
	}
	dir := t.TempDir()
	shell := func(script string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PATH="+programs+string(os.PathListSeparator)+os.Getenv("PATH"))
		return cmd
	}
	var transcript string
	for _, script := range append(blocks(t, "tutorial.md"), strings.Join(blocks(t, "programmers/api.md"), "")) {
		if strings.HasPrefix(script, "quayside devnet") {
			t.Cleanup(startDevnet(t, shell("exec "+script)))
			continue
		}
		for i, part := range strings.Split(mayLag.ReplaceAllString(script, "\x00$0"), "\x00") {
			if i > 0 {
				awaitVerifiers(t, dir)
			}
			output, err := shell(part).CombinedOutput()
			if transcript += string(output); err != nil {
				t.Fatalf("%s\n%s%v", part, output, err)
			}
		}
	}
	t.Logf("%.7000s", transcript)
	for _, want := range []string{
		"Deposited 10.00 USD into account 3E.", "traded 30 LAX at 25.50 USD", "sell 10 LAX at 25.00 USD in LAX-USD",
		"all orders are cancelled", "paid 12.50 USD", "2 of 2 rows are paid, 2 of them before",
		`transfer of 1,250.50 USD to account 3E, for "invoice 1001": ok`, "closing balance,,USD,,,2038.00",
		"left until it is final", "The ledger has paid 1,000.00 USD", "\n  1,000.00 USD\n", "account 3E had\n  1,037.90 USD\n  10 LAX\n",
		"The payee got 99.60 USD", "Sent 20.00 USD", `"available":"103280"`,
	} {
		if !strings.Contains(transcript, want) {
			t.Errorf("the tutorial never printed %q", want)
		}
	}
}
