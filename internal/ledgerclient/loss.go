package ledgerclient

import "time"

// A restored ledger's nodes answer before they make a block. A sequencer that has kept running must learn from them that blocks
// are lost before the ledger goes on, or it would call lost payments posted to users who have been told that it is back.

// LossInterval is how often a sequencer asks for its last block, once none has come for [QuietTime].
const LossInterval = time.Second

// QuietTime is longer than the usual gap between blocks.
func QuietTime(blockTime time.Duration) time.Duration { return max(LossInterval, 2*blockTime) }

// LossNotice is how long a ledger node answers before it signs the block of a restore. It allows for a round of questions that a silent node holds up.
func LossNotice(blockTime time.Duration) time.Duration { return QuietTime(blockTime) + 4*LossInterval }
