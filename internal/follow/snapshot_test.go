package follow

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/genesis"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

func TestASourceHasOneDeadlineWhichGrowsIfItWasTooShort(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	g, address := &genesis.Genesis{BlockMillis: 100, Validators: []genesis.Address{{1}}}, silent.Addr().String()
	up, err := ledgerclient.New(g, []string{address})
	require.NoError(t, err)
	defer up.Close()

	source := Verifiers(g, up, []string{address})[0].(*verifier)
	source.deadline = time.Millisecond
	for _, within := range []string{"within 1ms", "within 2ms"} {
		_, err := source.Snapshot(t.Context(), 0)
		require.ErrorIs(t, err, errTooSlow)
		require.ErrorContains(t, err, within)
	}
}

var errAdopted, errOpened = errors.New("it took the snapshot"), errors.New("it asked for the opening state")

// startingUp is an empty machine, and a source that refuses its first calls.
type startingUp struct {
	Machine
	Data
	refusals int
	opened   bool
}

func (*startingUp) String() string                                { return "a source" }
func (*startingUp) Resume(context.Context) (*ledger.State, error) { return nil, ErrEmpty }
func (*startingUp) Adopt(context.Context, Start) error            { return errAdopted }

func (s *startingUp) Opening(context.Context) ([]byte, error) {
	s.opened = true
	return nil, errOpened
}

func (s *startingUp) Snapshot(context.Context, uint64) (Start, error) {
	if s.refusals--; s.refusals >= 0 {
		return Start{}, errors.New("it is starting")
	}
	return Start{}, nil
}

func TestAnEmptyNodeWaitsAWhileForASourceThatIsStarting(t *testing.T) {
	for refusals, opens := range map[int]bool{10: false, 100: true} {
		s := &startingUp{refusals: refusals}
		err := Run(t.Context(), Config{
			Data: s, Sources: []Source{s}, Machine: s, Log: slog.New(slog.DiscardHandler),
			SourcePatience: func(context.Context) time.Duration { return time.Minute },
			Sleep:          func(context.Context, time.Duration) bool { return true },
		})
		require.ErrorIs(t, err, errAdopted)
		require.Equal(t, opens, s.opened)
	}
}
