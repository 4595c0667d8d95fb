package chaos

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/workload"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

const (
	badFramesFault = "bad-frames"
	// badFramesEvery is the blocks between two tries. After each that is posted, the sequencers must cut their chunks anew.
	badFramesEvery = 4
	// farAhead is a sequence number that no key of a run reaches.
	farAhead = 1 << 30
)

// forgeries are the frames with false signatures that a run has made, for the load's own books, which check none.
type forgeries struct{ frames sync.Map }

func (f *forgeries) has(frame []byte) bool {
	_, found := f.frames.Load(string(frame))
	return found
}

// forgedFrames is what the load is told of bad frames.
func (r *run) forgedFrames() func([]byte) bool {
	if !r.names(badFramesFault) {
		return nil
	}
	return r.forgeries.has
}

// badFrames is a holder of the posting key who slips chunks of bad frames in among the sequencers' own.
func (s *strike) badFrames() error {
	key, err := s.cluster.Operator()
	if err != nil {
		return err
	}
	up, err := ledgerclient.New(s.cluster.Genesis, s.cluster.Ledger)
	if err != nil {
		return err
	}
	defer up.Close()
	up.Statuses(s.ctx)
	var (
		from, end = up.Tip().Height + 1, time.Now().Add(s.hold)
		racing    = map[merkle.Hash]uint64{}
		over      = errors.New("the fault is over")
		last      *ledger.Data // chunk of the ledger's
		honest    []byte       // a frame that has been posted
		rested    = badFramesEvery
		won       bool
	)
	err = up.Follow(s.ctx, from, func(b ledgerclient.Block) error {
		for _, d := range b.Data {
			if last = d; racing[d.Hash] != 0 {
				rested, won = 0, true
			} else if d.Frames > 0 {
				header, _ := frame.ReadHeader(d.Pieces()[0])
				honest = d.Pieces()[0][:header.Size()]
			}
		}
		// Each try is a race with the sequencers, so the fault lasts until one is won.
		if late := time.Since(end); late > 0 && won || late > recoveryLimit {
			return over
		}
		if rested++; rested < badFramesEvery || honest == nil {
			return nil
		}
		data := s.badChunk(last, honest)
		racing[data.Hash] = data.Number
		s.record.Hostile(data.Hash)
		for node := range up.Nodes() {
			s.background.Go(func() { _, _ = up.Upload(s.ctx, node, data.Sign(key, s.chain), data) }) // the blocks show whether it landed
		}
		return nil
	})
	if !errors.Is(err, over) {
		return err
	}
	posted, err := countWinners(s.ctx, up, from, racing)
	if posted == 0 && err == nil {
		s.problem("%s was not exercised: none of %d chunks was posted", badFramesFault, len(racing))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.rivalsPosted += posted
	s.note = fmt.Sprintf("%d chunks were offered, and %d were posted", len(racing), posted)
	return err
}

// badChunk follows last, and has one frame of each bad kind. Of rivals a proposer takes the lowest hash, so its own is low.
func (s *strike) badChunk(last *ledger.Data, honest []byte) *ledger.Data {
	const work = 64
	body := func(key, sequence uint64) []byte {
		return frame.AppendBody(nil, key, sequence, []frame.Op{{Kind: frame.Transfer, Account: firstFlooder, Amount: 1000}})
	}
	// The leaver has signed nothing yet, so this would be its next transaction.
	victim, theft := []uint64{leaver}, [][]byte{body(leaver, 0)}
	signed := s.population.SignFrame(s.chain, victim, theft, work)
	reheaded := func(change func(*frame.Header), data []byte) []byte {
		header, _ := frame.ReadHeader(data)
		header.Length = uint16(len(data) - frame.HeaderSize)
		change(&header)
		return append(header.Append(nil), data[frame.HeaderSize:]...)
	}
	tampered := bytes.Clone(honest)
	tampered[frame.HeaderSize+s.random.IntN(len(honest)-frame.HeaderSize)] ^= 1 << s.random.IntN(8)
	forged := [][]byte{
		workload.ForgeFrame(theft, work),
		s.population.SignFrame(frame.ChainID{1}, victim, theft, work),
		s.population.SignFrame(s.chain, []uint64{firstFlooder}, theft, work), // by another's key
		s.population.SignFrame(s.chain, []uint64{leaver, leaver}, [][]byte{theft[0], body(farAhead, 0)}, work),
		tampered,
		// With a byte more, the first of s may read as an extra. The frame is then well formed, and the rest is no signature.
		reheaded(func(*frame.Header) {}, append(bytes.Clone(signed), 0)),
	}
	for _, data := range forged {
		s.forgeries.frames.Store(string(data), true)
	}
	chunk := &ledger.Chunk{Number: last.Number + 1, Prev: last.Hash, Frames: slices.Concat(forged, [][]byte{
		honest, // again
		s.population.SignFrame(s.chain, victim, [][]byte{body(leaver, farAhead)}, work),
		reheaded(func(h *frame.Header) { h.Signatures++ }, signed),
		reheaded(func(h *frame.Header) { h.Signatures = 0 }, signed),
		reheaded(func(*frame.Header) {}, signed[:len(signed)-1]),
		frame.Header{}.Append(nil),
		nil, // noise
	})}
	for {
		noise := frame.Header{Length: 200, Signatures: 2, Work: work}.Append(nil)
		for range 200 {
			noise = append(noise, byte(s.random.Uint32()))
		}
		chunk.Frames[len(chunk.Frames)-1] = noise
		if data := chunk.Data(); data.Hash[0] < 8 {
			s.forgeries.frames.Store(string(noise), true)
			return data
		}
	}
}
