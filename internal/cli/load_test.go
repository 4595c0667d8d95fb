package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadFindsItsClusterAsOtherCommandsDo(t *testing.T) {
	exported := filepath.Join(t.TempDir(), "exported")
	t.Setenv("QUAYSIDE_NETWORK", exported)
	_, stderr, _ := try("load", "--seed", "1")
	require.Contains(t, stderr, exported)

	parse := func(args ...string) *loadCmd {
		flags := new(root)
		_, err := newParser(t.Context(), flags).Parse(append([]string{"load", "--seed", "1"}, args...))
		require.NoError(t, err)
		return &flags.Load
	}
	require.True(t, parse("--ledger", "a:1").onlyAddresses, "the environment may name another chain")
	require.False(t, parse("--ledger", "a:1", "--network", "typed").onlyAddresses)
}
