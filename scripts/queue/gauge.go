package main

import (
	"time"

	"github.com/prometheus/procfs"
)

// A gauge measures the cores that this process may run on, and the jobs.
type gauge struct {
	proc  procfs.FS
	cores []uint64

	at            time.Time
	worked, stole float64 // seconds of those cores, up to at
	// Cores, averaged over the last few seconds.
	working, computing, stolen float64
}

func newGauge() (*gauge, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	self, err := proc.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	g := &gauge{proc: proc, cores: status.CpusAllowedList, at: time.Now()}
	g.worked, g.stole, err = g.seconds()
	return g, err
}

// seconds counts a core that waits for the disk as working, so that a full disk queue holds jobs back too.
func (g *gauge) seconds() (worked, stole float64, err error) {
	stat, err := g.proc.Stat()
	for _, core := range g.cores {
		c := stat.CPU[int64(core)]
		worked += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Iowait
		stole += c.Steal
	}
	return worked, stole, err
}

func (g *gauge) load() load {
	// The divisor has a floor, since the share says little on a machine that is nearly idle.
	return load{cores: max(0, g.working-g.computing), withheld: g.stolen / max(g.working+g.stolen, float64(len(g.cores))/4)}
}

// sample updates the load, and what each job has used.
func (g *gauge) sample(running []*job) error {
	worked, stole, err := g.seconds()
	if err != nil {
		return err
	}
	all, err := g.proc.AllProcs()
	if err != nil {
		return err
	}
	stats, children := map[int]procfs.ProcStat{}, map[int][]int{}
	for _, p := range all {
		if stat, gone := p.Stat(); gone == nil {
			stats[p.PID], children[stat.PPID] = stat, append(children[stat.PPID], p.PID)
		}
	}
	var computed float64
	for _, j := range running {
		var now cost
		for family := []int{j.pid}; len(family) > 0; family = append(family[1:], children[family[0]]...) {
			const ticksPerSecond = 100
			stat := stats[family[0]]
			now.processor += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
			now.megabytes += float64(stat.ResidentMemory()) / (1 << 20)
		}
		if j.class == computes {
			computed += max(0, now.processor-j.used.processor)
		}
		j.used = j.used.atLeast(now)
	}
	elapsed := time.Since(g.at).Seconds()
	average := func(cores *float64, seconds float64) {
		*cores += (seconds/elapsed - *cores) * min(1, elapsed/settling.Seconds())
	}
	average(&g.working, worked-g.worked)
	average(&g.stolen, stole-g.stole)
	average(&g.computing, computed)
	g.at, g.worked, g.stole = time.Now(), worked, stole
	return nil
}
