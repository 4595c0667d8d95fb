package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAJobWithoutARowGetsAGuess(t *testing.T) {
	table := costs{{plain, "a", "TestX"}: {10, 10, 100}, {plain, "a", "TestY"}: {30, 20, 300}, {plain, "b", whole}: {500, 1, 1}}
	require.Equal(t, cost{10, 10, 100}, table.of(id{plain, "a", "TestX"}))
	require.Equal(t, cost{20, 15, 200}, table.of(id{plain, "a", "TestNew"}))
	require.Equal(t, cost{17, 47, 600}, table.of(id{race, "a", "TestX"}))
	require.Equal(t, cost{60, 60, 1000}, table.of(id{plain, "new", whole}))
}

func TestTheCommittedTableReadsAndABrokenRowIsNamed(t *testing.T) {
	table, err := readCosts("../../" + costsFile)
	require.NoError(t, err)
	require.NotEmpty(t, table)
	require.ErrorContains(t, table.add("plain a TestX 1 two 3"), "plain a TestX 1 two 3")
}
