package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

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
	saying := func(causes ...api.LedgerGetStatusResponse_Cause) []string {
		return s.names(deploy.Ledger, func(a *Answer) bool { return !down(a) && slices.Contains(causes, a.cause()) })
	}
	bound := saying(api.LedgerGetStatusResponse_LOST_BLOCK)
	held := saying(api.LedgerGetStatusResponse_AWAITS_CHALLENGER, api.LedgerGetStatusResponse_AFTER_RESTORE)
	restored, rolledBack := saying(api.LedgerGetStatusResponse_FROM_BACKUP), saying(api.LedgerGetStatusResponse_ROLLED_BACK)
	signed, finished := saying(api.LedgerGetStatusResponse_AWAITS_SIGNERS), saying(api.LedgerGetStatusResponse_AWAITS_ACT)
	silent := s.names(deploy.Ledger, func(a *Answer) bool { return !slices.Contains(signed, a.Name) })
	switch {
	case len(up) == 0:
		return "No ledger node answers: the cluster is down, or this machine cannot reach it."
	case len(signed) > 0 && len(silent) == 0:
		return what + "the validators have signed different drafts of an act, or a new key has yet to sign. Run `quayside act` with the newest draft on each, and start them."
	case len(signed) > 0:
		return fmt.Sprintf(what+"%s signed an act that lacks votes. Run `quayside act` with the same file on %s, and start them.",
			strings.Join(signed, ", "), strings.Join(silent, ", "))
	case len(saying(api.LedgerGetStatusResponse_AWAITS_MOVE)) > 0:
		return what + "it has rules from before 0.2.0. Stop every node, and move it with `quayside act`: see \"Move an old chain\" in docs/operators/operating.md."
	case len(saying(api.LedgerGetStatusResponse_DISPUTED_RESTORE)) > 0:
		return what + ledgerclient.Disputed + ", so it will never follow. Stop every ledger node, move its data/ and handovers.bin elsewhere, and restore the backup again with that verifier running."
	case len(rolledBack) > 0:
		return fmt.Sprintf(what+"it has been rolled back: %s saw a signed block that no validator that is up has. If any validator has a later disk, start it on that, and if a backup has later blocks, restore it. "+
			"Otherwise stop them all, and run `quayside act --lossy` on each.", strings.Join(rolledBack, ", "))
	case len(restored) > 0:
		return fmt.Sprintf(what+"%s started from a backup, and too few validators have disks of their own. Start those that do. "+
			"If their disks are lost, stop every ledger node, and run `quayside act --lossy` on each.", strings.Join(restored, ", "))
	case len(begun) == 0 && len(lost) == 0 && len(saying(api.LedgerGetStatusResponse_OLD_GENESIS)) > 0:
		return fmt.Sprintf(what+"no validator has a block, and nothing shows that the chain is new. If the chain has run before, restore its backup. "+
			"If it has never had a block, create the file data/first-start on %s, and restart them.", strings.Join(saying(api.LedgerGetStatusResponse_OLD_GENESIS), ", "))
	case len(finished) > 0 && len(up)-len(finished) < quorum:
		return fmt.Sprintf(what+"%s will make no more until an act. Stop every ledger node, and run `quayside act` on each.", strings.Join(finished, ", "))
	case len(up) < quorum && len(hearing) == 0:
		return fmt.Sprintf(what+"%d validators are up, and a block needs %d. Start %s.", len(up), quorum, strings.Join(lost, ", "))
	case len(hearing) < quorum:
		return fmt.Sprintf(what+"%d validators are up, but too few hear each other. Check the network between their peer ports.", len(up))
	case len(held) > 0 && len(lost) == 0 || len(saying(api.LedgerGetStatusResponse_AFTER_RESTORE)) > 0:
		return fmt.Sprintf(what+"its nodes have all stopped or it has been restored, so it waits until a challenger stands at its last block. That must be one that %s can reach, "+
			"under `verifiers` in node.toml, which `quayside configure` writes. "+
			"After a mere outage it also goes on once no verifier has got further for as long as it stood, or 10 minutes at most, or when those nodes restart with none listed.", strings.Join(held, ", "))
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
