package main

// Nothing that only informs may stop what must go on, and a node that cannot go on must make way.

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// stallHold outlasts the pause that is allowed, so that the fault's end cannot be what ends it.
const stallHold = pauseLimit + 6*time.Second

// hindrance is a fault that leaves a node running.
type hindrance struct {
	name  string
	cause *regexp.Regexp // how it is named
	begin func(*Node) (end func())
}

var (
	frozenWords  = regexp.MustCompile(`(?i)disk|file system|writes`)
	noFilesWords = regexp.MustCompile(`(?i)open files|files left|no files|out of files`)

	blockedLog = hindrance{"a blocked log", regexp.MustCompile(`(?i)\blog\b`), (*Node).blockLog}
	frozenDisk = hindrance{"a frozen file system", frozenWords, (*Node).freezeDisk}
	fullDisk   = hindrance{"a full disk", regexp.MustCompile(`(?i)full|no space`), (*Node).fillDisk}
	noFiles    = hindrance{"no files left", noFilesWords, (*Node).useUpFiles}
)

// hinder runs something while the nodes have a fault, and ends the fault whatever happens.
func (h hindrance) hinder(nodes []*Node, meanwhile func()) {
	for _, n := range nodes {
		defer h.begin(n)()
	}
	meanwhile()
}

func playBlockedLogs(r *Run) {
	r.prepare(quickish)
	each(r.Nodes, (*Node).collectLog)
	r.launch()
	r.load(r.options.Rate / 3)
	// One collector serves them all. Each restart gives its node, and its peers, something to say.
	blockedLog.hinder(r.Nodes, func() {
		r.defendHindered(blockedLog)
		for _, kind := range []string{"kill", "term"} {
			leader, _ := r.leader()
			victims := []*Node{pick(r.rng, r.ledgers()), leader, pick(r.rng, r.verifiers())}
			began := time.Now()
			r.strikeEach(Span{Kind: "minority", Promise: "STALL-1"}, victims, r.drawFaults([]string{kind}))
			r.check("STALL-1", "nodes with blocked logs stop when they are asked to", time.Since(began) < termLimit, time.Since(began))
			r.expectCause(blockedLog, victims)
		}
	})
	r.healthy("STALL-3", "the logs are read again")
	r.finish()
}

func playFrozenDisks(r *Run) {
	if r.prepareImages(quickish) {
		r.playHindered(frozenDisk)
	}
}

func playNoFiles(r *Run) {
	r.canCut = false // so that the nodes keep this process's group: it may change only its own processes' limits
	r.prepare(quickish)
	r.playHindered(noFiles)
}

func playNoRoom(r *Run) {
	if r.prepareSmallDisks(quickish) {
		r.playHindered(fullDisk)
	}
}

// playHindered gives the fault to one node of each role, twice, and then to every challenger.
func (r *Run) playHindered(h hindrance) {
	r.launch()
	r.load(r.options.Rate / 3)
	for round := range 2 {
		time.Sleep(2 * time.Second)
		leader, follower := r.leader()
		victims := []*Node{pick(r.rng, r.ledgers()), []*Node{leader, follower}[round], r.verifiers()[round]}
		story := fmt.Sprintf("%s at %s, %s and %s", h.name, victims[0].Name, victims[1].Name, victims[2].Name)
		r.during(Span{Kind: "minority", Promise: "STALL-1", Detail: story}, func() {
			h.hinder(victims, func() {
				together(func() { time.Sleep(stallHold) }, func() { r.expectCause(h, victims) })
			})
			r.rejoined("NODE-1", story, r.Nodes...)
		})
	}
	h.hinder(r.verifiers(), func() { r.defendHindered(h) })
	r.rejoined("NODE-1", h.name+" at every verifier", r.Nodes...)
	r.healthy("STALL-3", h.name+" has ended")
	r.finish()
}

// defendHindered brings a liar, and returns once it is out or every challenger has exited. An onlooker says which.
func (r *Run) defendHindered(h hindrance) {
	exits := map[*Node]int{}
	for _, n := range r.verifiers() {
		exits[n] = len(n.unaskedExits())
	}
	onlooker := r.watcher("onlooker")
	onlooker.start()
	defer onlooker.kill()
	r.attack(Gang{Lie: "invented-withdrawal", Count: 1, Styles: "prompt", After: time.Second})
	r.awaitLie(onlooker)
	var rivals []Rival
	held := r.within(r.chain.WindowBlocks-2*earlyBlocks/3, func() bool {
		rivals = r.rivals(onlooker, r.disputed(onlooker).Number)
		beaten := slices.ContainsFunc(rivals, func(v Rival) bool { return v.Verdict == "VERDICT_INVALID" && v.Forfeited })
		return beaten || !slices.ContainsFunc(r.verifiers(), func(n *Node) bool { return len(n.unaskedExits()) == exits[n] })
	})
	r.check("STALL-2", "with "+h.name+", the challengers beat a liar or exit while there is time to replace them", held, lazy{rivals})
}

// expectCause wants `status` to name each node's fault. A node that has exited must have named it itself.
func (r *Run) expectCause(h hindrance, nodes []*Node) {
	var done *Command
	unnamed := slices.Clone(nodes)
	until(2*stallHold, func() bool {
		done = r.command("status")
		unnamed = slices.DeleteFunc(unnamed, func(n *Node) bool {
			return done.Exit != 0 && (h.cause.MatchString(statusOf(n, done)) || h.cause.MatchString(n.unaskedExit()))
		})
		return len(unnamed) == 0
	})
	for _, n := range nodes {
		r.check("STALL-3", fmt.Sprintf("status names %s at %s", h.name, n.Name), !slices.Contains(unnamed, n), fmt.Sprintf("exit %d: %s", done.Exit, statusOf(n, done)))
	}
}

// statusOf is all that `status` said of one node.
func statusOf(n *Node, done *Command) string {
	status := result[struct {
		Nodes           []struct{ Name, Detail string }
		Stuck, Warnings []string
	}](done)
	lines := slices.Concat(status.Stuck, status.Warnings)
	for _, row := range status.Nodes {
		lines = append(lines, row.Name+": "+row.Detail)
	}
	return strings.Join(slices.DeleteFunc(lines, func(line string) bool { return !strings.Contains(line, n.Name) }), "; ")
}
