package ledgerclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/era/eratest"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func storyGenesis() *genesis.Genesis { return validatortest.Genesis(storytest.Keys[:4]) }

func reader(t *testing.T, nodes ...*storytest.Node) *ledgerclient.Client {
	var addresses []string
	for _, s := range nodes {
		addresses = append(addresses, s.Address)
	}
	up := must(ledgerclient.New(nodes[0].Genesis, addresses))
	t.Cleanup(up.Close)
	return up
}

// erasRead returns the era that each block up to last names.
func erasRead(t *testing.T, up *ledgerclient.Client, last uint64) (names []string) {
	err := up.Follow(t.Context(), 1, func(b ledgerclient.Block) error {
		names = append(names, string(b.Txs[0]))
		if b.Height == last {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	return names
}

func TestAReaderThatKnowsOnlyTheGenesisFollowsEveryChangeOfValidators(t *testing.T) {
	s := storytest.New(t, storyGenesis())
	s.Grow(2)
	s.ReplaceAll()
	s.Act(era.Change, 10, storytest.Keys[4:9]...)
	s.Grow(1)

	block, err := reader(t, s).Block(t.Context(), 11)
	require.NoError(t, err)
	require.Equal(t, s.Era.Name(), string(block.Txs[0]))
	require.EqualValues(t, 11, reader(t, s).Client.Tip(t.Context()))

	up := reader(t, s)
	require.Len(t, erasRead(t, up, 11), 11)
	require.Equal(t, eratest.SetOf(storytest.Keys[4:9]...), up.Validators())
}

func TestAnOutlineIsExactlyItsBlocksTransactions(t *testing.T) {
	s := storytest.New(t, storyGenesis())
	s.Grow(2)
	s.ReplaceAll()
	eras, told := reader(t, s).Eras, must(s.GetOutline(t.Context(), &api.LedgerGetOutlineRequest{Height: 9}))

	outline, err := eras.Outline(t.Context(), s, told, 9)
	require.NoError(t, err)
	found, before := outline.Find([]byte(s.Era.Name()))
	require.True(t, found)
	require.Zero(t, before)
	found, before = outline.Find([]byte("another"))
	require.False(t, found)
	require.EqualValues(t, 2, before)

	_, err = eras.Outline(t.Context(), s, told, 10)
	require.Error(t, err)
	told.Hashes, told.InboxItems = append(told.Hashes, told.Hashes[0]), append(told.InboxItems, 0)
	_, err = eras.Outline(t.Context(), s, told, 9)
	require.Error(t, err)
}

func TestValidatorsThatHaveRetiredCannotMisleadAReaderThatKnowsIt(t *testing.T) {
	g := storyGenesis()
	honest, retired, usurper := storytest.New(t, g), storytest.New(t, g), storytest.New(t, g)
	honest.Grow(2)
	honest.ReplaceAll()
	retired.Grow(50)
	usurper.Grow(2)
	for range 5 { // so that its number is the highest
		usurper.Act(era.Restore, 2, storytest.Keys[:4]...)
		usurper.Grow(50)
	}

	up := reader(t, retired, usurper, honest)
	require.NoError(t, up.Eras.Learn(honest.Handovers...))
	up.AskFirst(0)
	require.Equal(t, erasRead(t, reader(t, honest), 10), erasRead(t, up, 10))
	up.Statuses(t.Context())
	require.EqualValues(t, 10, up.Tip().Height)
	require.EqualValues(t, 10, up.Client.Tip(t.Context()))
}

func TestAnActWithoutItsFirstBlockRollsNobodyBack(t *testing.T) {
	g := storyGenesis()
	honest, liar := storytest.New(t, g), storytest.New(t, g)
	honest.Grow(9)
	liar.Grow(9)
	draft := liar.Act(era.Restore, 3, storytest.Keys[:4]...)
	liar.Handovers = []era.Handover{eratest.Handover([]era.Act{draft}, 4, storytest.Keys[0])}

	up := reader(t, liar, honest)
	statuses := up.Statuses(t.Context())
	require.ErrorContains(t, statuses[0].Err, "did not sign block 4")
	require.Zero(t, up.Eras.List().Newest().Number)
	require.Len(t, erasRead(t, up, 9), 9)
}

func TestAnActEndsAFollowerOnlyIfItIsPastTheCut(t *testing.T) {
	for cut, lost := range map[uint64]bool{5: true, 6: false} {
		s := storytest.New(t, storyGenesis())
		s.Grow(6)
		up := reader(t, s)
		err := up.Follow(t.Context(), 1, func(b ledgerclient.Block) error {
			switch b.Height {
			case 6:
				s.Act(era.Restore, cut, storytest.Keys[:4]...)
				s.Grow(1)
			case 7:
				return errDone
			}
			return nil
		})
		require.ErrorIs(t, err, map[bool]error{true: ledgerclient.ErrRolledBack, false: errDone}[lost])
		require.Equal(t, cut+1, up.Tip().Height)
	}
}

func TestTheTipFallsToTheRestoredLedgers(t *testing.T) {
	s := storytest.New(t, storyGenesis())
	s.Grow(30)
	up := reader(t, s)
	up.Statuses(t.Context())
	require.EqualValues(t, 30, up.Tip().Height)
	s.Act(era.Restore, 4, storytest.Keys[:4]...)
	s.Grow(3)
	up.Statuses(t.Context())
	require.EqualValues(t, 7, up.Tip().Height)
}

// Their blocks from before the change pass every check, so only the handover shows that these are not the newest.
func TestRetiredValidatorsCannotPassOffEarlierBlocksAsTheTip(t *testing.T) {
	t.Parallel()
	g := storyGenesis()
	honest, retired := storytest.New(t, g), storytest.New(t, g)
	honest.Grow(20)
	honest.ReplaceAll()
	retired.AppHash = must(ledger.New(g)).Hash()
	retired.Grow(5)

	up := reader(t, retired)
	_, err := up.FreshHeight(t.Context())
	require.NoError(t, err)
	_, err = up.FinalRoot(t.Context())
	require.NoError(t, err)
	_, err = up.Cursors(t.Context())
	require.NoError(t, err)

	require.NoError(t, up.Eras.Learn(honest.Handovers...))
	require.Zero(t, up.Client.Tip(t.Context()))
	_, err = up.Cursors(t.Context())
	require.ErrorContains(t, err, "a handover proves block 27")
	_, err = up.FreshHeight(t.Context())
	require.ErrorContains(t, err, "a handover proves block 27")
	_, err = up.FinalRoot(t.Context())
	require.ErrorContains(t, err, "a handover proves block 27")
}

func TestOneHonestNodeExposesRetiredValidatorsToANewReader(t *testing.T) {
	g := storyGenesis()
	honest, retired := storytest.New(t, g), storytest.New(t, g)
	honest.Grow(2)
	honest.ReplaceAll()
	retired.Grow(50)
	up := reader(t, retired, honest)
	up.Statuses(t.Context())
	require.EqualValues(t, 10, up.Tip().Height)
}

func TestANewReaderThatReachesOnlyRetiredValidatorsIsNotMisled(t *testing.T) {
	const symptom = "it takes their blocks for the present"
	knownbug.Expect(t, knownbug.Bug{ID: "UP84", Symptom: symptom}, func(t *testing.T) {
		retired := storytest.New(t, storyGenesis())
		retired.Grow(2)
		retired.ReplaceAll()
		retired.Forget(2)
		retired.Era.Number = 0
		retired.Grow(50)
		_, err := reader(t, retired).FreshHeight(t.Context())
		require.Error(t, err, symptom)
	})
}
