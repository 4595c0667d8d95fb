// Package deploy founds a chain: it makes the keys, the opening state and the
// genesis, and lays out a home for each node.
//
//	network.toml, genesis.json    for clients and watchers
//	ledger0/ ...                  node.toml, node.key, genesis.json, opening.bin
//	sequencer0/ ...               node.toml, node.key, genesis.json, operator.key
//	gateway0/ ...                 node.toml, node.key, genesis.json
//	verifier0/ ...                node.toml, genesis.json, and archive.key, or node.key if it also challenges
//	verifier-challenger0/ ...     node.toml, node.key, genesis.json
//	relay0/ ...                   node.toml, genesis.json
//
// With TLS there are also ca.pem and ca.key, and each home has ca.pem, tls.pem and tls.key.
// A home is all that its machine needs. The node writes only under its data/.
package deploy

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/user/network"
)

// The certificate of a node's client port, in its home.
const (
	CertFile    = "tls.pem"
	CertKeyFile = "tls.key"
)

// CAKeyFile lies in the cluster's folder, and signs the nodes' certificates. No node needs it.
const CAKeyFile = "ca.key"

// Role is a kind of node.
type Role string

// The roles.
const (
	Ledger    Role = "ledger"
	Sequencer Role = "sequencer"
	Verifier  Role = "verifier"
	Gateway   Role = "gateway"
	Relay     Role = "relay"
	// Challenger is a verifier that serves no reads. Its name starts as theirs, so that scripts that install `verifier*` install it too.
	Challenger Role = "verifier-challenger"
)

// RunsAs returns the role whose command runs this one's nodes, and whose API they answer.
func (r Role) RunsAs() Role {
	if r == Challenger {
		return Verifier
	}
	return r
}

// hasPeerPort reports whether nodes of this role are dialled by their own kind.
func (r Role) hasPeerPort() bool { return r == Ledger || r == Sequencer }

// Name returns the name of a role's node number index, which is also its home's.
func (r Role) Name(index int) string { return fmt.Sprint(r, index) }

// Port is where a node listens, and how others reach that place.
type Port struct{ Listen, Address string }

// Node is one process of a plan.
type Node struct {
	Name   string
	Role   Role
	Client Port
	Peer   Port // only ledger nodes and sequencers have one
	// TLSHost, if set, turns on TLS at the client port, with a certificate for this name.
	TLSHost string

	// Bonds is a challenger's or a verifier's money on the ledger. With none, it gets no key and only watches.
	Bonds int

	key    ed25519.PrivateKey // of a node whose home is yet to be made
	public genesis.Address
	// homeless says that its home is lost. hadSources says that it was given other verifiers' addresses, so its owner has removed any that are gone.
	homeless, hadSources bool
}

// Plan describes a new chain and its cluster.
type Plan struct {
	// Genesis has the parameters, assets, markets and any ledger balances.
	// Found adds the nodes' keys and funds, the opening, the image and the bond.
	Genesis  *genesis.Genesis
	Accounts iter.Seq[exchange.OpeningAccount]
	// Prepare, if set, changes the opening state. No node can then start from the opening file, so it is only for the drill.
	Prepare func(*state.Store) error
	Nodes   []*Node
	// Via, if set, gives the address that one node dials to reach another's port,
	// such as that of a proxy.
	Via func(from, to, address string) string
	// Services adds what a lasting cluster needs: systemd units, Prometheus's files,
	// and the other verifiers as each one's sources of a snapshot.
	Services bool
	// Grants are whole bonds for other keys than the nodes'.
	Grants []Grant
	// Treasury, if set, gets all of each supply that nobody else was given.
	Treasury *Treasury
	// FixedBond keeps the genesis's bond. Otherwise it rises if it must, to cover the money in use.
	FixedBond bool
}

// Found writes the plan's files into dir. It writes network.toml last, so a
// folder that has one is complete.
func Found(dir string, plan Plan) (*network.Network, error) {
	if _, err := os.Stat(filepath.Join(dir, network.FileName)); err == nil {
		return nil, fmt.Errorf("%s already holds a chain; choose another folder", dir)
	}
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	g := plan.Genesis
	operator := newKey()
	g.Operator, g.Image = keyfile.Public(operator), cmp.Or(g.Image, machine.ImageHash())
	for _, node := range plan.Nodes {
		enrol(g, node)
	}
	opening := filepath.Join(dir, home.OpeningFile)
	if err := plan.writeOpening(opening); err != nil {
		return nil, err
	}
	defer os.Remove(opening) // the ledger nodes' homes link to it
	if err := plan.fund(); err != nil {
		return nil, err
	}
	if err := g.Validate(); err != nil {
		return nil, err
	}
	for _, node := range plan.Nodes {
		if err := plan.furnish(filepath.Join(dir, node.Name), node, operator, opening); err != nil {
			return nil, err
		}
		if node.Role == Ledger {
			if err := validator.MarkNew(filepath.Join(dir, node.Name)); err != nil {
				return nil, err
			}
		}
	}
	if plan.Nodes[0].TLSHost == "" {
		return plan.configure(dir, nil)
	}
	ca, err := newAuthority(dir)
	if err != nil {
		return nil, err
	}
	return plan.configure(dir, ca)
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's generator never fails
	return key
}

// enrol gives a node its key, and its place in the genesis.
func enrol(g *genesis.Genesis, node *Node) {
	if node.Role == Relay || node.Role == Verifier && node.Bonds == 0 {
		return
	}
	node.key = newKey()
	node.public = keyfile.Public(node.key)
	if node.Role == Ledger {
		g.Validators = append(g.Validators, node.public)
	}
}

// writeOpening writes the opening file, and commits the genesis to it as a verifier will read it.
func (p Plan) writeOpening(path string) error {
	g, digest := p.Genesis, sha256.New()
	err := disk.Replace(path, 0o644, func(w io.Writer) error {
		_, err := exchange.WriteOpening(io.MultiWriter(w, digest), len(g.Assets), p.Accounts)
		return err
	})
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	store := state.New()
	summary, err := exchange.OpenFrom(store, g.Setup(), file)
	if err == nil && p.Prepare != nil {
		err = p.Prepare(store)
	}
	if err != nil {
		return err
	}
	g.Opening = genesis.Opening{Root: store.Root(), Accounts: summary.Accounts, Totals: summary.Totals}
	digest.Sum(g.Opening.Hash[:0])
	return nil
}
