package health

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/machine/retired"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/poster"
	"github.com/tidewell/quayside/internal/node/verifier/challenger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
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
		r.Nodes = append(r.Nodes, a.row(s.Genesis.BlockTime()))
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
	if r.Slowed != "" && halted == "" {
		r.Warnings = append(r.Warnings, "the chain takes fewer transactions than usual: "+r.Slowed)
	}
	if why := s.overtime(); why != "" && halted == "" {
		r.Warnings = append(r.Warnings, why)
	}
	for _, a := range s.Nodes {
		for _, problem := range a.problems(r.UpgradeImage) {
			if halted == "" || a.Err != nil || problem == a.Vitals.Disk {
				r.Warnings = append(r.Warnings, a.Name+": "+problem)
			}
		}
	}
	r.Warnings = append(append(r.Warnings, s.gaps()...), s.handOver()...)
	switch {
	case len(r.Stuck) > 0:
		r.Condition = Stuck
	case slices.ContainsFunc(r.Warnings, degrades):
		r.Condition = Degraded
	default:
		r.Condition = Healthy
	}
	return r
}

// degrades reports whether a warning is more than advice, which no wait would end.
func degrades(warning string) bool {
	return !strings.Contains(warning, challenger.NoSpareBond) && !strings.Contains(warning, challenger.TooSlow) &&
		!strings.Contains(warning, challenger.ShortAllowance) && !strings.HasSuffix(warning, lastingGap) && !strings.HasSuffix(warning, follow.KeptAside)
}

const lastingGap = "no node that is up offers them; keep every backup and old disk"

// gaps names the ledger nodes that are to keep every block, and lack some or have trouble with their archives.
func (s Survey) gaps() (warnings []string) {
	for _, a := range s.Nodes {
		if problem := a.Ledger.GetArchiveProblem(); problem != "" {
			warnings = append(warnings, a.Name+": "+problem)
		}
		if down(a) || !a.Ledger.GetGap() {
			continue
		}
		outlook := lastingGap
		holders := s.names(deploy.Ledger, func(peer *Answer) bool { return !down(peer) && peer.Ledger.OldestHeight < a.Ledger.OldestHeight })
		if len(holders) > 0 {
			outlook = "it is fetching them from " + strings.Join(holders, ", ")
		}
		warnings = append(warnings, fmt.Sprintf("%s: it lacks blocks before %d: %s", a.Name, a.Ledger.OldestHeight, outlook))
	}
	return warnings
}

// waiting returns why a node that answered is not doing its job, if it is not.
func (a *Answer) waiting() string {
	switch {
	case a.Vitals.Disk != "":
		return a.Vitals.Disk
	case a.onlyFollows():
		return ""
	case a.Role == deploy.Ledger && a.Ledger.Problem == "" && (!a.Ledger.Voting || a.Ledger.Height == 0):
		return "it has just started, and does not vote yet"
	case a.Sequencer != nil && !a.Sequencer.Ready:
		return cmp.Or(strings.Join(a.Sequencer.Problems, "; "), "it is starting")
	case a.Relay != nil && !a.Relay.Ready:
		return cmp.Or(strings.Join(a.Relay.Problems, "; "), "it is starting")
	}
	return a.Ledger.GetProblem() + a.Verifier.GetNotReady()
}

// onlyFollows reports whether a ledger node is in step, and is a newcomer or has been removed.
func (a *Answer) onlyFollows() bool {
	return a.Err == nil && strings.Contains(a.Ledger.GetProblem(), ledgerclient.NotAValidator)
}

func (a *Answer) working() bool { return a.Err == nil && a.waiting() == "" }

func (a *Answer) lacksKey() bool {
	return a.Err == nil && slices.ContainsFunc(a.Sequencer.GetProblems(), func(p string) bool { return strings.Contains(p, poster.LacksKey) })
}

func (a *Answer) problems(upgrade string) (problems []string) {
	switch {
	case a.Err != nil:
		return []string{a.Err.Error()}
	case !a.working():
		problems = []string{a.waiting()}
	case a.onlyFollows():
		problems = []string{a.Ledger.Problem}
	default:
		problems = slices.Concat(a.Sequencer.GetProblems(), a.Relay.GetProblems())
	}
	for _, alert := range append([]string{a.Vitals.Log, a.Vitals.Files}, a.Verifier.GetAlerts()...) {
		if alert != "" && !slices.Contains(problems, alert) {
			problems = append(problems, alert)
		}
	}
	if upgrade != "" && a.Role != deploy.Gateway && a.Role != deploy.Relay && !slices.ContainsFunc(a.Build.Images, func(h merkle.Hash) bool { return h.String() == upgrade }) {
		problems = append(problems, fmt.Sprintf("its release lacks image %.8s, so it will stop at the upgrade; install one that has it", upgrade))
	}
	return problems
}

func (a *Answer) row(blockTime time.Duration) Row {
	row := Row{Name: a.Name, Address: a.Address, State: "ok", Release: a.Build.Release}
	if a.Err != nil {
		row.State = "down"
		return row
	} else if !a.working() {
		row.State = "waiting"
	}
	switch a.Role {
	case deploy.Ledger:
		row.Height, row.Detail = a.Ledger.Height, fmt.Sprintf("hears %d validators", a.Ledger.ValidatorsHeard)
		if a.Ledger.OldestHeight > 1 {
			row.Detail += fmt.Sprintf(", history from block %d", a.Ledger.OldestHeight)
		}
	case deploy.Sequencer:
		s := a.Sequencer
		row.Height, row.Detail = s.LedgerHeight, fmt.Sprintf("%s, %d unposted", s.Role, s.AcceptedTicket-min(s.AcceptedTicket, s.Posted.GetTicket()))
	case deploy.Gateway:
		row.Height, row.Detail = a.Sequencer.LedgerHeight, fmt.Sprintf("passes to %s", cmp.Or(a.Sequencer.Leader, "nobody"))
	case deploy.Relay:
		row.Height, row.Detail = a.Relay.Height, fmt.Sprintf("%d of %d readers", a.Relay.Connections, a.Relay.MaxConnections)
	case deploy.Verifier:
		v, kind := a.Verifier, "watcher"
		if v.Challenger != nil {
			kind = "challenger"
		}
		if v.Position != nil {
			row.Height, row.Detail = v.Position.Height, fmt.Sprintf("%s, %d blocks of safety", kind, v.SafetyBlocks)
			if v.Challenger.GetFullAllowanceBlocks() > 0 {
				row.Detail += fmt.Sprintf(", allowance %v of %v", clock.Blocks(v.Challenger.AllowanceBlocks, blockTime), clock.Blocks(v.Challenger.FullAllowanceBlocks, blockTime))
			}
			if v.HistoryFrom != nil {
				row.Detail += fmt.Sprintf(", history from block %d", v.HistoryFrom.Height+1)
			}
			if strings.Contains(v.HistoryNote, disputelog.OnTrust) {
				row.Detail += ", old roots " + disputelog.OnTrust
			}
		}
	}
	return row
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

func down(a *Answer) bool { return a.Err != nil }

// awaitsAll reports whether a validator hears a quorum, and says that this is not enough.
func awaitsAll(a *Answer) bool {
	return !down(a) && a.Ledger.Condition == api.LedgerCondition_LEDGER_CONDITION_NO_QUORUM && a.Ledger.ValidatorsHeard >= a.Ledger.Quorum
}

// leastHeard names the validators that are in touch with the fewest others. All must be up.
func (s Survey) leastHeard() []string {
	least := uint32(len(s.Genesis.Validators))
	for _, a := range s.Nodes {
		if a.Role == deploy.Ledger {
			least = min(least, a.Ledger.ValidatorsHeard)
		}
	}
	return s.names(deploy.Ledger, func(a *Answer) bool { return a.Ledger.ValidatorsHeard == least })
}

// halted returns why the ledger makes no blocks, if it makes none.
func (s Survey) halted(height uint64) string {
	current := func(a *Answer) bool {
		return a.Err == nil && a.Ledger.Condition == api.LedgerCondition_LEDGER_CONDITION_CURRENT && a.Ledger.Height > 0
	}
	if len(s.names(deploy.Ledger, current)) > 0 {
		return ""
	}
	const what = "The ledger makes no blocks, so nothing is posted or made final: "
	lost, quorum := s.names(deploy.Ledger, down), s.quorum()
	up := s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && !a.onlyFollows() })
	hearing := s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && int(a.Ledger.ValidatorsHeard) >= quorum })
	begun := s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && a.Ledger.Height > 0 })
	saying := func(problem string) []string {
		return s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && strings.Contains(a.Ledger.Problem, problem) })
	}
	bound, held := saying(ledgerclient.LostBlock), saying(ledgerclient.AwaitsChallenger)
	restored, rolledBack, signed, finished := saying(ledgerclient.FromBackup), saying(ledgerclient.RolledBack), saying(ledgerclient.AwaitsSigners), saying(ledgerclient.AwaitsAct)
	silent := s.names(deploy.Ledger, func(a *Answer) bool { return !slices.Contains(signed, a.Name) })
	switch {
	case len(up) == 0:
		return "No ledger node answers: the cluster is down, or this machine cannot reach it."
	case len(signed) > 0 && len(silent) == 0:
		return what + "the validators have signed different drafts of an act, or a new key has yet to sign. Run `quayside act` with the newest draft on each, and start them."
	case len(signed) > 0:
		return fmt.Sprintf(what+"%s signed an act that lacks votes. Run `quayside act` with the same file on %s, and start them.",
			strings.Join(signed, ", "), strings.Join(silent, ", "))
	case len(saying(ledgerclient.AwaitsMove)) > 0:
		return what + "it has rules from before 0.2.0. Stop every node, and move it with `quayside act`: see \"Move an old chain\" in docs/operators/operating.md."
	case len(saying(ledgerclient.Disputed)) > 0:
		return what + ledgerclient.Disputed + ", so it will never follow. Stop every ledger node, move its data/ and handovers.bin elsewhere, and restore the backup again with that verifier running."
	case len(rolledBack) > 0:
		return fmt.Sprintf(what+"it has been rolled back: %s saw a signed block that no validator that is up has. If any validator has a later disk, start it on that, and if a backup has later blocks, restore it. "+
			"Otherwise stop them all, and run `quayside act --lossy` on each.", strings.Join(rolledBack, ", "))
	case len(restored) > 0:
		return fmt.Sprintf(what+"%s started from a backup, and too few validators have disks of their own. Start those that do. "+
			"If their disks are lost, stop every ledger node, and run `quayside act --lossy` on each.", strings.Join(restored, ", "))
	case len(finished) > 0 && len(up)-len(finished) < quorum:
		return fmt.Sprintf(what+"%s will make no more until an act. Stop every ledger node, and run `quayside act` on each.", strings.Join(finished, ", "))
	case len(up) < quorum && len(hearing) == 0:
		return fmt.Sprintf(what+"%d validators are up, and a block needs %d. Start %s.", len(up), quorum, strings.Join(lost, ", "))
	case len(hearing) < quorum:
		return fmt.Sprintf(what+"%d validators are up, but too few hear each other. Check the network between their peer ports.", len(up))
	case len(held) > 0 && len(lost) == 0 || len(saying(ledgerclient.AfterRestore)) > 0:
		return fmt.Sprintf(what+"it has stood for over 10 minutes or it has been restored, so it waits until a challenger stands at its last block. That must be one that %s can reach, "+
			"under `verifiers` in node.toml, which `quayside configure` writes. "+
			"After a mere outage it also goes on once no verifier has answered for 10 minutes, or when those nodes restart with none listed.", strings.Join(held, ", "))
	case len(lost) == 0 && len(s.names(deploy.Ledger, awaitsAll)) > 0:
		return fmt.Sprintf(what+"validators that have just started wait to hear every other. Check the network to the peer ports of %s.",
			strings.Join(s.leastHeard(), ", "))
	case len(begun) == 0 && len(lost) > 0:
		return fmt.Sprintf(what+"no validator that is up has a block, and the first one waits for the rest. Start %s.", strings.Join(lost, ", "))
	case len(lost) > 0 && len(s.names(deploy.Ledger, awaitsAll)) > 0:
		return fmt.Sprintf(what+"too many validators have just started, and those that are down may hold later blocks. "+
			"Start %s, with the same disk if it survives. If that is lost for good, install the node's folder on a new machine. "+
			"If its key is lost too, stop every ledger node, and run `quayside act --replace` on each.", strings.Join(lost, ", "))
	case len(s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && a.Ledger.Tip > height })) >= quorum:
		return fmt.Sprintf(what+"block %d was decided, and no validator that is up has it. Start any other, or any earlier disk, that may. "+
			"If there is none, stop every ledger node, and run `quayside act --lossy` on each.", height+1)
	case len(bound) > 0 && len(up)-len(bound) < quorum && len(lost) > 0:
		return fmt.Sprintf(what+"the next block was signed and then lost by %s, and no other can be made without them. Start %s, with the same disk if it survives.",
			strings.Join(bound, ", "), strings.Join(lost, ", "))
	case len(bound) > 0 && len(up)-len(bound) < quorum:
		return fmt.Sprintf(what+"the next block was signed and then lost by %s, and %s it, so they vote for no other. "+
			"If no disk with that block can be found, stop every ledger node, and run `quayside act --lossy` on each.", strings.Join(bound, ", "), s.readerOfLostBlock())
	}
	return what + "a quorum is in touch, but has decided no block lately. If this lasts, look for a slow disk or link in their logs."
}

// quorum goes by the node that has most blocks, since the validators may have changed.
func (s Survey) quorum() int {
	var furthest *api.LedgerGetStatusResponse
	for _, a := range s.Nodes {
		if a.Err == nil && a.Ledger.GetHeight() > furthest.GetHeight() {
			furthest = a.Ledger
		}
	}
	return cmp.Or(int(furthest.GetQuorum()), s.Genesis.Quorum())
}

// readerOfLostBlock looks at history, since a verifier that has restarted stands at the last block that it could fetch again.
func (s *Survey) readerOfLostBlock() string {
	var last uint64
	for _, a := range s.Nodes {
		last = max(last, a.Ledger.GetHeight())
	}
	if seen := s.names(deploy.Verifier, func(a *Answer) bool { return a.Verifier.GetHistoryTo().GetHeight() > last }); len(seen) > 0 {
		return "the history of " + strings.Join(seen, ", ") + " has"
	}
	return "a reader may have"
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
	all := s.names(deploy.Sequencer, func(*Answer) bool { return true })
	if len(all) == 0 || len(s.names(deploy.Sequencer, (*Answer).working)) > 0 { // a watcher's folder lists none
		return ""
	}
	const what = "No transaction is accepted: "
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

// says reports whether a verifier has raised an alert. Every release has the same words for these.
func (a *Answer) says(alert string) bool {
	return a.Err == nil && slices.ContainsFunc(a.problems(""), func(problem string) bool { return strings.Contains(problem, alert) })
}

// diverged names the verifiers that disagree with a final root.
func (s Survey) diverged() string {
	names := s.names(deploy.Verifier, func(a *Answer) bool { return a.says(disputelog.Diverged) })
	if len(names) == 0 {
		return ""
	}
	return "A final root is false by the replay of " + strings.Join(names, ", ") + ". Either fraud has succeeded, or they run wrong rules."
}

// endangered returns why a false root is close to being final, if every ready verifier thinks so.
func (s Survey) endangered() string {
	ready := s.names(deploy.Verifier, (*Answer).working)
	low := s.names(deploy.Verifier, func(a *Answer) bool { return a.working() && a.says(disputelog.LowSafety) })
	if len(low) == 0 || len(low) < len(ready) {
		return ""
	}
	return "A root that is invalid or unchecked could soon be final: every ready verifier has under a quarter of the window left."
}
