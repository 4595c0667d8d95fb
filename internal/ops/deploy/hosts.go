package deploy

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Hosts lists the machines of a cluster, one entry for each node. An entry is a
// name or an IP address, with a client port unless the role's usual one will do.
// The port for peers is always the next one.
type Hosts struct{ Ledger, Sequencers, Verifiers, Challengers, Gateways, Relays []string }

const httpsPrefix = "https://"

var (
	usualPort = map[Role]int{Ledger: 7100, Sequencer: 7200, Gateway: 7300, Verifier: 7400, Challenger: 7401, Relay: 7500}
	hostName  = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?$`)
)

// blockedPorts are those that the Fetch standard keeps browsers and Node.js from calling.
var blockedPorts = []int{
	1, 7, 9, 11, 13, 15, 17, 19, 20, 21, 22, 23, 25, 37, 42, 43, 53, 69, 77, 79, 87, 95, 101, 102, 103, 104, 109, 110, 111, 113, 115, 117, 119,
	123, 135, 137, 139, 143, 161, 179, 389, 427, 465, 512, 513, 514, 515, 526, 530, 531, 532, 540, 548, 554, 556, 563, 587, 601, 636, 989, 990,
	993, 995, 1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697, 10080,
}

// CheckPorts refuses new entries whose client port the explorer and the TypeScript client could not call.
func CheckPorts(entries ...string) error {
	for _, entry := range entries {
		if _, port, _ := splitEntry(strings.TrimPrefix(entry, httpsPrefix), 0); slices.Contains(blockedPorts, port) {
			return fmt.Errorf("%s: browsers and Node.js refuse to call port %d, so choose another", entry, port)
		}
	}
	return nil
}

func (h *Hosts) of(role Role) *[]string {
	return map[Role]*[]string{Ledger: &h.Ledger, Sequencer: &h.Sequencers, Verifier: &h.Verifiers, Challenger: &h.Challengers, Gateway: &h.Gateways, Relay: &h.Relays}[role]
}

// BesideVerifiers returns an entry on each verifier's machine, at the next port that is free there.
func (h Hosts) BesideVerifiers() (entries []string, _ error) {
	nodes, err := h.Nodes(false)
	taken := map[string]bool{}
	for _, node := range nodes {
		taken[node.Client.Address], taken[node.Peer.Address] = true, true
	}
	for _, node := range nodes {
		if node.Role != Verifier {
			continue
		}
		entry := node.Client.Address
		host, port, _ := splitEntry(entry, 0) // it has been checked
		for taken[entry] {
			port++
			entry = net.JoinHostPort(host, strconv.Itoa(port))
		}
		taken[entry], entries = true, append(entries, entry)
	}
	return entries, err
}

// Nodes returns a node for each entry. With secure, their client ports use TLS.
func (h Hosts) Nodes(secure bool) ([]*Node, error) { return h.named(secure, nil) }

// named is Nodes with a name for each. With none, they are numbered by their places.
func (h Hosts) named(secure bool, names []string) ([]*Node, error) {
	var nodes []*Node
	taken := make(map[string]string) // by address, the node that listens there
	for _, role := range roles {
		if len(*h.of(role)) == 0 && (role.hasPeerPort() || role == Verifier) {
			return nil, fmt.Errorf("a cluster needs at least one %s node", role)
		}
		for i, entry := range *h.of(role) {
			node := &Node{Name: role.Name(i), Role: role}
			if names != nil {
				node.Name = names[len(nodes)]
			}
			if err := node.place(entry, secure, taken); err != nil {
				return nil, fmt.Errorf("%s: %w", node.Name, err)
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

func (n *Node) place(entry string, secure bool, taken map[string]string) error {
	host, port, err := splitEntry(entry, usualPort[n.Role])
	if err != nil {
		return err
	}
	// A machine behind NAT does not own the address by which others know it.
	listen := "0.0.0.0"
	if host == "localhost" {
		listen = "127.0.0.1"
	} else if net.ParseIP(host).IsLoopback() {
		listen = host
	}
	ports := []*Port{&n.Client, &n.Peer}
	if !n.Role.hasPeerPort() {
		ports = ports[:1]
	}
	for i, p := range ports {
		number := strconv.Itoa(port + i)
		*p = Port{Listen: net.JoinHostPort(listen, number), Address: net.JoinHostPort(host, number)}
		if other, ok := taken[p.Address]; ok {
			return fmt.Errorf("%s is also %s's; give it a port of its own, such as %s", p.Address, other, net.JoinHostPort(host, strconv.Itoa(port+10)))
		}
		taken[p.Address] = n.Name
	}
	if secure {
		n.TLSHost, n.Client.Address = host, httpsPrefix+n.Client.Address
	}
	return nil
}

func splitEntry(entry string, port int) (string, int, error) {
	entry = strings.ToLower(strings.TrimSpace(entry))
	host := strings.Trim(entry, "[]")
	if name, number, err := net.SplitHostPort(entry); err == nil {
		if port, err = strconv.Atoi(number); err != nil || port < 1 || port > 65534 {
			return "", 0, fmt.Errorf("%q is not a host, or a host and a port from 1 to 65534", entry)
		}
		host = name
	}
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(host) {
		return "", 0, fmt.Errorf("%q is not a name or an IP address by which other machines can reach it", entry)
	}
	return host, port, nil
}
