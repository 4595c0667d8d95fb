package intake

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/net/pass"
)

var usersPass = pass.Sign(key, frame.ChainID{}, pass.Sequencers)

func TestAUserBehindTheProxyOfAForgerOfManyKeysIsServedAsOthersAre(t *testing.T) {
	g := start(t, &node{pressure: -1})
	forge(t, g, "proxy", suspectKeys+1)
	for _, index := range []uint64{1, 2 + suspectKeys} { // the forger has named the second
		r := g.Admit("proxy", usersPass, signed(index, 1))
		require.True(t, r.lane != g.suspect, "the user is kept with the forger")
		require.Equal(t, 1, count(r, job.Accepted))
	}
}

func TestReplaysFromANewUsersOwnAddressLeaveItRoom(t *testing.T) {
	for _, c := range []struct{ addresses, capacity int }{{1, 1 << 20}, {1, 500}, {1 << 16, 1 << 20}} {
		g := New(&node{pressure: -1, capacity: c.capacity}, frame.ChainID{})
		flood(g, c.addresses)
		go g.named.work(t.Context())
		require.Equal(t, 1, count(g.Admit("[2001:db8::1]:2", usersPass, signed(1, 1)), job.Accepted), "the user is refused: %+v", c)
	}
}

func TestOnlyTheFirstKeysOwnPassCounts(t *testing.T) {
	g := start(t, &node{pressure: -1})
	forge(t, g, "proxy", suspectKeys+1)
	stranger := ed25519.NewKeyFromSeed(append(make([]byte, 31), 1))
	require.NotNil(t, g.holderOf(usersPass, make([]job.Tx, 1)))
	for _, shown := range []string{
		"", "?", usersPass[:len(usersPass)-4] + "AAAA", pass.Sign(stranger, frame.ChainID{}, pass.Sequencers),
		pass.Sign(key, frame.ChainID{1}, pass.Sequencers), pass.Sign(key, frame.ChainID{}, "ledger.example:7400"),
	} {
		require.True(t, g.Admit("proxy", shown, signed(1, 1)).lane == g.suspect, shown)
	}
}

func TestAForgerWithAPassIsBlamedOnEveryConnection(t *testing.T) {
	g := start(t, &node{pressure: -1})
	for n, want := range []*lane{g.named, g.suspect} {
		address := fmt.Sprint("connection ", n)
		forge(t, g, address, suspectKeys+1)
		r := g.Admit(address, usersPass, forged(1, 1))
		require.Equal(t, 1, count(r, job.BadSignature))
		require.True(t, r.lane == want, address)
	}
}

func TestReplaysWithAPassGetNobodyElseRefused(t *testing.T) {
	g := New(&node{pressure: -1, capacity: 500}, frame.ChainID{})
	flood(g, 1)
	for n := range 2 * namedBytes / requestWeight {
		g.Admit(fmt.Sprintf("[2001:db8::1]:%d", n), usersPass, signed(2, 1))
	}
	require.NotZero(t, g.named.held.Load())
	require.Equal(t, job.Unknown, g.Admit("192.0.2.1:1", "", signed(2, 1)).Answers[0].Verdict)
}
