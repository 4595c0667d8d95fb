package job

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
)

func someAnswers() (answers []*Answer) {
	plain := AppendForesight(nil, 300, []exchange.Outcome{exchange.OK}, nil)
	deep := AppendForesight(nil, 300, twoOutcomes, slices.Repeat(oneFill, 30))
	for _, f := range [][]byte{plain, nil, AppendForesight(nil, 300, twoOutcomes[:1], nil), deep, plain, plain} {
		answers = append(answers, &Answer{Foresight: Foresight(f)})
	}
	return answers
}

func TestAFramesForesightsAreGivenBackAsFarAsTheyFit(t *testing.T) {
	answers := someAnswers()
	for most, kept := range map[int]int{1 << 10: len(answers), 100: 3} {
		all := AppendForesights(nil, 300, answers, most)
		require.LessOrEqual(t, len(all), most)
		for place, a := range append(answers, new(Answer)) {
			require.Equal(t, a.Foresight[:len(a.Foresight)*min(1, kept/(place+1))], ForesightAt(all, place, 300), place)
			require.Empty(t, ForesightAt(all, place, 301))
		}
	}
	require.Len(t, AppendForesights(nil, 300, answers[4:], 100), 2+2, "a lone ok takes one byte")
}

func FuzzForesightAt(f *testing.F) {
	f.Add(AppendForesights(nil, 300, someAnswers(), 1<<10), uint8(3))
	f.Fuzz(func(t *testing.T, all []byte, place uint8) {
		require.LessOrEqual(t, len(ForesightAt(all, int(place), 0)), len(all)+len(loneOK))
	})
}
