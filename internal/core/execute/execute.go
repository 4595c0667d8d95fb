// Package execute runs many frames in order, while helpers decode those to come, and share the tasks of each turn.
//
// No helper is ever needed, since the caller does whatever none has started.
package execute

import (
	"slices"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/exchange/rules"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
)

// MaxCores is the most that an executor can use.
const MaxCores = rules.MaxHosts

const (
	// serialCores are all that frames with no turn can use. Two decoders are faster than the rules.
	serialCores = 3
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
	// InOrder keeps turns on the caller's goroutine, so that helpers only decode.
	InOrder bool

	host   *exchange.Host
	writer *state.Writer
	frames [stageFrames]decoded.Frame
	crew   crew

	newLane     func() *state.Writer // nil if the store has none, and turns then run on one core
	turns       team
	teamKind    teamKind
	leastShared int // the work for which they are shared
}

// New returns an executor that leaves a store's roots and clones cheap. It records no waves.
func New(store *state.Store) *Executor { return newOn(store, store.Writer()) }

// NewLaned returns an executor that writes through [state.Store.Lane].
func NewLaned(store *state.Store) *Executor { return newOnLanes(store, store.Lane) }

// NewUnrecorded is [NewLaned] for a caller that wants only the state. It is the fastest, and returns no pieces.
func NewUnrecorded(store *state.Store) *Executor { return newOnLanes(store, store.UnrecordedLane) }

// NewMarking is [NewLaned] for a caller that also takes the store's roots.
func NewMarking(store *state.Store) *Executor { return newOnLanes(store, store.MarkingLane) }

func newOn(store *state.Store, writer *state.Writer) *Executor {
	return &Executor{host: exchange.NewHostOn(store, writer), writer: writer, leastShared: wakingWork}
}

func newOnLanes(store *state.Store, newLane func() *state.Writer) *Executor {
	x := newOn(store, newLane())
	x.newLane = newLane
	return x
}

// Useful returns how many of some cores it would keep busy. A caller that shares out cores need give it no more.
func (x *Executor) Useful(cores int) int { return min(cores, 2*int(x.host.Width()), MaxCores) }

// Run applies frames, given the verdicts on their signatures, and appends what happened
// to recorder, which may be nil. An executor from [NewLaned] returns the change, in pieces
// that the caller must append to a journal or discard. A cell may be in several.
func (x *Executor) Run(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder) (pieces []*state.Wave) {
	return slices.DeleteFunc(x.run(frames, authentic, recorder, false), (*state.Wave).IsEmpty)
}

func (x *Executor) run(frames []frame.Placed, authentic []bool, recorder *exchange.Recorder, apart bool) (pieces []*state.Wave) {
	x.host.Recorder = recorder
	for first := 0; first < len(frames); {
		count, shared := x.nextStage(frames[first:min(first+stageFrames, len(frames))])
		some, authentic := frames[first:][:count], authentic[first:]
		if first += count; shared {
			pieces = x.team().run(pieces, some, authentic, x.frames[:], recorder, apart)
			continue
		}
		if !apart {
			x.writer.ExpectLong()
		}
		decode := func(i int) { x.frames[i].Decode(&some[i], authentic[i]) }
		x.perform(count, weightOf(some), decode, func(i int) {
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

// nextStage returns how many of some frames run next, and whether they are for [turns].
func (x *Executor) nextStage(frames []frame.Placed) (count int, shared bool) {
	if x.Cores < 2 || x.InOrder || x.newLane == nil || x.host.Width() == 1 {
		return len(frames), false
	}
	shared = frames[0].Kind == frame.Sequenced
	for count = 1; count < len(frames) && (frames[count].Kind == frame.Sequenced) == shared && !frames[count].First; {
		count++
	}
	return count, shared && weightOf(frames[:count])*int(x.host.Width()) >= x.leastShared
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
	d := &decoding{frames: frames, decode: decode}
	if weight >= wakingWork {
		x.crew.post(&job{min(x.Cores, serialCores, frames), decoderPatience, d.work})
		defer x.crew.rest()
	}
	for i := range frames {
		d.await(i)
		run(i)
	}
}
