package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
)

func TestOnlyAListThatAnEarlierReleaseCanHaveSentMayLackFilled(t *testing.T) {
	bare := []*api.Order{{Id: 1}, {Id: 2}}
	require.True(t, mayLackFilled(1, bare))
	require.False(t, mayLackFilled(2, bare))
	require.False(t, mayLackFilled(1, []*api.Order{{Id: 1}, {Id: 2, Filled: 3}}))
}
