package exchange_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

func openingFile(tb testing.TB, p *workload.Population) ([]byte, exchange.Summary) {
	var file bytes.Buffer
	summary, err := exchange.WriteOpening(&file, workload.Setup().Assets, p.Opening())
	require.NoError(tb, err)
	return file.Bytes(), summary
}

func TestAnOpeningFileGivesTheSameState(t *testing.T) {
	for _, accounts := range []int{0, 1, 4096, 9000} {
		p := workload.NewPopulation(1, accounts)
		file, written := openingFile(t, p)
		store := state.New()
		read, err := exchange.OpenFrom(store, workload.Setup(), bytes.NewReader(file))
		require.NoError(t, err)
		require.Equal(t, written, read)
		require.EqualValues(t, accounts, read.Accounts)
		require.Equal(t, openPopulation(t, p, exchange.Edition).State.Root(), store.Root())
		require.Equal(t, read.Totals, exchange.NewView(store).Totals())
		require.Equal(t, workload.Setup(), exchange.NewView(store).Setup())
		require.EqualValues(t, exchange.DefaultRoom().CrowdFee, exchange.NewView(store).CrowdFee())

		_, err = exchange.Open(store, workload.Setup(), nil)
		require.ErrorContains(t, err, "already")
	}
}

func TestADamagedOpeningFileIsRefused(t *testing.T) {
	file, _ := openingFile(t, workload.NewPopulation(1, 2))
	read := func(data []byte) error {
		return exchange.ReadOpening(bytes.NewReader(data), func(exchange.OpeningAccount) bool { return true })
	}
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 2
		require.ErrorIs(t, read(changed), exchange.ErrOpening, "byte %d changed", i)
		require.ErrorIs(t, read(file[:i]), exchange.ErrOpening, "cut at %d", i)
	}
	require.ErrorContains(t, read(append(slices.Clone(file), 0)), "follow")
	file[len("quayside opening")] = 2
	require.ErrorContains(t, read(file), "version 2")
}

func TestBadOpeningAccountsAreNamed(t *testing.T) {
	first := exchange.OpeningAccount{PublicKey: goodKey(), Holdings: []exchange.Holding{{Asset: 1, Amount: math.MaxUint64}}}
	for cause, second := range map[string]exchange.OpeningAccount{
		"not a usable": {}, // fault E2
		"only 2":       {PublicKey: goodKey(), Holdings: []exchange.Holding{{Asset: 2, Amount: 1}}},
		"twice":        {PublicKey: goodKey(), Holdings: []exchange.Holding{{Amount: 1}, {Amount: 1}}},
		"past 64 bits": {PublicKey: goodKey(), Holdings: []exchange.Holding{{Asset: 1, Amount: 1}}},
	} {
		_, err := exchange.WriteOpening(new(bytes.Buffer), 2, slices.Values([]exchange.OpeningAccount{first, second}))
		require.ErrorContains(t, err, cause)
		require.ErrorContains(t, err, "account 1")
	}
}

func TestBadSetupsAreRefused(t *testing.T) {
	for cause, setup := range map[string]exchange.Setup{
		"0 assets":    {},
		"65 assets":   {Assets: 65},
		"256 markets": {Assets: 2, Markets: make([]exchange.Market, 256)},
		"asset 2":     {Assets: 2, Markets: []exchange.Market{{Base: 2, Lot: 1, Tick: 1}}},
		"for itself":  {Assets: 2, Markets: []exchange.Market{{Lot: 1, Tick: 1}}},
		"tick of 0":   {Assets: 2, Markets: []exchange.Market{{Base: 1, Lot: 1}}},
	} {
		require.ErrorContains(t, setup.Validate(), cause)
	}
}

func FuzzOpenFrom(f *testing.F) {
	file, _ := openingFile(f, workload.NewPopulation(1, 3))
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		store := state.New()
		if summary, err := exchange.OpenFrom(store, workload.Setup(), bytes.NewReader(data)); err == nil {
			require.Equal(t, summary.Totals, exchange.NewView(store).Totals())
		}
	})
}
