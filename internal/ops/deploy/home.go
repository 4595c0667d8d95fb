package deploy

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/feedrelay"
	"github.com/tidewell/quayside/internal/node/gateway"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/verifier"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// furnish writes the files of a home that do not depend on any address.
func (p Plan) furnish(homeDir string, node *Node, operator ed25519.PrivateKey, opening string) error {
	if err := disk.MkdirAll(homeDir); err != nil {
		return err
	}
	err := network.SaveGenesis(homeDir, p.Genesis)
	if node.key != nil {
		err = errors.Join(err, keyfile.Write(filepath.Join(homeDir, home.KeyFile), node.key))
	}
	switch node.Role {
	case Ledger:
		return errors.Join(err, os.Link(opening, filepath.Join(homeDir, home.OpeningFile)))
	case Sequencer:
		return errors.Join(err, keyfile.Write(filepath.Join(homeDir, sequencer.OperatorKeyFile), operator))
	case Verifier: // so that a copy of this home finds its history in an archive
		if _, missing := os.Stat(filepath.Join(homeDir, verifier.ArchiveKeyFile)); missing != nil && node.key == nil {
			return errors.Join(err, keyfile.Write(filepath.Join(homeDir, verifier.ArchiveKeyFile), newKey()))
		}
		return err
	default:
		return err
	}
}

// configure writes every file that holds an address, and network.toml last. With no TLS, ca is nil.
func (p Plan) configure(dir string, ca *authority) (*network.Network, error) {
	described := &network.Network{Genesis: p.Genesis}
	for _, node := range p.Nodes {
		var err error
		home := filepath.Join(dir, node.Name)
		list(described, node)
		if node.homeless {
			continue
		}
		switch node.Role {
		case Ledger:
			err = amend(home, node, p.addressLedger)
		case Sequencer:
			err = amend(home, node, p.addressSequencer)
		case Gateway:
			err = amend(home, node, p.addressGateway)
		case Relay:
			err = amend(home, node, p.addressRelay)
		case Verifier, Challenger:
			err = amend(home, node, p.addressVerifier)
		}
		if err == nil && ca != nil {
			err = ca.equip(home, node.TLSHost)
		}
		if err == nil && p.Services {
			err = writeUnit(home, node)
		}
		if err != nil {
			return nil, err
		}
	}
	if p.Services {
		if err := writeMonitoring(dir, p.Nodes); err != nil {
			return nil, err
		}
	}
	return described, described.Save(dir)
}

// amend changes a node.toml, or makes it, and keeps the settings that change leaves alone.
func amend[Config any](homeDir string, node *Node, change func(*Node, *Config)) error {
	var config Config
	path := filepath.Join(homeDir, home.ConfigFile)
	if err := network.ReadTOML(path, &config); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	change(node, &config)
	return network.WriteTOML(path, config)
}

func addressClientPort(node *Node, config *serve.Config) {
	config.Listen = node.Client.Listen
	if node.TLSHost != "" && config.TLSCert == "" {
		config.TLSCert, config.TLSKey = CertFile, CertKeyFile
	}
}

func (p Plan) addressLedger(node *Node, config *validator.Config) {
	addressClientPort(node, &config.Config)
	config.PeerListen, config.Peers = node.Peer.Listen, nil
	config.Advertise = node.Client.Address
	if p.Services { // only a lasting cluster is restored from a backup
		config.Verifiers = append(p.reach(node, Verifier), p.reach(node, Challenger)...)
	}
	for _, peer := range p.Nodes {
		if peer.Role == Ledger && peer != node {
			config.Peers = append(config.Peers, validator.Peer{
				Key: peer.public, Address: p.route(node, peer, peer.Peer), API: p.route(node, peer, peer.Client),
			})
		}
	}
}

func (p Plan) addressSequencer(node *Node, config *sequencer.Config) {
	addressClientPort(node, &config.Config)
	config.Name, config.PeerListen, config.Ledger, config.Peers = node.Name, node.Peer.Listen, p.reach(node, Ledger), nil
	config.Snapshot, config.GatewayKeys = p.reach(node, Verifier), nil
	for _, peer := range p.Nodes {
		if peer.Role == Sequencer {
			config.Peers = append(config.Peers, sequencer.Peer{
				Name: peer.Name, Address: p.route(node, peer, peer.Peer), Key: peer.public,
			})
		}
		if peer.Role == Gateway {
			config.GatewayKeys = append(config.GatewayKeys, peer.public)
		}
	}
}

func (p Plan) addressGateway(node *Node, config *gateway.Config) {
	addressClientPort(node, &config.Config)
	config.Name, config.Sequencers = node.Name, nil
	for _, to := range p.Nodes {
		if to.Role == Sequencer {
			config.Sequencers = append(config.Sequencers, gateway.Sequencer{
				Name: to.Name, Address: p.route(node, to, to.Peer), API: p.route(node, to, to.Client), Key: to.public,
			})
		}
	}
}

func (p Plan) addressRelay(node *Node, config *feedrelay.Config) {
	addressClientPort(node, &config.Config)
	config.Verifiers, config.Sequencers = p.reach(node, Verifier), p.reach(node, Sequencer)
}

func (p Plan) addressVerifier(node *Node, config *verifier.Config) {
	addressClientPort(node, &config.Config)
	config.Ledger = p.reach(node, Ledger)
	config.NoReads = config.NoReads || node.Role == Challenger
	for _, sources := range []*[]string{&config.Snapshot, &config.HistoryFrom} { // a replaced machine need not replay the chain's whole life
		if trustsNobody := node.hadSources && len(*sources) == 0; p.Services && !trustsNobody {
			*sources = p.reach(node, Verifier)
		}
	}
}

// reach returns the addresses at which node finds the client ports of a role's other nodes.
func (p Plan) reach(node *Node, role Role) (addresses []string) {
	for _, to := range p.Nodes {
		if to.Role == role && to != node {
			addresses = append(addresses, p.route(node, to, to.Client))
		}
	}
	return addresses
}

func (p Plan) route(from, to *Node, port Port) string {
	if p.Via == nil || from == to {
		return port.Address
	}
	return p.Via(from.Name, to.Name, port.Address)
}
