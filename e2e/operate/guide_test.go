package operate

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
)

// onThisMachine stands for the guide's functions, with no SSH, users or systemd.
const onThisMachine = `
nodes() { (cd cluster && ls -d $1); }
on() { sh -c "$(printf %s "$2" | sed -E "s|/var/lib/quayside|$PWD/machines|g; s/(chown quayside:|systemctl [a-z]+) [a-z0-9.-]+/true/g")"; }
`

// steps returns the shell blocks under a heading of docs/operating.md.
func (s *site) steps(heading string) (blocks []string) {
	guide, err := os.ReadFile("../../docs/operating.md")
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

// backUpBlocks follows the guide on a node that has these files under data/blocks.
func (s *site) backUpBlocks(files string) (output string, _ error) {
	s.shell("rm -rf machines; mkdir -p machines/ledger0/data/blocks; cd machines/ledger0/data/blocks; "+
		"mkdir -p 0 chunks/0; touch ../checkpoint chunks/0/1 %s", files)
	return s.follow("Back up", onThisMachine)
}

func TestABackupThatLacksBlocksKeepsTheLastOne(t *testing.T) {
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: "true"}
	_, err := s.backUpBlocks("0/2 0/3")
	require.Error(t, err, "even a first backup needs block 1")
	_, err = s.backUpBlocks("0/1 0/2 0/3")
	require.NoError(t, err)
	for name, files := range map[string]string{"pruned": "0/4 0/5 0/6 0/7", "a gap": "0/1 0/2 0/3 0/10", "behind": "0/1 0/2", "empty": ""} {
		s.shell("cp ledger.tar good.tar")
		output, err := s.backUpBlocks(files)
		require.Error(t, err, name)
		require.Contains(t, output, "lacks blocks", name)
		s.shell("cmp ledger.tar good.tar")
	}
	_, err = s.backUpBlocks("$(seq -f 0/%g 12)")
	require.NoError(t, err)
	s.shell("tar -tf ledger.tar | grep blocks/0/12")
}

func TestAFailedBackupKeepsTheLastOne(t *testing.T) {
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: "true"}
	_, err := s.backUpBlocks("0/1")
	require.NoError(t, err)
	good, err := os.ReadFile(filepath.Join(s.dir, "ledger.tar"))
	require.NoError(t, err)
	require.Contains(t, string(good), "blocks/0/1")

	_, _ = s.follow("Back up", "\non() { case $2 in *'tar -C'*) echo half; return 255;; esac; }\n") // the link breaks
	kept, err := os.ReadFile(filepath.Join(s.dir, "ledger.tar"))
	require.NoError(t, err)
	require.Equal(t, good, kept)
}

func TestADamagedBackupKeepsTheLastOne(t *testing.T) {
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: "true"}
	_, err := s.backUpBlocks("0/1")
	require.NoError(t, err)
	s.shell("cp ledger.tar good.tar")
	s.binary = devnettest.Binary(t) // which finds the empty files damaged
	output, _ := s.backUpBlocks("0/1 0/2")
	require.Contains(t, output, "file is damaged")
	s.shell("cmp ledger.tar good.tar")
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

func TestABackupThatLacksAChunkIsRefused(t *testing.T) {
	devnettest.Parallel(t)
	s := found(t, 1)
	s.pay().finish()
	s.backUp("ledger.tar")
	s.run("check-backup", "ledger.tar")
	s.shell(`tar --delete -f ledger.tar --wildcards './blocks/chunks/0/1-*'`)
	s.refuses("it lacks chunk 1, which block", "check-backup", "ledger.tar")
}
