package client

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAliasesAreThoseOfThePublishedVectors(t *testing.T) {
	text, err := os.ReadFile("../internal/core/frame/testdata/signing.json")
	require.NoError(t, err)
	var vectors struct {
		Aliases []struct {
			Reference string
			Aliases   []string
		}
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	require.NotEmpty(t, vectors.Aliases)
	for _, vector := range vectors.Aliases {
		op := PayUnlessSimilar(1, 0, 1, vector.Reference, 7)
		require.Equal(t, fmt.Sprint(vector.Aliases), fmt.Sprint(op.Aliases.Names[:op.Aliases.Count]), vector.Reference)
		require.EqualValues(t, 7, op.Aliases.After)
	}
	require.Equal(t, Transfer(1, 0, 1), PayUnlessSimilar(1, 0, 1, "", 7))
}
