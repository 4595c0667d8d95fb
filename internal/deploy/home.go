package deploy

import (
	"crypto/ed25519"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/durable"
	"github.com/tidewell/quayside/internal/keyfile"
	"github.com/tidewell/quayside/internal/ledger"
	"github.com/tidewell/quayside/internal/network"
	"github.com/tidewell/quayside/internal/sequencer"
	"github.com/tidewell/quayside/internal/serve"
	"github.com/tidewell/quayside/internal/verifier"
)

func (p Plan) writeHomes(dir string, operator ed25519.PrivateKey, opening string) (err error) {
	var ca *authority
	if p.Nodes[0].TLSHost != "" {
		if ca, err = newAuthority(dir); err != nil {
			return err
		}
	}
	for _, node := range p.Nodes {
		home := filepath.Join(dir, node.Name)
		err := p.writeHome(home, node, operator, opening)
		if err == nil && ca != nil {
			err = ca.equip(home, node.TLSHost)
		}
		if err == nil && p.Services {
			err = writeUnit(home, node)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p Plan) writeHome(home string, node *Node, operator ed25519.PrivateKey, opening string) error {
	if err := durable.MkdirAll(home); err != nil {
		return err
	}
	if node.key != nil {
		if err := keyfile.Write(filepath.Join(home, KeyFile), node.key); err != nil {
			return err
		}
	}
	var config any
	var err error
	switch node.Role {
	case Ledger:
		config, err = p.ledgerConfig(node), os.Link(opening, filepath.Join(home, OpeningFile))
	case Sequencer:
		config, err = p.sequencerConfig(node), keyfile.Write(filepath.Join(home, sequencer.OperatorKeyFile), operator)
	case Verifier:
		config = verifier.Config{Config: clientPort(node), Ledger: p.ledgerFrom(node)}
	}
	if err != nil {
		return err
	}
	if err := network.SaveGenesis(home, p.Genesis); err != nil {
		return err
	}
	return network.WriteTOML(filepath.Join(home, ConfigFile), config)
}

func clientPort(node *Node) serve.Config {
	if node.TLSHost == "" {
		return serve.Config{Listen: node.Client.Listen}
	}
	return serve.Config{Listen: node.Client.Listen, TLSCert: CertFile, TLSKey: CertKeyFile}
}

func (p Plan) ledgerConfig(node *Node) ledger.Config {
	config := ledger.Config{Config: clientPort(node), PeerListen: node.Peer.Listen}
	for _, peer := range p.Nodes {
		if peer.Role == Ledger && peer != node {
			config.Peers = append(config.Peers, ledger.Peer{
				Key: keyfile.Public(peer.key), Address: p.route(node, peer, peer.Peer), API: p.route(node, peer, peer.Client),
			})
		}
	}
	return config
}

func (p Plan) sequencerConfig(node *Node) sequencer.Config {
	config := sequencer.Config{Config: clientPort(node), Name: node.Name, PeerListen: node.Peer.Listen, Ledger: p.ledgerFrom(node)}
	for _, peer := range p.Nodes {
		if peer.Role == Sequencer {
			config.Peers = append(config.Peers, sequencer.Peer{
				Name: peer.Name, Address: p.route(node, peer, peer.Peer), Key: keyfile.Public(peer.key),
			})
		}
	}
	return config
}

func (p Plan) ledgerFrom(node *Node) (addresses []string) {
	for _, to := range p.Nodes {
		if to.Role == Ledger {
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
