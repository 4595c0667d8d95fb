package segmentlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var allTheDisk = Room{Reserve: 1 << 61, Floor: 1 << 61}

func TestRoomIsGivenBackWithoutWaitingForASegmentToFill(t *testing.T) {
	for name, squeeze := range map[string]func(*model){
		"others fill the disk": func(m *model) {
			m.log.room.Store(&allTheDisk)
			end := m.log.View().End()
			m.records = append(m.records, Record{Kind: BlockEnd, Height: end.Height + 1, First: end.Transactions})
			m.check(m.log.Append(m.records[len(m.records)-1:]))
		},
		"the disk is full at the start": func(m *model) {
			m.reopen()
			m.check(m.log.LeaveFree(allTheDisk))
		},
		"the budget is lowered": func(m *model) {
			m.budget = 1
			m.reopen()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 1<<20)
			for len(m.log.View().all) < 5 || m.log.View().last().isEmpty() {
				m.append()
			}
			end := m.log.View().End()
			squeeze(m)
			require.Len(t, m.log.View().all, 2)
			require.GreaterOrEqual(t, m.log.View().End().Height, end.Height)
			m.append()
			m.verify()
		})
	}
}
