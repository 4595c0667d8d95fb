package segmentlog

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fill writes what the model has of the log's gaps, or only that many blocks of it.
func (m *model) fill(blocks int) *Filler {
	filler := m.log.Filler()
	for _, gap := range m.log.Gaps() {
		for at := gap.From; at != gap.To && blocks > 0; blocks-- {
			block := slices.DeleteFunc(slices.Clone(m.records), func(r Record) bool { return r.Height != at.Height+1 })
			m.check(filler.Append(at, block))
			at = Position{Height: at.Height + 1, Transactions: block[len(block)-1].First}
		}
	}
	return filler
}

func (m *model) readAll() error {
	v := m.log.View().WithOlder()
	if err := firstError(v.FindNewest(0, 1<<TermBits-1)); err != nil {
		return err
	}
	for _, s := range v.all {
		if err := s.scan(Everything, func(*Record) bool { return true }); err != nil {
			return err
		}
	}
	return nil
}

// Whatever is damaged, lost or cut short, running or stopped, the log goes on and can be made whole again.
func TestDamageIsMendedAndFilled(t *testing.T) {
	for seed := range uint64(30) {
		m := newModel(t, seed, 1<<19)
		for range 150 {
			m.append()
		}
		m.check(m.log.awaitSeal())
		m.check(m.log.Sync())
		end, files := m.log.View().End(), m.files("*")
		path := files[m.random.IntN(len(files))]
		content, err := os.ReadFile(path)
		m.check(err)
		switch at := m.random.IntN(len(content)); seed % 3 {
		case 0:
			content[at] ^= 1 << m.random.IntN(8)
			m.check(os.WriteFile(path, content, 0o600))
		case 1:
			m.check(os.Truncate(path, int64(at)))
		case 2:
			m.check(os.Remove(path))
		}
		m.start = end
		if seed%3 != 2 && seed%2 == 0 {
			m.check(m.log.Mend(m.readAll()))
			m.check(m.readAll())
		}
		m.reopen()
		m.check(m.log.Mend(m.readAll()))
		require.Equal(t, end, m.log.View().End(), "seed %d", seed)
		m.verify()

		m.check(m.fill(m.random.IntN(10)).Flush())
		m.reopen()
		m.fill(1000)
		require.Empty(t, m.log.Gaps(), "seed %d", seed)
		require.Equal(t, Position{}, m.log.View().Start(), "seed %d", seed)
		m.check(m.readAll())
		m.verify()
	}
}

func TestAFillSurvivesPowerLossesAsFarAsItWasFlushed(t *testing.T) {
	for seed := range uint64(5) {
		whole := newModel(t, seed, 1<<20)
		for range 100 {
			whole.append()
		}
		m, d := newForgetfulModel(t, seed)
		m.start, m.records = whole.log.View().End(), whole.records
		m.reopen()
		for len(m.log.Gaps()) > 0 {
			m.check(m.fill(m.random.IntN(20)).Flush())
			flushed := m.log.Gaps()
			m.fill(m.random.IntN(3))
			m.losePower(d, m.random)
			if gaps := m.log.Gaps(); len(gaps) > 0 {
				require.GreaterOrEqual(t, gaps[0].From.Height, flushed[0].From.Height, "seed %d", seed)
			}
		}
		require.Equal(t, Position{}, m.log.View().Start())
		m.verify()
	}
}

func TestNothingIsFilledThatWouldBeDroppedAgain(t *testing.T) {
	m := newModel(t, 1, 200<<10)
	for !m.log.Trimmed() {
		m.append()
	}
	m.start = m.log.View().End()
	m.reopen()
	require.Positive(t, m.log.View().Start().Height)
	require.Empty(t, m.log.Gaps())
	m.budget *= 2
	m.reopen()
	require.Len(t, m.log.Gaps(), 1)
}
