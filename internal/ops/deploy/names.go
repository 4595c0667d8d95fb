package deploy

import (
	"cmp"
	"iter"

	"github.com/tidewell/quayside/internal/user/network"
)

var roles = []Role{Ledger, Sequencer, Verifier, Challenger, Gateway, Relay}

func addressesOf(n *network.Network, role Role) *[]string {
	return map[Role]*[]string{Ledger: &n.Ledger, Sequencer: &n.Sequencers, Verifier: &n.Verifiers, Challenger: &n.Challengers, Gateway: &n.Gateways, Relay: &n.Relays}[role]
}

// Listed gives the name and the client address of each node of a role.
func Listed(n *network.Network, role Role) iter.Seq2[string, string] {
	return func(yield func(name, address string) bool) {
		for i, address := range *addressesOf(n, role) {
			if !yield(cmp.Or(n.Names[address], role.Name(i)), address) {
				return
			}
		}
	}
}

// list adds a node to a description, with its name unless its place gives that.
func list(n *network.Network, node *Node) {
	addresses := addressesOf(n, node.Role)
	if node.Name != node.Role.Name(len(*addresses)) {
		if n.Names == nil {
			n.Names = map[string]string{}
		}
		n.Names[node.Client.Address] = node.Name
	}
	*addresses = append(*addresses, node.Client.Address)
}
