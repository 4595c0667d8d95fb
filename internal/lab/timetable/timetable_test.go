package timetable

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/stage"
)

const (
	runTime, blockTime = 20 * time.Second, 2 * time.Second
	// Block n is made at n*blockTime - firstBlock, so a run has ten.
	firstBlock = 500 * time.Millisecond
	ms         = time.Millisecond
)

// fake is a node on a machine of 8 cores, whose counters grow evenly.
type fake struct {
	role            deploy.Role
	machine         string        // by default its own
	skew, late      time.Duration // of its clock, and with each block
	used, withheld  float64       // cores
	stages          map[[2]string]float64
	downFrom, until time.Duration // it then starts afresh
	page            string        // in place of all that
	hangs           bool
}

func (f *fake) metrics(name string, start time.Time) string {
	now, began, phase := time.Since(start), -time.Hour, stage.Executed
	if f.until > 0 && now >= f.until {
		began = f.until
	}
	if f.role == deploy.Ledger {
		phase = stage.Stored
	}
	var page strings.Builder
	put := func(kind, metric string, value float64, labels string, args ...any) {
		if !strings.Contains(page.String(), "TYPE "+metric+" ") {
			fmt.Fprintf(&page, "# TYPE %s %s\n", metric, kind)
		}
		fmt.Fprintf(&page, "%s{%s} %f\n", metric, fmt.Sprintf(labels, args...), value)
	}
	unix := func(at time.Duration) float64 { return float64(start.Add(at+f.skew).UnixMicro()) / 1e6 }
	life, uptime := (now - began).Seconds(), (now + time.Hour).Seconds()
	put("gauge", stage.ClockMetric, unix(now), "")
	put("gauge", startedMetric, unix(began), "")
	put("gauge", coresMetric, 8, "")
	put("gauge", stage.MachineMetric, 1, "id=%q", cmp.Or(f.machine, name))
	put("counter", processMetric, f.used*life, "")
	put("counter", stage.DiskMetric, 3e6*life, `direction="written"`)
	for mode, cores := range map[string]float64{stage.Computing: f.used, stage.Withheld: f.withheld, stage.Idle: 8 - f.used - f.withheld} {
		put("counter", stage.ProcessorMetric, cores*uptime, "mode=%q", mode)
	}
	for device, bytes := range map[string]float64{"tunnel": 9e6, "eth0": 10e6} {
		put("counter", stage.NetworkMetric, bytes*uptime, `device=%q,direction="in"`, device)
	}
	for labels, goroutines := range f.stages {
		put("counter", stage.SecondsMetric, goroutines*life, "stage=%q,state=%q", labels[0], labels[1])
	}
	if f.role == deploy.Sequencer {
		put("counter", acceptedMetric, 1000*uptime, "")
	}
	newest := int((now + firstBlock - f.late) / blockTime)
	for back := range min(stage.KeptBlocks, newest+1) {
		at := max(began, time.Duration(newest-back)*blockTime-firstBlock+f.late)
		put("gauge", stage.HeightMetric, float64(newest-back), `phase=%q,back="%d"`, phase, back)
		put("gauge", stage.ReachedMetric, unix(at), `phase=%q,back="%d"`, phase, back)
	}
	return page.String()
}

// cluster answers for its fakes, by name. Most answers are held up on their way back, though not the run's first and last.
type cluster struct {
	fakes map[string]*fake
	start time.Time
}

func (c cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	f, now := c.fakes[r.URL.Host], time.Since(c.start)
	if f.hangs {
		<-r.Context().Done()
		return nil, r.Context().Err()
	} else if f.until > 0 && now >= f.downFrom && now < f.until {
		return nil, io.EOF
	}
	time.Sleep(ms)
	page := f.page
	if page == "" {
		page = f.metrics(r.URL.Host, c.start)
	}
	time.Sleep(ms)
	if second := int(now.Seconds()); second%20 != 0 {
		time.Sleep(time.Duration((second+1)%3) * 40 * ms)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(page))}, nil
}

func tableOf(t *testing.T, fakes ...*fake) (table *Table) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c, counts := cluster{map[string]*fake{}, time.Now()}, map[deploy.Role]int{}
		var nodes []Node
		for _, f := range fakes {
			name := f.role.Name(counts[f.role])
			counts[f.role]++
			c.fakes[name], nodes = f, append(nodes, Node{name, f.role, name})
		}
		stop := watch(t.Context(), &http.Client{Transport: c}, nodes, runTime, blockTime)
		time.Sleep(runTime + 5*time.Second)
		table = stop()
		require.LessOrEqual(t, time.Since(c.start), runTime+5*time.Second+2*patience)
	})
	_, err := json.Marshal(table)
	require.NoError(t, err)
	return table
}

func TestPhasesAreRightThoughEveryClockDiffers(t *testing.T) {
	var fakes []*fake
	for i := range 10 {
		fakes = append(fakes, &fake{role: deploy.Ledger, skew: time.Duration(4-i) * time.Hour, late: time.Duration(10*i) * ms})
	}
	table := tableOf(t, append(fakes, &fake{role: deploy.Verifier, skew: -time.Minute, late: 3 * time.Second})...)
	require.Len(t, table.Phases, 2)
	stored, executed := table.Phases[0], table.Phases[1]
	require.Equal(t, []Spread{{40, 40}, {80, 80}, {90, 90}}, []Spread{stored.Half, stored.Most, stored.Last})
	require.Equal(t, []any{"ledger9", 10, 10}, []any{stored.Usual.Node, stored.UsualBlocks, stored.Blocks})
	require.Equal(t, Spread{3000, 3000}, executed.Last, "its last block comes after the run")
	require.Equal(t, 1.0, table.ClockDoubtMs)
}

func TestEachCauseOfBeingLastIsNamed(t *testing.T) {
	for why, last := range map[string]*fake{
		"a slower machine: its host withheld 25%, against 0%": {used: 1, withheld: 2},
		"more work: 3.00 cores, against 1.00":                 {used: 3},
		"waiting for raft, in posted":                         {used: 1, stages: map[[2]string]float64{{"posted", "raft"}: 0.4, {"posted", "busy"}: 0.1}},
		"computing, in posted":                                {used: 1, stages: map[[2]string]float64{{"posted", "input"}: 0.9, {"posted", "busy"}: 0.1}},
	} {
		last.role, last.late = deploy.Sequencer, 300*ms
		table := tableOf(t, &fake{role: deploy.Sequencer, used: 1}, last, &fake{role: deploy.Sequencer, used: 1})
		require.Equal(t, Laggard{"sequencer1", why}, table.Phases[0].Usual)
	}
	require.Equal(t, "a full machine: 5% was idle", tableOf(t, &fake{role: deploy.Verifier, used: 7.6}).Phases[0].Usual.Why)
}

func TestARestartIsAFaultAndTakesNothingFromTheCounters(t *testing.T) {
	table := tableOf(t, &fake{role: deploy.Ledger, used: 2, late: 100 * ms}, &fake{role: deploy.Ledger, used: 2},
		&fake{role: deploy.Ledger, used: 2, downFrom: 4500 * ms, until: 9 * time.Second})
	p := table.Phases[0]
	require.Equal(t, "ledger0", p.Usual.Node)
	require.Equal(t, Laggard{"ledger2", "a fault: it was down or silent"}, p.Worst)
	require.Equal(t, Spread{100, 3500}, p.Last)
	require.InDelta(t, 2*15.0/20, table.Nodes[2].Cores, 0.01, "it was seen to run for 15 s")
	require.InDelta(t, 2, table.Machines[2].Cores[stage.Computing], 0.01)
	require.InDelta(t, 5, table.Nodes[2].SilentSeconds, 0.1)
}

func TestANodeThatNeverComesBackIsLastUntilTheEnd(t *testing.T) {
	p := tableOf(t, &fake{role: deploy.Ledger}, &fake{role: deploy.Ledger, downFrom: 4500 * ms, until: time.Hour}).Phases[0]
	require.Equal(t, Laggard{"ledger1", "a fault: it was down or silent"}, p.Usual)
	require.Equal(t, 25000.0-5500, p.Last.WorstMs)
}

func TestTheTableAsItIsPrinted(t *testing.T) {
	table := tableOf(t,
		&fake{role: deploy.Sequencer, used: 4, withheld: 1, late: 900 * ms,
			stages: map[[2]string]float64{{"rules", "busy"}: 0.75, {"rules", "gas"}: 0.2, {"rules", "raft"}: 0.05, {"raft_log", "disk"}: 0.3}},
		&fake{role: deploy.Sequencer, used: 1, withheld: 1, late: 500 * ms, stages: map[[2]string]float64{{"upload", "sending"}: 0.4}},
		&fake{role: deploy.Sequencer, used: 2, withheld: 1, late: 600 * ms},
		&fake{role: deploy.Ledger, used: 2.5, machine: "shared"}, &fake{role: deploy.Ledger, used: 2.5, machine: "shared"},
		&fake{role: deploy.Gateway, hangs: true}, &fake{role: deploy.Gateway, page: "<html>"}, &fake{role: deploy.Gateway, page: "earlier_release 1\n"})
	require.Equal(t, `Where the time went: 20000 transactions were accepted in 20.0 s.
The limit is 15.0 s: the time for which the leader's serial thread was busy.
The next is 12.5 s: the processor time of the 2 nodes on ledger0's machine, over 8 cores.
No times could be read from gateway0, gateway1, gateway2.

Milliseconds from a block's first arrival, for the median block (and the worst), by clocks matched to within 1
phase                  half       90%        last       who was last, and why
2 validators stored    0 (0)      0 (0)      0 (0)      ledger1 in 10 of 10; waiting for validators
3 sequencers executed  600 (600)  900 (900)  900 (900)  sequencer0 in 10 of 10; more work: 4.00 cores, against 1.00

machine, in cores     computing  kernel  disk wait  withheld  idle  MB/s in  out  to disk
leader                4.0        0.0     0.0        1.0       3.0   10.0     0.0  3.0
2 followers           1.5        0.0     0.0        1.0       5.5   10.0     0.0  3.0
2 nodes with ledger0  2.5        0.0     0.0        0.0       5.5   10.0     0.0  6.0

stage, in goroutines  busy  sending  disk  waiting for
leader                                     (the process used 4.00 cores)
  raft_log            -     -        0.30  -
  rules               0.75  -        -     gas 0.20, raft 0.05
2 followers                                (the process used 1.50 cores)
  upload              -     0.20     -     -
2 validators                               (the process used 2.50 cores)`, table.String())
}

func FuzzAnyMetricsMakeATable(f *testing.F) {
	page := (&fake{role: deploy.Sequencer, used: 1, stages: map[[2]string]float64{{"rules", "busy"}: 1}}).metrics("a", time.Now().Add(-runTime))
	f.Add(page, page)
	f.Add(page, strings.ReplaceAll(page, "} 3", "} NaN\n#"))
	f.Add(strings.ReplaceAll(page, "} 1", "} 1e300\n#"), page)
	f.Fuzz(func(t *testing.T, first, second string) {
		r := newRecord(Node{Name: "a", Role: deploy.Sequencer}, runTime)
		for i, page := range []string{first, second} {
			if reading, err := parse(strings.NewReader(page)); err == nil {
				reading.asked, reading.answered = time.Duration(i)*runTime, time.Duration(i)*runTime+ms
				r.add(reading)
			}
		}
		table := tabulate([]*record{r}, runTime)
		_, err := json.Marshal(table)
		require.NoError(t, err)
		require.NotEmpty(t, table.String())
	})
}
