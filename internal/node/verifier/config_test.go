package verifier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/verifier/reads"
	"github.com/tidewell/quayside/internal/sys/archive"
)

func TestAllHistoryIsKeptByDefault(t *testing.T) {
	keeping := func(c Config) reads.Keeping { return must((&node{cfg: c}).keeping(t.TempDir(), nil)) }
	require.NotNil(t, keeping(Config{}).Archive)
	require.NotNil(t, keeping(Config{HistoryMiB: 5, Archive: archive.Config{Location: "old"}}).Archive)
	limited := keeping(Config{HistoryMiB: 5})
	require.Nil(t, limited.Archive)
	require.EqualValues(t, 5<<20, limited.BudgetBytes)
}
