package cli

import (
	"path/filepath"
	"reflect"
	"regexp"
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

func TestInitTakesEveryWindowThatItSuggests(t *testing.T) { // CL94
	dir := filepath.Join(t.TempDir(), "c")
	_, misspelt, _ := try(found(dir, "--window", "week")...)
	_, unsafe, _ := try(found(dir, "--window", "1h")...)
	suggestion := regexp.MustCompile(`such as (\w+)(?: or (\w+))?`)
	for _, text := range []string{reflect.TypeFor[windowFlag]().Field(0).Tag.Get("help"), misspelt, unsafe} {
		require.Regexp(t, suggestion, text)
		for _, window := range suggestion.FindStringSubmatch(text)[1:] {
			if window != "" {
				succeed(t, found(filepath.Join(t.TempDir(), "c"), "--window", window)...)
			}
		}
	}
}

func TestALongWindowsStatedMemoryHoldsItsOverflow(t *testing.T) { // GM90
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"), "--window", "7d")...), "with 35 GB of memory") // 30 for the state
}
