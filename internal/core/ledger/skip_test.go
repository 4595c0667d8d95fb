package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

// restoreAfter restores the world by an act that knows of no other, and is signed so long after the genesis.
func (w *world) restoreAfter(age time.Duration) {
	run := w.draft(era.Restore)
	run[0].Number = uint64(w.genesis.Created.Add(age).UnixMilli())
	w.apply(voted(run))
	w.restart()
}

func (w *world) toKeys(count int) []byte {
	b := depositToKey(w.Sequence(addressOf(alice)))
	b.Deposits = slices.Repeat(b.Deposits, count)
	return w.sign(alice, b)
}

func TestARestoreVoidsForcedTransactionsAndReturnsDepositsToAKey(t *testing.T) {
	w := newWorld(t)
	w.block(w.toKeys(1), w.sign(bob, w.forced(0, 2)), w.sign(carol, deposits(0, 1)))
	for w.InboxWaiting()[0].Due > w.height+1 {
		w.block()
	}
	require.Empty(t, w.act(era.Restore).Frames)
	require.EqualValues(t, wealth, w.Balance(addressOf(alice), teu))
	e := w.block(w.chunk(0, testFrame(60, 1, 1)))
	require.Equal(t, []frame.Kind{frame.Upgrade, frame.Sequenced, frame.Deposit}, kindsOf(e.Frames))
	require.Greater(t, ownFrameOf(t, e.Frames[0]).NextNumber, uint64(exchange.MaxAccounts))
	require.Empty(t, w.InboxWaiting())
}

// Each history opens all the accounts that it can, on blocks that come a tenth too fast, and is followed at once by a restore of any backup.
func TestNoRunOfRestoresGivesOutANumberTwice(t *testing.T) { // OP60
	random := rand.New(rand.NewPCG(1, 0))
	backups := []*world{newWorld(t)}
	age, unused := time.Second, uint64(exchange.MaxAccounts)
	for range 40 {
		w := backups[random.IntN(len(backups))].backup()
		w.restoreAfter(age)
		require.GreaterOrEqual(t, w.FirstAccount(), unused)
		unused = w.FirstAccount()
		for range 1 + random.IntN(20) {
			most := 1
			for w.Validate([][]byte{w.toKeys(most + 1)}) == nil {
				most++
			}
			w.apply(w.toKeys(most))
			unused += uint64(most) + uint64(w.genesis.BlockTime()/time.Second) // with the rules' own
			age += w.genesis.BlockTime() * 9 / 10
		}
		backups = append(backups, w)
	}
}

func TestADepositToAKeyThatComesTooSoonIsRefusedAndHoldsNoPlace(t *testing.T) {
	w := newWorld(t)
	w.block(w.toKeys(9))
	w.restoreAfter(time.Hour)
	w.rejects(ErrBlockFull, w.toKeys(2), w.sign(bob, depositToKey(0)))
	w.submit(w.toKeys(2))
	require.ErrorIs(t, w.offer(w.sign(bob, depositToKey(0))), ErrPoolFull)
	require.Len(t, w.block(w.sign(carol, deposits(0, 5))).Inbox, 7)
	w.block()
	w.restart()
	require.Len(t, w.block(w.toKeys(3), w.sign(bob, depositToKey(0))).Inbox, 4, "unused seconds are kept")
}

func TestNumbersLastFiftyYearsAndARestoreOutlastsThem(t *testing.T) {
	const year = 8766 * time.Hour
	w := newWorld(t)
	w.restoreAfter(50 * year)
	require.Less(t, w.FirstAccount(), uint64(exchange.MaxAccountNumber-100_000_000))
	w.restoreAfter(52 * year)
	require.EqualValues(t, exchange.MaxAccountNumber, w.FirstAccount())
}

func TestClocksThatHaveGoneBackSkipPastTheRestoresThatAreKnown(t *testing.T) {
	w := newWorld(t)
	before := w.backup()
	w.restoreAfter(25 * time.Hour)
	mayBeUsed := w.FirstAccount() + 2*24*3600
	for again, known := range map[*world][]era.Act{before: w.Acts(), w.backup(): nil} {
		run := again.draft(era.Restore, known...)
		act := &run[len(run)-1]
		for _, key := range keysOf(act.Validators) {
			act.Votes = append(act.Votes, act.Vote(key, uint64(w.genesis.Created.Add(24*time.Hour).UnixMilli())))
		}
		again.apply(ActTx(run))
		require.Greater(t, again.FirstAccount(), mayBeUsed)
		require.NotEqual(t, w.SigningID(), again.SigningID())
	}
}

func TestARestoreWithSlowClocksAndNoSurvivorGivesOutNewNumbers(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "ER202", Symptom: "a number comes round"}, func(t *testing.T) {
		lost := newWorld(t)
		w := lost.backup()
		lost.restoreAfter(time.Hour)
		lost.apply(lost.toKeys(1))
		w.restoreAfter(time.Hour)
		require.NotEqual(t, lost.FirstAccount(), w.FirstAccount(), "a number comes round")
	})
}
