package replication

import (
	"crypto/ed25519"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
)

func TestAClosedPortIsToldFromAFrozenPeer(t *testing.T) {
	listener, key := must(net.Listen("tcp", "127.0.0.1:0")), ed25519.NewKeyFromSeed(make([]byte, 32))
	group := []peer.Member{{Name: "self", Key: [32]byte(key[32:])}, {Name: "leader", Address: listener.Addr().String()}}
	m := &Member{Network: must(peer.New("self", key, group, "test"))}
	require.False(t, m.refuses(t.Context(), "leader", 50*time.Millisecond))
	check(listener.Close())
	require.True(t, m.refuses(t.Context(), "leader", time.Minute))
}
