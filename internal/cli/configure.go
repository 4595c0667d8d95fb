package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/ops/health"
	"github.com/tidewell/quayside/internal/user/network"
)

type configureCmd struct {
	Dir             string            `arg:"" type:"existingdir" help:"The folder that init wrote."`
	Move            map[string]string `mapsep:"," placeholder:"NODE=HOST" help:"Give a node a new HOST or HOST:PORT."`
	AddLedger       []string          `placeholder:"HOST" help:"Make homes for more ledger nodes. Each only follows until a decree makes it a validator."`
	AddGateways     []string          `placeholder:"HOST" help:"Make homes for more gateways. The sequencers admit them once they are restarted."`
	AddRelays       []string          `placeholder:"HOST" help:"Make homes for more relays. No other node needs a restart."`
	AddVerifiers    []string          `placeholder:"HOST" help:"Make homes for more verifiers. Each also challenges once its key has been sent a bond."`
	ReadsOnly       bool              `help:"With --add-verifiers: give them no key."`
	AddChallengers  []string          `placeholder:"HOST" help:"Make homes for more challengers, which serve no reads. Send each one's key a bond."`
	CloseSequencers bool              `xor:"group" help:"Have the sequencers accept nothing more once they are restarted, and post the rest."`
	Sequencers      []string          `xor:"group" placeholder:"HOST" help:"Replace the closed sequencers with a new group, of any size."`
	Remove          []string          `placeholder:"NODE" help:"Take nodes out of every list. A ledger node must have left the validators by decree."`
	Offline         bool              `help:"Go on though the ledger does not answer in time. It then learns of no change of validators."`
}

func (configureCmd) Help() string {
	return "It keeps the genesis, the nodes' keys and any setting that is not an address. Copy the folders out, and restart the nodes in turn.\n\n" +
		"Example:\n\n  quayside configure cluster --move ledger2=l2b.example"
}

// askEras is how long configure waits for ledger nodes, which may all be down.
const askEras = 5 * time.Second

func (c configureCmd) Run(ctx context.Context, out *Output) error {
	if c.ReadsOnly && len(c.AddVerifiers) == 0 {
		return usage(errors.New("--reads-only needs --add-verifiers; it changes no verifier that is already there"))
	}
	n, err := network.Load(c.Dir)
	if err != nil {
		return err
	}
	if len(c.Sequencers) > 0 {
		if err := health.Take(ctx, n).Drained(); err != nil {
			return err
		}
	}
	if leaving, staying := deploy.Challengers(c.Dir, n, c.Remove); len(leaving) > 0 && len(staying) > 0 { // Configure refuses to remove them all
		if err := health.Take(ctx, n).CanSpare(leaving...); err != nil {
			return err
		}
	}
	up, err := dialLedger(n)
	if err != nil {
		return err
	}
	defer up.Close()
	asking, cancel := context.WithTimeout(ctx, askEras)
	defer cancel()
	if err := c.checkHeard(n, up.Statuses(asking), out); err != nil {
		return err
	}
	nodes, err := deploy.Configure(c.Dir, n, deploy.Changes{
		Moves: c.Move, Remove: c.Remove, CloseSequencers: c.CloseSequencers, Eras: up.Eras.List(),
		ReadsOnly: c.ReadsOnly,
		Add:       deploy.Hosts{Ledger: c.AddLedger, Sequencers: c.Sequencers, Verifiers: c.AddVerifiers, Challengers: c.AddChallengers, Gateways: c.AddGateways, Relays: c.AddRelays},
	})
	if err != nil {
		return err
	}
	if n, err = network.Load(c.Dir); err != nil { // with any new nodes
		return err
	}
	if err := deploy.Attest(ctx, c.Dir, n, up, 0); err != nil {
		out.Progress("The ledger nodes' homes could not be told how far the chain has come, so run `quayside configure %s` again: %v", c.Dir, err)
	}
	addresses := make(map[string]string)
	for _, node := range nodes {
		addresses[node.Name] = node.Client.Address
	}
	return out.Result(addresses, "Wrote each node's addresses and certificate afresh.\n%s", strings.TrimRight(listHomes(nodes), "\n"))
}

// checkHeard refuses to take a silent ledger's validators for unchanged. One that has never run, or refuses connections, holds up only a removal.
func (c configureCmd) checkHeard(n *network.Network, statuses []ledgerclient.NodeStatus, out *Output) error {
	if slices.ContainsFunc(statuses, func(s ledgerclient.NodeStatus) bool { return s.Err == nil }) {
		return nil
	}
	for name := range deploy.Listed(n, deploy.Ledger) {
		if slices.Contains(c.Remove, name) && !c.Offline {
			return fmt.Errorf("no ledger node answers, so nothing shows whether %s is still a validator; try again, or add --offline if you are sure that it is not", name)
		}
	}
	slow := slices.ContainsFunc(statuses, func(s ledgerclient.NodeStatus) bool { return errors.Is(s.Err, context.DeadlineExceeded) })
	if slow && !c.Offline && deploy.HasBegun(c.Dir, n) {
		return fmt.Errorf("no ledger node answered within %v, so a change of validators could be missed; try again, or add --offline", askEras)
	}
	out.Progress("No ledger node answers. If the validators have changed, run `quayside configure %s` again once one does.", c.Dir)
	return nil
}
