package operate

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/devnet/devnettest"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/release"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
	"github.com/tidewell/quayside/internal/user/network"
)

func TestInit(t *testing.T) {
	s := &site{t: t, ctx: t.Context(), dir: t.TempDir(), binary: devnettest.Binary(t)}
	in := func(dir string, flags ...string) []string {
		return append([]string{"init", dir, "--ledger", "127.0.0.1,127.0.0.2,127.0.0.3,127.0.0.4,[::1]:7110",
			"--sequencers", "localhost", "--verifiers", "LocalHost"}, flags...)
	}
	assets, err := filepath.Abs("../../examples/chain/assets.csv")
	require.NoError(t, err)
	public := seeded.PrivateKey(1, 0)
	require.NoError(t, keyfile.Write(s.path("public.key"), public))
	s.shell(`printf 'public key,asset,amount\n%s,USD,12.50\n' >own.csv`, s.run("key", "new", "own.key"))
	s.shell(`printf 'public key,asset,amount\n%s,USD,12.50\n' >public.csv`, genesis.Address(keyfile.Public(public)).Checksummed())

	for cause, flags := range map[string][]string{
		"need a clock of":          {"--set", "game.clock=10"},
		"leaving none for moves":   {"--set", "limits.game_lane.slots=64"},
		"inbox_blocks must be":     {"--set", "game.window=20"},
		`unknown field "windo"`:    {"--set", "game.windo=600"},
		"must start with":          {"--set", "version=2"},
		"block_millis":             {"--block-time", "1ms"},
		"is also ledger0's":        {"--verifiers", "127.0.0.1:7101"},
		"a port from 1":            {"--verifiers", "localhost:0"},
		"other machines can":       {"--verifiers", "a b"},
		"too small for the supply": {"--set", "game.min_bond=100000"},
		"may be in use":            {"--in-use", "10"},
		"--bonds is 0":             {"--bonds", "0"},
		"works only on a devnet":   {"--balances", "public.csv"},
		"brings its own":           {"--balances", "own.csv", "--load-accounts", "5"},
		"no such file or directo":  {"--assets", "missing.csv"},
	} {
		s.refuses(cause, in("cluster", flags...)...)
		left, _ := os.ReadDir(s.path("cluster"))
		require.Empty(t, left, cause)
	}

	s.run(in("devnet", "--balances", "public.csv", "--devnet")...)
	s.run(in("cluster", "--assets", assets, "--balances", "own.csv")...)
	require.Contains(t, s.run(in("small", "--in-use", "1,000,000,000")...), "A stake is 48,828.13 USD")
	s.refuses("never overwrites", in("cluster")...)
	n, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	require.EqualValues(t, 1250, n.Genesis.Opening.Totals[usd])
	require.Equal(t, []string{"https://localhost:7400"}, n.Verifiers)

	s.refuses("not a devnet", "load", "--network", "cluster", "--seed", "1", "--accounts", "1")
	s.refuses("not a devnet", "devnet", "--dir", "cluster")
	s.refuses("devnet", "liar", "--key", "own.key")
	s.refuses("works only on a devnet", "watch", "--network", "cluster", "--key", "public.key")
	s.refuses("there is no node", "configure", "cluster", "--move", "ledger9=localhost")
	s.run("configure", "cluster", "--move", "verifier0=localhost:7410")
	moved, err := network.Load(s.path("cluster"))
	require.NoError(t, err)
	require.Equal(t, n.Genesis.ID(), moved.Genesis.ID())
	require.Equal(t, []string{"https://localhost:7410"}, moved.Verifiers)

	require.NoError(t, filepath.WalkDir(s.path("cluster"), func(path string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); strings.HasSuffix(path, ".key") {
			require.Zero(t, info.Mode().Perm()&0o077, path)
		}
		return err
	}))

	require.Contains(t, s.run("version"), fmt.Sprintf("quayside %s\nguest image %s", release.Version, n.Genesis.Image))
	changes, err := os.ReadFile("../../CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+release.Version, regexp.MustCompile(`(?m)^## \d\S*`).FindString(string(changes)), "the newest release")
}
