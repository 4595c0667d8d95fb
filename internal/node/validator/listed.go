package validator

import (
	"context"
	"sync"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// A challenger that is not yet in a duel looks like any of thousands of keys that hold a bond's worth, which cost nothing.
// But one that this node lists under `verifiers` has been chosen by its owner. It counts as if it were in listedDuels more.
const (
	listedDuels = 512
	// listedLookBlocks pass between two questions for their keys.
	listedLookBlocks = 5
)

// listedKeys has the last key that each listed verifier has named as its challenger's.
type listedKeys struct{ byAddress sync.Map }

func (l *listedKeys) has(key genesis.Address) (found bool) {
	for _, named := range l.byAddress.Range {
		found = found || named == key
	}
	return found
}

// learnListed shows the node's pass, so that strangers cannot keep it from a verifier.
func (n *node) learnListed(ctx context.Context) error {
	if len(n.cfg.Verifiers) == 0 {
		return nil
	}
	caller, err := ledgerclient.New(n.genesis, []string{n.cfg.Listen})
	if err != nil {
		return err
	}
	defer caller.Close()
	caller.Identify(n.key)
	client := call.NewClient()
	defer client.CloseIdleConnections()
	var asking sync.WaitGroup
	for _, address := range n.cfg.Verifiers {
		verifier := apiconnect.NewVerifierServiceClient(caller.Identified(client), call.URL(address), call.Bounded(verifierAnswerBytes))
		asking.Go(func() {
			for again := true; again; again = clock.Sleep(ctx, max(listedLookBlocks*n.timing.Block, verifierPatience)) {
				soon, cancel := context.WithTimeout(ctx, objectionPatience)
				s, _ := verifier.GetVerifierStatus(soon, &api.GetVerifierStatusRequest{}) // one that is down keeps its last word
				cancel()
				var key genesis.Address
				if s.GetChainId() == n.id.String() && key.UnmarshalText([]byte(s.GetChallenger().GetAddress())) == nil {
					n.listed.byAddress.Store(address, key)
				}
			}
		})
	}
	asking.Wait()
	return nil
}
