package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewell/quayside/internal/lab/audit"
	"github.com/tidewell/quayside/internal/lab/load"
)

// outageSeconds is the longest that a fault which the cluster is built to bear
// may stop all service. It allows for a busy machine, and is less than most faults last.
const outageSeconds = 8

// Result is what a run found.
type Result struct {
	Seed      uint64        `json:"seed"`
	Started   time.Time     `json:"started"` // other times are seconds from here
	Rounds    []Round       `json:"rounds"`
	Audit     *audit.Report `json:"audit"`
	Load      *load.Result  `json:"load"`
	PeakRSSMB int64         `json:"peak_rss_mb"`
	// Problems are failures that a record cannot show, such as a node that crashed or did not rejoin.
	Problems []string `json:"problems,omitempty"`

	rivalsPosted int  // chunks that the ledger took from a second holder of the posting key
	onlyCrowd    bool // the run was a later shard of a storm
}

// Round is faults that struck together.
type Round struct {
	Faults []Struck `json:"faults"`
	Halts  bool     `json:"halts,omitempty"` // the cluster need not serve meanwhile
	From   float64  `json:"from_s"`
	Healed float64  `json:"healed_s"`
	Ready  float64  `json:"ready_s"` // when every node was
	// The longest spells with nothing new accepted, and nothing new posted.
	AcceptedPause float64 `json:"accepted_pause_s"`
	PostedPause   float64 `json:"posted_pause_s"`
}

// Struck is one fault of a round.
type Struck struct {
	Name string `json:"name"`
	Node string `json:"node,omitempty"`
	Note string `json:"note,omitempty"`
}

func (s Struck) String() string {
	return strings.Join(strings.Fields(s.Name+" "+s.Node+" "+s.Note), " ")
}

func (r *Result) notePauses() {
	for i := range r.Rounds {
		round := &r.Rounds[i]
		for _, p := range r.Audit.Pauses {
			switch {
			case p.From > round.Ready || p.From+p.Seconds < round.From || p.From < round.From-calm.Seconds():
			case p.Of == "accepted":
				round.AcceptedPause = max(round.AcceptedPause, p.Seconds)
			default:
				round.PostedPause = max(round.PostedPause, p.Seconds)
			}
		}
		if pause := max(round.AcceptedPause, round.PostedPause); !round.Halts && pause > outageSeconds {
			r.Problems = append(r.Problems, fmt.Sprintf("%v stopped the service for %.1f s", round.Faults, pause))
		}
	}
}

// checkLogIDs holds that the sequencers' log took a new id only in rounds that restart several of them together,
// or once for each rival chunk that was posted.
func (r *Result) checkLogIDs() {
	allowed := 1 + r.rivalsPosted
	for _, round := range r.Rounds {
		if slices.ContainsFunc(round.Faults, func(s Struck) bool { return s.Name == "kill-all" || s.Name == "kill-sequencers" }) {
			allowed++
		}
	}
	if r.Audit.LogIDs > allowed {
		r.Problems = append(r.Problems, fmt.Sprintf("the sequencers' log had %d ids, and these faults explain %d", r.Audit.LogIDs, allowed))
	}
}

// Err says why the run does not pass, if it does not. Any run must exercise the five main promises.
func (r *Result) Err() error {
	var all []error
	for _, problem := range r.Problems {
		all = append(all, errors.New(problem))
	}
	if r.Load != nil {
		all = append(all, r.Load.Err(), r.floodErr())
	}
	if r.Audit != nil && r.onlyCrowd {
		all = append(all, r.Audit.Err(audit.AcceptedIsPosted))
	} else if r.Audit != nil {
		all = append(all, r.Audit.Err(audit.PostedIsInBlock, audit.NoFalseFinal, audit.DisputesEnd, audit.ReadsTrue, audit.FeedsWhole, audit.PaidWhenFinal))
	}
	return errors.Join(all...)
}

func (r *Result) String() string {
	var text strings.Builder
	for _, round := range r.Rounds {
		fmt.Fprintf(&text, "%4.0f s  %v: held %.1f s, all ready %.1f s later; nothing accepted for %.1f s, or posted for %.1f s\n",
			round.From, round.Faults, round.Healed-round.From, round.Ready-round.Healed, round.AcceptedPause, round.PostedPause)
	}
	if r.Audit != nil {
		text.WriteString(r.Audit.String())
	}
	return text.String()
}
