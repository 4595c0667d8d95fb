// Package poster sends committed chunks to the ledger.
//
// Sending is never taken for success. The poster reads its position from the
// ledger's blocks, and sends again whatever a block has passed over (fault S1).
// Every node holds the same chunks and a repeat is harmless, so there is no lock
// to lose (fault S3). Where blocks name chunks by reference, every node feeds its
// share of the validators (references.go). Where they carry whole chunks, the
// leader posts at once, and the others join in when blocks go by without them.
package poster

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/posted"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// window is how many blocks' worth of chunks are sent ahead of the ledger.
	window = 2
	// A follower posts for helpBlocks once helpAfter blocks have taken nothing.
	helpAfter  = 2
	helpBlocks = 30
	// haltBlocks is how many block times without a block make a halt, and how often whole chunks then go again.
	haltBlocks = 2

	minRetry    = 100 * time.Millisecond
	sendTimeout = 10 * time.Second
)

// Poster is one node's sender.
type Poster struct {
	Genesis  *genesis.Genesis
	Chain    frame.ChainID
	Ledger   *ledgerclient.Client
	Replica  *backlog.Replica
	View     *posted.View
	KeyFiles []string // one of which should hold the key that the ledger names
	Leading  func() bool
	// Share picks the validators that this node feeds first.
	Share data.Share

	references
	key       ed25519.PrivateKey
	head      *posted.Head
	sent      backlog.Link // the last chunk that the ledger's nodes have been given
	sentAt    time.Time    // when they were last given all that waits
	passed    int          // blocks in a row that took no chunk, though one was waiting
	helpUntil uint64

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
	p.Ledger.Reuse(p.atHand)
	var feeding sync.WaitGroup
	defer feeding.Wait()
	feeding.Go(func() { p.feeder.Run(ctx) })

	pause := max(minRetry, p.Genesis.BlockTime()/8)
	for tick := time.Tick(pause); ctx.Err() == nil; {
		cut, block := p.Replica.Cut.Next(), p.View.Advanced.Next()
		var err error
		if p.View.Synced() || mayBeAwaited(p.View.Head(), p.Ledger.Tip().Height) {
			err = p.post(ctx, p.Replica.Log(), p.View.Head())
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

// mayBeAwaited reports whether the view lacks at most the last block that a validator has shown, on a chain whose blocks name chunks.
// Validators that all lack a named chunk neither vote nor let a view call itself synced, until somebody sends it.
// The last block shown may be the one that names it, and then no view can read that block.
func mayBeAwaited(head *posted.Head, tip uint64) bool {
	return head != nil && head.Limits.References() && tip > 0 && head.Height+1 >= tip
}

func (p *Poster) post(ctx context.Context, log *backlog.Log, head *posted.Head) error {
	unposted := log.Chunks
	for len(unposted) > 0 && unposted[0].Number <= head.Chunk.Number {
		unposted = unposted[1:]
	}
	p.watch(head, len(unposted) > 0)
	limits := head.Limits
	if limits.References() {
		p.keep(unposted, head.Chunk.Number, limits)
	}
	if err := p.findKey(head.Operator); err != nil {
		p.feeder.Post(nil)
		return err
	}
	if limits.References() {
		p.feeder.Post(p.postings(unposted, head.Room.Block))
		return nil
	}
	if !p.Leading() && head.Height >= p.helpUntil {
		return nil
	}
	// In a halt no block shows what a validator lacks, and its queue soon drops what it was away for.
	halted := min(time.Since(head.Seen), time.Since(p.sentAt)) > haltBlocks*p.Genesis.BlockTime()
	if _, kept := log.After(p.sent); !kept || halted {
		p.sent = backlog.Link{}
	}
	if p.sent == (backlog.Link{}) {
		p.sentAt = time.Now()
	}
	var size backlog.Size
	var txs [][]byte
	last, block := p.sent, head.Room.Block
	for _, chunk := range unposted {
		if size.Per(block) >= window {
			break
		}
		size = size.Plus(chunk.Size)
		if chunk.Number > p.sent.Number {
			txs, last = append(txs, ledger.Sign(p.key, p.Chain, chunk.Body)), chunk.Link
		}
	}
	if len(txs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	for i, err := range p.Ledger.SubmitEach(ctx, txs...) {
		if err != nil {
			return fmt.Errorf("chunk %d: %w", last.Number+1-uint64(len(txs)-i), err)
		}
	}
	p.sent = last
	return nil
}

// watch notes whether the ledger is taking chunks.
func (p *Poster) watch(head *posted.Head, ready bool) {
	since := p.waiting.Load()
	switch {
	case !ready:
		p.waiting.Store(nil)
		p.passed = 0
	case since == nil || head.Chunk != p.head.Chunk || head.Pausing:
		p.waiting.Store(new(time.Now()))
		p.passed = 0
	case head.Height != p.head.Height && time.Since(*since) > p.Genesis.BlockTime()/2:
		p.sent = backlog.Link{}
		p.passed++
		if p.passed >= helpAfter {
			p.helpUntil = head.Height + helpBlocks
		}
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
		p.key, p.sent = key, backlog.Link{}
		p.Ledger.Identify(key)
	}
	return err
}

// LacksKey begins the problem of a node that does not have the posting key. `quayside status` looks for it.
const LacksKey = "the ledger takes chunks from key"

// Key reads the private key of operator from one of the node's files.
func (p *Poster) Key(operator genesis.Address) (ed25519.PrivateKey, error) {
	for _, path := range p.KeyFiles {
		if key, err := keyfile.Read(path); err == nil && keyfile.Public(key) == operator {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s %s, and none of %q is a private file that holds it", LacksKey, operator, p.KeyFiles)
}
