package devnettest

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/net/serve"
)

var address = regexp.MustCompile(`[0-9.]*:([0-9]+)'`)

// Readdress gives the stopped nodes in dir ports that this process holds.
// Those that another process chose are free for any test to take once it has ended.
func Readdress(t testing.TB, dir string) {
	t.Helper()
	files, _ := filepath.Glob(filepath.Join(dir, "*", "node.toml"))
	lists, _ := filepath.Glob(filepath.Join(dir, "*.toml"))
	moved := map[string]string{}
	for _, file := range append(files, lists...) {
		old, err := os.ReadFile(file)
		require.NoError(t, err)
		changed := address.ReplaceAllFunc(old, func(match []byte) []byte {
			port := string(address.FindSubmatch(match)[1])
			if moved[port] == "" {
				moved[port], err = serve.FreeAddress()
				require.NoError(t, err)
			}
			return []byte(moved[port] + "'")
		})
		require.NoError(t, os.WriteFile(file, changed, 0o644))
	}
}
