package gamesim

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Chains of the first releases must replay to the same hashes. This digest is from the code that they ran.
func TestTheRankedGameIsAsItWasReleased(t *testing.T) {
	digest := sha256.New()
	for seed := uint64(1); seed < 250; seed++ {
		for m := newSim(RandomRanked(seed)); !m.finished(); {
			require.NoError(t, m.block())
			hash := m.state.Hash()
			digest.Write(hash[:])
			digest.Write(m.state.Marshal())
		}
	}
	require.Equal(t, "5b780bc5cd11c37a9089b9b3477568bd08a177dddb1e8ce41ae9f134289fca0e", fmt.Sprintf("%x", digest.Sum(nil)))
}
