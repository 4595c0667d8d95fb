package cli

import (
	"strings"

	"github.com/tidewell/quayside/internal/ops/deploy"
)

type configureCmd struct {
	Dir         string            `arg:"" type:"existingdir" help:"The folder that init wrote."`
	Move        map[string]string `mapsep:"," placeholder:"NODE=HOST" help:"Give a node a new HOST or HOST:PORT."`
	AddGateways []string          `placeholder:"HOST" help:"Make homes for more gateways. The sequencers admit them once they are restarted."`
}

func (configureCmd) Help() string {
	return "It keeps the genesis, the nodes' keys and any setting that is not an address. Copy the folders out, and restart the nodes in turn.\n\n" +
		"Example:\n\n  quayside configure cluster --move ledger2=l2b.example"
}

func (c configureCmd) Run(out *Output) error {
	nodes, err := deploy.Configure(c.Dir, c.Move, c.AddGateways...)
	if err != nil {
		return err
	}
	addresses := make(map[string]string)
	for _, node := range nodes {
		addresses[node.Name] = node.Client.Address
	}
	return out.Result(addresses, "Wrote each node's addresses and certificate afresh.\n%s", strings.TrimRight(listHomes(nodes), "\n"))
}
