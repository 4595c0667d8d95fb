package comet

import (
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

const (
	// absentBlocks is how many blocks a bare quorum must have made before the other validators count as absent.
	absentBlocks = 30
	// returnWait is the longest that the ledger stands for validators that return unannounced, and so the longest that a reboot may take.
	returnWait = 5 * time.Minute
)

// absences lets five of seven go on when one of them has rebooted, and so has no [mark].
//
// That node, X, sees just what it would if its disk were old, two of its four peers lied, and those three had made blocks with the
// two that are away. So that story is forbidden. Once the same five have made [absentBlocks] blocks, each of the other two
// signs again only when four of the five have spoken to it, or the ledger has stood for [returnWait].
// Three of those four are X's peers, so one is honest. If every peer says that it has spoken to neither,
// and that the wait has not run out, then neither has signed, and each quorum has had all of them in it.
//
// Votes are counted from the blocks, in which all see the same. A node with no absences has a quorum of a size that needs none.
type absences struct {
	self       p2p.ID
	validators []p2p.ID // in the order of a commit
	quorum     int
	first      int64 // the era's first height

	mu    sync.Mutex
	voted map[p2p.ID]int64 // the last block that has its vote
	told  map[p2p.ID]int64 // the height in this node's last report to it
	heard map[p2p.ID]int64 // the height in its last report
	saved [3]time.Time     // the last blocks, newest first
}

func newAbsences(validators *signed.Validators, self p2p.ID) *absences {
	a := &absences{
		self: self, quorum: validators.Era.Validators.Quorum(), first: firstOf(validators),
		voted: map[p2p.ID]int64{}, told: map[p2p.ID]int64{}, heard: map[p2p.ID]int64{}, saved: [3]time.Time{time.Now()},
	}
	for _, v := range validators.Set().Validators {
		a.validators = append(a.validators, p2p.PubKeyToID(v.PubKey))
	}
	return a
}

// recall counts the votes in the stored blocks up to height. One that cannot be read can only make this node wait.
func (a *absences) recall(height int64, stored func(int64) (*signed.Record, error)) {
	for h := max(a.first, height+1-absentBlocks); h <= height; h++ {
		if r, err := stored(h); err == nil {
			a.count(r.Block)
		}
	}
}

// count takes in the next block.
func (a *absences) count(block *types.Block) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, vote := range block.LastCommit.Signatures {
		if vote.BlockIDFlag == types.BlockIDFlagCommit {
			a.voted[a.validators[i]] = block.Height
		}
	}
	a.saved = [3]time.Time{time.Now(), a.saved[0], a.saved[1]}
}

// tell must come before a report leaves.
func (a *absences) tell(peer p2p.ID, height int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.told[peer] = height
}

func (a *absences) hear(peer p2p.ID, height int64) {
	if a == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heard[peer] = height
}

// missing returns the validators with no vote in the blocks from that one on, if the rest are a bare quorum. The lock is held.
func (a *absences) missing(from int64) []p2p.ID {
	missing := slices.DeleteFunc(slices.Clone(a.validators), func(v p2p.ID) bool { return a.voted[v] >= from })
	if from <= a.first || len(a.validators)-len(missing) != a.quorum {
		return nil
	}
	return missing
}

// unannounced reports whether this node has been absent, and must not sign at height yet.
func (a *absences) unannounced(height int64) bool {
	if a == nil {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	from := height - absentBlocks
	missing, aware := a.missing(from), 0
	for peer, at := range a.heard {
		if at >= from && !slices.Contains(missing, peer) {
			aware++
		}
	}
	return slices.Contains(missing, a.self) && aware < a.quorum-1 && time.Since(a.saved[0]) < returnWait
}

// attest returns the validators to which this node has given no leave to sign, if there are so many that each quorum has needed its own vote.
// It has blocks up to height, and has been free to sign from signsFrom. An earlier run may have reported up to two blocks past that.
func (a *absences) attest(height, signsFrom int64) []p2p.ID {
	if a == nil {
		return nil
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	from := height - absentBlocks
	missing := a.missing(from)
	// A wait for the last block began no sooner than this node had the one two before. The uptime may leave out a suspension.
	stood := max(time.Since(a.saved[2]), time.Since(a.saved[2].Round(0)))
	if signsFrom >= from-2 || stood > returnWait*19/20 || slices.ContainsFunc(missing, func(v p2p.ID) bool { return v == a.self || a.told[v] >= from }) {
		return nil
	}
	return missing
}

// attested reports whether each peer that has answered names all the other validators as absent.
func (a *absences) attested(answers map[p2p.ID][]p2p.ID) bool {
	if a == nil || len(answers) < a.quorum-1 {
		return false
	}
	for _, v := range a.validators {
		_, answered := answers[v]
		for _, absent := range answers {
			if v != a.self && !answered && !slices.Contains(absent, v) {
				return false
			}
		}
	}
	return true
}
