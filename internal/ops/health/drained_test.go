package health

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/node/sequencer"
	"github.com/tidewell/quayside/internal/ops/deploy"
)

func TestAGroupIsNotDrainedWhileOneOfItCannotBeAsked(t *testing.T) { // SQ103
	says := func(name, problem string) *Answer {
		return &Answer{Name: name, Role: deploy.Sequencer, Sequencer: &api.SequencerStatus{Problems: []string{problem}}}
	}
	s := Survey{Nodes: []*Answer{says("sequencer0", sequencer.Drained), says("sequencer1", sequencer.Closed), says("sequencer2", sequencer.Closed)}}
	require.NoError(t, s.Drained())
	s.Nodes[2] = &Answer{Name: "sequencer2", Role: deploy.Sequencer, Err: errors.New("no route to host")}
	require.ErrorContains(t, s.Drained(), "sequencer2 cannot be reached")
}
