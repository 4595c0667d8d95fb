// Package health asks every node of a cluster how it is, and works out what that means.
//
// [Take] does the asking, and [Survey.Diagnose] is pure. A cluster has three
// jobs: the ledger makes blocks, the sequencers take transactions, and a
// challenger backs the true roots. A job that nobody is doing makes the cluster
// stuck, and the diagnosis names the first cause: while the ledger is down,
// every other node complains too, and none of that is worth reading.
package health

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/net/call"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/sys/release"
	"github.com/tidewell/quayside/internal/sys/vitals"
	"github.com/tidewell/quayside/internal/user/network"
)

const (
	patience        = 3 * time.Second
	maxVersionBytes = 64 << 10
)

// Survey is what the nodes said at one moment. It is their word, and not checked.
type Survey struct {
	Genesis *genesis.Genesis
	Nodes   []*Answer
}

// Answer is one node's. Unless Err is set, the status of its role is.
type Answer struct {
	Name, Address string
	Role          deploy.Role
	Err           error

	Build     release.Info
	Vitals    vitals.Report
	Ledger    *api.LedgerGetStatusResponse
	Cursors   *api.LedgerGetCursorsResponse // nil from a ledger node that is not current
	Sequencer *api.SequencerStatus
	Verifier  *api.GetVerifierStatusResponse
	Relay     *api.GetRelayStatusResponse
}

// maxAnswerBytes bounds what a node says of itself.
const maxAnswerBytes = 1 << 20

// Take asks all nodes at once, and waits a few seconds at most.
func Take(ctx context.Context, n *network.Network) Survey {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	client := call.NewClient()
	defer client.CloseIdleConnections()
	s, chain := Survey{Genesis: n.Genesis}, n.Genesis.ID().String()
	var calls sync.WaitGroup
	for _, role := range []deploy.Role{deploy.Ledger, deploy.Sequencer, deploy.Gateway, deploy.Verifier, deploy.Challenger, deploy.Relay} {
		for name, address := range deploy.Listed(n, role) {
			a := &Answer{Name: name, Address: address, Role: role.RunsAs()}
			s.Nodes = append(s.Nodes, a)
			calls.Go(func() { a.Err = a.fill(ctx, client, chain) })
		}
	}
	calls.Wait()
	return s
}

func (a *Answer) fill(ctx context.Context, client *http.Client, chain string) (err error) {
	base := call.URL(a.Address)
	if err := readJSON(ctx, client, base+"/version", &a.Build); err != nil {
		return brief(err)
	}
	_ = readJSON(ctx, client, base+serve.VitalsPath, &a.Vitals) // an earlier release has none
	if a.Vitals.Stopped != "" {
		return fmt.Errorf("it has stopped: %s", a.Vitals.Stopped)
	}
	var serves string
	switch a.Role {
	case deploy.Ledger:
		node := apiconnect.NewLedgerServiceClient(client, base, call.Bounded(maxAnswerBytes))
		a.Ledger, err = node.GetStatus(ctx, &api.LedgerGetStatusRequest{})
		a.Cursors, _ = node.GetCursors(ctx, &api.LedgerGetCursorsRequest{}) // its status says why not
		serves = hex.EncodeToString(a.Ledger.GetChainId())
	case deploy.Sequencer, deploy.Gateway:
		a.Sequencer, err = apiconnect.NewSequencerServiceClient(client, base, call.Bounded(maxAnswerBytes)).Status(ctx, &api.SequencerStatusRequest{})
		serves = hex.EncodeToString(a.Sequencer.GetChainId())
	case deploy.Verifier:
		a.Verifier, err = apiconnect.NewVerifierServiceClient(client, base, call.Bounded(maxAnswerBytes)).GetVerifierStatus(ctx, &api.GetVerifierStatusRequest{})
		serves = a.Verifier.GetChainId()
	case deploy.Relay:
		a.Relay, err = apiconnect.NewRelayServiceClient(client, base, call.Bounded(maxAnswerBytes)).GetRelayStatus(ctx, &api.GetRelayStatusRequest{})
		serves = a.Relay.GetChainId()
	}
	if err == nil && serves != chain {
		return fmt.Errorf("it serves another chain, %.40s", serves)
	}
	if err != nil && a.Vitals.Disk != "" { // its status may wait for a lock that a write holds
		return errors.New(a.Vitals.Disk)
	}
	return brief(err)
}

func readJSON(ctx context.Context, client *http.Client, address string, into any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if json.NewDecoder(io.LimitReader(response.Body, maxVersionBytes)).Decode(into) != nil {
		return fmt.Errorf("what listens there is no Quayside node (%s)", response.Status)
	}
	return nil
}

// brief drops the request's URL, which says nothing new.
func brief(err error) error {
	if late, ok := errors.AsType[net.Error](err); ok && late.Timeout() {
		return errors.New("no answer in time: it is frozen, overloaded or cut off")
	} else if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
