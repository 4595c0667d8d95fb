package sequencer

import (
	"context"
	"net"
	"slices"

	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
)

const loanProtocol peer.Protocol = "state"

// shareStates lets the node lend its posted state, and borrow a peer's.
func (n *node) shareStates(hadLog bool) {
	n.network.Handle(loanProtocol, n.view.Lend)
	n.view.Lenders = posted.Lenders{
		HadLog: hadLog, Lead: n.cfg.lendersLead,
		Names: func() []string { // a copy holds up the lender's next block, so the leader comes last
			names := n.network.Others()
			if i := slices.Index(names, n.member.Leader()); i >= 0 {
				return slices.Concat(names[i+1:], names[:i+1])
			}
			return names
		},
		Dial: func(ctx context.Context, name string) (net.Conn, error) {
			return n.network.Dial(ctx, name, loanProtocol)
		},
	}
}
