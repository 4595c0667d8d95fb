package defence

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/core/dispute/game"
	"github.com/tidewell/quayside/internal/core/dispute/player"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/lab/liar/cast"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
)

// failOneIn so many pieces of work fails, as when a disk is busy.
const failOneIn = 50

// node is the shell around one scheduler. Each of its steps takes the ticks that the seed gives it.
type node struct {
	*world
	Machine
	key ed25519.PrivateKey

	checkpoint []byte // the ledger's state at the last seal
	crashed    bool
	life       *life // nil while it is down
}

// life is all that a crash loses.
type life struct {
	scheduler *challenger.Scheduler
	story     cast.Story
	followed  *ledger.State
	heard     uint64 // the last block that is on its way
	replayed  uint64 // the last batch
	working   map[challenger.Turn]*challenger.Work
	timers    []timer
	// Blocks, and batches, are taken in order: these are the ticks of the last of each.
	followsAt, replaysAt uint64
}

type timer struct {
	at   uint64
	fire func() error
}

// after schedules a step for no earlier than a tick, and returns its own. With no
// lag, seeing a turn, working it out and sending the move fit in [game.Reaction] blocks.
func (n *node) after(earliest uint64, fire func() error) uint64 {
	at := max(earliest, n.tick+n.rand.Uint64N(ticksPerBlock)+n.Lag*ticksPerBlock)
	n.life.timers = append(n.life.timers, timer{at, fire})
	return at
}

func (n *node) step() error {
	tip := n.state.Height()
	if !n.crashed && n.CrashesAt != 0 && tip >= n.CrashesAt && n.life != nil {
		n.crash()
	}
	if n.crashed && tip < n.CrashesAt+n.Outage {
		return nil
	}
	if n.life == nil {
		if err := n.start(); err != nil {
			return err
		}
	}
	l := n.life
	for ; l.heard < tip; l.heard++ {
		l.followsAt = n.after(l.followsAt, n.follow)
	}
	for i := 0; i < len(l.timers); { // a timer may add others
		next := l.timers[i]
		if next.at > n.tick {
			i++
			continue
		}
		l.timers = slices.Delete(l.timers, i, i+1)
		if err := next.fire(); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) crash() {
	if n.life.scheduler.Status(n.life.followed).Duels > 0 {
		n.report.CrashesInDuels++
	}
	n.crashed, n.life = true, nil
	if n.EmptyDisk {
		n.checkpoint = nil
	}
}

func (n *node) start() (err error) {
	l := &life{scheduler: challenger.NewScheduler(n.key, 0), story: truth, working: map[challenger.Turn]*challenger.Work{}}
	if n.Damaged && !n.crashed {
		l.story = cast.Divergence{Story: truth, Steps: n.genesis.Game.Steps(), At: n.rand.Uint64N(toy.Real)}
	}
	if n.checkpoint == nil {
		l.followed, err = machines.New(n.genesis)
	} else {
		l.followed, err = machines.Unmarshal(n.genesis, n.checkpoint)
	}
	if err != nil {
		return err
	}
	l.heard, l.replayed = l.followed.Height(), l.followed.Sealed()
	n.life = l
	return nil
}

func (l *life) root(batch uint64) (merkle.Hash, bool) {
	if batch == 0 {
		return toy.Root(0), true
	}
	entry, _ := l.story.Claim(batch)
	return entry.Root, batch <= l.replayed
}

func (n *node) follow() error {
	l := n.life
	effects, err := l.followed.Apply(n.blocks[l.followed.Height()])
	if err != nil {
		return err
	}
	if effects.Sealed != nil {
		saved := l.followed.Marshal()
		l.replaysAt = n.after(l.replaysAt, func() error {
			l.replayed, n.checkpoint = l.replayed+1, saved
			return nil
		})
	}
	actions := l.scheduler.Observe(challenger.Block{State: l.followed, Effects: effects, Roots: l.root, Tip: n.state.Height()})
	for _, turn := range actions.Abandon {
		if l.working[turn] == nil {
			return fmt.Errorf("%w: it abandons %v, which is not being worked on", ErrScheduler, turn)
		}
		delete(l.working, turn)
	}
	for i, work := range actions.Start {
		if l.working[work.Turn()] != nil || work.Duel.Batch > l.replayed || i > 0 && work.By < actions.Start[i-1].By {
			return fmt.Errorf("%w: it starts %v twice, before its batch is replayed, or out of order", ErrScheduler, work.Turn())
		}
		l.working[work.Turn()] = &work
		n.after(0, func() error { return n.finish(&work) })
	}
	return n.flush()
}

func (n *node) finish(work *challenger.Work) error {
	l := n.life
	if l.working[work.Turn()] != work {
		return nil // it was abandoned
	}
	delete(l.working, work.Turn())
	var move *game.Move
	if n.rand.IntN(failOneIn) != 0 {
		move, _ = player.Answer(work.Params, work.Duel, l.story) // a duel that an earlier, damaged life began may have no answer
	}
	l.scheduler.Worked(work.Turn(), move, n.state.Height())
	return n.flush()
}

func (n *node) flush() error {
	txs := n.life.scheduler.Flush()
	if len(txs) == 0 {
		return nil
	}
	n.after(0, func() error {
		for _, tx := range txs {
			n.offer(tx)
		}
		return nil
	})
	if n.life.followed.Game().Crowded() && slices.ContainsFunc(txs, n.isShort) {
		return fmt.Errorf("%w: in a crowd it signs a backing that could cost its twin's place", ErrScheduler)
	}
	return nil
}

// isShort reports whether raw is a backing that stops before a batch that was sealed a window ago.
func (n *node) isShort(raw []byte) bool {
	tx, err := n.state.Decode(raw)
	if err != nil {
		return false
	}
	backing, isBacking := tx.Body.(*ledger.Play).Tx.(*game.Back)
	if !isBacking {
		return false
	}
	next, undecided := n.state.Batch(backing.Entries[len(backing.Entries)-1].Batch + 1)
	return undecided && next.Height+window <= n.state.Height()
}
