package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/api/apiconnect"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/net/serve"
)

const (
	overloadFault  = "overload"
	overloadFactor = 5
	// leastServed is the share of its capacity that an overloaded cluster must serve.
	leastServed = 0.9
	// starved is how long a modest user may wait while others flood.
	starved = 5 * time.Second
	// The backlog takes these blocks to fill, and they are not measured.
	warmBlocks, measuredBlocks = 10, 60
	floodPace                  = 20 * time.Millisecond
	floodPatience              = 100 * time.Millisecond
	stalledReaders             = 8
)

// capacity returns the transactions that the operator is sure of in a block.
func capacity(g *genesis.Genesis) int { return ledger.ChunkLimit(g.Limits).Signatures }

// overload offers five times what the ledger can take, half of it from one key,
// with bad signatures and readers that never read (fault S2).
func (s *strike) overload() error {
	up, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	flood, stop := context.WithCancel(s.ctx)
	var all sync.WaitGroup
	defer all.Wait()
	defer stop()
	perTick := overloadFactor * capacity(s.cluster.Genesis) * int(floodPace) / int(s.cluster.Genesis.BlockTime())
	for i, f := range s.flooders {
		share := perTick / 2
		if i > 0 {
			share = share/(flooders-1) + 1
		}
		all.Go(func() { f.flood(s.ctx, flood.Done(), share) })
	}
	all.Go(func() {
		for random := rand.New(rand.NewPCG(s.Seed, 0)); clock.Sleep(flood, floodPace); {
			s.forge(flood, random, perTick/10+1)
		}
	})
	for range stalledReaders {
		all.Go(s.stallReaders(flood))
	}

	s.takeLongestWait()
	served, err := s.measure(up)
	wait := s.takeLongestWait()
	s.note = fmt.Sprintf("served %.1f%% of capacity; a modest user waited up to %v", 100*served, wait.Round(time.Millisecond))
	if err == nil && (served < leastServed || wait > starved) {
		s.problem("under overload the cluster %s", s.note)
	}
	return err
}

var errMeasured = errors.New("enough blocks are measured")

// measure returns the share of their capacity that the next blocks use.
func (s *strike) measure(up *ledgerclient.Client) (float64, error) {
	up.Statuses(s.ctx)
	first, posted := up.Tip().Height+warmBlocks, 0
	base, err := ledger.New(s.cluster.Genesis)
	if err != nil {
		return 0, err
	}
	err = up.Follow(s.ctx, first, func(block ledgerclient.Block) error {
		if block.Height == first+measuredBlocks {
			return errMeasured
		}
		for _, named := range block.Data {
			posted += named.Signatures
		}
		for _, raw := range block.Txs {
			if ledger.Kind(raw[0]) != ledger.KindChunk {
				continue
			}
			tx, err := base.Decode(raw)
			if err != nil {
				return err
			}
			for _, data := range tx.Body.(*ledger.Chunk).Frames {
				posted += ledger.LoadOf(frame.Sequenced, data).Signatures
			}
		}
		return nil
	})
	if !errors.Is(err, errMeasured) {
		return 0, err
	}
	return float64(posted) / float64(measuredBlocks*capacity(s.cluster.Genesis)), nil
}

// flooder is a signer that does not go straight back to a node that gave no answer.
// Modest users get no such help, so that the check of their wait stays strict.
type flooder struct {
	*signer
	silent atomic.Pointer[int]
}

func (s *flooder) pick() int {
	count := len(s.cluster.Sequencers)
	if silent := s.silent.Swap(nil); silent != nil && count > 1 {
		return (*silent + 1 + s.random.IntN(count-1)) % count
	}
	return s.random.IntN(count)
}

// flood offers count transactions at each tick, and heeds no request to wait. A call
// that is slow stays open while it goes on with the other nodes: otherwise one frozen
// node would stop the flood.
func (s *flooder) flood(ctx context.Context, stop <-chan struct{}, count int) {
	const mostInRequest = 4096
	began, offered := time.Now(), 0
	type answer struct {
		node int
		next uint64 // the first number not settled
	}
	answers, open := make(chan answer, len(s.cluster.Sequencers)), map[int]bool{}
	take := func(a answer) {
		delete(open, a.node)
		s.waiting = s.waiting[len(s.waiting)-min(int(s.next-a.next), len(s.waiting)):]
	}
	for clock.Sleep(ctx, floodPace) {
		for len(answers) > 0 || len(open) == cap(answers) {
			take(<-answers)
		}
		select {
		case <-stop:
			for len(open) > 0 {
				take(<-answers)
			}
			ctx, cancel := context.WithTimeout(ctx, recoveryLimit) // the audit reports what stays unknown
			s.deliver(ctx)
			cancel()
			return
		default:
		}
		due := min(int(time.Since(began)/floodPace)*count-offered, mostInRequest)
		for len(s.waiting) < due {
			s.sign(frame.Op{Kind: frame.Transfer, Account: s.random.Uint64N(reserved), Amount: 1})
		}
		node, txs, first := s.pick(), s.waiting[:due], s.next-uint64(len(s.waiting))
		for open[node] {
			node = s.pick()
		}
		open[node], offered = true, offered+due
		go func() {
			receipts := s.submit(ctx, s.cluster.Sequencers[node], txs, false)
			if receipts == nil {
				s.silent.Store(&node)
			}
			answers <- answer{node, first + uint64(settled(receipts))}
		}()
		select {
		case a := <-answers:
			take(a)
		case <-time.After(floodPatience):
		}
	}
}

// stallReaders opens the heaviest feeds on every node, and reads nothing until ctx ends.
func (r *run) stallReaders(ctx context.Context) func() {
	return func() {
		client := serve.NewClient()
		defer client.CloseIdleConnections()
		for _, address := range r.cluster.Verifiers {
			if feed, err := apiconnect.NewVerifierServiceClient(client, serve.URL(address)).WatchTransactions(ctx, &api.WatchTransactionsRequest{}); err == nil {
				defer feed.Close()
			}
		}
		for _, address := range r.cluster.Sequencers {
			if feed, err := sequencerAt(client, address).WatchProvisional(ctx, &api.WatchProvisionalRequest{}); err == nil {
				defer feed.Close()
			}
		}
		<-ctx.Done()
	}
}
