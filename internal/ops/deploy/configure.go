package deploy

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// Configure writes the addresses and certificates in a cluster's folder afresh,
// after moving the named nodes to new hosts, and adding gateways on others. It returns the nodes.
func Configure(dir string, moves map[string]string, newGateways ...string) ([]*Node, error) {
	n, err := network.Load(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, scrapeFile)); err != nil {
		return nil, fmt.Errorf("%s is not a folder that init wrote: %w", dir, err)
	}
	if err := CheckPorts(append(slices.Collect(maps.Values(moves)), newGateways...)...); err != nil {
		return nil, err
	}
	secure := len(n.Ledger) > 0 && strings.HasPrefix(n.Ledger[0], httpsPrefix)
	var names []string
	entries := func(role Role, addresses []string) (list []string) {
		for i, address := range addresses {
			names = append(names, role.Name(i))
			if host, moved := moves[role.Name(i)]; moved {
				address = host
			}
			list = append(list, strings.TrimPrefix(address, httpsPrefix))
		}
		return list
	}
	hosts := Hosts{entries(Ledger, n.Ledger), entries(Sequencer, n.Sequencers), entries(Verifier, n.Verifiers), entries(Gateway, n.Gateways)}
	hosts.Gateways = append(hosts.Gateways, newGateways...)
	for name := range moves {
		if !slices.Contains(names, name) {
			return nil, fmt.Errorf("there is no node %q; the nodes are %s", name, strings.Join(names, ", "))
		}
	}
	plan := Plan{Genesis: n.Genesis, Services: true}
	if plan.Nodes, err = hosts.Nodes(secure); err != nil {
		return nil, err
	}
	for _, node := range plan.Nodes[len(names):] {
		if err := plan.addHome(filepath.Join(dir, node.Name), node); err != nil {
			return nil, err
		}
	}
	for _, node := range plan.Nodes {
		if node.Role != Verifier {
			if node.key, err = keyfile.Read(filepath.Join(dir, node.Name, home.KeyFile)); err != nil {
				return nil, err
			}
		}
	}
	var ca *authority
	if secure {
		if ca, err = loadAuthority(dir); err != nil {
			return nil, err
		}
	}
	_, err = plan.configure(dir, ca)
	return plan.Nodes, err
}

// addHome furnishes a new gateway's home. It keeps one that an earlier attempt left.
func (p Plan) addHome(homeDir string, node *Node) error {
	if _, err := os.Stat(filepath.Join(homeDir, home.KeyFile)); err == nil {
		return nil
	}
	node.key = newKey()
	return p.furnish(homeDir, node, nil, "")
}
