package cli

import (
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/govern"
	"github.com/tidewell/quayside/internal/sys/home"
)

func TestInitRefusesALongWindowWhoseMovesWouldNotFitItsClock(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "c")
	refuse(t, "set game.tables.stakes=512", found(dir, "--window", "1d")...)
	refuse(t, "no drill supports", found(dir, "--window", "7d", "--set", "room.new_keys=100000000")...)
	succeed(t, found(dir, "--window", "1d", "--set", "game.tables.stakes=512")...)
	succeed(t, found(dir+"1", "--window", "36h", "--set", "game.tables.stakes=512")...)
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
	require.Contains(t, succeed(t, found(filepath.Join(t.TempDir(), "c"), "--window", "7d")...), "with 37 GB of memory") // 30 for the state, and 2 for sweeps
}

func TestInitGivesALongWindowItsLargestCapsOrThoseThatAreNamed(t *testing.T) {
	founded := func(more ...string) (genesis.Floor, string) {
		dir := filepath.Join(t.TempDir(), "c")
		said := succeed(t, found(dir, append(more, "--window", "7d")...)...)
		g, err := home.LoadGenesis(filepath.Join(dir, genesis.FileName))
		require.NoError(t, err)
		return g.Limits.AtFloor(), said
	}
	floor, _ := founded()
	require.Equal(t, genesis.LargestLongSize(exchange.Edition).Floor, floor)
	smallest := genesis.LongSizes(exchange.Edition)[0]
	floor, said := founded("--caps", smallest.Name)
	require.Equal(t, smallest.Floor, floor)
	require.Contains(t, said, "needs 16 cores and a disk that reads 4 GB/s")
	refuse(t, "choose from "+smallest.Name, found(filepath.Join(t.TempDir(), "c"), "--window", "7d", "--caps", "400k")...)
}

func TestAnUpgradeToEdition4NamesTheMachineThatALongWindowThenNeeds(t *testing.T) { // GM985
	g := validatortest.Genesis(validatortest.Keys(1))
	g.Devnet, g.BlockMillis, g.Image, g.Limits = false, 2000, machine.OfEdition(3).Hash(), genesis.DefaultLimits()
	g.UseWindow(302_400, 1)
	g.TieBond()
	founded := func() *ledger.State {
		state, err := ledger.New(g)
		require.NoError(t, err)
		return state
	}
	upgrade := govern.Order{Action: govern.Upgrade, Image: machine.OfEdition(4).Hash()}
	require.NoError(t, checkDuty(founded(), upgrade))
	require.Regexp(t, "every challenger needs 32 cores, .* that reads 8 GB/s", describeGrowth(founded(), upgrade))

	g.Limits.BlockWork *= 2
	require.ErrorContains(t, checkDuty(founded(), upgrade), "lower the caps")
}
