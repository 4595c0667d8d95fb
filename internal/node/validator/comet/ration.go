package comet

import (
	"crypto/ed25519"
	"sync"

	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// rationPerValidator is how many messages a share of the [ration] has for each validator. An honest peer has
// two votes of each for a round, and two more of one that signs twice.
const rationPerValidator = 8

// ration bounds the votes and proposals that a peer can put before consensus.
//
// CometBFT logs each before it looks at it, and a node must keep that log until the height is decided. So it
// may grow only as rounds pass, which no minority can make them do. Nor can junk then keep honest votes waiting.
//
// A peer has one share for the different messages of each round up to the next. In each round that
// this node reaches it has a spare one, for those of later rounds and for repeats.
type ration struct {
	share int
	round func() (height int64, round int32) // that this node has reached

	mu     sync.Mutex
	height int64
	shares map[shareKey]*share
}

type shareKey struct {
	peer   p2p.ID
	height int64
	round  int32
	spare  bool
}

type share struct {
	used int
	seen map[[ed25519.SignatureSize]byte]bool
}

// allows takes messages that are [wellFormed].
func (r *ration) allows(e p2p.Envelope) bool {
	switch m := e.Message.(type) {
	case *cmtcons.Vote:
		return r.take(shareKey{peer: e.Src.ID(), height: m.Vote.Height, round: m.Vote.Round}, m.Vote.Signature)
	case *cmtcons.Proposal:
		return r.take(shareKey{peer: e.Src.ID(), height: m.Proposal.Height, round: m.Proposal.Round}, m.Proposal.Signature)
	}
	return true
}

func (r *ration) take(key shareKey, signature []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	height, round := r.round()
	if height != r.height || r.shares == nil {
		r.height, r.shares = height, map[shareKey]*share{}
	}
	if key.height < height-1 || key.height > height+1 { // consensus announces a height just before it times it
		return false
	}
	if id := [ed25519.SignatureSize]byte(signature); key.round <= round+1 {
		if s := r.shareOf(key); !s.seen[id] && s.used < r.share {
			s.seen[id] = true
			s.used++
			return true
		}
	}
	spare := r.shareOf(shareKey{peer: key.peer, round: round, spare: true})
	spare.used = min(spare.used+1, r.share+1)
	return spare.used <= r.share
}

func (r *ration) shareOf(key shareKey) *share {
	if r.shares[key] == nil {
		r.shares[key] = &share{seen: map[[ed25519.SignatureSize]byte]bool{}}
	}
	return r.shares[key]
}
