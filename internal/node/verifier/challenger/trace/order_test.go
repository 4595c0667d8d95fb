package trace

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow/replay"
)

// What one core takes over a batch of 1.2 million transactions, roughly.
const (
	surveyTime = 5 * time.Second
	crossTime  = time.Second
	block      = 2 * time.Second
)

// slowSource is an engine on one core, in a test's false time. Every frame is the same one.
type slowSource struct {
	witness replay.Witness

	mu       sync.Mutex
	surveyed map[uint64]bool
	held     bool
	at       uint64
	log      []string
}

// newSlowSource needs real time, since the engine works in the background.
func newSlowSource(t *testing.T) *slowSource {
	witnesses, err := newRollup(t, 100, 1, 1, 1).Witnesses(1, []uint32{0})
	require.NoError(t, err)
	return &slowSource{witness: witnesses[0], surveyed: map[uint64]bool{}}
}

func (s *slowSource) Hold(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = on
}

func (s *slowSource) ExpectDuel() {}

func (s *slowSource) HasWitness(uint64, uint32) bool { return false }

func (s *slowSource) End(uint64) (uint32, merkle.Hash, error) { return 1, merkle.Hash{}, nil }

func (s *slowSource) NeedsSurvey(batch uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.surveyed[batch]
}

func (s *slowSource) pass(what string, batch uint64, cost time.Duration) {
	s.mu.Lock()
	distance := max(batch, s.at) - min(batch, s.at)
	s.mu.Unlock()
	time.Sleep(cost + crossTime*time.Duration(distance))
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.held {
		what += " beside background work"
	}
	s.at, s.surveyed[batch], s.log = batch, s.surveyed[batch] || cost == surveyTime, append(s.log, fmt.Sprint(what, " ", batch))
}

func (s *slowSource) KnownRoot(batch uint64, _ uint32) (merkle.Hash, bool) {
	return merkle.Hash{}, !s.NeedsSurvey(batch)
}

func (s *slowSource) FrameRoots(batch uint64, frames []uint32) ([]merkle.Hash, error) {
	if s.NeedsSurvey(batch) {
		s.pass("survey", batch, surveyTime)
	}
	return make([]merkle.Hash, len(frames)), nil
}

func (s *slowSource) Witnesses(batch uint64, _ []uint32) ([]replay.Witness, error) {
	s.pass("witness", batch, 0)
	return []replay.Witness{s.witness}, nil
}

// moves makes moves at once, and fails the test if one is late.
type moves struct {
	sync.WaitGroup
	t     *testing.T
	trace *Trace
}

const (
	atBoundary = 0
	inFrame    = 100
)

func (m *moves) make(ctx context.Context, batch uint64, step uint32, blocksLeft uint64) {
	due := time.Now().Add(time.Duration(blocksLeft) * block)
	job := m.trace.By(ctx, due)
	m.Go(func() {
		_, err := job.Hashes(batch, []uint64{machine.Position(0, step)})
		if ctx.Err() != nil {
			require.ErrorIs(m.t, err, context.Canceled)
		} else if late := time.Since(due); err != nil || late > 0 {
			m.t.Errorf("the move in batch %d was %v late, or failed: %v", batch, late, err)
		}
	})
}

func inFalseTime(t *testing.T, test func(*slowSource, *moves)) {
	s := newSlowSource(t)
	synctest.Test(t, func(t *testing.T) {
		m := &moves{t: t, trace: New(s, testChain)}
		test(s, m)
		m.Wait()
		require.False(t, s.held)
	})
}

// If a starved verifier surveyed twenty batches before it made a move that was due, a false root would become final.
func TestAnUrgentMoveGoesBeforeEverySurvey(t *testing.T) {
	inFalseTime(t, func(s *slowSource, m *moves) {
		s.surveyed[1] = true
		for batch := uint64(2); batch <= 20; batch++ {
			m.make(t.Context(), batch, atBoundary, 120)
		}
		m.make(t.Context(), 12, inFrame, 10)
		m.make(t.Context(), 1, atBoundary, 0) // its roots are known, so it waits for nothing
		m.Wait()
		require.Equal(t, []string{"witness 12", "survey 13"}, s.log[:2])
		require.Len(t, s.log, 20)
	})
}

func TestAnUrgentMoveWaitsForOnePassAtMost(t *testing.T) {
	inFalseTime(t, func(s *slowSource, m *moves) {
		s.surveyed[1] = true
		for batch := uint64(2); batch <= 20; batch++ {
			m.make(t.Context(), batch, atBoundary, 120)
		}
		time.Sleep(3 * surveyTime)
		m.make(t.Context(), 1, inFrame, 5)
	})
}

// In the order of their deadlines, these would cross 200 batches.
func TestMovesWithTimeToSpareShareOneSweep(t *testing.T) {
	inFalseTime(t, func(s *slowSource, m *moves) {
		var want []string
		for batch := uint64(1); batch <= 20; batch++ {
			s.surveyed[batch], want = true, append(want, fmt.Sprint("witness ", batch))
		}
		for i := range uint64(10) {
			m.make(t.Context(), 20-i, inFrame, 60+2*i)
			m.make(t.Context(), 1+i, inFrame, 61+2*i)
		}
		m.Wait()
		require.Equal(t, want, s.log)
	})
}

func TestMovesThatNeedRootsAndThenAWitnessShareOneSweep(t *testing.T) {
	inFalseTime(t, func(s *slowSource, m *moves) {
		var want []string
		for batch := uint64(1); batch <= 5; batch++ {
			want = append(want, fmt.Sprint("survey ", batch), fmt.Sprint("witness ", batch))
			job := m.trace.By(t.Context(), time.Now().Add(time.Hour))
			m.Go(func() {
				_, err := job.Hashes(batch, []uint64{atBoundary, inFrame})
				require.NoError(m.t, err)
			})
		}
		m.Wait()
		require.Equal(t, want, s.log)
	})
}

func TestAMoveThatIsNoLongerDueCostsNothing(t *testing.T) {
	inFalseTime(t, func(s *slowSource, m *moves) {
		ctx, abandon := context.WithCancel(context.Background())
		m.make(t.Context(), 1, atBoundary, 120)
		for batch := uint64(2); batch <= 20; batch++ {
			m.make(ctx, batch, inFrame, 120)
		}
		time.Sleep(time.Second)
		abandon()
		m.Wait()
		require.Equal(t, []string{"survey 1"}, s.log)
	})
}

func TestAFreeCoreGoesToTheMoveThatIsDueFirst(t *testing.T) {
	inFalseTime(t, func(_ *slowSource, m *moves) {
		m.trace.freeCores = 1
		var order []int
		for i, blocksLeft := range []int{90, 70, 80, 70, 10} {
			job := m.trace.By(t.Context(), time.Now().Add(time.Duration(blocksLeft)*block))
			m.Go(func() {
				require.NoError(t, job.withRun(1, 0, func(*machine.Run) error {
					time.Sleep(block)
					order = append(order, i)
					return nil
				}))
			})
		}
		m.Wait()
		require.Equal(t, []int{4, 1, 3, 2, 0}, order)
	})
}
