package deploy

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// retiredPrefix starts the name that a node's home gets when the node is removed.
const retiredPrefix = "retired-"

// Changes is what [Configure] does to a cluster's nodes.
type Changes struct {
	Moves  map[string]string // new hosts, by node
	Add    Hosts
	Remove []string // by name; the other nodes keep theirs
	// ReadsOnly gives the verifiers that are added no key.
	ReadsOnly bool
	// CloseSequencers makes them accept nothing more. Add.Sequencers then replaces them all, since their group is fixed for the life of its log.
	CloseSequencers bool
	// Eras is what is known of the chain's validators. Every home and the description then pin it.
	Eras era.List
}

// Configure writes the addresses and certificates in the folder of the cluster n afresh, after some changes. It returns the nodes.
func Configure(dir string, n *network.Network, c Changes) ([]*Node, error) {
	if _, err := os.Stat(filepath.Join(dir, scrapeFile)); err != nil {
		return nil, fmt.Errorf("%s is not a folder that init wrote: %w", dir, err)
	}
	if err := CheckPorts(slices.Concat(slices.Collect(maps.Values(c.Moves)), c.Add.Ledger, c.Add.Sequencers, c.Add.Verifiers, c.Add.Challengers, c.Add.Gateways, c.Add.Relays)...); err != nil {
		return nil, err
	}
	secure := len(n.Ledger) > 0 && strings.HasPrefix(n.Ledger[0], httpsPrefix)
	operator, err := c.replaceSequencers(dir, n)
	if err != nil {
		return nil, err
	}
	nodes, added, err := c.nodes(dir, n, secure)
	if err != nil {
		return nil, err
	}
	if err := c.retire(dir, n); err != nil {
		return nil, err
	}
	plan := Plan{Genesis: n.Genesis, Nodes: nodes, Services: true}
	for _, node := range added {
		if node.Role != Relay && (node.Role != Verifier || !c.ReadsOnly) {
			node.key = newKey()
		}
		if err := plan.addHome(dir, node, operator); err != nil {
			return nil, err
		}
	}
	for _, node := range nodes {
		if err := c.open(dir, n, node); err != nil {
			return nil, err
		}
	}
	var ca *authority
	if secure {
		if ca, err = loadAuthority(dir); err != nil {
			return nil, err
		}
	}
	if err := home.SaveHandovers(dir, c.Eras); err != nil {
		return nil, err
	}
	_, err = plan.configure(dir, ca)
	return nodes, err
}

// replaceSequencers adds the old group to the removals if there is a new one, and returns the posting key for that.
func (c *Changes) replaceSequencers(dir string, n *network.Network) (operator ed25519.PrivateKey, err error) {
	for name := range Listed(n, Sequencer) {
		if slices.Contains(c.Remove, name) {
			return nil, fmt.Errorf("%s is a sequencer, and their group cannot lose one member; move it, or replace them all with --sequencers", name)
		} else if len(c.Add.Sequencers) == 0 {
			continue
		}
		c.Remove = append(slices.Clip(c.Remove), name)
		operator, err = keyfile.Read(filepath.Join(dir, name, sequencer.OperatorKeyFile))
		if errors.Is(err, os.ErrNotExist) { // an earlier attempt has retired it
			operator, err = keyfile.Read(filepath.Join(dir, retiredPrefix+name, sequencer.OperatorKeyFile))
		}
	}
	return operator, err
}

// nodes returns the cluster's nodes after the changes, and those of them that are new.
func (c Changes) nodes(dir string, n *network.Network, secure bool) (nodes, added []*Node, _ error) {
	var hosts Hosts
	var before, after, fresh []string // names
	for _, role := range roles {
		entries := hosts.of(role)
		for name, address := range Listed(n, role) {
			before = append(before, name)
			if host, moved := c.Moves[name]; moved {
				address = host
			}
			if !slices.Contains(c.Remove, name) {
				*entries, after = append(*entries, strings.TrimPrefix(address, httpsPrefix)), append(after, name)
			}
		}
		for i, entry := range *c.Add.of(role) {
			name := role.Name(nextNumber(dir, role, before) + i)
			*entries, after, fresh = append(*entries, entry), append(after, name), append(fresh, name)
		}
	}
	for _, name := range append(slices.Collect(maps.Keys(c.Moves)), c.Remove...) {
		if !slices.Contains(before, name) {
			return nil, nil, fmt.Errorf("there is no node %q; the nodes are %s", name, strings.Join(before, ", "))
		}
	}
	nodes, err := hosts.named(secure, after)
	for _, node := range nodes {
		if slices.Contains(fresh, node.Name) {
			added = append(added, node)
		}
	}
	return nodes, added, err
}

// nextNumber returns one that no node of the role has had, so that no new node finds another's data on its machine.
func nextNumber(dir string, role Role, names []string) (next int) {
	entries, _ := os.ReadDir(dir) // it has been read from
	for _, entry := range entries {
		if name, retired := strings.CutPrefix(entry.Name(), retiredPrefix); retired {
			names = append(slices.Clip(names), name)
		}
	}
	for _, name := range names {
		if number, err := strconv.Atoi(strings.TrimPrefix(name, string(role))); err == nil {
			next = max(next, number+1)
		}
	}
	return next
}

// retire renames the homes of the nodes to be removed, unless one is still needed. It passes over those that an earlier attempt has renamed.
func (c Changes) retire(dir string, n *network.Network) error {
	for name := range Listed(n, Ledger) {
		key, err := publicKey(dir, n, name)
		if err == nil && slices.Contains(c.Remove, name) && c.Eras.Newest().Validators.Has(key) {
			return fmt.Errorf("%s is still a validator, as far as the ledger nodes that answer can show; first enact `quayside decree validator --remove`", name)
		}
	}
	if err := c.checkDefended(dir, n); err != nil {
		return err
	}
	for _, name := range c.Remove {
		if err := disk.Rename(filepath.Join(dir, name), filepath.Join(dir, retiredPrefix+name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Challengers returns the nodes that have a key to stake with: those that are among some names, and the others.
func Challengers(dir string, n *network.Network, names []string) (named, others []string) {
	for _, role := range []Role{Verifier, Challenger} {
		for name := range Listed(n, role) {
			switch _, err := os.Stat(filepath.Join(dir, name, home.KeyFile)); {
			case err != nil && role == Verifier:
			case slices.Contains(names, name):
				named = append(named, name)
			default:
				others = append(others, name)
			}
		}
	}
	return named, others
}

// checkDefended refuses to remove all the challengers. One that is only being added has no bond yet.
func (c Changes) checkDefended(dir string, n *network.Network) error {
	leaving, staying := Challengers(dir, n, c.Remove)
	if len(leaving) == 0 || len(staying) > 0 {
		return nil
	}
	return fmt.Errorf("without %s no node would challenge a false root; first add another with --add-challengers, send it a bond and start it", strings.Join(leaving, " and "))
}

// open reads the key that other nodes must know a node by, and pins the eras in its home.
func (c Changes) open(dir string, n *network.Network, node *Node) (err error) {
	homeDir := filepath.Join(dir, node.Name)
	if node.Role.RunsAs() != Verifier && node.Role != Relay {
		node.public, err = publicKey(dir, n, node.Name)
	}
	if _, missing := os.Stat(homeDir); errors.Is(missing, os.ErrNotExist) {
		if node.homeless = node.public != (genesis.Address{}); node.homeless { // its peers know it, and must until it has a successor
			return nil
		}
		return fmt.Errorf("%s lists %s, which has no home: take it out, and add it with a flag of configure", network.FileName, node.Name)
	}
	node.hadSources = hadSources(dir, n, node.Name)
	if err == nil && node.Role == Sequencer && c.CloseSequencers {
		err = amend(homeDir, node, func(_ *Node, config *sequencer.Config) { config.Closed = true })
	}
	if err != nil || node.Role == Gateway || node.Role == Relay {
		return err
	}
	return home.SaveHandovers(homeDir, c.Eras)
}

// hadSources reports whether the folder, as it was last written, gave a node other verifiers to start and borrow from.
func hadSources(dir string, n *network.Network, name string) bool {
	others := maps.Collect(Listed(n, Verifier))
	listed := others[name] != "" || maps.Collect(Listed(n, Challenger))[name] != ""
	delete(others, name)
	for ledger := range Listed(n, Ledger) {
		var config validator.Config
		if network.ReadTOML(filepath.Join(dir, ledger, home.ConfigFile), &config) == nil && config.Advertise != "" { // which came with lenders, in 0.3.0
			return listed && len(others) > 0
		}
	}
	return false
}

// publicKey returns a node's key. Its file may be lost, which is a reason to replace the node, so the lists of peers also serve.
func publicKey(dir string, n *network.Network, name string) (genesis.Address, error) {
	key, lost := keyfile.Read(filepath.Join(dir, name, home.KeyFile))
	if lost == nil {
		return keyfile.Public(key), nil
	}
	var gateways []string // in the order of their keys
	for gateway := range Listed(n, Gateway) {
		gateways = append(gateways, gateway)
	}
	for other := range Listed(n, Sequencer) {
		var config sequencer.Config
		if network.ReadTOML(filepath.Join(dir, other, home.ConfigFile), &config) != nil {
			continue
		}
		if at := slices.IndexFunc(config.Peers, func(p sequencer.Peer) bool { return p.Name == name }); at >= 0 {
			return config.Peers[at].Key, nil
		} else if at := slices.Index(gateways, name); at >= 0 && len(config.GatewayKeys) == len(gateways) {
			return config.GatewayKeys[at], nil
		}
	}
	addresses := maps.Collect(Listed(n, Ledger))
	for other := range Listed(n, Ledger) {
		var config validator.Config
		if network.ReadTOML(filepath.Join(dir, other, home.ConfigFile), &config) != nil {
			continue
		}
		if at := slices.IndexFunc(config.Peers, func(p validator.Peer) bool { return p.API != "" && p.API == addresses[name] }); at >= 0 {
			return config.Peers[at].Key, nil
		}
	}
	return genesis.Address{}, lost
}

// addHome furnishes a new node's home. It keeps the key that an earlier attempt left.
func (p Plan) addHome(dir string, node *Node, operator ed25519.PrivateKey) error {
	homeDir := filepath.Join(dir, node.Name)
	if _, err := os.Stat(filepath.Join(homeDir, home.KeyFile)); err == nil {
		return nil
	}
	openingOf := func(other *Node) string { return filepath.Join(dir, other.Name, home.OpeningFile) }
	holder := slices.IndexFunc(p.Nodes, func(other *Node) bool {
		_, err := os.Stat(openingOf(other))
		return err == nil
	})
	return p.furnish(homeDir, node, operator, openingOf(p.Nodes[max(holder, 0)]))
}
