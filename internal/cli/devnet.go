package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/ops/devnet"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// defaultDevnet is where devnet keeps its data, and where other commands look for a cluster.
const defaultDevnet = ".quayside"

type devnetCmd struct {
	Dir         string `default:"${devnet}" help:"Where the devnet is kept. The flags below shape a new one only."`
	Ledger      int    `default:"5" help:"Ledger nodes."`
	Verifiers   int    `default:"2" help:"Verifiers, which serve reads."`
	Challengers uint   `default:"1" help:"Challengers, which serve none. With 0, each verifier challenges too."`
	// Off by default: see sequencer.Config.GatewayKeys for what they gain and when, and journal/gateways.md.
	Gateways int `help:"Gateways, which take clients for the sequencers."`
	// Off by default: see initCmd.Relays for what they gain and when, and journal/relays.md.
	Relays    int           `help:"Relays, which serve feeds over WebSocket."`
	BlockTime time.Duration `default:"200ms" help:"Time between ledger blocks. A withdrawal takes about 320 blocks, unless --window is given."`
	// It tries the next edition's rules. It is off because the draft changes with the source. See journal/switches.md.
	Draft bool `hidden:"" help:"Run the draft of the next edition of the rules. Only this build can open the chain."`
	foundingFlags
}

func (devnetCmd) Help() string {
	return "It runs until Ctrl-C, and goes on from the same data the next time.\n\nExample:\n\n  quayside devnet --block-time 2s"
}

func (c devnetCmd) Run(ctx context.Context, out *Output) error {
	file, faucet := filepath.Join(c.Dir, network.FileName), filepath.Join(c.Dir, devnet.FaucetFile)
	options := devnet.Options{Dir: c.Dir, Ledgers: c.Ledger, Verifiers: c.Verifiers, Challengers: int(c.Challengers), Gateways: c.Gateways, Relays: c.Relays, Provider: true, Genesis: devnet.Sample(c.BlockTime)}
	if _, err := os.Stat(file); err != nil {
		if err := c.use(options.Genesis, c.Ledger); err != nil {
			return err
		}
		if c.Draft {
			options.Genesis.Image = machine.Draft().Hash()
		}
		if options.Accounts, err = c.read(out, options.Genesis); err != nil {
			return err
		}
	} else if c.Assets != "" || c.Balances != "" || c.Window != "" {
		out.Progress("%s already holds a chain, so --window, --assets and --balances are not read. Another --dir starts a new one.", c.Dir)
	}
	out.Progress("Starting the nodes in %s ...", c.Dir)
	cluster, err := devnet.Start(ctx, options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := c.listAccounts(out, c.Dir, options.Accounts); err != nil {
		return err
	}
	app, err := serveApp(cluster)
	if err != nil {
		out.Progress("The nodes run without the app: %v", err)
	}
	explorer := serve.URL(cluster.Verifiers[0])
	var others string
	if len(cluster.Challengers) > 0 {
		others = "\n  challengers " + strings.Join(cluster.Challengers, " ")
	}
	if len(cluster.Gateways) > 0 {
		others += "\n  gateways    " + strings.Join(cluster.Gateways, " ")
	}
	if len(cluster.Relays) > 0 {
		others += "\n  relays      " + strings.Join(cluster.Relays, " ")
	}
	for _, provider := range cluster.Of(devnet.Provider) {
		others += "\n  provider    " + provider.Address
	}
	err = out.Result(describeNetwork(cluster.Network, map[string]any{"network": file, "faucet_key": faucet, "explorer": explorer, "app": app}),
		`Chain %s is up, with a block every %v. Ctrl-C stops it.
  app         %s
  explorer    %s
  network     %s
  test money  %s
  ledger      %s
  sequencers  %s
  verifiers   %s%s`, cluster.Genesis.ID(), cluster.Genesis.BlockTime(), app, explorer, file, faucet,
		strings.Join(cluster.Ledger, " "), strings.Join(cluster.Sequencers, " "), strings.Join(cluster.Verifiers, " "), others)
	if err != nil {
		return err
	}
	<-cluster.Context().Done()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(cluster.Context())
}
