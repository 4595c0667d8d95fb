package operate

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// onThisMachine stands for the guide's functions, with no SSH, users or systemd.
const onThisMachine = `
nodes() { (cd cluster && ls -d $1); }
on() { sh -c "$(printf %s "$2" | sed -E "s|/var/lib/quayside|$PWD/machines|g; s/(chown quayside:|systemctl [a-z]+) [a-z0-9.-]+/true/g")"; }
`

// steps returns the shell blocks under a heading of docs/operators/operating.md.
func (s *site) steps(heading string) (blocks []string) {
	guide, err := os.ReadFile("../../docs/operators/operating.md")
	require.NoError(s.t, err)
	_, section, _ := strings.Cut(string(guide), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n#")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(s.t, blocks, heading)
	return blocks
}

// script returns a shell in which quayside is the site's.
func (s *site) script(text string) *exec.Cmd {
	cmd := s.command("bash", "-c", `quayside() { "$QUAYSIDE" "$@"; }`+text)
	cmd.Env = append(cmd.Env, "QUAYSIDE="+s.binary, "PATH="+filepath.Dir(s.binary)+":"+os.Getenv("PATH")) // for what runs on a node
	return cmd
}

// follow runs the last shell block under a heading.
func (s *site) follow(heading, functions string) (output string, _ error) {
	blocks := s.steps(heading)
	text, err := s.script(functions + blocks[len(blocks)-1]).CombinedOutput()
	return string(text), err
}

// Empty ledger nodes that are all up would found the chain again, and post what the restore then discards.
func TestAWholeRestoreInstallsNewMachinesAndStartsNone(t *testing.T) {
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: "true"}
	s.shell("mkdir -p cluster/ledger0 cluster/ledger1 cluster/sequencer0")
	output, err := s.script("\n" + s.steps("Start it")[0] + s.steps("Restore")[1] + `on() { echo "$2"; }; BINARY=/dev/null; stop_ledger`).Output()
	require.NoError(t, err)
	for _, node := range []string{"ledger0", "ledger1"} {
		require.Contains(t, string(output), "systemctl disable --now quayside-"+node)
	}
	require.NotRegexp(t, "start|enable", string(output), "not even at a reboot")
}

func TestOnlyTheLaunchTellsAMachineThatTheChainIsNew(t *testing.T) { // ER114
	t.Parallel()
	s := laidOut(t)
	const machine = `
on() { mkdir -p machines; sh -c "$(printf %s "$2" | grep -E 'tar -x|first-start' | sed -E "s|/var/lib/quayside|$PWD/machines|g; s/ && chown.*//")"; }
BINARY=/dev/null
`
	steps := s.steps("Start it")
	launch, _, _ := strings.Cut(steps[1], "quayside status")
	require.NoError(t, s.script("\n"+steps[0]+machine+launch).Run())
	require.FileExists(t, s.path("machines/ledger0/data/first-start"))
	require.NoError(t, s.script("\n"+steps[0]+machine+"rm -r machines; install_node ledger0").Run())
	require.FileExists(t, s.path("machines/ledger0/node.toml"))
	require.NoDirExists(t, s.path("machines/ledger0/data"))
}

func TestABadBackupIsRefusedAndKeepsTheLastOne(t *testing.T) {
	devnettest.Parallel(t)
	s := foundSplit(t, nil, 1)
	s.pay().finish()
	s.backUp("ledger.tar")
	s.run("check-backup", "ledger.tar")
	for lost, cause := range map[string]string{"chunks/0/1-*": "it lacks chunk 1, which block", "0/1": "it lacks blocks before 2", "0/3": "it lacks blocks before 4"} {
		s.shell(`cp ledger.tar bad.tar; tar --delete -b 1 -f bad.tar --wildcards './blocks/%s'`, lost)
		s.refuses(cause, "check-backup", "bad.tar")
	}
	require.Contains(t, s.run("check-archive", "--home", "machines/ledger0", "--mend", "--json"), `"faults":[]`)

	keeps := func(file, cause string) {
		s.shell("cp %s before", file)
		s.refuses(cause, "backup", file)
		s.shell("cmp %s before", file)
	}
	s.shell("cp ledger.tar later.tar; mkdir -p blocks/99; touch blocks/99/999999; tar -b 1 -rf later.tar ./blocks")
	s.refuses("file is damaged", "check-backup", "later.tar")
	keeps("later.tar", "the last backup ends at block 999999")
	keeps("cluster/genesis.json", "was not replaced")
	s.run("init", "other", "--devnet", "--ledger", hosts(t, 1), "--sequencers", hosts(t, 1), "--verifiers", hosts(t, 1), "--no-split")
	for _, command := range []string{"backup", "check-backup"} { // ER102; neither gets as far as dialling
		s.refuses("it is a backup of chain", command, "ledger.tar", "--network", "other")
	}
	for _, n := range s.Of(deploy.Ledger) {
		n.Stop()
	}
	keeps("ledger.tar", "no ledger node shows a block")
}
