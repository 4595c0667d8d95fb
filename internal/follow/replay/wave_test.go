package replay

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/frame"
)

func TestHeavyFramesLeaveLittleToRunAgain(t *testing.T) {
	light := frame.Placed{Kind: frame.Deposit}
	heavy := frame.Placed{Kind: frame.Forced}
	var c waveCutter
	cut := func(frames []frame.Placed) (sizes []int) {
		for len(frames) > 0 {
			sizes = append(sizes, c.next(frames, StretchFrames))
			frames = frames[sizes[len(sizes)-1]:]
		}
		return sizes
	}
	const fitting = sharedWork / frame.TxWork
	require.Equal(t, []int{64, 6}, cut(slices.Repeat([]frame.Placed{light}, 70)))
	require.Equal(t, []int{58}, cut(slices.Repeat([]frame.Placed{light}, 58)))
	want := slices.Concat([]int{fitting}, slices.Repeat([]int{1}, 64-fitting), []int{2})
	require.Equal(t, want, cut(slices.Repeat([]frame.Placed{heavy}, 66)))
}

func TestBlocksThatComeInTimeAreSurveyedAtOnce(t *testing.T) {
	s := shared()
	e := s.create(t, small(t.TempDir()))
	for batch := uint64(1); batch <= 3; batch++ {
		for height := (batch-1)*batchBlocks + 1; height <= batch*batchBlocks; height++ {
			check(t, e.Apply(e.Prepare(height, s.blocks[height-1]), nil, nil))
		}
		must(e.Seal(batch))
		require.False(t, e.NeedsSurvey(batch))
		for f := 0; f < len(s.batches[batch].roots); f += e.disk.stretch() {
			root, _ := e.KnownRoot(batch, uint32(f))
			require.Equal(t, s.batches[batch].roots[f], root)
		}
		check(t, s.dispute(e, batch))
	}
}

// Work that was put off would be paid for from a duel's clock, and no lag would show it.
func TestAnEngineThatIsBehindOrDuellingPutsOffNoSurvey(t *testing.T) {
	for _, duelling := range []bool{false, true} {
		s := shared()
		e := s.create(t, small(t.TempDir()))
		e.Hold(duelling)
		e.SkipSurveysThrough(1)
		next := e.Prepare(1, s.blocks[0])
		for height := uint64(1); height <= 6*batchBlocks; height++ {
			b := next
			next = e.Prepare(height+1, s.blocks[height])
			if check(t, e.Apply(b, nil, nil)); height%batchBlocks == 0 {
				must(e.Seal(height / batchBlocks))
			}
		}
		for batch := uint64(1); batch <= 6; batch++ {
			require.Equal(t, batch == 1, e.NeedsSurvey(batch))
		}
	}
}

func FuzzCompression(f *testing.F) {
	f.Add(bytes.Repeat([]byte("a journal's masks"), 5000))
	f.Add(make([]byte, 100))
	f.Add(appendCompressed(nil, bytes.Repeat([]byte{1, 1, 2}, 100)))
	f.Fuzz(func(t *testing.T, data []byte) {
		appendDecompressed(nil, data)
		again, ok := appendDecompressed([]byte{7}, appendCompressed(nil, data))
		require.True(t, ok && bytes.Equal(again[1:], data))
	})
}
