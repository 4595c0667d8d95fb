package health

import "slices"

// warning is something that needs attention. It degrades the cluster, unless whoever made it knew that it is only advice, which no wait would end.
type warning struct {
	text   string
	advice bool
}

func (w warning) degrades() bool { return !w.advice }

// alert is a problem that a node reports. Its name is stable, and its text is only for people.
type alert struct{ name, text string }

func (a alert) warning() warning {
	return warning{a.text, slices.Contains([]string{"no_spare_bond", "too_slow", "low_allowance", "lost_history"}, a.name)}
}

// alerts returns those of a node of any role but the ledger's.
func (a *Answer) alerts() (all []alert) {
	names := slices.Concat(a.Sequencer.GetProblemNames(), a.Verifier.GetAlertNames())
	for i, text := range slices.Concat(a.Sequencer.GetProblems(), a.Verifier.GetAlerts(), a.Relay.GetProblems()) {
		if i < len(names) {
			all = append(all, alert{names[i], text})
		} else {
			all = append(all, alert{meaningOf(text, earlierAlerts), text})
		}
	}
	if name := meaningOf(a.Verifier.GetNotReady(), earlierAlerts); name != "" && len(names) == 0 {
		all = append(all, alert{name, a.Verifier.NotReady})
	}
	return all
}

func (a *Answer) raises(name string) bool {
	return a.Err == nil && slices.ContainsFunc(a.alerts(), func(raised alert) bool { return raised.name == name })
}
