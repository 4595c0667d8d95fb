package leader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

func TestALeaderIsUnsureOfBlocksThatItsLeadCannotCover(t *testing.T) {
	const height = 100
	for name, tc := range map[string]struct {
		tip    uint64
		change func(*posted.Head)
		want   uint64
	}{
		"as usual":                   {height, func(*posted.Head) {}, 0},
		"a few blocks behind":        {height + 7, func(*posted.Head) {}, 0},
		"behind by the longest lead": {height + 8, func(*posted.Head) {}, height + 11},
		"before a pause":             {height, func(h *posted.Head) { h.OpenThrough = height + 2 }, height + 3},
		"after a stop":               {height, func(h *posted.Head) { h.Overtakes = true }, height + 3},
		"before an item falls due":   {height, func(h *posted.Head) { h.Inbox = []ledger.InboxItem{{Due: height + 2}} }, height + 3},
	} {
		head := &posted.Head{Height: height, HasClock: true, MaxLead: ledger.MaxLead, OpenThrough: height + ledger.MaxLead}
		head.Room.Sure = backlog.Size{Bytes: 1, Frames: 1, Signatures: 1, Work: 1}
		tc.change(head)
		log := new(backlog.Log)
		s := newStamper(log)
		s.begin(head, tc.tip, log)
		s.ran(s.next(0), backlog.Size{}, 0)
		require.Equal(t, tc.want, s.unsure, name)
	}
}
