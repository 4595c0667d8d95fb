package vouch

import (
	"bytes"
	"crypto/ed25519"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

func keyOf(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte(name), ed25519.SeedSize))
}

// member is a sequencer's seals and links, under one list of members.
type member struct {
	*Seals
	network *peer.Network
}

func newMember(t *testing.T, address, self string, names ...string) member {
	var members []peer.Member
	for _, name := range names {
		members = append(members, peer.Member{Name: name, Address: address, Key: [32]byte(keyOf(name)[ed25519.SeedSize:])})
	}
	network, err := peer.New(self, keyOf(self), members, "chain")
	require.NoError(t, err)
	return member{NewSeals(keyOf(self), chain, members), network}
}

// startA serves the seal of the member a.
func startA(t *testing.T, names ...string) (_ member, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	a := newMember(t, "", "a", names...)
	a.network.Handle(SealProtocol, a.Serve)
	go a.network.Serve(t.Context(), listener)
	return a, listener.Addr().String()
}

func TestNoSealThatAReplacedKeyCouldFetchIsHonoured(t *testing.T) { // SQ871
	job := forward.AppendJob(nil, payments(1).Txs)
	before, oldAddress := startA(t, "a", "b", "x")
	thief := newMember(t, oldAddress, "x", "a", "b", "x")
	require.True(t, thief.fetch(t.Context(), thief.network, "a"))
	stolen := newStamp(before.own).appendVoucher(nil, job)
	require.True(t, thief.Inspector()(stolen, job), "the thief has that seal")

	early := newMember(t, oldAddress, "b", "a", "b", "c")
	require.False(t, early.fetch(t.Context(), early.network, "a"), "it asks again until that peer has restarted")
	require.False(t, early.Inspector()(stolen, job))

	after, address := startA(t, "a", "b", "c")
	require.False(t, after.Inspector()(stolen, job))
	b := newMember(t, address, "b", "c", "b", "a")
	require.True(t, b.fetch(t.Context(), b.network, "a"), "in whatever order it lists them")
	require.True(t, b.Inspector()(newStamp(after.own).appendVoucher(nil, job), job))
}
