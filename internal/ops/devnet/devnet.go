// Package devnet runs a whole cluster on this machine, a process per node.
//
// It is what `quayside devnet`, the demo, the benchmarks and the fault tests all
// stand on. Nodes run the same command and files as they would in production.
package devnet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/keyfile"
	"github.com/tidewell/quayside/internal/sys/net/serve"
	"github.com/tidewell/quayside/internal/user/network"
)

// FaucetFile is the key, in a devnet's folder, to a store of every asset on the ledger. It is the admin too.
const FaucetFile = deploy.FaucetFile

// Options shapes a new devnet. The zero value of each field but Dir is a fair choice.
// For a folder that already holds one, only Dir, Binary, Provider and Command count.
type Options struct {
	Dir    string
	Binary string // the quayside command; by default, this process's own

	Ledgers, Sequencers, Verifiers int // 7, 3 and 3 by default
	Challengers                    int // verifiers that serve no reads. With none, the Verifiers have keys and challenge too
	Watchers                       int // verifiers with no key, numbered after the others
	Gateways, Relays               int
	VerifierBonds                  int // of each; 10 by default
	FaucetBonds                    int // on top of its share of the supply
	Grants                         []deploy.Grant
	Provider                       bool // fund and run one, for fast withdrawals

	// Genesis has the parameters, assets, markets and any ledger balances, and is
	// completed in place, its bond included. By default it is Sample's, with 2 s blocks.
	Genesis  *genesis.Genesis
	Accounts iter.Seq[exchange.OpeningAccount] // by default, only the faucet key's
	Prepare  func(*state.Store) error          // deploy.Plan's

	// TLS puts every client port behind TLS, with an authority of the devnet's own.
	// A test then meets a real cluster's handshakes; their cost alone was not measured. It is off so that curl
	// and browsers work with no setup. Turn it on to test certificates. See journal/operating.md.
	TLS bool
	// Via is deploy.Plan's.
	Via func(from, to, address string) string
	// Command may change a node's command before each start.
	Command func(*Node, *exec.Cmd)
}

// Cluster is a devnet's nodes.
type Cluster struct {
	*network.Network
	Dir    string
	Nodes  []*Node
	Faucet ed25519.PrivateKey

	options Options
	ctx     context.Context
	crash   context.CancelCauseFunc
}

// Start founds a devnet in o.Dir unless one is there, starts every node and waits
// until all are ready. The caller must Close it.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c, err := Open(ctx, o)
	if err != nil {
		return nil, err
	}
	for _, node := range c.Nodes {
		if err == nil {
			err = node.Start()
		}
	}
	if err == nil {
		starting, stop := context.WithCancelCause(c.Context())
		go func() { stop(c.awaitsAct(starting)) }()
		err = c.WaitReady(starting)
		stop(nil)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// actPatience is how long a ledger node may ask for an act, before its peers have shown it that none is needed.
const actPatience = 10 * time.Second

// awaitsAct returns once a ledger node will not be ready without its owner, or else when ctx ends.
func (c *Cluster) awaitsAct(ctx context.Context) error {
	asks := func(n *Node) bool {
		err := n.Ready(ctx)
		return err != nil && strings.Contains(err.Error(), "`quayside act")
	}
	for content := time.Now(); clock.Sleep(ctx, actPatience/20); {
		if !slices.ContainsFunc(c.Of(deploy.Ledger), asks) {
			content = time.Now()
		} else if time.Since(content) > actPatience {
			return fmt.Errorf("the ledger needs an act: run `quayside act --all %s`, and start it again", c.Dir)
		}
	}
	return nil
}

// Open is Start without starting any node.
func Open(ctx context.Context, o Options) (*Cluster, error) {
	described, err := network.Load(filepath.Join(o.Dir, network.FileName))
	if errors.Is(err, os.ErrNotExist) {
		err = deploy.InNewFolder(o.Dir, 0o755, func() (err error) {
			described, err = found(o)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	if !described.Genesis.Devnet {
		return nil, fmt.Errorf("%s holds a real chain, not a devnet", o.Dir)
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	c := &Cluster{Network: described, Dir: o.Dir}
	if c.Faucet, err = keyfile.Read(filepath.Join(o.Dir, FaucetFile)); err != nil {
		return nil, err
	}
	c.ctx, c.crash = context.WithCancelCause(ctx)
	c.options = o
	c.Adopt(described)
	if o.Provider {
		err = c.addProvider()
	}
	return c, err
}

func (c *Cluster) newNode(name string, role deploy.Role, address string) *Node {
	return &Node{
		Name: name, Role: role, Address: address, Home: filepath.Join(c.Dir, name),
		binary: c.options.Binary, command: c.options.Command, crashed: c.crash, http: serve.NewClient(),
	}
}

// Adopt takes a newer description of the cluster, and returns the nodes that are new in it, which are not started. Their homes must be in Dir.
func (c *Cluster) Adopt(described *network.Network) (added []*Node) {
	for _, role := range []deploy.Role{deploy.Ledger, deploy.Sequencer, deploy.Verifier, deploy.Challenger, deploy.Gateway, deploy.Relay} {
		for name, address := range deploy.Listed(described, role) {
			if !slices.ContainsFunc(c.Nodes, func(n *Node) bool { return n.Name == name }) {
				added = append(added, c.newNode(name, role.RunsAs(), address))
			}
		}
	}
	c.Network, c.Nodes = described, append(c.Nodes, added...)
	return added
}

func found(o Options) (*network.Network, error) {
	faucet, err := keyfile.Generate(filepath.Join(o.Dir, FaucetFile))
	if err != nil {
		return nil, err
	}
	plan := deploy.Plan{Genesis: o.Genesis, Accounts: o.Accounts, Prepare: o.Prepare, Via: o.Via}
	if plan.Genesis == nil {
		plan.Genesis = Sample(2 * time.Second)
	}
	if plan.Accounts == nil {
		plan.Accounts = slices.Values([]exchange.OpeningAccount{{PublicKey: keyfile.Public(faucet)}})
	}
	g := plan.Genesis
	plan.Grants = append(slices.Clone(o.Grants), deploy.Grant{Address: keyfile.Public(faucet), Bonds: o.FaucetBonds})
	g.Devnet, g.Game = true, g.Game.Tolerating(o.Ledgers)
	if g.Setup().Edition >= frame.ListingEdition { // an earlier release could not read the field
		g.Admin = cmp.Or(g.Admin, keyfile.Public(faucet))
	}
	for i, asset := range g.Assets {
		g.Balances = append(g.Balances, genesis.Balance{Address: keyfile.Public(faucet), Asset: uint16(i), Amount: asset.Supply / faucetShare})
	}
	if o.Provider {
		if err := fundProvider(o.Dir, g, keyfile.Public(faucet)); err != nil {
			return nil, err
		}
	}
	if plan.Nodes, err = o.nodes(); err != nil {
		return nil, err
	}
	described, err := deploy.Found(o.Dir, plan)
	if err == nil && o.TLS {
		err = described.Trust(o.Dir)
	}
	return described, err
}

const (
	faucetShare  = 100 // the faucet has this fraction of each asset's supply
	defaultBonds = 10  // a verifier's money
)

func (o Options) nodes() (nodes []*deploy.Node, err error) {
	port := func() deploy.Port {
		address, failed := serve.FreeAddress()
		err = cmp.Or(err, failed)
		return deploy.Port{Listen: address, Address: address}
	}
	for i := range cmp.Or(o.Ledgers, 7) {
		nodes = append(nodes, &deploy.Node{Name: deploy.Ledger.Name(i), Role: deploy.Ledger, Client: port(), Peer: port()})
	}
	for i := range cmp.Or(o.Sequencers, 3) {
		nodes = append(nodes, &deploy.Node{Name: deploy.Sequencer.Name(i), Role: deploy.Sequencer, Client: port(), Peer: port()})
	}
	verifiers := cmp.Or(o.Verifiers, 3)
	for i := range verifiers + o.Watchers {
		node := &deploy.Node{Name: deploy.Verifier.Name(i), Role: deploy.Verifier, Client: port()}
		if i < verifiers && o.Challengers == 0 {
			node.Bonds = cmp.Or(o.VerifierBonds, defaultBonds)
		}
		nodes = append(nodes, node)
	}
	for i := range o.Challengers {
		nodes = append(nodes, &deploy.Node{Name: deploy.Challenger.Name(i), Role: deploy.Challenger, Client: port(), Bonds: cmp.Or(o.VerifierBonds, defaultBonds)})
	}
	for i := range o.Gateways {
		nodes = append(nodes, &deploy.Node{Name: deploy.Gateway.Name(i), Role: deploy.Gateway, Client: port()})
	}
	for i := range o.Relays {
		nodes = append(nodes, &deploy.Node{Name: deploy.Relay.Name(i), Role: deploy.Relay, Client: port()})
	}
	if o.TLS {
		for _, node := range nodes {
			node.TLSHost, node.Client.Address = "127.0.0.1", "https://"+node.Client.Address
		}
	}
	return nodes, err
}

// Context ends with the one given to Start, or when a node exits by itself.
// Its cause then names the node and quotes the end of its log.
func (c *Cluster) Context() context.Context { return c.ctx }

// Of returns the nodes of one role.
func (c *Cluster) Of(role deploy.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != role })
}

// Operator returns the key with which the sequencers post.
func (c *Cluster) Operator() (ed25519.PrivateKey, error) {
	return keyfile.Read(filepath.Join(c.Of(deploy.Sequencer)[0].Home, sequencer.OperatorKeyFile))
}

// WaitReady waits until every running node is ready.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, node := range c.Nodes {
		if node.PID() != 0 {
			if err := node.WaitReady(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close stops every node, and keeps the folder.
func (c *Cluster) Close() {
	var all sync.WaitGroup
	for _, node := range c.Nodes {
		all.Go(node.Stop)
	}
	all.Wait()
	c.crash(nil)
}
