package execute

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// Full stages of full frames, with the executor left to its own choices.
func TestOrdinaryTrafficIsAllSpread(t *testing.T) {
	population := workload.NewPopulation(1, 6000)
	for _, skew := range []workload.Skew{workload.Zipf, workload.Hot} {
		generator, err := population.NewGenerator(workload.Config{Mix: workload.Exchange, Skew: skew, Edition: exchange.Edition})
		require.NoError(t, err)
		v := openVenue(t, workload.Setup(), population.Opening())
		x := newTwin(v)
		x.Insist = false
		const stages = 3
		for i := range stages * stageFrames {
			v.add(frame.Placed{First: i%(2*stageFrames) == 0, Bytes: generator.Frame(frame.MaxSignatures)}, true)
			if i%stageFrames > 50 { // as a verifier cuts a heavy stretch
				v.endWave()
			}
		}
		x.catchUp(t, v)
		require.Equal(t, Counts{Spread: stages * stageFrames}, x.Counts(), skew)
		if skew == workload.Hot {
			require.Less(t, x.Useful(MaxCores), 6, "more cores would wait for the hot market")
		}
	}
}

func TestNewWalletsAreNumberedInOrderOverAllShards(t *testing.T) {
	const payees, assets = 40, 20
	accounts := slices.Repeat([]exchange.OpeningAccount{{PublicKey: goodKey}}, 1+payees)
	for asset := range uint8(assets) {
		accounts[0].Holdings = append(accounts[0].Holdings, exchange.Holding{Asset: asset, Amount: payees})
	}
	v := openVenue(t, exchange.Setup{Edition: exchange.Edition, Assets: assets}, slices.Values(accounts))
	x := newTwin(v)
	for asset := range uint8(assets) {
		var ops []frame.Op
		for payee := range uint64(payees) {
			ops = append(ops, frame.Op{Kind: frame.Transfer, Asset: asset, Account: 1 + payee, Amount: 1})
		}
		if v.add(sequenced(frame.TxWork, v.tx(0, ops...)), true); asset%3 == 0 {
			v.endWave()
		}
	}
	x.catchUp(t, v)
	require.Equal(t, Counts{Spread: assets}, x.Counts())
}

func TestAllOfAnOverspendersMarksAreCorrectedAtOnce(t *testing.T) {
	v := twoMarkets(t, 100, 100)
	x := newTwin(v)
	for id := range uint32(50) {
		v.add(sequenced(100, v.tx(0, order(frame.Buy, id, 30, 1)), v.tx(1, frame.Op{Kind: frame.Transfer, Asset: 1, Amount: 30})), true)
	}
	x.catchUp(t, v)
	require.Equal(t, Counts{Spread: 50, Undone: 1}, x.Counts())
}

func TestFramesThatThePipelineCannotRunGoAlone(t *testing.T) {
	const ann, bob = 0, 1
	cancel := frame.Op{Kind: frame.Cancel, OrderID: 9}
	for name, test := range map[string]struct {
		frame func(v *venue) frame.Placed
		ends  exchange.Outcome
	}{
		"a waived fee needs the exact balance": {func(v *venue) frame.Placed {
			return sequenced(100, v.tx(bob,
				frame.Op{Kind: frame.Transfer, Account: ann, Amount: 100},
				frame.Op{Kind: frame.Withdraw, Asset: 1, Amount: 100, PublicKey: goodKey}))
		}, exchange.OK},
		"fills use the work of a later order": {func(v *venue) frame.Placed {
			work := exchange.OrderWork + exchange.CancelWork + 3*exchange.FillWork
			return sequenced(uint32(work), v.tx(bob, order(frame.Buy, 1, 5, 3), order(frame.Buy, 2, 0, 1), cancel))
		}, exchange.NoSuchOrder},
	} {
		t.Run(name, func(t *testing.T) {
			setup := exchange.Setup{Edition: exchange.Edition, Assets: 5, Fees: exchange.Fees{Withdrawal: 3}}
			setup.Markets = []exchange.Market{{Base: 1, Lot: 1, Tick: 1}}
			v := newVenue(t, setup, []uint64{100, 100})
			x := newTwin(v)
			v.restMany(ann, 0, 10)
			v.add(test.frame(v), true)
			require.Equal(t, test.ends, v.record.Outcomes[len(v.record.Outcomes)-1])
			v.add(sequenced(100, v.tx(ann, cancel)), true)
			x.catchUp(t, v)
			require.Equal(t, [2]uint64{2, 1}, [2]uint64{x.counts.Spread, x.counts.Alone})
		})
	}
}
