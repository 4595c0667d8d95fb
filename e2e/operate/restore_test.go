package operate

import (
	"bufio"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/ops/health"
)

// withServices is [onThisMachine], but each systemctl is written to descriptor 3, and waits for a line on 4.
const withServices = `
install_node() { on $1 "systemctl $2 quayside-$1"; }
nodes() { (cd cluster && ls -d ${1:-ledger* sequencer* verifier*} 2>/dev/null); }
on() { sh -c "$(printf %s "$2" | sed -E "s|/var/lib/quayside|$PWD/machines|g; s/chown -R quayside: data/true/
  s/disable --now/stop/g; s/enable --now/start/g
  s/systemctl ([a-z]+) quayside-([a-z0-9]+)/{ echo \1 \2 >\&3; read done <\&4; }/g")"; }
`

// operate runs a script that stops and starts nodes, and calls starting before each start.
func (s *site) operate(script string, starting func(*devnet.Node)) {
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
		if n := s.node(name); verb == "stop" {
			n.Stop()
		} else {
			starting(n)
			s.start(n)
		}
		_, err := done.WriteString("\n")
		require.NoError(s.t, err)
	}
	require.NoError(s.t, cmd.Wait(), &output)
}

func TestARestoredLedgerMakesNoBlockUntilTheVerifiersHaveReplayed(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 2)
	s.pay().finish()
	s.backUp("ledger.tar")
	s.run("check-backup", "ledger.tar")
	s.client = s.dial()
	s.pay().finish() // so that every node's data is ahead of the backup
	for _, n := range s.Of(deploy.Ledger) {
		require.NoError(t, n.Wipe())
	}

	steps := s.steps("Restore")
	restore, _, _ := strings.Cut(steps[0], "restore ledger3")
	var checked int
	// The test's context cannot end the shell's children, so their waits are cut to its patience.
	s.operate(restore+strings.NewReplacer("720h", "3m", "1h", "3m").Replace(steps[1]), func(n *devnet.Node) {
		switch {
		case n.Name == "verifier0":
			s.status(7, "No challenger has replayed")
			_, _, code := s.try("status", "--replayed")
			require.Equal(t, 7, code)
		case n.Role == deploy.Ledger && n.Name != "ledger0":
			screen, _, _ := s.try("status", "--json")
			report := decode[health.Report](t, screen)
			require.Positive(t, report.Height)
			require.True(t, slices.ContainsFunc(report.Nodes, func(row health.Row) bool {
				return strings.HasPrefix(row.Detail, "challenger") && row.Height == report.Height
			}), "%s starts before a challenger has replayed: %s", n.Name, screen)
			checked++
		}
	})
	require.Equal(t, len(s.Of(deploy.Ledger))-1, checked)
	s.client = s.dial()
	s.pay().finish()
}
