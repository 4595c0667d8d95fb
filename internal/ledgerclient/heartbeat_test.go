package ledgerclient

import (
	"crypto/ed25519"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

func TestAFaultyNodeCannotMakeUpAHeartbeat(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	own := Heartbeat{Key: keyfile.Public(key)}
	heard := func(from Heartbeat, claimed uint64) uint64 {
		return own.newer(&api.LedgerSwapHeartbeatResponse{Height: claimed, Signature: from.Signed(key, 7).Signature})
	}
	otherChain := own
	otherChain.Chain[0] = 1
	require.EqualValues(t, 7, heard(own, 7))
	require.Zero(t, heard(own, 8))
	require.Zero(t, heard(otherChain, 7))
	require.Zero(t, own.newer(nil))
}
