// Package network reads and writes network.toml, the public description of a
// cluster: where its nodes are, with the chain's genesis.json beside it.
package network

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/net/call"
)

// FileName is the name under which a cluster's description is written.
const FileName = "network.toml"

// CAFile may lie beside a genesis file. It is the authority that signed the nodes' TLS certificates.
const CAFile = "ca.pem"

// NamesFile lies beside the description once a node has been removed. Only the operator needs it,
// and it is a file of its own since clients of earlier releases refuse a setting that they do not know.
const NamesFile = "names.toml"

// ChallengersFile lists the verifiers that serve no reads. It too is only the operator's.
const ChallengersFile = "challengers.toml"

type challengers struct {
	Challengers []string `toml:"challengers"`
}

// Network is all that a client needs to know of a cluster.
type Network struct {
	Genesis    *genesis.Genesis `toml:"-"`
	Ledger     []string         `toml:"ledger" comment:"Client addresses of the nodes. genesis.json must lie beside this file."`
	Sequencers []string         `toml:"sequencers"`
	Verifiers  []string         `toml:"verifiers"`
	Gateways   []string         `toml:"gateways,omitempty" comment:"They serve the sequencers' API, and clients try them first."`
	Relays     []string         `toml:"relays,omitempty" comment:"They serve feeds over WebSocket, at the path /ws."`
	// Challengers are known only from a [ChallengersFile].
	Challengers []string `toml:"-"`
	// Names has, by address, the nodes whose names are not their places in the lists. See [NamesFile].
	Names map[string]string `toml:"-"`
	// Handovers are the changes of validators that are known from the start. Later ones are learnt from the nodes.
	Handovers []era.Handover `toml:"-"`
	// Roots are the certificate authorities that this chain's nodes may use. If nil, they are the system's.
	Roots *x509.CertPool `toml:"-"`
}

// Takers returns the addresses of all nodes that take transactions: the sequencers, and then the gateways.
func (n *Network) Takers() []string { return slices.Concat(n.Sequencers, n.Gateways) }

// Load reads the description at path, which may also be its folder, and
// trusts the [CAFile] beside it. It also reads any [NamesFile], [ChallengersFile] and [home.HandoversFile] there.
func Load(path string) (*Network, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, FileName)
	}
	var n Network
	if err := ReadTOML(path, &n); err != nil {
		return nil, err
	}
	if err := ReadTOML(filepath.Join(filepath.Dir(path), NamesFile), &n.Names); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var own challengers
	if err := ReadTOML(filepath.Join(filepath.Dir(path), ChallengersFile), &own); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	n.Challengers = own.Challengers
	chain, err := OfGenesis(filepath.Join(filepath.Dir(path), genesis.FileName))
	if err != nil {
		return nil, err
	}
	n.Genesis, n.Handovers = chain.Genesis, chain.Handovers
	return &n, n.Trust(filepath.Dir(path))
}

// OfGenesis returns a network with no nodes: the genesis at path, and any handovers that lie beside it.
func OfGenesis(path string) (n *Network, err error) {
	n = new(Network)
	if n.Genesis, err = home.LoadGenesis(path); err == nil {
		n.Handovers, err = home.LoadHandovers(filepath.Dir(path), n.Genesis)
	}
	return n, err
}

// Trust sets Roots by dir's [CAFile], if it has one, and also calls [TrustCA].
func (n *Network) Trust(dir string) (err error) {
	if n.Roots, err = call.Roots(filepath.Join(dir, CAFile)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return TrustCA(dir)
}

// TrustCA makes the later connections of a node or a tool trust dir's [CAFile], if it has one. Package client goes by Roots alone.
func TrustCA(dir string) error {
	if err := call.Trust(filepath.Join(dir, CAFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// Save writes the description and the genesis into dir.
func (n *Network) Save(dir string) error {
	if err := SaveGenesis(dir, n.Genesis); err != nil {
		return err
	}
	if err := n.saveNames(filepath.Join(dir, NamesFile)); err != nil {
		return err
	}
	if err := n.saveChallengers(filepath.Join(dir, ChallengersFile)); err != nil {
		return err
	}
	return WriteTOML(filepath.Join(dir, FileName), n)
}

func (n *Network) saveChallengers(path string) error {
	if len(n.Challengers) == 0 {
		return disk.RemoveAll(path)
	}
	return WriteTOML(path, challengers{n.Challengers})
}

// saveNames keeps the names of addresses that are no longer listed, since a crash may leave the description that lists them.
func (n *Network) saveNames(path string) error {
	names := map[string]string{}
	err := ReadTOML(path, &names)
	if errors.Is(err, os.ErrNotExist) && len(n.Names) == 0 {
		return nil
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, address := range slices.Concat(n.Ledger, n.Sequencers, n.Verifiers, n.Challengers, n.Gateways, n.Relays) {
		delete(names, address)
	}
	maps.Copy(names, n.Names)
	return WriteTOML(path, names)
}

// SaveHandovers pins the network's handovers in dir.
func (n *Network) SaveHandovers(dir string) (err error) {
	eras := era.NewList(n.Genesis)
	for _, h := range n.Handovers {
		if eras, err = eras.Extend(h); err != nil {
			return err
		}
	}
	return home.SaveHandovers(dir, eras)
}

// SaveGenesis writes g into dir.
func SaveGenesis(dir string, g *genesis.Genesis) error {
	text, err := g.Marshal()
	if err != nil {
		return err
	}
	return disk.ReplaceBytes(filepath.Join(dir, genesis.FileName), 0o644, text)
}

// ReadTOML decodes the file at path into value. A misspelt setting is an error,
// since it would otherwise fall back to its default unnoticed.
func ReadTOML(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	text = bytes.TrimPrefix(text, []byte("\ufeff"))
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(value)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s has a setting that this release does not know:\n%s", path, unknown.String())
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("%s, line %d: %w", path, line, err)
	}
	return err
}

// WriteTOML replaces the file at path with value.
func WriteTOML(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	mode := os.FileMode(0o644)
	if before, err := os.Stat(path); err == nil { // it may hold a store's secret key
		mode = before.Mode().Perm()
	}
	return disk.ReplaceBytes(path, mode, text)
}
