package poster

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/peer"
	"github.com/tidewell/quayside/internal/sys/keyfile"
)

const (
	// feedWindow is how many blocks' worth of chunks are offered ahead of this node's view of the ledger.
	// The view may be a block behind, and a validator has room for four.
	feedWindow = 3
	// keptBlocks of chunks' bytes are kept for a view that lags the log.
	keptBlocks = 2 * backlog.MaxBlocks
)

// references is the poster's state on a chain whose blocks name chunks.
type references struct {
	feeder *data.Feeder

	// The log drops a chunk when the leader has seen it posted. This node's own
	// view may need it a moment later, and should not have to download it.
	mu   sync.Mutex
	kept map[merkle.Hash]*data.Posting
}

func (r *references) atHand(of ledger.Summary) *ledger.Data {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.kept[of.Hash]; p != nil && p.Data.Summary == of {
		return p.Data
	}
	return nil
}

// keep notes the log's new chunks, and forgets those that the view has passed.
func (r *references) keep(unposted []backlog.Chunk, passed uint64, limits genesis.Limits) {
	kept, room := map[merkle.Hash]*data.Posting{}, keptBlocks*limits.BlockBytes
	for _, chunk := range unposted {
		p := r.kept[chunk.Hash] // only this goroutine changes it
		if p == nil {
			p = &data.Posting{Data: chunk.Data}
		}
		kept[chunk.Hash], room = p, room-p.Data.Bytes
	}
	for hash, p := range r.kept {
		if kept[hash] == nil && p.Data.Number > passed && room > 0 {
			kept[hash], room = p, room-p.Data.Bytes
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = kept
}

// postings signs the first of the chunks that have been kept.
func (p *Poster) postings(unposted []backlog.Chunk, block backlog.Size) (postings []data.Posting) {
	var size backlog.Size
	signer := keyfile.Public(p.key)
	for _, chunk := range unposted {
		if size.Per(block) >= feedWindow {
			break
		}
		size = size.Plus(chunk.Size)
		posting := p.kept[chunk.Hash]
		if posting.Label.Signer != signer {
			posting.Label, posting.Since = posting.Data.Sign(p.key, p.Chain), time.Now()
		}
		postings = append(postings, *posting)
	}
	return postings
}

// ShareOf divides the validators among the sequencers, in the order of their names.
func ShareOf(name string, members []peer.Member, leader func() string) data.Share {
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	slices.Sort(names)
	return data.Sparing(slices.Index(names, name), len(names), func() int { return slices.Index(names, leader()) }) // or NoLeader
}
