package posted

import (
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/exchange/decoded"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/hint"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/follow/replay"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// Another core decodes frames in groups, which are worth waking it for, and keeps so many ahead.
const groupFrames, groupsAhead = 16, 2

// made returns whether each of a block's frames is known to have come from this node's log.
func (v *View) made(effects *ledger.Effects) []bool {
	made, log := make([]bool, len(effects.Frames)), v.Replica.Log()
	for _, chunk := range effects.Chunks {
		own := log.Made(backlog.Link{Number: chunk.Number, Hash: chunk.Hash})
		for i := chunk.Start; i < chunk.End; i++ {
			made[i] = own
		}
	}
	return made
}

// authenticate returns whether each frame's signatures hold. Unless the block is doubted, it checks
// only those that the log has not made.
func (v *View) authenticate(signingID frame.ChainID, frames []frame.Placed, made []bool, doubted bool) []bool {
	authentic := slices.Clone(made)
	if doubted {
		clear(authentic)
	}
	var others []frame.Placed
	for i, placed := range frames {
		if !authentic[i] {
			others = append(others, placed)
		}
	}
	verdicts := replay.Authenticate(signingID, v.runner.Store, others)
	for i := range authentic {
		if !authentic[i] {
			authentic[i], verdicts = verdicts[0], verdicts[1:]
		}
	}
	return authentic
}

// execute runs a block's frames, and returns their fingerprints.
func (v *View) execute(effects *ledger.Effects, doubted bool, timer *stage.Timer) (prints []Fingerprint) {
	began, made := time.Now(), v.made(effects)
	for first, frames := range frame.Spans(effects.Frames) {
		made := made[first:][:len(frames)]
		prints = append(prints, v.executeSpan(effects.Height, frames, made, v.authenticate(effects.SigningID, frames, made, doubted), began, timer)...)
	}
	return prints
}

func (v *View) executeSpan(height uint64, frames []frame.Placed, made, authentic []bool, began time.Time, timer *stage.Timer) []Fingerprint {
	prints, spare := make([]Fingerprint, 0, len(frames)), v.Genesis.BlockTime()/16
	groups, signers := v.decoder.start(frames, authentic), v.Signers()
	var group []decoded.Frame // what is left of it
	for at := range frames {
		if len(group) == 0 {
			timer.Wait("decoding")
			group = <-groups
			timer.Busy()
		}
		txs := group[0].Entries
		timer.Wait("readers")
		v.cells.Lock()
		timer.Busy()
		prints, group = append(prints, v.runner.RunDecoded(&group[0], &frames[at], authentic[at])), group[1:]
		v.cells.Unlock()
		v.noteVoid(height, made[at:at+1])
		v.done.Add(sequencedIn(&frames[at]))
		signers.follow(exchange.NewView(v.runner.Store), &frames[at], txs, v.runner.Record.Txs)
		// Linux takes this thread's core for a quiet one at first, and wakes others onto it, where each would wait for
		// milliseconds. Giving way is free on an idle machine, and a busy one loses only the spare time. See journal/the-wait.md.
		if !v.Hurries() && time.Since(began) < spare {
			hint.GiveWay()
		}
	}
	signers.endBlock(exchange.NewView(v.runner.Store))
	return prints
}

func sequencedIn(p *frame.Placed) uint64 {
	if p.Kind != frame.Sequenced {
		return 0
	}
	return uint64(backlog.SizeOf(p.Bytes).Signatures)
}

// decoder is the memory of the groups that wait, the one that is being decoded, and the one that is being run.
type decoder [groupsAhead + 2][groupFrames]decoded.Frame

// start decodes frames, and sends them in groups. Each is good until the next is received. The caller must take them all.
func (d *decoder) start(frames []frame.Placed, authentic []bool) <-chan []decoded.Frame {
	groups := make(chan []decoded.Frame, groupsAhead)
	decode := func(first int) {
		timer, group := stage.Start("decode"), d[first/groupFrames%len(d)][:min(groupFrames, len(frames)-first)]
		for i := range group {
			group[i].Decode(&frames[first+i], authentic[first+i])
		}
		timer.Stop()
		groups <- group
	}
	go func() {
		for first := 0; first < len(frames); first += groupFrames {
			decode(first)
		}
	}()
	return groups
}
