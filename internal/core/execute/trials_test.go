package execute

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/unposted"
	"github.com/tidewell/quayside/internal/core/frame"
)

func teamOn(v *venue) *Executor {
	x := NewUnrecorded(v.opening.Copy())
	x.Cores, x.leastShared = max(testCores, leastTeam), 0
	return x
}

// tryShared has a team try some frames, and returns each one's order and turn.
func tryShared(t *testing.T, x *Executor, frames [][][]byte, height uint64, unposted *unposted.Credits, record *exchange.Recorder) (orders [][]int, turns []int) {
	plan := Plan{Unposted: unposted, Tried: func(_ int, order []int, turn int) {
		orders, turns = append(orders, slices.Clone(order)), append(turns, turn)
	}}
	for _, txs := range frames {
		plan.Frames = append(plan.Frames, parseAll(t, txs))
	}
	record.Reset()
	x.TryTurns(plan, height, 0, record)
	return orders, turns
}

func TestTurnsThatATeamTriesGiveWhatItForesawAndTheSerialStatements(t *testing.T) {
	var inTurns, putOff int
	for seed := range uint64(16) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			g := newTraffic(t, 2*seed)
			x, preview := newTwin(g.venue), teamOn(g.venue)
			accountOf := func(tx []byte) uint64 {
				key, _ := g.Key(parseAll(t, [][]byte{tx})[0].Key)
				return key.Account
			}
			byAccount := func(a, b []byte) int { return int(accountOf(a)) - int(accountOf(b)) }
			var foreseen exchange.Recorder
			for range 12 {
				fees := g.setFees()
				fees.First = true
				g.add(fees, true)
				preview.Run(g.frames, g.authentic, nil)
				x.catchUp(t, g.venue)

				frames := make([][][]byte, 1+g.random.IntN(splicedFrames+2))
				for n := range frames {
					for range 1 + g.random.IntN(30) {
						next := g.deskTx
						if g.random.IntN(30) == 0 {
							next = g.randomTx
						}
						frames[n] = append(frames[n], next())
					}
				}
				preview.team().triesNext(aloneFrames) // which ends its rest
				orders, turns := tryShared(t, preview, frames, g.height, nil, &foreseen)
				g.record.Reset()
				x.record.Reset()
				results := foreseen.Txs
				for n, txs := range frames {
					ordered, extras, parsed := make([][]byte, len(txs)), make([]uint32, len(txs)), parseAll(t, txs)
					for at, i := range orders[n] {
						ordered[at] = txs[i]
						extras[at] = exchange.WorkToDeclare(&foreseen, &parsed[i].Entry, &results[at]) - exchange.FixedWork(&parsed[i].Entry)
					}
					results, inTurns, putOff = results[len(txs):], inTurns+turns[n], putOff+len(txs)-turns[n]
					require.Equal(t, slices.SortedStableFunc(slices.Values(txs), byAccount), slices.SortedStableFunc(slices.Values(ordered), byAccount))
					g.add(sequenced(frame.MaxFrameWork, ordered...), true)
					g.frames[n].Bytes = withTurn(t, g.Spread(), ordered, frame.Turn{Txs: turns[n]}, extras, len(txs)*exchange.YoungKeyWork).Bytes
				}
				requireEqual(t, "foreseen outcome", g.record.Outcomes, foreseen.Outcomes)
				requireEqual(t, "foreseen event", g.record.Events, foreseen.Events)
				x.catchUp(t, g.venue)
			}
		})
	}
	require.Greater(t, inTurns, putOff)
	require.Greater(t, putOff, inTurns/20)
}

func wideVenue(t *testing.T, funds ...uint64) *venue {
	return wideVenueOf(t, exchange.Edition, funds...)
}

func wideVenueOf(t *testing.T, edition uint32, funds ...uint64) *venue {
	return newVenue(t, exchange.Setup{Edition: edition, Assets: testAssets, DayBlocks: 1, ReferenceRoom: 50, Width: 4,
		Room:    exchange.Room{NewKeys: 1, Orders: 100, Outbox: 1},
		Markets: []exchange.Market{{Base: 1, Lot: 1, Tick: 1}, {Base: 2, Lot: 1, Tick: 1}}}, funds)
}

func bidOf(market uint16, lots uint64) frame.Op {
	return frame.Op{Kind: frame.PlaceOrder, Market: market, Side: frame.Buy, OrderID: 1, Price: 1, Lots: lots}
}

func TestATeamKeepsNoDrawInATurnThatNeedsAnUnpostedGift(t *testing.T) {
	for want, unposted := range map[int]*unposted.Credits{2: nil, 1: unposted.New(0x9e3779b97f4a7c15)} {
		v := wideVenue(t, 100, 100)
		_, turns := tryShared(t, teamOn(v), [][][]byte{
			{v.tx(0, bidOf(0, 100)), v.tx(1, frame.Op{Kind: frame.Transfer, Account: 0, Amount: 100})},
			{v.tx(0, frame.Op{Kind: frame.Cancel, OrderID: 1}), v.tx(0, bidOf(1, 100))},
		}, 2, unposted, &exchange.Recorder{KeepsCredits: true})
		require.Equal(t, []int{2, want}, turns)
	}
}

func TestOneCoreTakesOverWhileManyHaveNoSpareFunds(t *testing.T) {
	v := wideVenue(t, 100)
	var frames [][][]byte
	for range 2 * splicedFrames {
		frames = append(frames, [][]byte{v.tx(0, frame.Op{Kind: frame.Cancel, OrderID: 1}), v.tx(0, bidOf(0, 100))})
	}
	_, turns := tryShared(t, teamOn(v), frames, 2, nil, new(exchange.Recorder))
	require.Equal(t, []int{2, 1, 1, 1, 2, 2, 2, 2}, turns)
}

func TestALostCancelSpoilsNoMoveOfABid(t *testing.T) { // PR8
	second := bidOf(0, 100)
	second.OrderID = 2
	// foresee returns how many of the move a turn gets, if the cancel before it has that last block.
	foresee := func(t *testing.T, edition uint32, cores int, lastBlock uint64) int {
		v := wideVenueOf(t, edition, 200)
		bids := [][]byte{v.tx(0, bidOf(0, 100)), v.tx(0, second)}
		lost := unsigned(0, v.nextSequence(0), lastBlock, frame.Op{Kind: frame.Cancel, OrderID: 1})
		move := [][]byte{v.tx(0, frame.Op{Kind: frame.Cancel, OrderID: 2}), v.tx(0, bidOf(1, 100))}
		x := teamOn(v)
		x.Cores = cores
		_, turns := tryShared(t, x, [][][]byte{bids, {lost}, move}, 2, unposted.New(0x9e3779b97f4a7c15), &exchange.Recorder{KeepsCredits: true})
		return turns[2]
	}
	for _, edition := range []uint32{2, exchange.Edition} {
		for _, cores := range []int{1, leastTeam} {
			w := wideVenueOf(t, edition, 200)
			// The cancel of no order stands for the one that expired.
			w.add(sequenced(frame.MaxFrameWork, w.tx(0, bidOf(0, 100)), w.tx(0, second), w.tx(0, frame.Op{Kind: frame.Cancel, OrderID: 9})), true)
			txs := [][]byte{w.tx(0, frame.Op{Kind: frame.Cancel, OrderID: 2}), w.tx(0, bidOf(1, 100))}
			w.add(withTurn(t, w.Spread(), txs, frame.Turn{Txs: foresee(t, edition, cores, 9)}, []uint32{20, 20}, 100), true)
			require.Equal(t, exchange.OK, w.record.Outcomes[len(w.record.Outcomes)-1], "edition %d, %d cores", edition, cores)
			require.Equal(t, 2, foresee(t, edition, cores, 0), "a cancel that cannot expire puts nothing off")
		}
	}
}
