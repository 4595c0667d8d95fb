package segmentlog

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpansAreSetsOfBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (set Spans) {
		for range random.IntN(5) {
			set = set.With(Span{Position{Height: random.Uint64N(20)}, Position{Height: random.Uint64N(20)}})
		}
		return set
	}
	for range 500 {
		a, b := draw(), draw()
		union, rest := a.With(b...), a.Without(b)
		require.ElementsMatch(t, rest, rest.With(), "its spans are apart")
		for height := range uint64(21) {
			require.Equal(t, a.Has(height) || b.Has(height), union.Has(height))
			require.Equal(t, a.Has(height) && !b.Has(height), rest.Has(height))
		}
	}
}

// elsewhere stands for an archive that is never read.
type elsewhere struct{ Archive }

func TestWithAnArchiveOnlyALogThatYieldsDropsWhatThatLacks(t *testing.T) {
	const budget = 100 << 10
	m := newModel(t, 1, budget)
	m.log.SetArchived(Archived{Archive: elsewhere{}})
	for m.log.View().Bytes() < 3*budget {
		m.append()
	}
	require.Empty(t, m.log.Gaps())
	m.verify()

	ripe, before := m.log.Unarchived(budget), m.log.View().Bytes()
	m.log.SetArchived(Archived{Archive: elsewhere{}, Spans: Spans{ripe}, Damaged: Spans{ripe}})
	m.check(m.log.LeaveFree(Room{}))
	require.Equal(t, before, m.log.View().Bytes())

	m.log.SetArchived(Archived{Archive: elsewhere{}, Spans: Spans{ripe}, Unseen: Spans{ripe}})
	m.check(m.log.LeaveFree(Room{}))
	require.Equal(t, before, m.log.View().Bytes())

	m.log.SetArchived(Archived{Archive: elsewhere{}, Spans: Spans{ripe}})
	m.check(m.log.LeaveFree(Room{}))
	require.Equal(t, ripe.To, m.log.View().all[0].start)
	require.Equal(t, Position{}, m.log.View().Start())

	m.check(m.log.LeaveFree(allTheDisk))
	require.Equal(t, ripe.To, m.log.View().all[0].start)
	m.check(m.log.LeaveFree(Room{Floor: allTheDisk.Floor, Yield: true}))
	require.Equal(t, ripe.To, m.log.View().all[0].start, "the reserve is still free")

	m.check(m.log.LeaveFree(Room{Reserve: allTheDisk.Reserve, Floor: allTheDisk.Floor, Yield: true}))
	require.Len(t, m.log.View().all, 2)
	require.Empty(t, m.log.Gaps())
	m.check(m.log.LeaveFree(Room{}))
	require.Equal(t, Spans{{ripe.To, m.log.View().Start()}}, m.log.Gaps())
}

func TestOfTwoFillersOfOneGapOnlyTheFirstCounts(t *testing.T) {
	whole := newModel(t, 1, 1<<30)
	for range 20 {
		whole.append()
	}
	m := newModel(t, 1, 1<<30)
	m.start, m.records = whole.log.View().End(), whole.records
	m.reopen()
	slow := m.fill(10)
	m.fill(20)
	m.check(slow.Flush())
	require.Len(t, m.log.View().all, 2)
	m.verify()
}
