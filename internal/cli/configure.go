package cli

import (
	"context"
	"errors"
	"strings"
	"time"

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
}

func (configureCmd) Help() string {
	return "It keeps the genesis, the nodes' keys and any setting that is not an address. Copy the folders out, and restart the nodes in turn.\n\n" +
		"Example:\n\n  quayside configure cluster --move ledger2=l2b.example"
}

// askEras is how long configure waits for ledger nodes, which may all be down.
const askEras = 2 * time.Second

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
	up.Statuses(asking)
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
