package health

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/sys/release"
)

// Where each role starts in a sound survey's nodes.
const sequencer0, verifier0 = 5, 8

func sound() Survey {
	s := Survey{Genesis: home.NewGenesis()}
	s.Genesis.Validators = make([]genesis.Address, sequencer0)
	for i := range sequencer0 {
		s.Nodes = append(s.Nodes, &Answer{Name: deploy.Ledger.Name(i), Role: deploy.Ledger, Ledger: &api.LedgerGetStatusResponse{
			Condition: api.LedgerCondition_LEDGER_CONDITION_CURRENT, Height: 9, Voting: true, ValidatorsHeard: sequencer0,
		}})
	}
	for i := range verifier0 - sequencer0 {
		s.Nodes = append(s.Nodes, &Answer{Name: deploy.Sequencer.Name(i), Role: deploy.Sequencer, Sequencer: &api.SequencerStatus{Ready: true}})
	}
	for i := range 2 {
		s.Nodes = append(s.Nodes, &Answer{Name: deploy.Verifier.Name(i), Role: deploy.Verifier, Verifier: &api.GetVerifierStatusResponse{
			Position: &api.Position{Height: 9}, SafetyBlocks: 300, Challenger: &api.Challenger{Staked: 1},
		}})
	}
	return s
}

// boundUpTo stalls the ledger, with the validators up to last bound to a block that they have lost.
func boundUpTo(last, absent string) func(*Answer) {
	return func(a *Answer) {
		a.Ledger.Condition, a.Ledger.Problem = api.LedgerCondition_LEDGER_CONDITION_STALLED, "stalled"
		if a.Name <= last {
			a.Ledger.Problem += "; " + ledgerclient.LostBlock
		}
		if a.Name == absent {
			a.Err = errors.New("refused")
		}
	}
}

func haltedBy(problem string) func(*Answer) {
	return func(a *Answer) {
		a.Ledger.Condition, a.Ledger.Problem, a.Ledger.ValidatorsHeard = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, problem, 1
	}
}

func hasAGap(a *Answer) { a.Ledger.OldestHeight, a.Ledger.Gap = 7, true }

func TestDiagnosisNamesTheFirstCause(t *testing.T) {
	for _, tc := range []struct {
		name     string
		from, to int
		strike   func(*Answer)
		want     Condition
		says     string
	}{
		{"nothing", 0, 0, nil, Healthy, ""},
		{"no way to the cluster", 0, 10, func(a *Answer) { a.Err = errors.New("refused") }, Stuck, "cannot reach it"},
		{"no way to most validators, which go on", 1, 5, func(a *Answer) { a.Err = errors.New("refused") }, Degraded, "ledger4: refused"},
		{"validators cut off from each other", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.ValidatorsHeard, a.Ledger.Problem = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 2, "no quorum"
		}, Stuck, "too few hear each other"},
		{"a new chain with a validator missing", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.Height, a.Ledger.ValidatorsHeard = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 0, 4
			if a.Name == "ledger2" {
				a.Err = errors.New("refused")
			}
		}, Stuck, "waits for the rest. Start ledger2."},
		{"a restart of all with a validator missing", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.ValidatorsHeard, a.Ledger.Quorum = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 4, 4
			if a.Name == "ledger2" {
				a.Err = errors.New("refused")
			}
		}, Stuck, "may hold later blocks. Start ledger2, with the same disk"},
		{"a restart of all with a validator cut off", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.ValidatorsHeard, a.Ledger.Quorum = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 4, 4
			if a.Name == "ledger2" {
				a.Ledger.ValidatorsHeard = 1
			}
		}, Stuck, "the peer ports of ledger2."},
		{"a restored ledger", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.Problem = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, "no quorum: "+ledgerclient.AwaitsChallenger
		}, Stuck, "waits until a challenger stands at its last block"},
		{"a decided block that nobody has", 0, 5, func(a *Answer) {
			a.Ledger.Condition, a.Ledger.Problem, a.Ledger.Tip = api.LedgerCondition_LEDGER_CONDITION_STALLED, "stalled", 10
		}, Stuck, "block 10 was decided, and no validator that is up has it"},
		{"empty nodes of an old chain", 0, 5, func(a *Answer) { haltedBy(ledgerclient.OldGenesis)(a); a.Ledger.Height = 0 }, Stuck, "restore its backup"},
		{"backups with no act", 0, 5, haltedBy(ledgerclient.FromBackup), Stuck, "run `quayside act --lossy` on each"},
		{"a rollback that a reader has shown", 0, 5, haltedBy(ledgerclient.RolledBack), Stuck, "it has been rolled back"},
		{"a restore that undid a change of validators", 0, 5, haltedBy(ledgerclient.Disputed), Stuck, "restore the backup again with that verifier running"},
		{"two drafts of an act", 0, 5, haltedBy(ledgerclient.AwaitsSigners), Stuck, "with the newest draft on each"},
		{"an act that two have signed", 0, 5, func(a *Answer) {
			if haltedBy(ledgerclient.AwaitsSigners)(a); a.Name > "ledger1" {
				a.Err = errors.New("refused")
			}
		}, Stuck, "with the same file on ledger2, ledger3, ledger4"},
		{"a block that every holder has lost", 0, 5, boundUpTo("ledger2", ""), Stuck, "lost by ledger0, ledger1, ledger2, and a reader may have it"},
		{"one that an absent validator may hold", 0, 5, boundUpTo("ledger0", "ledger4"), Stuck, "without them. Start ledger4, with the same disk"},
		{"one that a verifier had before it restarted", 0, verifier0 + 1, func(a *Answer) {
			if a.Ledger != nil {
				boundUpTo("ledger2", "")(a)
			} else if a.Verifier != nil {
				a.Verifier.HistoryTo = &api.Position{Height: 10}
			}
		}, Stuck, "the history of verifier0 has it"},
		{"one that too few are bound to", 0, 5, boundUpTo("ledger0", ""), Stuck, "look for a slow disk"},
		{"a ledger node that prunes", 0, 1, func(a *Answer) { a.Ledger.OldestHeight = 7 }, Healthy, ""},
		{"one with a gap that its peers can fill", 0, 1, hasAGap, Degraded, "ledger0: it lacks blocks before 7"},
		{"an archive in trouble", 0, 1, func(a *Answer) { a.Ledger.ArchiveProblem = "it is down" }, Degraded, "ledger0: it is down"},
		{"a gap that no wait would close", 0, 5, hasAGap, Healthy, "keep every backup"},
		{"no leader", sequencer0, verifier0, func(a *Answer) { a.Sequencer.Ready, a.Sequencer.Problems = false, []string{"no leader"} }, Stuck, "sequencer2: no leader"},
		{"overload", sequencer0, verifier0, func(a *Answer) { a.Sequencer.Problems = []string{"overloaded"} }, Degraded, "overloaded"},
		{"two sequencers lack the posting key", sequencer0, verifier0 - 1, lacksKey, Degraded, "sequencer1: cannot post"},
		{"all lack it", sequencer0, verifier0, lacksKey, Stuck, "no sequencer has the posting key"},
		{"only watchers", verifier0, 10, func(a *Answer) { a.Verifier.Challenger = nil }, Stuck, "ready with a stake"},
		{"no funds", verifier0, 10, func(a *Answer) { a.Verifier.Challenger.Staked, a.Verifier.Alerts = 0, []string{"cannot back"} }, Stuck, "ready with a stake"},
		{"one bond each", verifier0, 10, func(a *Answer) { a.Verifier.Alerts = []string{challenger.NoSpareBond} }, Healthy, "no second bond"},
		{"data set aside", verifier0, 10, func(a *Answer) { a.Verifier.Alerts = []string{follow.KeptAside} }, Healthy, "what was lost"},
		{"and another alert", verifier0, 10, func(a *Answer) { a.Verifier.Alerts = []string{challenger.NoSpareBond, "low disk"} }, Degraded, "low disk"},
		{"one verifier short of safety", verifier0, 9, lowOnSafety, Degraded, "verifier0: could be final"},
		{"all of them", verifier0, 10, lowOnSafety, Stuck, "could soon be final"},
		{"a false final root", verifier0, 10, func(a *Answer) {
			a.Verifier.NotReady, a.Verifier.SafetyBlocks = "the ledger has made a root final that this node did not compute", -1
		}, Stuck, "false by the replay of verifier0, verifier1"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := sound()
			for _, a := range s.Nodes[tc.from:tc.to] {
				tc.strike(a)
			}
			r := s.Diagnose()
			require.Equal(t, tc.want, r.Condition)
			require.LessOrEqual(t, len(r.Stuck), 1)
			require.Contains(t, strings.Join(append(r.Stuck, r.Warnings...), "\n"), tc.says)
		})
	}
}

func TestAClusterIsStuckOnceMostSequencersCannotWrite(t *testing.T) { // ST62
	for name, strike := range map[string]func(*Answer){
		"frozen": func(a *Answer) { a.Vitals.Disk = "frozen" },
		"down":   func(a *Answer) { a.Err = errors.New("refused") },
	} {
		s := sound()
		s.Nodes[sequencer0].Vitals.Disk = "frozen"
		require.Equal(t, Degraded, s.Diagnose().Condition)
		strike(s.Nodes[sequencer0+1])
		require.Contains(t, strings.Join(s.Diagnose().Stuck, "\n"), "sequencer0, sequencer1 cannot", name)
	}
}

func TestAChallengerOfAReleaseThatLosesTheDrillIsNamed(t *testing.T) {
	s := sound()
	for _, a := range s.Nodes {
		a.Build = release.Info{Release: "0.4.0"}
	}
	s.Nodes[verifier0].Build = release.This()
	warnings := s.Diagnose().Warnings
	require.Len(t, warnings, 1)
	require.Regexp(t, "^verifier1: .*install this one", warnings[0])
}

func TestARowSaysThatOldRootsAreOnTrust(t *testing.T) {
	s := sound()
	s.Nodes[verifier0].Verifier.HistoryNote = "the final roots through batch 2 are " + disputelog.OnTrust
	rows := s.Diagnose().Nodes
	require.Contains(t, rows[verifier0].Detail, "old roots taken on trust")
	require.NotContains(t, rows[verifier0+1].Detail, "trust")
}

func lacksKey(a *Answer) {
	a.Sequencer.Problems = []string{`cannot post: the ledger takes chunks from key 0a, and none of ["operator.key"] is a private file that holds it`}
}

func lowOnSafety(a *Answer) {
	a.Verifier.SafetyBlocks, a.Verifier.Alerts = 10, []string{"could be final in 10 blocks"}
}

func TestTheGameShowsInADiagnosis(t *testing.T) {
	s := sound()
	s.Nodes[0].Cursors = &api.LedgerGetCursorsResponse{Height: 9}
	for _, verifier := range s.Nodes[verifier0:] {
		verifier.Verifier.Overtime = &api.Overtime{Reason: "why"}
	}
	r := s.Diagnose()
	require.Equal(t, []string{"why"}, r.Warnings)

	s.Nodes[0].Cursors.Backlogged = true
	require.Contains(t, s.Diagnose().Stuck[0], "waits for a decision")
}

func TestTheNoticeOfAMoveIsNamed(t *testing.T) {
	s, first := sound(), retired.Images()[0].Hash
	s.Nodes[0].Cursors = &api.LedgerGetCursorsResponse{Height: 9, Image: first[:], UpgradeHeight: 600}
	for _, a := range s.Nodes[sequencer0:verifier0] {
		a.Sequencer.Ready = false
	}
	require.Contains(t, s.Diagnose().Stuck[0], "being moved from edition 0. It resumes by itself, about a window after block 600")
}

func TestANetworkThatListsNoSequencerIsNotStuckForThat(t *testing.T) {
	s := sound()
	s.Nodes = append(s.Nodes[:sequencer0], s.Nodes[verifier0:]...)
	require.Empty(t, s.Diagnose().Stuck)
}

func TestAChallengerWithNothingToBackYetStillGuards(t *testing.T) {
	s := sound()
	for _, verifier := range s.Nodes[verifier0:] {
		verifier.Verifier.Challenger, verifier.Verifier.Alerts = &api.Challenger{CanStake: true}, []string{"its history is short"}
	}
	require.Equal(t, Degraded, s.Diagnose().Condition)
}

func TestAFalseFinalRootIsToldWhateverElseIsWrong(t *testing.T) {
	const alarm, says = "the ledger has made a root final that this node did not compute, after batch 0", "false by the replay of verifier0."
	stuck := func(s Survey) string { return strings.Join(s.Diagnose().Stuck, "\n") }
	s := sound()
	v := s.Nodes[verifier0].Verifier
	v.NotReady, v.SafetyBlocks = "it is catching up after a start", -1
	require.NotContains(t, stuck(s), says)

	v.Freshness, v.Alerts = &api.Freshness{Stale: true}, []string{alarm}
	require.Contains(t, stuck(s), says, "the node is behind")
	for _, a := range s.Nodes[:sequencer0] {
		a.Err = errors.New("refused")
	}
	require.Contains(t, stuck(s), says, "the ledger is down")
}

func TestSafetyIsJudgedByTheWindowInForce(t *testing.T) {
	s := sound()
	for _, a := range s.Nodes[verifier0:] {
		a.Verifier.SafetyBlocks = int64(s.Genesis.Game.Window / 5) // all of a window that a decree has shortened
	}
	require.Equal(t, Healthy, s.Diagnose().Condition)
	for _, a := range s.Nodes[verifier0:] {
		a.Verifier.SafetyBlocks, a.Verifier.Alerts = int64(s.Genesis.Game.Window), []string{"could be final in 300 blocks"}
	}
	require.Equal(t, Stuck, s.Diagnose().Condition)
}

func TestAHaltedLedgerIsToWaitForAChallenger(t *testing.T) {
	const gone = -1
	for name, tc := range map[string]struct {
		heights        [2]int
		replayed, wait bool
	}{
		"both have replayed":      {[2]int{9, 9}, true, false},
		"the other is down":       {[2]int{9, gone}, true, false},
		"the other is replaying":  {[2]int{9, 3}, false, false},
		"both are replaying":      {[2]int{8, 3}, false, true},
		"both are down":           {[2]int{gone, gone}, false, true},
		"one has kept lost data":  {[2]int{20, 3}, false, true},
		"absent nodes have block": {[2]int{10, 10}, false, false},
	} {
		s := sound()
		s.Nodes[0].Ledger.Condition, s.Nodes[0].Ledger.ValidatorsHeard = api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM, 1
		for _, a := range s.Nodes[1:sequencer0] {
			a.Err = errors.New("refused")
		}
		for i, a := range s.Nodes[verifier0:] {
			if tc.heights[i] == gone {
				a.Err = errors.New("refused")
			} else {
				a.Verifier.Position.Height = uint64(tc.heights[i])
			}
		}
		r := s.Diagnose()
		require.Equal(t, tc.replayed, r.Replayed, name)
		require.Equal(t, tc.wait, strings.Contains(r.Stuck[0], "No challenger has replayed"), name)

		s.Nodes[verifier0].Verifier.Challenger = new(api.Challenger)
		require.Equal(t, tc.heights == [2]int{9, 9}, s.Diagnose().Replayed, "%s, and the first has no money", name)
	}
}

func TestAdviceExcusesNoOtherTrouble(t *testing.T) { // LV108
	for name, strike := range map[string]func(*Answer){
		"not ready": func(a *Answer) {
			a.Sequencer.Ready, a.Sequencer.Problems = false, []string{"no leader", follow.KeptAside}
		},
		"stopped": func(a *Answer) { a.Err = errors.New("it has stopped: " + follow.KeptAside) },
	} {
		s := sound()
		s.Nodes[sequencer0].Sequencer.Problems = []string{follow.KeptAside}
		require.Equal(t, Healthy, s.Diagnose().Condition)
		strike(s.Nodes[sequencer0])
		require.Equal(t, Degraded, s.Diagnose().Condition, name)
	}
}

func TestAFrozenLeaderStopsTheClusterUntilAnotherTakesOver(t *testing.T) { // LV109
	s := sound()
	group := s.Nodes[sequencer0:verifier0]
	for _, a := range group {
		a.Sequencer.Role, a.Sequencer.Leader, a.Sequencer.Term = "follower", "sequencer0", 1
	}
	group[0].Sequencer.Role, group[0].Vitals.Disk = "leader", "frozen"
	require.Equal(t, Stuck, s.Diagnose().Condition)

	group[1].Sequencer.Role, group[1].Sequencer.Leader, group[1].Sequencer.Term = "leader", "sequencer1", 2
	r := s.Diagnose()
	require.Equal(t, Degraded, r.Condition)
	require.Equal(t, []string{"former leader, 0 unposted", "leader, 0 unposted"}, []string{r.Nodes[sequencer0].Detail, r.Nodes[sequencer0+1].Detail})
}
