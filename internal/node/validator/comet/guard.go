package comet

import "time"

// rollCallGrace is how long a starting node that has heard a quorum still waits
// for the other validators. Dials are repeated many times within it.
const rollCallGrace = 2 * time.Second

// fenceBlocks is how far above the last block that it can be shown a key may have signed.
const fenceBlocks = 2

// guard decides when a node that has started may sign again.
//
// No node can tell a plain restart from an old copy of its disk, or a first
// start from a lost disk. So every start is in doubt, and asks the peers.
//
// To sign at height h, a validator must have held the commit of h-1, so a quorum
// had finished h-2. Any other quorum shares a member with that one. So if the
// highest block that a quorum can show is the tip, this key has signed nothing
// above tip+2: the fence. While the ledger moves, the node just sits out
// those two blocks.
//
// If the ledger cannot move without it, the node votes below the fence too, but
// only at the tip, and only after the last vote that its disk or any peer
// remembers, and under the lock that they remember. It can then contradict itself only if its
// disk is old and its last votes reached none but validators that are now away.
//
// All of that needs two quorums to share a member that has forgotten nothing, and does not lie. A node
// is in doubt from its start until it has passed its fence, and counts no other such node towards its
// quorum. Without one, the validators that are away may be alone in holding later blocks, and it signs
// nothing without word from every one. That includes a chain's first block, since lost disks look like
// a new chain. A node that has had that word, and has reached the tip, is in doubt no longer.
//
// A starting node also waits until those it hears include an honest member of every quorum, not counting itself.
// Of seven that takes five others that are in no doubt. If it went on with four, two liars and an old copy of this disk
// could sign again the blocks that only two absent validators hold. Only its [mark] can show that the disk is no such copy.
//
// None of that waiting outlasts a block that was made after the start: see [freshness]. Otherwise two liars could
// keep the node out by their silence, be in every quorum, and refuse each block that has a challenger's move.
type guard struct {
	peers, quorum int
	overdue       time.Duration
	whole         bool // this node's record is known to have forgotten nothing

	quorumSince time.Time
	settled     bool
	heardAll    bool // when it settled
	fence       int64
}

// survey is what a node knows of the others at one moment.
type survey struct {
	now      time.Time
	height   int64         // its own last block
	tip      int64         // the highest block known to be signed, at least height
	idle     time.Duration // since its own last block
	answered int           // connected peers that have told what they remember of this key
	voting   int           // peers that are heard, and vote
	inDoubt  int           // of this node and those that answered
	fresh    int64         // a block that was made after this node started, or 0
}

// A verdict is what the guard allows.
type verdict int

const (
	holdAll    verdict = iota // sign nothing
	aboveFence                // sign above the fence
	needed                    // sign at the tip as well
)

// mayBeLost reports whether a validator that has not answered may hold blocks, where nobody else does.
func (g *guard) mayBeLost(s survey) bool {
	return !g.settled && s.answered < g.peers &&
		(leansOnDoubt(s.answered, s.inDoubt, g.quorum) || !g.whole && leansOnLiars(s.answered, s.inDoubt, g.quorum, g.peers+1))
}

// leansOnLiars reports whether a quorum that had this node in it may share only faulty members with the sound peers that answered.
// A devnet of under five is not held to that, or one cut link would keep it from ever starting.
func leansOnLiars(answered, inDoubt, quorum, validators int) bool {
	sound := answered - max(inDoubt-1, 0)
	return validators >= 5 && sound+quorum-validators <= (validators-1)/3
}

// leansOnDoubt reports whether a node in doubt has no quorum without other such nodes. inDoubt counts it too.
func leansOnDoubt(answered, inDoubt, quorum int) bool {
	others := inDoubt - 1
	return others > 0 && 1+answered-others < quorum
}

func (g *guard) decide(s survey) verdict {
	if s.fresh > 0 {
		g.fence = s.fresh
		return aboveFence
	}
	if g.mayBeLost(s) {
		g.quorumSince = time.Time{}
		return holdAll
	}
	if s.answered+1 < g.quorum {
		if !g.settled {
			g.quorumSince = time.Time{}
			return holdAll
		}
		return aboveFence
	}
	if !g.settled {
		if g.quorumSince.IsZero() {
			g.quorumSince = s.now
		}
		if s.answered < g.peers && s.now.Sub(g.quorumSince) < rollCallGrace {
			return holdAll
		}
		g.settled, g.heardAll, g.fence = true, s.answered >= g.peers, s.tip+fenceBlocks
	}
	// The second test covers peers that claim to vote and do not, or cannot hear each other.
	if s.height == s.tip && (s.voting < g.quorum || s.idle >= g.overdue && s.now.Sub(g.quorumSince) >= g.overdue) {
		return needed
	}
	return aboveFence
}
