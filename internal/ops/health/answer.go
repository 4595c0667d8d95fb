package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/clock"
)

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
	return a.Err == nil && a.cause() == api.LedgerGetStatusResponse_NOT_A_VALIDATOR
}

func (a *Answer) working() bool { return a.Err == nil && a.waiting() == "" }

func (a *Answer) leads() bool { return a.Err == nil && a.Sequencer.GetRole() == "leader" }

func (a *Answer) lacksKey() bool { return a.raises("no_posting_key") }

func (a *Answer) problems(upgrade string) (problems []warning) {
	switch {
	case a.Err != nil:
		return []warning{{text: a.Err.Error()}}
	case !a.working():
		problems = []warning{{text: a.waiting()}}
	case a.onlyFollows():
		problems = []warning{{text: a.Ledger.Problem}}
	}
	others := []alert{{text: a.Vitals.Log}, {text: a.Vitals.Files}}
	if a.working() || a.Verifier != nil { // the rest have just given theirs as why they wait
		others = append(a.alerts(), others...)
	}
	for _, other := range others {
		if other.text != "" && !slices.ContainsFunc(problems, func(w warning) bool { return w.text == other.text }) {
			problems = append(problems, other.warning())
		}
	}
	if upgrade != "" && a.Role != deploy.Gateway && a.Role != deploy.Relay && !slices.ContainsFunc(a.Build.Images, func(h merkle.Hash) bool { return h.String() == upgrade }) {
		problems = append(problems, warning{text: fmt.Sprintf("its release lacks image %.8s, so it will stop at the upgrade; install one that has it", upgrade)})
	}
	if a.Verifier.GetChallenger() != nil && a.Build.Release != "" && a.Build.Defends == "" {
		problems = append(problems, warning{"a hostile operator and a mob of liars can beat a challenger of its release; install this one", true})
	}
	return problems
}

// row is given the latest term in which any sequencer says that it leads.
func (a *Answer) row(blockTime time.Duration, term uint64) Row {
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
		if a.leads() && s.Term < term {
			row.Detail = "former " + row.Detail
		}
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
			if a.onTrust() {
				row.Detail += ", old roots " + disputelog.OnTrust
			}
		}
	}
	return row
}

func down(a *Answer) bool { return a.Err != nil }
