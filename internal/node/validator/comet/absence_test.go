package comet

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ledgerclient/signed"
)

// seven is each validator's view of one chain.
type seven struct {
	validators *signed.Validators
	ids        []p2p.ID
	views      []*absences
	heights    [7]int64
	blocks     []*types.Block
}

func newSeven() *seven {
	g, _ := testGenesis(7)
	s := &seven{validators: signed.NewValidators(g)}
	s.ids = newAbsences(s.validators, "").validators
	for _, id := range s.ids {
		s.views = append(s.views, newAbsences(s.validators, id))
	}
	return s
}

// decide adds a block that has those validators' votes, and gives it to them.
func (s *seven) decide(voters ...int) {
	block := &types.Block{Height: int64(len(s.blocks)) + 1, LastCommit: &types.Commit{Signatures: make([]types.CommitSig, len(s.ids))}}
	s.blocks = append(s.blocks, block)
	for _, i := range voters {
		block.LastCommit.Signatures[i].BlockIDFlag = types.BlockIDFlagCommit
	}
	s.fetch(voters...)
}

func (s *seven) fetch(nodes ...int) {
	for _, i := range nodes {
		for ; s.heights[i] < int64(len(s.blocks)); s.heights[i]++ {
			s.views[i].count(s.blocks[s.heights[i]])
		}
	}
}

func (s *seven) report(from, to int) {
	s.views[from].tell(s.ids[to], s.heights[from])
	s.views[to].hear(s.ids[from], s.heights[from])
}

func (s *seven) signs(i int) bool { return !s.views[i].unannounced(s.heights[i] + 1) }

// goesOn reports whether node 0 would, after a reboot, if those peers told the truth and the rest of nodes 1 to 4 lied.
func (s *seven) goesOn(honest ...int) bool {
	answers := map[p2p.ID][]p2p.ID{}
	for i := 1; i <= 4; i++ {
		if answers[s.ids[i]] = s.ids[5:]; slices.Contains(honest, i) {
			answers[s.ids[i]] = s.views[i].attest(s.heights[i], 1)
		}
	}
	return s.views[0].attested(answers)
}

func fiveWentOn() *seven {
	s := newSeven()
	for range absentBlocks + 4 {
		s.decide(0, 1, 2, 3, 4)
	}
	s.fetch(5, 6)
	return s
}

func TestAbsentValidatorsSignOnlyOnceARebootedOneWouldWait(t *testing.T) { // LE260
	for name, c := range map[string]struct {
		then          func(*seven)
		signs, goesOn bool
	}{
		"nothing happens":                {func(*seven) {}, false, true},
		"three of the five speak to it":  {func(s *seven) { s.report(0, 5); s.report(3, 5); s.report(4, 5) }, false, true},
		"and so does the other absentee": {func(s *seven) { s.report(0, 5); s.report(3, 5); s.report(4, 5); s.report(6, 5) }, false, true},
		"four of the five speak to it":   {func(s *seven) { s.report(0, 5); s.report(2, 5); s.report(3, 5); s.report(4, 5) }, true, false},
		"the ledger stands for a while":  {func(*seven) { time.Sleep(returnWait * 9 / 10) }, false, true},
		"and for longer":                 {func(*seven) { time.Sleep(returnWait) }, true, false},
		"a sixth votes":                  {func(s *seven) { s.decide(0, 1, 2, 3, 4, 6); s.fetch(5) }, true, false},
		"it restarts, and reads its blocks": {func(s *seven) {
			s.views[5] = newAbsences(s.validators, s.ids[5])
			s.views[5].recall(s.heights[5], func(h int64) (*signed.Record, error) { return &signed.Record{Block: s.blocks[h-1]}, nil })
		}, false, true},
		"it restarts, and can read only the last": {func(s *seven) {
			s.views[5] = newAbsences(s.validators, s.ids[5])
			s.views[5].recall(s.heights[5], func(h int64) (*signed.Record, error) {
				if h < s.heights[5] {
					return nil, os.ErrNotExist
				}
				return &signed.Record{Block: s.blocks[h-1]}, nil
			})
		}, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := fiveWentOn()
			c.then(s)
			require.Equal(t, c.signs, s.signs(5), name)
			require.Equal(t, c.goesOn, s.goesOn(1, 2), name)
		})
	}
}

func TestAPeerThatHasJustStartedOrNamesOthersAttestsNothing(t *testing.T) {
	s := fiveWentOn()
	require.Empty(t, s.views[1].attest(s.heights[1], s.heights[1]-absentBlocks), "its last run may have spoken to them")
	require.Empty(t, s.views[5].attest(s.heights[5], 1), "it was absent itself")
	absent := s.views[1].attest(s.heights[1], 1)
	require.False(t, s.views[0].attested(map[p2p.ID][]p2p.ID{s.ids[1]: absent, s.ids[2]: absent, s.ids[5]: s.ids, s.ids[6]: s.ids}))
}

// Nodes 3 and 4 lie, and node 0 forgets. Any reports and blocks may reach the two that are away, at any time.
func TestNoAbsentValidatorHasSignedPastThePeersThatAttest(t *testing.T) {
	attested := 0
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			random, s := rand.New(rand.NewPCG(seed, 0)), newSeven()
			var signedAt [7]int64
			for range 1000 {
				away := 5 + random.IntN(2)
				switch dice := random.IntN(200); {
				case dice < 80:
					s.decide(0, 1, 2, 3, 4)
				case dice < 140:
					s.fetch(away)
				case dice < 190:
					s.report([]int{0, 3, 4, 11 - away}[random.IntN(4)], away)
				case dice < 192:
					s.report(1+random.IntN(2), away)
				default:
					time.Sleep(time.Duration(random.Int64N(int64(2 * returnWait))))
				}
				if s.signs(away) {
					signedAt[away] = s.heights[away] + 1
				}
				if s.goesOn(1, 2) {
					attested++
					require.Less(t, max(signedAt[5], signedAt[6]), s.heights[1], "seed %d", seed)
				}
			}
		})
	}
	require.Greater(t, attested, 10_000)
}
