package validator

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// peers are the other validators' client ports, from which this node fetches blocks and chunks.
type peers struct {
	*ledgerclient.Client // nil if there are none
	addresses            []string
}

func (s *setup) newPeers() (*peers, error) {
	p := new(peers)
	for _, peer := range s.cfg.Peers {
		if peer.Key != s.self {
			p.addresses = append(p.addresses, peer.API)
		}
	}
	if len(p.addresses) == 0 {
		return p, nil
	}
	var err error
	if p.Client, err = ledgerclient.New(s.genesis, p.addresses); err != nil {
		return nil, err
	}
	p.Identify(s.key)
	return p, nil
}

// teach passes the node's handovers on to the client.
func (p *peers) teach(list era.List) {
	if p.Client != nil {
		_ = p.Eras.Learn(list.Handovers()...) // it may know later ones, which the node then learns from it
	}
}

// learnFromClient takes the handovers that the client has fetched for its blocks.
func (n *node) learnFromClient() error {
	return n.learn(n.peers.Eras.List().After(n.eras.list().Newest().Number)...)
}

// entries returns where the other members of an era are, as far as the configuration says.
// A key that has taken another's seat, and has no entry, is at that one's addresses.
func (n *node) entries(e era.Era) map[genesis.Address]Peer {
	known := map[genesis.Address]Peer{}
	for _, peer := range n.cfg.Peers {
		known[peer.Key] = peer
	}
	var sets []era.Set
	for _, h := range append(n.eras.list().Handovers(), era.Handover{Acts: n.actsOf(e)}) {
		for _, a := range h.Acts {
			sets = append(sets, a.Validators)
		}
	}
	before := era.Set(n.genesis.Validators)
	for _, set := range append(sets, e.Validators) {
		for seat, key := range set[:min(len(set), len(before))] {
			_, listed := known[key]
			if old, inherits := known[before[seat]]; inherits && !listed && !set.Has(before[seat]) && !before.Has(key) {
				known[key] = old
			}
		}
		before = set
	}
	maps.DeleteFunc(known, func(key genesis.Address, _ Peer) bool { return key == n.self || !e.Validators.Has(key) })
	return known
}

// linkAddresses returns where to dial the members of an era.
func (n *node) linkAddresses(e era.Era) map[genesis.Address]string {
	entries, addresses := n.entries(e), map[genesis.Address]string{}
	for _, key := range e.Validators {
		if peer, listed := entries[key]; listed {
			addresses[key] = peer.Address
		} else if key != n.self && !n.outdated(e) {
			n.log.Warn("a validator is missing from peers in node.toml, so this node cannot dial it or fetch from it", "key", key)
		}
	}
	return addresses
}

func (p *peers) close() {
	if p.Client != nil {
		p.Close()
	}
}

func (p *peers) lastData() time.Time {
	if p.Client == nil {
		return time.Time{}
	}
	return p.LastData()
}

func (n *node) atHand(of ledger.Summary) *ledger.Data {
	if d := n.chunks.InMemory(of.Hash); d != nil && d.Summary == of {
		return d
	}
	return nil
}

// fetchReported fetches the chunks that peers have, and that no sequencer has sent here.
func (n *node) fetchReported(ctx context.Context) error {
	fetchers, ctx := errgroup.WithContext(ctx)
	e := n.engine().Era
	for key, peer := range n.entries(e) {
		place := uint8(e.Validators.Index(key))
		if n.peers.Client == nil || n.peers.NodeAt(peer.API) < 0 { // it has taken over an entry that names this node's key
			continue
		}
		node := n.peers.NodeAt(peer.API)
		fetchers.Go(func() error {
			return n.chunks.FetchReported(ctx, place, func(ctx context.Context, of ledger.Summary) (*ledger.Data, error) {
				return n.fetched(n.peers.ChunkFrom(ctx, node, of))
			})
		})
	}
	return fetchers.Wait()
}

func (n *node) fetched(d *ledger.Data, err error) (*ledger.Data, error) {
	if err == nil {
		n.metrics.fetched.Add(float64(d.Bytes))
	}
	return d, err
}

// secure holds up consensus until the chunks that a decided block names are on the disk.
func (n *node) secure(ctx context.Context, labels []ledger.Label) error {
	lacking := n.chunks.Need(labels)
	if len(lacking) == 0 {
		return nil
	}
	n.metrics.lacked.Add(float64(len(lacking)))
	warning := time.AfterFunc(n.timing.Overdue, func() {
		n.log.Warn("the next block names chunks that are not here; waiting for a peer or a sequencer to send them", "first", lacking[0].Number)
	})
	defer warning.Stop()
	if n.peers.Client != nil {
		ctx, stop := context.WithCancel(ctx)
		var search sync.WaitGroup
		defer search.Wait()
		defer stop()
		search.Go(func() { n.leapIfPruned(ctx) })
	}
	return n.chunks.Secure(ctx, lacking, func(ctx context.Context, of ledger.Summary) (*ledger.Data, error) {
		if n.peers.Client == nil {
			return nil, errors.New("this validator has no peer")
		}
		return n.fetched(n.peers.Chunk(ctx, of))
	})
}
