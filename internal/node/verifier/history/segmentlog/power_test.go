package segmentlog

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// losePower reopens the log after a power loss, and forgets the records that it lost.
func (m *model) losePower(d *disktest.Disk, luck *rand.Rand) {
	m.check(m.log.awaitSeal())
	d.PowerOff()
	_ = m.log.Close() // it may fail, as the power is off
	d.PowerOn(luck)
	m.reopen()
	end := m.log.View().End().Height
	m.records = slices.DeleteFunc(m.records, func(r Record) bool { return r.Height > end })
}

func newForgetfulModel(t *testing.T, seed uint64) (*model, *disktest.Disk) {
	m := newModel(t, seed, 1<<18)
	d := disktest.Mount(t, m.dir)
	m.reopen()
	return m, d
}

func TestSyncedBlocksSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(10) {
		m, d := newForgetfulModel(t, seed)
		for range 10 {
			for range m.random.IntN(100) {
				m.append()
			}
			m.check(m.log.awaitSeal())
			m.check(m.log.Sync())
			synced := m.log.View().End().Height
			for range m.random.IntN(5) {
				m.append()
			}
			m.losePower(d, m.random)
			require.GreaterOrEqual(t, m.log.View().End().Height, synced, "seed %d", seed)
			m.verify()
		}
	}
}

func TestARestartOfTheLogSurvivesAPowerLoss(t *testing.T) {
	m, d := newForgetfulModel(t, 1)
	m.append()
	later := Position{Height: 50, Transactions: 500}
	m.check(m.log.Skip(later))
	m.start = later
	m.losePower(d, nil)
	require.Equal(t, later, m.log.View().Start())
}

// A meta file that came back would vouch for blocks that were cut off, and for an index of them.
func TestAMetaFileThatWasRemovedStaysGone(t *testing.T) {
	m, d := newForgetfulModel(t, 1)
	for len(m.files("*.meta")) == 0 {
		m.append()
		m.check(m.log.awaitSeal())
	}
	meta := m.files("*.meta")[0]
	m.check(unseal(strings.TrimSuffix(meta, ".meta")))
	d.PowerOff()
	_ = m.log.Close() // it may fail, as the power is off
	d.PowerOn(nil)
	require.NoFileExists(t, meta)
	m.reopen()
}
