package comet

import (
	"sync"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
)

// freshness finds a block that was made after this node started. In no earlier life can the key have seen that
// block decided, or so have signed above it. That takes no word from the faulty validators, and no clock.
//
// A peer that is in no doubt has signed nothing above the height that it reports, plus [fenceBlocks]. So if it is honest, any
// higher vote of its is newer than that report. A block is fresh if it holds such votes of more peers than may lie.
// While blocks are made, those of the honest voters are enough, whoever proposes them and picks their votes.
//
// Only the votes inside a block count, which are for the block before. Those that decide it show
// nothing: liars can have peers that missed an old block sign it again.
type freshness struct {
	validators *types.ValidatorSet
	faulty     int

	mu     sync.Mutex
	fences map[p2p.ID]int64 // by each peer's first report in no doubt
	found  int64
}

func newFreshness(validators *types.ValidatorSet, faulty int) *freshness {
	return &freshness{validators: validators, faulty: faulty, fences: map[p2p.ID]int64{}}
}

func (f *freshness) hear(peer p2p.ID, theirs report) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, heard := f.fences[peer]; !heard && !theirs.InDoubt {
		f.fences[peer] = theirs.Height + fenceBlocks
	}
}

// decided looks at a block whose votes have been checked.
func (f *freshness) decided(block *types.Block) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.found > 0 {
		return
	}
	newer := 0
	for i, vote := range block.LastCommit.Signatures {
		fence, heard := f.fences[p2p.PubKeyToID(f.validators.Validators[i].PubKey)]
		if heard && vote.BlockIDFlag == types.BlockIDFlagCommit && block.LastCommit.Height > fence {
			newer++
		}
	}
	if newer > f.faulty {
		f.found = block.Height
	}
}

// height returns that of the first fresh block, or 0.
func (f *freshness) height() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.found
}
