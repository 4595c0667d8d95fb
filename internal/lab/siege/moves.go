package siege

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
)

type turn struct {
	duel  game.DuelID
	depth int
}

// moves returns those to send now, and whether they make the verifier's last ones due, so that it should be killed.
func (g *Gang) moves(s *game.State) (txs []game.Tx, kill bool) {
	p, now := s.Params(), s.Height()
	hindmost, rivals := g.hindmost(s)
	if last := hindmost >= p.Splits-2 && hindmost < p.Splits; last && !g.wave.killed && g.wave.name != Apart && rivals == 0 {
		// A verifier has the most to do again if it dies as a batch is sealed, before its checkpoint.
		kill = now%g.batchBlocks == 0
		g.wave.killed = kill
		if !kill {
			hindmost = -1
		}
	}
	// Duels among the liars give the verifier a busy ledger to follow. They leave room for
	// its moves, even if two blocks' worth land together, so that its clock counts only its own time.
	room := p.Tables.Moves/2 - len(g.wave.liars)
	sent := make(map[turn]uint64, len(g.sent))
	for _, d := range player.Due(s, g.key) {
		name := turn{d.ID, d.Depth}
		if at, was := g.sent[name]; was && now < at+resendBlocks {
			sent[name] = at
			continue
		}
		stake, _ := s.Stake(d.Mover().Stake)
		l := g.liars[stake.Tag]
		if !l.arrived && d.Splitter().Owner != g.key && d.Span < machine.FrameSteps && d.Start/machine.FrameSteps == l.target/machine.FrameSteps {
			l.arrived = true
			if !l.repeats {
				g.wave.arrived++
			}
		}
		var wanted bool
		switch {
		case d.Splitter().Owner == g.key:
			if d.Span > 1 {
				wanted = room > 0
				room--
			}
		case now+resendBlocks >= player.LandBy(p, d):
			wanted = true
		case g.wave.name == Apart:
			wanted = now >= d.Since+l.pause || d.Span == 1
		default:
			wanted = d.Depth <= hindmost
		}
		if !wanted {
			continue
		}
		if move := g.answer(p, d, l); move != nil {
			txs, sent[name] = append(txs, move), now
		}
	}
	g.sent = sent
	return txs, kill
}

// hindmost returns the depth that all the wave's duels with the verifier have reached, and how many of them wait for it.
func (g *Gang) hindmost(s *game.State) (depth, waiting int) {
	if slices.ContainsFunc(g.wave.liars, func(l *liar) bool { return l.backedAt != landed }) {
		return -1, 0
	}
	depth = s.Params().Splits
	for d := range s.Duels() {
		if d.Mover().Owner != d.Splitter().Owner {
			depth = min(depth, d.Depth)
		}
		if d.Mover().Owner != g.key {
			waiting++
		}
	}
	return depth, waiting
}

// answer picks the part that has the liar's target. A liar that must end the duel heads for its frame's first
// step instead, whose proof needs only the root: by then the verifier has had to emulate the frame, to check the liar's split of it.
func (g *Gang) answer(p game.Params, d game.Duel, l *liar) *game.Move {
	move := &game.Move{Duel: d.ID, Depth: d.Depth}
	if d.Span == 1 {
		proof, err := machine.PastEnd(d.Cuts[0]).Prove(0)
		if err != nil || d.Start%machine.FrameSteps != 0 {
			return nil
		}
		move.Proof = proof
		return move
	}
	ends := (p.Splits-d.Depth)%2 == 0
	if part := (l.target - d.Start) / d.Span; l.target >= d.Start && (!ends || d.Span >= machine.FrameSteps) {
		move.Pick = int(part % uint64(len(d.Cuts)-1))
	}
	if !ends && d.Span*uint64(p.Parts) == machine.FrameSteps {
		move.Pick = lastWholePart(d.Cuts)
	}
	start, span := d.Position(move.Pick), d.Span/uint64(p.Parts)
	roots := g.batches[d.Batch-1].roots
	move.Hashes = make([]merkle.Hash, p.Parts)
	for i := range move.Hashes {
		at := start + uint64(i+1)*span
		index, step := machine.Split(at)
		root, known := roots[index]
		if !known || step != 0 || at > l.target {
			root = noise(uint64(d.ID)<<8|uint64(d.Depth), at)
		}
		move.Hashes[i] = root
	}
	end := &move.Hashes[p.Parts-1]
	if d.Depth == 0 {
		*end = d.Mover().Root
	} else if *end == d.Cuts[move.Pick+1] {
		end[0]++
	}
	return move
}

// lastWholePart returns the last part of the verifier's split of a frame in which the machine never halts. It is the
// dearest to get to, and to split. A halted machine keeps its hash, until the frame's last step.
func lastWholePart(cuts []merkle.Hash) int {
	halted := slices.Index(cuts, cuts[len(cuts)-2])
	return max(halted-2, 0)
}

func noise(salt, position uint64) merkle.Hash {
	var b [16]byte
	binary.LittleEndian.PutUint64(b[:], salt)
	binary.LittleEndian.PutUint64(b[8:], position)
	return sha256.Sum256(b[:])
}
