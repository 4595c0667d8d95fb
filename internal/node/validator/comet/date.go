package comet

import (
	"fmt"
	"time"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
)

// clockTolerance is how far apart two clocks may be and still agree.
const clockTolerance = time.Minute

// checkDate refuses a proposed block whose date a minority has chosen.
//
// The date must be the strict median of the votes for the block before. CometBFT also takes a
// lower median, which two of seven can set. Those votes may be a bare quorum, in which a minority of
// all validators is half. So a date in this node's future needs the votes of a true majority.
func checkDate(block *types.Block, voters *types.ValidatorSet, now time.Time) error {
	if block.LastCommit.Size() == 0 { // an era's first has a date that nobody chooses
		return nil
	}
	median, err := sm.MedianTime(block.LastCommit, voters)
	if err != nil {
		return err
	}
	if !block.Time.Equal(median) {
		return fmt.Errorf("it is dated %v, and the median of its votes is %v", block.Time, median)
	}
	agree := 0
	for _, vote := range block.LastCommit.Signatures {
		if vote.BlockIDFlag == types.BlockIDFlagCommit && vote.Timestamp.After(median.Add(-clockTolerance)) {
			agree++
		}
	}
	if median.After(now.Add(clockTolerance)) && 2*agree <= voters.Size() {
		return fmt.Errorf("it is dated %v, which only %d of %d validators' clocks have reached; check them", median, agree, voters.Size())
	}
	return nil
}
