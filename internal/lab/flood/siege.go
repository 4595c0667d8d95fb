package flood

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/user/network"
)

// Siege is every known kind of stranger, on every node of a devnet.
type Siege struct {
	Network *network.Network
	Idle    int    // connections to each node that say nothing
	Account uint64 // one with many orders, which verifiers are asked to list
}

// Check refuses a chain that is not a devnet, and any address that does not answer as a node of it.
func (s Siege) Check(ctx context.Context) error {
	n := s.Network
	if !n.Genesis.Devnet {
		return errors.New("this chain is not a devnet, and only a devnet may be flooded")
	}
	client := call.NewClient()
	defer client.CloseIdleConnections()
	for _, address := range s.addresses() {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, call.URL(address)+"/version", nil)
		if err != nil {
			return err
		}
		response, err := call.Pin(client, n.Genesis.ID()).Do(request)
		if err != nil {
			return fmt.Errorf("%s is not known to be a node of this devnet: %w", address, err)
		}
		_ = response.Body.Close() // its header was the answer
	}
	return nil
}

func (s Siege) addresses() []string {
	return slices.Concat(s.Network.Ledger, s.Network.Takers(), s.Network.Verifiers)
}

// Besiege starts a siege, which lasts until ctx ends.
func (f *Flood) Besiege(ctx context.Context, s Siege) {
	start := func(addresses []string, count int, kind Kind) {
		for _, address := range addresses {
			f.Start(ctx, address, count, kind)
		}
	}
	n := s.Network
	start(s.addresses(), s.Idle, Kind{})
	start(s.addresses(), 1, Bomb(64<<20))
	start(s.addresses(), 2, LargeHeaders("/"))

	start(n.Ledger, 22, UnreadGets("/v1/opening"))
	start(n.Ledger, 2, UnreadGets("/v1/blocks/1"))
	start(n.Ledger, 16, Post(apiconnect.LedgerServiceSubmitProcedure, EmptyList(1, 8<<20)))
	start(n.Ledger, 40, Unfinished(apiconnect.LedgerServiceSubmitProcedure, 7<<20))

	start(n.Takers(), 16, Post(apiconnect.SequencerServiceSubmitProcedure, EmptyList(2, 1<<20)))
	start(n.Takers(), 200, Unfinished(apiconnect.SequencerServiceSubmitProcedure, 1<<20))

	orders, _ := proto.Marshal(&api.ListOrdersRequest{Account: s.Account, Limit: 100_000}) // it has no field that can fail
	start(n.Verifiers, 4, UnreadCalls(apiconnect.VerifierServiceListOrdersProcedure, orders))
	start(n.Verifiers, 4, UnreadGets("/app.js"))
}
