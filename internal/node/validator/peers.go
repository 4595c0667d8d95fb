package validator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

// peers are the other validators' client ports, from which this node fetches blocks and chunks.
type peers struct {
	*ledgerclient.Client                  // nil if there are none
	apis                 map[uint8]string // by place in the genesis's list
}

func (s *setup) newPeers() (*peers, error) {
	p := &peers{apis: map[uint8]string{}}
	var addresses []string
	for _, peer := range s.cfg.Peers {
		if peer.Key != s.self {
			addresses, p.apis[uint8(slices.Index(s.genesis.Validators, peer.Key))] = append(addresses, peer.API), peer.API
		}
	}
	if len(addresses) == 0 {
		return p, nil
	}
	var err error
	if p.Client, err = ledgerclient.New(s.genesis, addresses); err != nil {
		return nil, err
	}
	p.Identify(s.key)
	return p, nil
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
	for place, address := range n.peers.apis {
		node := n.peers.NodeAt(address)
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
