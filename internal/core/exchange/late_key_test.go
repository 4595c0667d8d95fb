package exchange_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestARevocationOutlastsAnEarlierAdditionThatHasNotExpired(t *testing.T) { // RU106
	x := open(t)
	x.expect(exchange.OK, 1, about(frame.RevokePublicKey, 9)) // the sequencers keep their own order
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, x.forceOps(1, about(frame.RevokePublicKey, 7), about(frame.RevokePublicKey, 8)))
	x.expect(exchange.NotAllowed, 1, about(frame.AddKey, 7), keepOrAdd(7), about(frame.AddKey, 8))
	require.Equal(t, []uint64{1}, x.liveKeys(1))

	x.expect(exchange.OK, 2, about(frame.AddKey, 7))
	x.expect(exchange.OK, 1, about(frame.AddKey, 9))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, x.forceOps(1, about(frame.AddKey, 7), about(frame.RevokePublicKey, 9)))
	x.expect(exchange.OK, 1, about(frame.AddKey, 9)) // it worked, so no addition was on its way
}

func TestARevocationOutlastsASecondAdditionOfAKeyThatWorked(t *testing.T) {
	const symptom = "the key works"
	knownbug.Expect(t, knownbug.Bug{ID: "RU106", Symptom: symptom}, func(t *testing.T) {
		x := open(t)
		x.expect(exchange.OK, 1, about(frame.AddKey, 7))
		held := sequenced(frame.MaxFrameWork, x.next(1, about(frame.AddKey, 7)))
		held.First = true
		require.Equal(t, []exchange.Outcome{exchange.OK}, x.forceOps(1, about(frame.RevokePublicKey, 7)))
		x.apply(held)
		require.Equal(t, []uint64{1}, x.liveKeys(1), symptom)
	})
}

// holdOverGrant forces a key's limits, and then posts a grant with that last block.
func holdOverGrant(t *testing.T, lastBlock uint64) exchange.Outcome {
	x, add := open(t), about(frame.AddKey, 7)
	bot := x.KeyCount()
	add.TradeOnly = true
	x.expect(exchange.OK, 1, add)
	x.expect(exchange.OK, 1, frame.Op{Kind: frame.RevokeGrants, Key: bot}, grant(bot, 100, 1, 1))
	require.Equal(t, []exchange.Outcome{exchange.OK, exchange.OK}, x.forceOps(1, frame.Op{Kind: frame.RevokeGrants, Key: bot}, grant(bot, 100, 1, 0)))
	owner, _ := x.Key(1)
	body := frame.AppendExpiringBody(nil, 1, owner.NextSequence, lastBlock, []frame.Op{grant(bot, 100, 1000, 1000)})
	held := sequenced(frame.MaxFrameWork, append(body, make([]byte, frame.SignatureSize)...))
	held.First = true
	return x.apply(held)[0]
}

func TestAForcedLimitOutlastsAGrantThatNeverExpires(t *testing.T) { // RU106
	require.Equal(t, exchange.NotAllowed, holdOverGrant(t, 0))
	require.Equal(t, exchange.OK, holdOverGrant(t, 60))
}

func TestAForcedLimitOutlastsAGrantWithAFarLastBlock(t *testing.T) {
	const symptom = "the grant replaces the limit"
	knownbug.Expect(t, knownbug.Bug{ID: "RU106", Symptom: symptom}, func(t *testing.T) {
		require.NotEqual(t, exchange.OK, holdOverGrant(t, 1e6), symptom)
	})
}
