// Package stage shows where a node's time goes. A stage is a loop that works on batches,
// and each goroutine in it is either busy or waits for a named thing. The package also
// reports when the node had each block, and what its machine did meanwhile.
//
// A change of state costs a lock and a reading of the clock. So time batches, and never single transactions.
// The timers belong to the process, as its processor time does, and every node's metrics have them.
package stage

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// SecondsMetric has the labels stage and state. Its rate is how many goroutines are in that state.
const SecondsMetric = "quayside_stage_seconds_total"

// These states mean the same in every stage. Any other is named for what the stage waits for.
const (
	Busy    = "busy"    // computing, or ready to and waiting for a core
	Input   = "input"   // it has nothing to do
	Disk    = "disk"    // writing, syncing or reading
	Sending = "sending" // a link has not taken its bytes yet
)

var (
	stages  sync.Map // each *stage, by name
	epoch   = time.Now()
	seconds = prometheus.NewDesc(SecondsMetric, "Time that a stage's goroutines were busy, or waited for the thing that state names.",
		[]string{"stage", "state"}, nil)
)

type stage struct {
	mu      sync.Mutex
	tallies []*tally
}

// tally is the time in one state. It includes the stays that have not ended, so a stage that is stuck shows at once.
type tally struct {
	state  string
	inside int           // goroutines
	offset time.Duration // the times of all that have left, less those of all that have come
}

func (s *stage) tallyOf(state string) *tally {
	if i := slices.IndexFunc(s.tallies, func(t *tally) bool { return t.state == state }); i >= 0 {
		return s.tallies[i]
	}
	s.tallies = append(s.tallies, &tally{state: state})
	return s.tallies[len(s.tallies)-1]
}

// Timer follows one goroutine through a stage. A nil one times nothing.
type Timer struct {
	stage *stage
	in    *tally // nil once it has stopped
}

// Start counts the caller as busy in a stage, until it says otherwise. Names and states must be constants, since each makes a metric.
func Start(name string) *Timer {
	s, known := stages.Load(name)
	if !known {
		s, _ = stages.LoadOrStore(name, new(stage))
	}
	return (&Timer{stage: s.(*stage)}).Busy()
}

// Busy ends a wait.
func (t *Timer) Busy() *Timer { return t.Wait(Busy) }

// Stop leaves the stage. A later Busy or Wait enters it again.
func (t *Timer) Stop() { t.Wait("") }

// Wait counts the time from now on as spent waiting for what. It returns t, for `defer t.Wait("raft").Busy()`.
func (t *Timer) Wait(what string) *Timer {
	if t == nil {
		return nil
	}
	t.stage.mu.Lock()
	defer t.stage.mu.Unlock()
	now := time.Since(epoch)
	if t.in != nil {
		t.in.inside--
		t.in.offset += now
		t.in = nil
	}
	if what != "" {
		t.in = t.stage.tallyOf(what)
		t.in.inside++
		t.in.offset -= now
	}
	return t
}

func collectStages(metrics chan<- prometheus.Metric) {
	stages.Range(func(name, s any) bool {
		for state, spent := range s.(*stage).spent() {
			metrics <- prometheus.MustNewConstMetric(seconds, prometheus.CounterValue, spent.Seconds(), name.(string), state)
		}
		return true
	})
}

func (s *stage) spent() map[string]time.Duration {
	spent := map[string]time.Duration{}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(epoch)
	for _, t := range s.tallies {
		spent[t.state] = t.offset + time.Duration(t.inside)*now
	}
	return spent
}
