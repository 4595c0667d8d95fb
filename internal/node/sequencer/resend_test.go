package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell/quayside/api"
)

// A node gives no outcomes while its last block is old, or from before it last built its preview. So each half waits for a receipt that has some.
func TestATransactionThatIsSentAgainGetsItsOutcomesFromEitherLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withLongBlocks)
	var sequence uint64
	told := func(node int, tx []byte) *api.Receipt {
		receipt := c.record.submit(c.members[node], false, tx).Receipts[0]
		return &api.Receipt{Outcomes: receipt.Outcomes, Fills: receipt.Fills, AsOf: receipt.AsOf}
	}
	for _, failsOver := range []bool{false, true} {
		c.await("a second attempt has outcomes", func() bool {
			leader, a, b := c.roles()
			quote, taking := c.sign(2, sequence, ask(uint32(sequence), 1000)), c.sign(3, sequence, take(1000))
			sequence++
			c.accept(a, quote)
			first := told(a, taking)
			c.accept(a, taking)
			if len(first.Fills) == 0 {
				return false
			} else if failsOver {
				c.stop(leader)
				defer c.start(leader)
				c.accept(b, taking)
			}
			second := told(b, taking)
			require.True(t, second.Outcomes == nil || proto.Equal(first, second), "%v became %v", first, second)
			return second.Outcomes != nil
		})
	}
}
