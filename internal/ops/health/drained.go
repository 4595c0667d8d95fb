package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

// Drained returns why stopping the sequencers for good could lose an accepted transaction, or nil.
func (s Survey) Drained() error {
	says := func(a *Answer, words string) bool {
		return slices.ContainsFunc(a.Sequencer.GetProblems(), func(problem string) bool { return strings.HasPrefix(problem, words) })
	}
	if silent := s.names(deploy.Sequencer, down); len(silent) > 0 {
		return fmt.Errorf("%s cannot be reached from here, and so may still accept transactions; every sequencer must answer that it is closed, "+
			"so replace any machine that is gone", strings.Join(silent, ", "))
	}
	if open := s.names(deploy.Sequencer, func(a *Answer) bool { return !says(a, sequencer.Closed) }); len(open) > 0 {
		return fmt.Errorf("%s may still accept transactions; run `quayside configure --close-sequencers`, and restart the sequencers", strings.Join(open, ", "))
	}
	if len(s.names(deploy.Sequencer, func(a *Answer) bool { return says(a, sequencer.Drained) })) == 0 {
		return errors.New("no leading sequencer says that all it accepted is posted; `quayside status` says what it waits for")
	}
	return nil
}
