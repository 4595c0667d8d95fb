package machine

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

// digestOfDuels plays duels down to some steps of a run, and writes every hash and proof of them to sum.
func digestOfDuels(sum hash.Hash, run *Run, targets []uint32) {
	for _, target := range targets {
		for width := uint32(FrameSteps / 64); width > 0; width /= 64 {
			steps := make([]uint32, 64)
			for i := range steps {
				steps[i] = target&^(64*width-1) + uint32(i+1)*width
			}
			sum.Write(appendHashes(nil, must(run.Hashes(steps))...))
		}
		sum.Write(must(run.Prove(target)))
	}
}

// A ledger node of any release must agree with a verifier of any other. This
// digest came from the first release's machine, and holds for as long as its image does.
func TestHashesAndProofsAreTheFirstReleases(t *testing.T) { // fault V6
	sum, rng := sha256.New(), rand.New(rand.NewPCG(3, 0))
	play := func(frames []replayed, duels int) {
		for _, f := range frames {
			calls := must(f.run.Calls())
			for range duels {
				digestOfDuels(sum, f.run, []uint32{rng.Uint32N(f.end.Steps), calls[rng.IntN(len(calls))].Step})
			}
		}
	}

	g := newTrafficWith(setupOf(0), 1)
	g.oldEncodings = true
	for range 60 {
		p := g.frame()
		if g.rng.IntN(4) == 0 {
			p = g.spoil(p)
		}
		g.add(p, g.authentic(p))
	}
	frames, _ := g.replay(t)
	play(frames, 1)

	// Torsion and odd encodings must come out the same in every partial sum.
	signers := edgeSigners()
	var keys [][32]byte
	for _, signer := range signers {
		keys = append(keys, signer.key)
	}
	x := newExchangeWith(setupOf(0), keys)
	for i := 14; i < len(signers); i += 4 {
		x.add(signers[i].frame(t, frame.Sequenced, uint64(i)), signers[i].valid)
	}
	frames, _ = x.replay(t)
	play(frames, 1)

	for _, name := range []string{"sweeps, then all the signatures and operations that fit", "new keys"} {
		full, _ := heavy(t, 0, name)
		play([]replayed{full}, 4)
	}
	require.Equal(t, "0938c4cc037c97ae35f850dfb94ba4d5b1c7ef29f700e25a2c1e2a95d8ae890f", hex.EncodeToString(sum.Sum(nil)))
}
