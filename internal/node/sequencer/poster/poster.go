// Package poster sends committed chunks to the ledger.
//
// Sending is never taken for success. The poster reads its position from the
// ledger's blocks, and sends again whatever a block has passed over (fault S1).
// Every node holds the same chunks and a repeat is harmless, so there is no lock
// to lose (fault S3). Every node feeds its share of the validators (references.go).
package poster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const minRetry = 100 * time.Millisecond

// Poster is one node's sender.
type Poster struct {
	Genesis  *genesis.Genesis
	Chain    frame.ChainID
	Ledger   *ledgerclient.Client
	Replica  *backlog.Replica
	View     *posted.View
	KeyFiles []string // one of which should hold the key that the ledger names
	// Share picks the validators that this node feeds first.
	Share data.Share
	Leads func() bool

	references
	key  ed25519.PrivateKey
	head *posted.Head

	waiting atomic.Pointer[time.Time] // since when the next chunk has
	problem atomic.Pointer[error]
}

// Problem returns why the last attempt to post failed, if it did.
func (p *Poster) Problem() error {
	if err := p.problem.Load(); err != nil {
		return *err
	}
	return nil
}

// Waited returns how long the ledger has taken no chunk while one was ready.
func (p *Poster) Waited() time.Duration {
	if since := p.waiting.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Run posts until ctx ends.
func (p *Poster) Run(ctx context.Context) {
	p.feeder = data.NewFeeder(p.Ledger, p.Genesis.BlockTime(), p.Share)
	p.feeder.Leads = p.Leads
	p.Ledger.Reuse(p.atHand)
	var feeding sync.WaitGroup
	defer feeding.Wait()
	feeding.Go(func() { p.feeder.Run(ctx) })

	pause := max(minRetry, p.Genesis.BlockTime()/8)
	for tick := time.Tick(pause); ctx.Err() == nil; {
		cut, block := p.Replica.Cut.Next(), p.View.Advanced.Next()
		var err error
		if p.View.Synced() || mayBeAwaited(p.View.Head(), p.Ledger.Tip().Height) {
			err = p.post(p.Replica.Log(), p.View.Head())
		}
		if err != nil {
			cut = nil
		}
		p.problem.Store(new(cmp.Or(err, p.feeder.Problem())))
		select {
		case <-cut:
		case <-block:
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// mayBeAwaited reports whether the view lacks at most the last block that a validator has shown.
// Validators that all lack a named chunk neither vote nor let a view call itself synced, until somebody sends it.
// The last block shown may be the one that names it, and then no view can read that block.
func mayBeAwaited(head *posted.Head, tip uint64) bool {
	return head != nil && tip > 0 && head.Height+1 >= tip
}

func (p *Poster) post(log *backlog.Log, head *posted.Head) error {
	unposted := log.Chunks
	for len(unposted) > 0 && unposted[0].Number <= head.Chunk.Number {
		unposted = unposted[1:]
	}
	p.watch(head, len(unposted) > 0)
	if !head.Limits.References() { // the chain makes no block until it has been moved
		return nil
	}
	p.keep(unposted, head.Chunk.Number, head.Limits)
	if err := p.findKey(head.Operator); err != nil || p.View.Suspect(head) {
		p.feeder.Post(nil)
		return err
	}
	p.feeder.Post(p.postings(unposted, head.Room.Block))
	return nil
}

// watch notes whether the ledger is taking chunks.
func (p *Poster) watch(head *posted.Head, ready bool) {
	switch {
	case !ready:
		p.waiting.Store(nil)
	case p.waiting.Load() == nil || head.Chunk != p.head.Chunk || head.Pausing:
		p.waiting.Store(new(time.Now()))
	}
	p.head = head
}

// findKey loads the key that the ledger names. What the old one signed is void.
func (p *Poster) findKey(operator genesis.Address) error {
	if p.key != nil && keyfile.Public(p.key) == operator {
		return nil
	}
	key, err := p.Key(operator)
	if err == nil {
		p.key = key
		p.Ledger.Identify(key)
	}
	return err
}

// ErrLacksKey is the problem of a node that does not have the posting key.
var ErrLacksKey = errors.New("the ledger takes chunks from key")

// Key reads the private key of operator from one of the node's files.
func (p *Poster) Key(operator genesis.Address) (ed25519.PrivateKey, error) {
	for _, path := range p.KeyFiles {
		if key, err := keyfile.Read(path); err == nil && keyfile.Public(key) == operator {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%w %s, and none of %q is a private file that holds it", ErrLacksKey, operator, p.KeyFiles)
}
