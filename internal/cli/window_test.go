package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitRefusesALongWindowWhoseMovesWouldNotFitItsClock(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "c")
	refuse(t, "set game.tables.stakes=512", found(dir, "--window", "36h")...)
	refuse(t, "no drill supports", found(dir, "--window", "7d", "--set", "room.new_keys=30000000")...)
	succeed(t, found(dir, "--window", "36h", "--set", "game.tables.stakes=512")...)
	require.Regexp(t, "12 withdrawals a second.* 5.1 GB more", succeed(t, found(dir+"2", "--window", "7d")...))
}
