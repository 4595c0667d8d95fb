package replication

import (
	"context"
	"math/rand/v2"

	"github.com/hashicorp/raft"
)

// When a majority of disks is lost or restored, the group's history forks, and a disk of the abandoned branch can come back later.
// Raft compares branches by their terms alone, so terms must tell two things:
//
//   - Which entries differ. Raft takes two of one index and term for the same, so a node that is not sure starts a random step on.
//   - Which branch came later. A branch accepts nothing until the ledger has taken its fence, and then only in terms that are
//     counted from that block's height. See [Member.Outrank]. No clock has a say.
const (
	// rankedTerms is above the dates in milliseconds that releases through 0.4.0 took as terms, however wrong their clocks.
	rankedTerms = 1 << 48
	// termsPerBlock has room for a thousand of the longest steps.
	termsPerBlock, longestStep = 1 << 30, 1 << 20
)

// unusedTerm returns a term past known that no other branch is likely to have used.
func unusedTerm(known uint64) uint64 { return max(known, rankedTerms) + 1 + rand.Uint64N(longestStep) }

// newTerm returns the term in which a node starts that is not sure. All who start
// together take the highest of their proposals, so that none deposes their first leader.
func (past memory) newTerm(known uint64) uint64 {
	if past.unused <= max(known, rankedTerms) { // it has been used, or is from an earlier release
		return unusedTerm(known)
	}
	return past.unused
}

// Outrank is for a leader whose fence is in the block at height. Unless its term is already
// above those of all branches with an earlier fence, it stands again in one that is, and returns true.
func (m *Member) Outrank(ctx context.Context, height uint64) (stands bool) {
	least := rankedTerms + height*termsPerBlock
	if m.Raft().CurrentTerm() >= least {
		return false
	}
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
	for _, request := range []any{
		&raft.AppendEntriesRequest{RPCHeader: header, Term: unusedTerm(least)}, // from nobody, and with nothing but a term
		&raft.TimeoutNowRequest{RPCHeader: header},
	} {
		answered := make(chan raft.RPCResponse, 1)
		m.link.forward(ctx, raft.RPC{Command: request, RespChan: answered})
		select {
		case <-answered:
		case <-ctx.Done():
		}
	}
	return true
}
