// Package execute runs many frames in order, while helpers decode those to come.
//
// No helper is ever needed, since the caller does whatever none has started.
package execute

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxCores is the most that an executor can use. Two decoders are faster than the rules.
const MaxCores = 3

const (
	// stageFrames are decoded ahead, at most.
	stageFrames = 64
	// Helpers are woken for wakingWork. Decoding bytesPerWork takes about as long as a unit.
	wakingWork   = 6 << 10
	bytesPerWork = 16
)

// Executor runs frames on one store. It is for one goroutine at a time, and the
// store is that goroutine's to read between calls.
type Executor struct {
	// Cores is how many goroutines a call may keep busy, with its caller's. Below 2 it uses only the caller's.
	Cores int

	host   *exchange.Host
	writer *state.Writer
	frames [stageFrames]decoded.Frame
	crew   crew
}

// New returns an executor that leaves a store's roots and clones cheap. It records no waves.
func New(store *state.Store) *Executor { return newOn(store, store.Writer()) }

// NewLaned returns an executor that writes through [state.Store.Lane].
func NewLaned(store *state.Store) *Executor { return newOn(store, store.Lane()) }

// NewUnrecorded is [NewLaned] for a caller that wants only the state. It is the fastest, and returns no pieces.
func NewUnrecorded(store *state.Store) *Executor { return newOn(store, store.UnrecordedLane()) }

// NewMarking is [NewLaned] for a caller that also takes the store's roots.
func NewMarking(store *state.Store) *Executor { return newOn(store, store.MarkingLane()) }

func newOn(store *state.Store, writer *state.Writer) *Executor {
	return &Executor{host: exchange.NewHostOn(store, writer), writer: writer}
}

// Run applies frames, given the verdicts on their signatures, and appends what happened
// to recorder, which may be nil. An executor from [NewLaned] returns the change, in pieces
// that the caller must append to a journal or discard. A cell may be in several.
func (x *Executor) Run(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder) (pieces []*state.Wave) {
	return slices.DeleteFunc(x.run(frames, authentic, recorder, false), (*state.Wave).IsEmpty)
}

func (x *Executor) run(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder, apart bool) (pieces []*state.Wave) {
	x.host.Recorder = recorder
	for first := 0; first < len(frames); first += stageFrames {
		count := min(stageFrames, len(frames)-first)
		some, authentic := frames[first:][:count], authentic[first:]
		if !apart {
			x.writer.ExpectLong()
		}
		decode := (*decoded.Frame).Decode
		if x.host.Edition() >= 4 && !slices.ContainsFunc(some, func(p frame.Placed) bool { return p.Kind == frame.Upgrade }) {
			decode = (*decoded.Frame).DecodePaid
		}
		x.perform(count, weightOf(some), func(i int) { decode(&x.frames[i], &some[i], authentic[i]) }, func(i int) {
			x.host.ApplyDecoded(&x.frames[i], &some[i], authentic[i])
			if apart || i == count-1 {
				pieces = append(pieces, x.writer.Cut())
			} else {
				x.writer.Fold()
			}
		})
	}
	return pieces
}

func appendPiece(pieces []*state.Wave, piece *state.Wave) []*state.Wave {
	if !piece.IsEmpty() {
		return append(pieces, piece)
	}
	return pieces
}

// weightOf returns about how long frames take, in units of work.
func weightOf(frames []frame.Placed) int {
	work, bytes := 0, 0
	for i := range frames {
		_, declared := frame.Cost(frames[i].Kind, frames[i].Bytes)
		work, bytes = work+int(min(declared, frame.MaxFrameWork)), bytes+len(frames[i].Bytes)
	}
	return max(work, bytes/bytesPerWork)
}

// Try runs sequenced transactions that are in no frame yet, and whose signatures hold, as
// the start of a block at that height and payout cursor. Each has a whole allowance of work, and is
// recorded as a frame of its own. Frames of them get the same outcomes if each declares at
// least the work that its transactions used. It returns what [Executor.Run] does.
func (x *Executor) Try(txs []frame.Tx, height, paid uint64, recorder *exchange.Recorder) (pieces []*state.Wave) {
	x.host.Recorder = recorder
	x.host.NewBlock()
	for stage := range slices.Chunk(txs, stageFrames*frame.MaxSignatures) {
		groups, weight := slices.Collect(slices.Chunk(stage, frame.MaxSignatures)), 0
		for i := range stage {
			weight += stage[i].Ops * exchange.OrderWork
		}
		decode := func(i int) { x.frames[i].DecodeTxs(groups[i]) }
		x.perform(len(groups), weight, decode, func(i int) { x.host.TryDecoded(&x.frames[i], groups[i], height, paid) })
	}
	return appendPiece(nil, x.writer.Cut())
}

// perform decodes and runs up to stageFrames frames. Only the caller's goroutine runs them.
func (x *Executor) perform(frames, weight int, decode, run func(frame int)) {
	d := &decoding{frames: frames, helpers: min(x.Cores, MaxCores, frames) - 1, decode: decode}
	if weight >= wakingWork {
		x.crew.post(d)
		defer x.crew.rest()
	}
	for i := range frames {
		d.await(i)
		run(i)
	}
}
