package machine

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/machine/abi"
	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/user/devkeys/seeded"
)

const testAssets = 8

// venue makes frames for a small exchange. It runs them as it goes, to know
// the keys and sequence numbers.
type venue struct {
	opening *state.Store
	host    *exchange.Host
	frames  []frame.Placed
	height  uint64 // of the block being made
}

func publicKey(n uint64) [32]byte { return [32]byte(seeded.PrivateKey(1, n)[32:]) }

// newExchange opens an account for each key. All have plenty of every asset.
func newExchange(keys [][32]byte) *venue { return newExchangeIn(exchange.DefaultRoom(), keys) }

func newExchangeIn(room exchange.Room, keys [][32]byte) *venue {
	return newExchangeWith(testSetup(room), keys)
}

func testSetup(room exchange.Room) exchange.Setup {
	return exchange.Setup{
		Edition: exchange.Edition, Assets: testAssets, Room: room, Fees: exchange.Fees{OpenAccount: 3, AddKey: 2, Withdrawal: 1},
		Markets: []exchange.Market{
			{Base: 6, Quote: 3, Lot: 1, Tick: 1}, // neither fits in an account's own cell
			{Base: 1, Quote: 0, Lot: 100, Tick: 7},
		},
	}
}

// setupOf returns the usual setup, on any edition.
func setupOf(edition uint32) exchange.Setup {
	setup := testSetup(exchange.DefaultRoom())
	setup.Edition = edition
	return setup
}

func newExchangeWith(setup exchange.Setup, keys [][32]byte) *venue {
	store := state.New()
	must(exchange.Open(store, setup, func(yield func(exchange.OpeningAccount) bool) {
		for _, key := range keys {
			account := exchange.OpeningAccount{PublicKey: key}
			for asset := range uint16(testAssets) {
				account.Holdings = append(account.Holdings, exchange.Holding{Asset: asset, Amount: math.MaxUint64 / 2 / uint64(len(keys))})
			}
			yield(account)
		}
	}))
	x := &venue{host: exchange.NewHost(store)}
	x.reopen()
	return x
}

// withOneKey gives every account the key of account 0, which is all that most tests need.
func withOneKey(accounts int) *venue {
	return newExchange(slices.Repeat([][32]byte{publicKey(0)}, accounts))
}

// reopen makes the present state the opening one.
func (x *venue) reopen() { x.opening, x.frames = x.host.State.Clone(), nil }

func (x *venue) add(p frame.Placed, authentic bool) {
	p.First = p.First || len(x.frames) == 0
	x.frames = append(x.frames, p)
	x.host.Apply(p, authentic)
}

// aggregate makes a sequenced frame of signed transactions, one for each key.
func aggregate(txs [][]byte, keys [][32]byte, work uint32) []byte {
	var challenges []sig.Challenge
	var scalars [][32]byte
	for i, tx := range txs {
		body, signature := tx[:len(tx)-64], tx[len(tx)-64:]
		message := frame.AppendMessage(nil, testChain, frame.DomainSequenced, body)
		challenges = append(challenges, sig.ChallengeOf((*[32]byte)(signature), &keys[i], message))
		scalars = append(scalars, [32]byte(signature[32:]))
	}
	s := sig.Aggregate(challenges, scalars)
	return frame.AppendFrame(nil, txs, &s, work)
}

// oneKeyFrame has a first transaction from each account, counting from first.
func oneKeyFrame(first uint64, txs [][]frame.Op) []byte {
	var signed [][]byte
	for i, ops := range txs {
		signed = append(signed, frame.Sign(seeded.PrivateKey(1, 0), testChain, frame.DomainSequenced, first+uint64(i), 0, ops))
	}
	return aggregate(signed, slices.Repeat([][32]byte{publicKey(0)}, len(txs)), frame.MaxFrameWork)
}

// replayed is one frame, both ways.
type replayed struct {
	run       *Run
	end       End
	verdict   exchange.Verdict
	work      uint32
	stretched uint32 // the most steps for a unit, from edition 4
}

// replay runs the frames as one batch through a verifier's engine, then each in
// the machine, and requires the same root after every one.
func (x *venue) replay(t testing.TB) ([]replayed, *exchange.Recorder) {
	t.Helper()
	store := x.opening.Clone()
	engine, err := replay.Create(replay.Config{Dir: t.TempDir(), Chain: testChain}, store, replay.Checkpoint{Root: store.Root()})
	require.NoError(t, err)
	defer engine.Close()
	recorder := &exchange.Recorder{}
	require.NoError(t, engine.Apply(engine.Prepare(1, x.frames), recorder, nil))
	must(engine.Seal(1))
	indexes := make([]uint32, len(x.frames))
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	roots := must(engine.FrameRoots(1, append(indexes, uint32(len(indexes)))))
	var all []replayed
	for i, w := range must(engine.Witnesses(1, indexes)) {
		r := replayed{verdict: recorder.Frames[i].Verdict}
		r.run = must(NewRun(Frame{Batch{testChain, w.Frames, w.Count}, uint32(i), w.Frame, w.Path, w.State}))
		r.end, err = r.run.Result()
		require.NoError(t, err, "frame %d", i)
		require.Empty(t, r.end.Void, "frame %d", i)
		require.Equal(t, roots[i+1], r.end.Root, "frame %d, natively %s: %x", i, r.verdict, w.Frame.Bytes)
		for _, tx := range recorder.TxsOf(recorder.Frames[i]) {
			r.work += tx.Work
		}
		if sitesOf()[r.run.image] != nil {
			r.stretched = requireWithinCeilings(t, r.run, recorder.TxsOf(recorder.Frames[i]))
		}
		all = append(all, r)
	}
	return all, recorder
}

// firstCall returns the first host call of a kind in a transaction, or in none if that is -1.
func firstCall(t testing.TB, run *Run, call abi.Call, transaction int) HostCall {
	t.Helper()
	calls := must(run.Calls())
	i := slices.IndexFunc(calls, func(c HostCall) bool { return c.Call == call && c.Transaction == transaction })
	require.GreaterOrEqual(t, i, 0, "no call %d in transaction %d", call, transaction)
	return calls[i]
}

// withWork returns a sequenced frame with another declared work, which no signature covers.
func withWork(data []byte, work uint32) []byte {
	data = slices.Clone(data)
	binary.LittleEndian.PutUint32(data[4:], work)
	return data
}
