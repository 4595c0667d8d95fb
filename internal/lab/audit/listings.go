package audit

import (
	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

// list expects the admin's changes in the inbox, and opens the books of each new asset.
func (m *books) list(height uint64, list *ledger.List) {
	for _, change := range list.Changes {
		item := change.Item()
		m.inbox = append(m.inbox, waiting{since: height, forced: item.Append(nil)})
		if change.Action == frame.ListAsset {
			m.deposited, m.paidOut = append(m.deposited, 0), append(m.paidOut, 0)
		}
	}
}

func (j *judge) runListing(b Block, data []byte) {
	outcome := j.exchange.List(data)
	if outcome == "" {
		j.violate(InboxOnTime, "block %d places %x as a listing, which the rules cannot take", b.Height, data)
	}
	j.Outcomes[outcome]++
	j.post(posted{route: uint8(api.Route_ROUTE_LISTING), outcomes: digestOutcomes([]string{outcome})}, nil)
}
