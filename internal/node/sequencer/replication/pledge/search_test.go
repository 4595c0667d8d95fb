package pledge

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The search follows one node, its two peers and the ledger through every order of
// events: any crash, any lost or late message, any guess about who is present. Only
// the numbers of dealings and epochs are bounded.
const (
	maxDeals  = 2
	maxEpochs = 2
)

var peers = [2]string{"P", "Q"}

// round is a node's work for one partner. A report is heard as soon as it is made, since
// nothing but that same round can change a pledge to that partner meanwhile.
type round struct {
	reading bool // the node has bound itself, and is about to read where it stands
	read    Standing
}

type message struct {
	sent   bool
	visit  uint64
	pledge Pledge
}

type world struct {
	maker   Maker
	running bool
	heard   [2]bool // while it starts
	rounds  [2]round
	holders [2]Holder
	leaves  [2]message

	epoch, seen, atStart uint64 // the ledger's count, the node's view of it, and the count when the process began
	ending               bool   // a request to end the present epoch is on its way

	// Dealings are numbered. A peer can tell of those that it took part in, and the node's disk of none.
	deals, recalls, floor uint64
	dealt                 [2]uint64
}

// flaw weakens one rule, to show that the search would notice.
type flaw string

const (
	sound        flaw = ""
	standsFirst  flaw = "it reads where it stands before it binds"
	bindsInDoubt flaw = "it binds while it doubts its log"
	takesLate    flaw = "a holder takes a pledge after a later visit"
	freesEarly   flaw = "it is free once it has asked for the pledge back"
	staleEpoch   flaw = "it starts on an epoch from before the process"
	freesOnEnd   flaw = "it is free once it has asked the ledger to end the epoch"
	startsFree   flaw = "it does not take up its pledge"
)

type move struct {
	name string
	peer string
	to   world
}

func (w world) moves(f flaw) (all []move) {
	add := func(name, peer string, change func(*world)) {
		next := w
		change(&next)
		next.normalize()
		all = append(all, move{name, peer, next})
	}
	add("crash", "", func(w *world) {
		w.maker, w.running, w.heard, w.rounds = Maker{}, false, [2]bool{}, [2]round{}
		w.seen, w.atStart, w.recalls, w.floor = 0, w.epoch, 0, 0
	})
	add("see a block", "", func(w *world) { w.seen = min(w.seen+1, w.epoch) })
	if w.ending && w.epoch < maxEpochs {
		add("end the epoch", "", func(w *world) { w.epoch, w.ending = w.epoch+1, false })
	}
	switch {
	case w.running:
		add("catch up", "", func(w *world) { w.recalls = max(w.recalls, w.floor) })
	case w.heard[0] && w.heard[1]:
		add("start with both", "", func(w *world) { w.start(f) })
	case w.maker.Vouches(w.seen) && (w.seen >= w.atStart || f == staleEpoch):
		add("start on a pledge", "", func(w *world) {
			w.floor = max(w.floor, w.maker.Pledge().Term)
			w.start(f)
		})
	}
	for i, peer := range peers {
		addPeer := func(name string, change func(*world)) { add(name, peer, change) }
		w.peerMoves(f, i, addPeer)
		if w.running {
			w.roundMoves(f, i, addPeer)
		}
	}
	return all
}

func (w *world) start(f flaw) {
	w.running, w.heard, w.atStart = true, [2]bool{}, 0
	if f == startsFree {
		w.maker = Maker{}
	}
}

// visit lets a message that it overtakes arrive just behind it.
func (w *world) visit(f flaw, i int) (held Pledge, visit uint64) {
	held, visit = w.holders[i].Visit()
	if late := w.leaves[i]; late.sent && f == takesLate {
		w.holders[i].Leave(visit, late.pledge)
	} else if late.sent {
		w.holders[i].Leave(late.visit, late.pledge)
	}
	w.leaves[i] = message{}
	return held, visit
}

func (w world) peerMoves(f flaw, i int, add func(string, func(*world))) {
	add("restart", func(w *world) { w.holders[i], w.leaves[i] = Holder{}, message{} })
	if m := w.leaves[i]; m.sent {
		add("deliver to", func(w *world) {
			w.holders[i].Leave(m.visit, m.pledge)
			w.leaves[i] = message{}
		})
		add("lose the report of", func(w *world) { w.visit(f, i) })
	}
	switch {
	case !w.running:
		add("hear", func(w *world) {
			held, _ := w.visit(f, i)
			w.maker.TakeUp(held)
			w.heard[i], w.floor = true, max(w.floor, w.dealt[i])
		})
	case w.maker.Allows(peers[i]) && w.deals < maxDeals && w.recalls >= w.floor:
		add("deal with", func(w *world) {
			w.deals++
			w.recalls, w.dealt[i] = w.deals, w.deals
		})
	}
}

func (w world) roundMoves(f flaw, i int, add func(string, func(*world))) {
	peer := peers[i]
	if r := w.rounds[i]; r.reading {
		add("fail to read for", func(w *world) { w.rounds[i] = round{} })
		add("stand for", func(w *world) {
			w.rounds[i] = round{}
			if f != standsFirst {
				w.maker.Stand(Standing{Term: w.recalls})
			} else if w.maker.Bind(peer, w.seen, w.recalls < w.floor) {
				w.maker.Stand(r.read)
			}
		})
		return
	}
	add("expire", func(w *world) { w.maker.Expire(peer, w.seen) })
	add("bind to", func(w *world) {
		if f == standsFirst {
			w.rounds[i] = round{true, Standing{Term: w.recalls}}
		} else {
			w.rounds[i].reading = w.maker.Bind(peer, w.seen, w.recalls < w.floor && f != bindsInDoubt)
		}
	})
	if epoch, end := w.maker.Miss(peer, true); end {
		add("miss", func(w *world) {
			w.ending = w.ending || epoch == w.epoch
			if f == freesOnEnd {
				w.maker = Maker{}
			}
		})
	}
	ask := func(w *world, thirdPresent bool) {
		held, visit := w.visit(f, i)
		if wanted, _ := w.maker.Hear(peer, held, thirdPresent); wanted != held {
			w.leaves[i] = message{true, visit, wanted}
		}
		if f == freesEarly && thirdPresent && w.maker.Pledge().To == peer {
			w.maker = Maker{}
		}
	}
	add("lodge at", func(w *world) { ask(w, false) })
	add("give back at", func(w *world) { ask(w, true) })
}

// normalize forgets what can make no difference: how many visits there have been, and a floor that has been reached.
func (w *world) normalize() {
	for i := range peers {
		if w.leaves[i].sent {
			w.leaves[i].visit -= w.holders[i].visits
		}
		w.holders[i].visits = 0
	}
	w.floor = max(w.floor, w.recalls)
}

// search returns how many states there are, and the shortest story in which a running node has forgotten a dealing.
func search(f flaw) (states int, story string, taken map[string]bool) {
	type step struct {
		from       int
		name, peer string
	}
	var first world
	first.normalize()
	queue, steps, known, taken := []world{first}, []step{{}}, map[world]bool{first: true}, map[string]bool{}
	for at := 0; at < len(queue); at++ {
		if w := queue[at]; w.running && max(w.recalls, w.floor) < w.deals {
			var names []string
			for ; at > 0; at = steps[at].from {
				names = append(names, strings.TrimSpace(fmt.Sprint(steps[at].name, " ", steps[at].peer)))
			}
			slices.Reverse(names)
			return len(queue), strings.Join(names, ", "), taken
		}
		for _, m := range queue[at].moves(f) {
			if !known[m.to] {
				known[m.to], taken[m.name] = true, true
				queue, steps = append(queue, m.to), append(steps, step{at, m.name, m.peer})
			}
		}
	}
	return len(queue), "", taken
}

func TestNoOrderOfEventsForgetsADealing(t *testing.T) {
	t.Parallel()
	states, story, taken := search(sound)
	t.Log(states, "states")
	require.Empty(t, story)
	for _, name := range []string{"start on a pledge", "end the epoch", "expire", "give back at"} {
		require.True(t, taken[name], "the search never came to %q", name)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{standsFirst, bindsInDoubt, takesLate, freesEarly, staleEpoch, freesOnEnd, startsFree} {
		_, story, _ := search(f)
		require.NotEmpty(t, story, "nothing goes wrong if %s", f)
		t.Logf("if %s: %s", f, story)
	}
}

func TestAPledgeIsRenewedWithoutBeingGivenBack(t *testing.T) {
	var m Maker
	old := Pledge{To: "P", Term: 3}
	m.TakeUp(old)
	require.False(t, m.Bind("P", 0, false))
	require.False(t, m.Bind("Q", 1, false))
	require.False(t, m.Bind("P", 1, true))
	require.True(t, m.Bind("P", 1, false))
	m.Stand(Standing{Term: 4})
	wanted, _ := m.Hear("P", old, false)
	require.Equal(t, Pledge{To: "P", Epoch: 1, Term: 4}, wanted)
}
