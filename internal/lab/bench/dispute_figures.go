package bench

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/user/amount"
)

// DisputeFigures is what became of an attack, all read back from signed blocks.
type DisputeFigures struct {
	FalseRootsAdmitted int `json:"false_roots_admitted"`
	FalseRootsRemoved  int `json:"false_roots_removed"`
	FalseRootsFinal    int `json:"false_roots_final"`
	ValidRootsRemoved  int `json:"valid_roots_removed"`

	DisputeBlocksMax uint64 `json:"dispute_blocks_max"` // from a batch's first root to its decision
	// DisputeBlocksBound runs from a batch's first root or its parent's decision, whichever is later. Each retrial adds a window to it.
	DisputeBlocksBound uint64 `json:"dispute_blocks_bound"`
	LiarStakes         int    `json:"liar_stakes"` // the crowd's too
	BatchTxsMax        uint64 `json:"attacked_batch_txs_max"`
	OutByProof         int    `json:"out_by_proof"`
	OutByClock         int    `json:"out_by_clock"`
	OutByDecision      int    `json:"out_by_decision"` // never beaten, but on a chain that lost
	LiarsInADuel       int    `json:"liars_in_a_duel"`
	DuelsMax           int    `json:"duels_max"`
	StepProofs         int    `json:"step_proofs"`

	HonestMoves    int `json:"honest_moves"`
	HonestDuelsMax int `json:"honest_duels_max"`
	// HonestWaitMaxBlocks runs from a turn's start to its move. HonestAnswerMaxBlocks
	// is the part of that known to be the verifier's: it runs to the block after
	// the last one that had room for the move and did not have it.
	HonestWaitMaxBlocks   uint64 `json:"honest_wait_max_blocks"`
	HonestAnswerMaxBlocks uint64 `json:"honest_answer_max_blocks"`
	HonestClockMaxBlocks  uint64 `json:"honest_clock_max_blocks"`
	HonestStake           uint64 `json:"honest_stake"`
	// HonestBackingMaxBlocks runs from a batch's first root to its first honest one.
	HonestBackingMaxBlocks uint64 `json:"honest_backing_max_blocks"`
	LiarLoss               uint64 `json:"liar_loss"` // less what the liars won from one another
	Burned                 uint64 `json:"burned"`

	IllegalSent int            `json:"illegal_sent"`
	RefusedAs   map[string]int `json:"illegal_refused_as"`

	// The rest is over the blocks from the first false root to the last decision.
	DisputeBlockTxsMax    int     `json:"dispute_block_txs_max"`
	DisputeBlockTxsMean   float64 `json:"dispute_block_txs_mean"`
	GameSlotsMax          int     `json:"game_slots_max"`
	GameBytesMax          int     `json:"game_bytes_max"`
	DisputeIntervalMeanMs float64 `json:"dispute_block_interval_mean_ms"`
	DisputeIntervalMaxMs  float64 `json:"dispute_block_interval_max_ms"`
	CensoredBlocks        int     `json:"censored_blocks"`

	WithdrawalsPaid int      `json:"withdrawals_paid"`
	Broken          []string `json:"broken_promises,omitempty"`

	assets amount.Assets
}

func (f *DisputeFigures) err() error {
	if len(f.Broken) == 0 {
		return nil
	}
	return errors.New(strings.Join(f.Broken, "; "))
}

func (f *DisputeFigures) String() string {
	return fmt.Sprintf("%d false roots admitted, %d removed and %d final; %d valid roots removed; decided in at most %d blocks, of a bound of %d\n"+
		"of %d stakes, %d went out by proof, %d by clock and %d by a decision, losing %s\n"+
		"%d honest moves on a stake of %s; the slowest took %d blocks, and the fullest clock %d",
		f.FalseRootsAdmitted, f.FalseRootsRemoved, f.FalseRootsFinal, f.ValidRootsRemoved, f.DisputeBlocksMax, f.DisputeBlocksBound,
		f.LiarStakes, f.OutByProof, f.OutByClock, f.OutByDecision, f.assets.Format(genesis.BondAsset, f.LiarLoss),
		f.HonestMoves, f.assets.Format(genesis.BondAsset, f.HonestStake), f.HonestWaitMaxBlocks, f.HonestClockMaxBlocks)
}
