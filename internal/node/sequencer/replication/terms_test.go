package replication

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

func TestBranchesFromOneBackupTakeDifferentTerms(t *testing.T) { // SQ767
	const backup = rankedTerms + 5*termsPerBlock
	for name, proposal := range map[string]func() uint64{
		"from the backup":         func() uint64 { return unusedTerm(backup) },
		"from an empty disk":      func() uint64 { return unusedTerm(0) },
		"from an earlier release": func() uint64 { return uint64(time.Now().UnixMilli()) },
	} {
		taken := map[uint64]bool{}
		for range 10 {
			term := memory{unused: proposal()}.newTerm(backup)
			require.Greater(t, term, uint64(backup))
			taken[term/100] = true // each branch has a few elections
		}
		require.Greater(t, len(taken), 5, name)
	}
	joint := memory{unused: unusedTerm(backup)}
	require.Equal(t, joint.unused, joint.newTerm(backup), "those who start together take one term")
}

func TestALeaderGoesOnInTheTermsOfItsFencesBlock(t *testing.T) { // SQ765
	t.Parallel()
	var seats []*seat
	var members []peer.Member
	for i := range 3 {
		_, key, _ := ed25519.GenerateKey(nil)
		s := &seat{name: fmt.Sprint("s", i), dir: t.TempDir(), listen: must(serve.FreeAddress()), key: key}
		seats, members = append(seats, s), append(members, peer.Member{Name: s.name, Address: s.listen, Key: [32]byte(key[32:])})
	}
	for _, s := range seats {
		s.start(t, members)
	}
	leader := func() *seat {
		var i int
		require.Eventually(t, func() bool { i = slices.IndexFunc(seats, (*seat).leads); return i >= 0 }, time.Minute, time.Millisecond)
		return seats[i]
	}
	const height = 7
	leader().write(1)
	require.True(t, leader().Outrank(t.Context(), height))
	next := leader()
	next.write(1)
	_, end, err := next.store.standing()
	require.NoError(t, err)
	require.EqualValues(t, height, (end.Term-rankedTerms)/termsPerBlock)
	require.False(t, next.Outrank(t.Context(), height))
}
