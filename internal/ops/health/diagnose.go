package health

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

// Condition sums up a cluster.
type Condition string

// The conditions.
const (
	Healthy  Condition = "healthy"
	Degraded Condition = "degraded" // every job is being done, but something needs attention
	Stuck    Condition = "stuck"    // a job is not being done, or a false root may become final
)

// pauseLead covers the few blocks by which sequencers close before an upgrade's pause.
const pauseLead = 8

// Report is a diagnosis.
type Report struct {
	Condition Condition `json:"condition"`
	Chain     string    `json:"chain_id"`
	Height    uint64    `json:"height"`
	// These are empty if no ledger node is current.
	SealedBatch    uint64 `json:"sealed_batch"`
	FinalBatch     uint64 `json:"final_batch"`
	Operator       string `json:"operator"`
	Image          string `json:"image"`
	UpgradeImage   string `json:"upgrade_image,omitempty"`
	UpgradeHeight  uint64 `json:"upgrade_height,omitempty"`
	GameMoveHeight uint64 `json:"game_move_height,omitempty"` // from which data pauses for an amendment
	// BackingFrom is the soonest block in which new roots can be backed, while a decree or a move holds them back.
	BackingFrom uint64 `json:"backing_from,omitempty"`
	BlockMillis int    `json:"block_millis"`
	Slowed      string `json:"slowed,omitempty"` // why the ledger is held to its floor
	// Replayed is set if every verifier that answers stands at Height, and one of them is a challenger.
	Replayed bool `json:"replayed"`

	Nodes    []Row    `json:"nodes"`
	Stuck    []string `json:"stuck"`    // what is, and why
	Warnings []string `json:"warnings"` // what else needs attention
}

// Row is one node in a report.
type Row struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	State   string `json:"state"` // ok, waiting or down
	Release string `json:"release"`
	Height  uint64 `json:"height"`
	Detail  string `json:"detail"`
}

// Diagnose says what is stuck and why.
func (s Survey) Diagnose() Report {
	r := Report{Chain: s.Genesis.ID().String(), Stuck: []string{}, Warnings: []string{}}
	var cursors *api.LedgerGetCursorsResponse
	for _, a := range s.Nodes {
		r.BackingFrom = max(r.BackingFrom, a.Verifier.GetBackingFrom())
		r.Nodes = append(r.Nodes, a.row(s.Genesis.BlockTime(), s.leadersTerm()))
		if a.Err == nil && a.Role == deploy.Ledger {
			r.Height = max(r.Height, a.Ledger.Height)
			if a.Cursors.GetHeight() > cursors.GetHeight() {
				cursors = a.Cursors
			}
		}
	}
	r.SealedBatch, r.FinalBatch, r.UpgradeHeight = cursors.GetSealedBatch(), cursors.GetFinalBatch(), cursors.GetUpgradeHeight()
	r.Operator, r.Image = hex.EncodeToString(cursors.GetOperator()), hex.EncodeToString(cursors.GetImage())
	r.UpgradeImage = hex.EncodeToString(cursors.GetUpgradeImage())
	r.GameMoveHeight, r.BlockMillis = cursors.GetGameMoveHeight(), s.Genesis.BlockMillis
	if r.BackingFrom <= r.Height {
		r.BackingFrom = 0
	}

	var unreplayed string
	r.Replayed, unreplayed = s.replayed(r.Height)
	halted := s.halted(r.Height)
	if halted != "" {
		r.Stuck = []string{unreplayed, halted, s.diverged()}
	} else {
		r.Stuck = []string{s.closed(r, cursors), cmp.Or(s.diverged(), s.unguarded(), s.endangered())}
	}
	r.Stuck = slices.DeleteFunc(r.Stuck, func(why string) bool { return why == "" })
	r.Slowed = cursors.GetSlowed()
	warnings := s.warnings(r, halted != "")
	for _, w := range warnings {
		r.Warnings = append(r.Warnings, w.text)
	}
	switch {
	case len(r.Stuck) > 0:
		r.Condition = Stuck
	case slices.ContainsFunc(warnings, warning.degrades):
		r.Condition = Degraded
	default:
		r.Condition = Healthy
	}
	return r
}

// warnings leaves out what follows from a halt of the ledger.
func (s Survey) warnings(r Report, halted bool) (all []warning) {
	if r.Slowed != "" && !halted {
		all = append(all, warning{text: "the chain takes fewer transactions than usual: " + r.Slowed})
	}
	if why := s.overtime(); why != "" && !halted {
		all = append(all, warning{text: why})
	}
	for _, a := range s.Nodes {
		for _, problem := range a.problems(r.UpgradeImage) {
			if !halted || a.Err != nil || problem.text == a.Vitals.Disk {
				all = append(all, warning{a.Name + ": " + problem.text, problem.advice})
			}
		}
	}
	return slices.Concat(all, s.gaps(), s.handOver())
}

func (s Survey) leadersTerm() (term uint64) {
	for _, a := range s.Nodes {
		if a.leads() {
			term = max(term, a.Sequencer.Term)
		}
	}
	return term
}

// gaps names the ledger nodes that are to keep every block, and lack some or have trouble with their archives.
func (s Survey) gaps() (warnings []warning) {
	for _, a := range s.Nodes {
		if problem := a.Ledger.GetArchiveProblem(); problem != "" {
			warnings = append(warnings, warning{text: a.Name + ": " + problem})
		}
		if down(a) || !a.Ledger.GetGap() {
			continue
		}
		outlook := "no node that is up offers them; keep every backup and old disk"
		holders := s.names(deploy.Ledger, func(peer *Answer) bool { return !down(peer) && peer.Ledger.OldestHeight < a.Ledger.OldestHeight })
		if len(holders) > 0 {
			outlook = "it is fetching them from " + strings.Join(holders, ", ")
		}
		warnings = append(warnings, warning{fmt.Sprintf("%s: it lacks blocks before %d: %s", a.Name, a.Ledger.OldestHeight, outlook), len(holders) == 0})
	}
	return warnings
}

// names returns the nodes of a role that pass a test.
func (s Survey) names(role deploy.Role, test func(*Answer) bool) (names []string) {
	for _, a := range s.Nodes {
		if a.Role == role && test(a) {
			names = append(names, a.Name)
		}
	}
	return names
}

// replayed returns [Report.Replayed], and why a ledger that has halted at that height should stay so, if it should.
func (s Survey) replayed(height uint64) (all bool, whyWait string) {
	at := func(a *Answer) uint64 { return a.Verifier.GetPosition().GetHeight() }
	up := s.names(deploy.Verifier, func(a *Answer) bool { return !down(a) })
	there := s.names(deploy.Verifier, func(a *Answer) bool { return !down(a) && at(a) == height })
	lost := s.names(deploy.Verifier, down)
	guards := s.names(deploy.Verifier, func(a *Answer) bool { // one with no money will do only if there is no other to wait for
		c := a.Verifier.GetChallenger()
		return !down(a) && at(a) == height && c != nil && (c.Staked > 0 || c.CanStake || len(lost) == 0 && len(there) == len(up))
	})
	behind := s.names(deploy.Verifier, func(a *Answer) bool { return !down(a) && at(a) < height })
	if height > 0 && len(guards) == 0 && (len(behind) > 0 || len(up) == 0 || len(there) > 0 && len(lost) > 0) {
		whyWait = fmt.Sprintf("No challenger has replayed to block %d, so a false root could become final once the ledger goes on. "+
			"Start the verifiers first, and no more ledger nodes until `quayside status --replayed` passes.", height)
	}
	return height > 0 && len(guards) > 0 && len(there) == len(up), whyWait
}

// closed returns why no transaction is accepted, if none is.
func (s Survey) closed(r Report, cursors *api.LedgerGetCursorsResponse) string {
	if cursors.GetInboxBacklogged() {
		return "Nothing is posted: so much data waits for a decision that the ledger takes no more. It resumes by itself once a batch is final."
	}
	if cursors.GetAwaitsSkip() {
		return fmt.Sprintf("No transaction is accepted: the ledger was restored under rules that cannot skip the lost accounts' numbers. "+
			"It resumes by itself under edition 2, from block %d at the earliest. Users can cancel and withdraw through the ledger.", cursors.GetUpgradeHeight())
	}
	if cursors.GetBacklogged() {
		return "No transaction is accepted: so much data waits for a decision that the ledger takes only deposits and forced transactions. " +
			"It resumes by itself once a batch is final."
	}
	up := s.names(deploy.Sequencer, func(a *Answer) bool { return !down(a) })
	if len(up) > 0 && len(s.names(deploy.Sequencer, (*Answer).lacksKey)) == len(up) {
		return fmt.Sprintf("Nothing is posted: no sequencer has the posting key that the ledger names, %.8s. "+
			"Give it to them, or replace it with `quayside rotate` or a decree.", r.Operator)
	}
	const what = "No transaction is accepted: "
	all := s.names(deploy.Sequencer, func(*Answer) bool { return true })
	// A frozen disk stops no heartbeat, so the others go on calling themselves ready.
	frozen := func(a *Answer) bool { return a.Vitals.Disk != "" }
	unable := s.names(deploy.Sequencer, func(a *Answer) bool { return down(a) || frozen(a) })
	if len(s.names(deploy.Sequencer, frozen)) > 0 && 2*len(unable) >= len(all) {
		return fmt.Sprintf(what+"most sequencers must write it to disk, and %s cannot; each says why below.", strings.Join(unable, ", "))
	}
	accepts := func(a *Answer) bool {
		isItsLeader := func(b *Answer) bool { return cmp.Or(b.Sequencer.GetName(), b.Name) == a.Sequencer.Leader }
		return a.working() && len(s.names(deploy.Sequencer, func(b *Answer) bool { return frozen(b) && isItsLeader(b) })) == 0
	}
	if len(all) == 0 || len(s.names(deploy.Sequencer, accepts)) > 0 { // a watcher's folder lists none
		return ""
	} else if len(s.names(deploy.Sequencer, (*Answer).working)) > 0 {
		return what + "the leader cannot write it to disk, and no other has taken over. If this lasts, stop the leader, which says why below."
	}
	lost := s.names(deploy.Sequencer, down)
	switch {
	case r.UpgradeHeight != 0 && r.Height+pauseLead >= r.UpgradeHeight:
		return what + "data is paused for the upgrade, until every earlier batch is final. It resumes by itself."
	case r.UpgradeHeight != 0 && r.Image == merkle.Hash(retired.Images()[0].Hash).String(): // only a moved chain makes blocks under edition 0
		return fmt.Sprintf(what+"the chain is being moved from edition 0. It resumes by itself, about a window after block %d. "+
			"Users can cancel and withdraw through the ledger.", r.UpgradeHeight)
	case r.GameMoveHeight != 0 && r.Height+pauseLead >= r.GameMoveHeight:
		return what + "data is paused for the change of game, until every earlier batch is final. It resumes by itself."
	case len(lost) > 0:
		return fmt.Sprintf(what+"%d of %d sequencers are up, and none is ready. Start %s.", len(all)-len(lost), len(all), strings.Join(lost, ", "))
	}
	return what + "every sequencer is up and none is ready; each says why below."
}

// overtime returns why no batch becomes final, if a dispute has outlasted its window.
func (s Survey) overtime() string {
	for _, a := range s.Nodes {
		if a.working() && a.Verifier.GetOvertime() != nil {
			return a.Verifier.Overtime.Reason
		}
	}
	return ""
}

// unguarded returns why nobody here backs the true roots, if nobody does.
func (s Survey) unguarded() string {
	able := func(a *Answer) bool {
		// With no stake and no alert, it has had nothing to back yet.
		c := a.Verifier.GetChallenger()
		return a.working() && c != nil && (c.Staked > 0 || c.CanStake || len(a.Verifier.Alerts) == 0)
	}
	if len(s.names(deploy.Verifier, able)) > 0 {
		return ""
	}
	// A client's description lists no challenger, so only the ledger shows that one works.
	mayChallenge := func(a *Answer) bool {
		return strings.HasPrefix(a.Name, string(deploy.Challenger)) || a.Verifier.GetChallenger() != nil
	}
	if len(s.names(deploy.Verifier, mayChallenge)) == 0 && len(s.names(deploy.Verifier, func(a *Answer) bool { return a.working() && a.Verifier.Backed })) > 0 {
		return ""
	}
	why := "no verifier is ready with a stake"
	if lost := s.names(deploy.Verifier, down); len(lost) > 0 {
		why += ". Start " + strings.Join(lost, ", ")
	}
	return "Nobody here backs true roots or fights false ones: " + why + "."
}

// diverged names the verifiers that disagree with a final root.
func (s Survey) diverged() string {
	names := s.names(deploy.Verifier, func(a *Answer) bool { return a.raises("diverged") })
	if len(names) == 0 {
		return ""
	}
	return "A final root is false by the replay of " + strings.Join(names, ", ") + ". Either fraud has succeeded, or they run wrong rules."
}

// endangered returns why a false root is close to being final, if every ready verifier thinks so.
func (s Survey) endangered() string {
	ready := s.names(deploy.Verifier, (*Answer).working)
	low := s.names(deploy.Verifier, func(a *Answer) bool { return a.working() && a.raises("low_safety") })
	if len(low) == 0 || len(low) < len(ready) {
		return ""
	}
	return "A root that is invalid or unchecked could soon be final: every ready verifier has under a quarter of the window left."
}
