package replica

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// beforeAStep returns t as it would have been read before the wall clock stepped an hour forward.
// No call of package time moves one of its two clocks alone.
func beforeAStep(t time.Time) time.Time {
	const secondsShift = 30
	*(*uint64)(unsafe.Pointer(&t)) -= 3600 << secondsShift
	return t
}

func TestAStepOfTheClockHidesNoBlocks(t *testing.T) {
	t.Parallel()
	c, _ := contactPast(t, 1)
	c.silence, c.wakingPatience = 10*time.Minute, time.Minute
	now := time.Now()
	require.Equal(t, time.Hour, now.Round(0).Sub(beforeAStep(now).Round(0)))

	c.assured.Store(new(beforeAStep(now)))
	require.Zero(t, c.Unseen())

	c.assured.Store(new(beforeAStep(now.Add(-2 * c.silence))))
	require.Greater(t, c.Unseen(), uint64(time.Hour/c.genesis.BlockTime()), "if no block follows, the machine may have slept")
}

// contactPast returns a contact with a ledger that is past a height.
func contactPast(t *testing.T, height uint64) (*Contact, *validatortest.Cluster) {
	keys := validatortest.Keys(1)
	g := validatortest.Genesis(keys)
	cluster := validatortest.Start(t, g, keys, validatortest.Opening)
	up := cluster.Client()
	_, err := up.Block(t.Context(), height+1)
	require.NoError(t, err)
	return newContact(g, up), cluster
}

func TestAnAnswerFromFifteenShortBlocksAgoIsStaleOnceTheyAreOld(t *testing.T) {
	t.Parallel()
	const behind = 15
	c, ledger := contactPast(t, behind)
	ledger.StopAll()
	time.Sleep(c.silence)            // until the blocks are old
	c.assured.Store(new(time.Now())) // as after a roll call
	require.True(t, c.Freshness(c.up.Tip().Height-behind).Stale, "an old answer is called fresh")
}

func TestALagOfShortBlocksIsJudgedByTheClock(t *testing.T) {
	t.Parallel()
	c, _ := contactPast(t, 20)
	c.silence = time.Hour
	tip := c.up.Tip().Height
	c.assure(ledgerclient.Tip{Height: tip - 20, Advanced: time.Now().Add(-2 * c.silence)})
	c.assure(ledgerclient.Tip{Height: tip - 10, Advanced: time.Now().Add(-c.silence / 2)})
	c.assure(ledgerclient.Tip{Height: tip, Advanced: time.Now()})
	require.True(t, c.Freshness(tip-11).Stale)
	require.False(t, c.Freshness(tip-10).Stale)
}

// A ledger node that was away for a restore shows the lost blocks until it learns of that.
func TestAStartDoesNotWaitForATipThatARestoreHasDropped(t *testing.T) {
	t.Parallel()
	const lost, cut = 50, 10
	keys := storytest.Keys[:4]
	g := validatortest.Genesis(keys)
	story := storytest.New(t, g)
	story.Grow(lost)
	up, err := ledgerclient.New(g, []string{story.Address})
	require.NoError(t, err)
	defer up.Close()
	c := newContact(g, up)
	c.silence = time.Hour
	require.True(t, c.renew(t.Context(), time.Minute))
	require.NotEmpty(t, c.NotReached(lost-1))

	story.Act(era.Restore, cut, keys...)
	story.Grow(2)
	up.Statuses(t.Context())
	require.True(t, c.renew(t.Context(), time.Minute))
	require.NotEmpty(t, c.NotReached(cut+1))
	require.Empty(t, c.NotReached(cut+3))
}

func TestAMachineThatWakesCutOffCountsTheBlocksThatItSleptThrough(t *testing.T) { // READ-4, K13
	t.Parallel()
	c, ledger := contactPast(t, 1)
	ledger.StopAll()
	c.silence = 10 * time.Minute
	c.assured.Store(new(beforeAStep(time.Now()))) // a sleep leaves the two clocks as a step does
	require.GreaterOrEqual(t, c.Unseen(), uint64(time.Hour/c.genesis.BlockTime()))
}
