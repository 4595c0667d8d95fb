package timetable

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/ops/deploy"
	"github.com/tidewell/quayside/internal/sys/stage"
)

// serialStage is the leader's one thread through which every transaction passes.
const serialStage = "rules"

// Table is where a run's time went.
type Table struct {
	Seconds      float64 `json:"seconds"`
	Transactions int64   `json:"transactions"` // accepted meanwhile, from every sender
	Misses       int64   `json:"-"`            // the most that any sequencer counted
	// Limits are the least times that the same work could have taken if nothing waited. The first is the longest.
	Limits []Limit `json:"limits"`
	Phases []Phase `json:"phases"`
	// ClockDoubtMs is how far any node's time for a block may be from the reader's clock.
	ClockDoubtMs float64    `json:"clock_doubt_ms"`
	Machines     []*Machine `json:"machines"`
	Nodes        []*Usage   `json:"nodes"`
	// Unread nodes gave too few readings, or are of a release that times nothing.
	Unread []string `json:"unread,omitempty"`
}

// Limit is the time for which one resource was needed.
type Limit struct {
	Seconds float64 `json:"seconds"`
	How     string  `json:"how"`
}

// Machine is what one did, with all that runs on it.
type Machine struct {
	Nodes []string `json:"nodes"`
	// Cores has, for each mode, how many were in it on average.
	Cores map[string]float64 `json:"cores"`
	// Megabytes a second: through its busiest network device, and from its nodes to disks.
	In      float64 `json:"mb_in_per_s"`
	Out     float64 `json:"mb_out_per_s"`
	Written float64 `json:"mb_written_per_s"`

	roles        []string
	used, usable float64 // cores, by its nodes
}

// Usage is what a node did.
type Usage struct {
	Name string `json:"name"`
	// Role calls a sequencer the leader or a follower, by what it mostly was.
	Role  string  `json:"role"`
	Cores float64 `json:"cores"` // that its process used
	// Stages has, for each stage and state, how many goroutines were in it on average.
	Stages        map[string]map[string]float64 `json:"stages"`
	SilentSeconds float64                       `json:"silent_seconds"`

	record  *record
	machine *Machine
}

var modes = []string{stage.Computing, stage.Kernel, stage.DiskWait, stage.Withheld, stage.Idle}

func tabulate(records []*record, duration time.Duration) *Table {
	t := &Table{Seconds: duration.Seconds()}
	var accepted [2]float64
	for _, r := range records {
		t.Misses = max(t.Misses, int64(r.misses))
		if r.counted == 0 || r.last.clock == 0 {
			t.Unread = append(t.Unread, r.Name)
			continue
		}
		t.Nodes = append(t.Nodes, usageOf(r))
		if !r.wasOut(span{-1, 1}) { // or its first count is from later
			accepted[0] = max(accepted[0], r.accepted[0])
		}
		accepted[1] = max(accepted[1], r.accepted[1])
	}
	t.Transactions = int64(accepted[1] - accepted[0])
	t.addMachines()
	t.addLimits()
	t.addPhases(duration)
	return t
}

func usageOf(r *record) *Usage {
	u := &Usage{Name: r.Name, Role: roleName(r.Role), Cores: r.rate(processMetric, "", ""), Stages: map[string]map[string]float64{}, record: r}
	leading := 0.0
	for c := range r.grown {
		if c.metric != stage.SecondsMetric {
			continue
		}
		if u.Stages[c.first] == nil {
			u.Stages[c.first] = map[string]float64{}
		}
		u.Stages[c.first][c.second] = r.rate(c.metric, c.first, c.second)
		if c.first == serialStage {
			leading += u.Stages[c.first][c.second]
		}
	}
	if leading > 0.5 {
		u.Role = "leader"
	} else if r.Role == deploy.Sequencer {
		u.Role = "follower"
	}
	for _, out := range r.outages {
		u.SilentSeconds += (out.to - out.from).Seconds()
	}
	return u
}

func roleName(role deploy.Role) string {
	return cmp.Or(map[deploy.Role]string{deploy.Ledger: "validator", deploy.Challenger: "challenger"}[role], string(role))
}

// addMachines takes each machine's counters from the first of its nodes that was never silent, if it has one.
func (t *Table) addMachines() {
	const mega = 1e6
	byID, source := map[string]*Machine{}, map[*Machine]*Usage{}
	for _, u := range t.Nodes {
		r := u.record
		if u.machine = byID[r.last.machine]; r.last.machine == "" {
			continue
		} else if u.machine == nil {
			u.machine = new(Machine)
			byID[r.last.machine], t.Machines = u.machine, append(t.Machines, u.machine)
		}
		m := u.machine
		m.Nodes, m.roles = append(m.Nodes, u.Name), append(m.roles, u.Role)
		m.used, m.usable = m.used+u.Cores, max(m.usable, r.last.cores, 1)
		m.Written += r.rate(stage.DiskMetric, "written", "") / mega
		if source[m] == nil || u.SilentSeconds < source[m].SilentSeconds {
			source[m] = u
		}
	}
	for m, u := range source {
		m.Cores = map[string]float64{}
		for _, mode := range modes {
			m.Cores[mode] = u.record.rate(stage.ProcessorMetric, mode, "")
		}
		for c := range u.record.grown { // a tunnel and the device under it carry the same bytes, so they are not added
			in, out := u.record.rate(stage.NetworkMetric, c.first, "in")/mega, u.record.rate(stage.NetworkMetric, c.first, "out")/mega
			if in+out > m.In+m.Out {
				m.In, m.Out = in, out
			}
		}
	}
}

// share returns how much of a machine's time was in one mode, or 0 if that is not known.
func (m *Machine) share(mode string) float64 {
	if m == nil || m.Cores[mode] == 0 {
		return 0
	}
	all := 0.0
	for _, cores := range m.Cores {
		all += cores
	}
	return m.Cores[mode] / all
}

func (t *Table) addLimits() {
	serial := 0.0
	for _, u := range t.Nodes {
		serial += u.Stages[serialStage][stage.Busy]
	}
	if serial > 0 {
		t.Limits = append(t.Limits, Limit{serial * t.Seconds, "the time for which the leader's serial thread was busy"})
	}
	if len(t.Machines) > 0 {
		m := slices.MaxFunc(t.Machines, func(a, b *Machine) int { return cmp.Compare(a.used/a.usable, b.used/b.usable) })
		whose := m.Nodes[0]
		if len(m.Nodes) > 1 {
			whose = fmt.Sprintf("the %d nodes on %s's machine", len(m.Nodes), whose)
		}
		t.Limits = append(t.Limits, Limit{m.used / m.usable * t.Seconds, fmt.Sprintf("the processor time of %s, over %.0f cores", whose, m.usable)})
	}
	slices.SortFunc(t.Limits, func(a, b Limit) int { return cmp.Compare(b.Seconds, a.Seconds) })
}
