package main

// Disks that really fill up: each home is a tmpfs, in the scenario's own mount namespace.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

// diskBytes gives a verifier more than twice what it keeps free for replay, so that it warns and drops history only while the disk is filled.
func (n *Node) diskBytes() int {
	if n.Role == "verifier" {
		return 2560 << 20
	}
	return 256 << 20
}

// disk is where a node's own file system is mounted, if it has one.
func (n *Node) disk() string { return n.Home + ".disk" }

func (n *Node) bindHome() {
	must(syscall.Mount(filepath.Join(n.disk(), "home"), n.Home, "", syscall.MS_BIND, ""))
}

func (n *Node) mountSmallDisk() {
	must(os.Mkdir(n.disk(), 0o700))
	must(syscall.Mount("tmpfs", n.disk(), "tmpfs", 0, fmt.Sprint("size=", n.diskBytes())))
	copyFolder(n.Home, filepath.Join(n.disk(), "home"))
	n.bindHome()
}

var fullDiskWords = regexp.MustCompile(`disk is full|no space left`)

// prepareSmallDisks founds a chain whose nodes each have a tmpfs, if it can.
func (r *Run) prepareSmallDisks(f Founding) bool {
	if !r.isolated {
		r.note("no disk was filled: that needs root")
		return false
	}
	r.prepare(f)
	for _, n := range r.Nodes {
		n.mountSmallDisk()
	}
	return true
}

func playFullDisks(r *Run) {
	if !r.prepareSmallDisks(steady) {
		return
	}
	r.launch()
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow"})
	r.load(r.options.Rate / 3)
	time.Sleep(3 * time.Second)
	for _, victims := range shuffled(r.rng, [][]*Node{nil, nil, r.sequencers(), r.ledgers(), r.verifiers()[1:], r.Nodes}) {
		span := Span{Kind: "outage"}
		if victims == nil {
			victims, span.Kind = r.oneOfEach(), "minority"
		}
		for _, n := range victims {
			span.Detail += n.Name + ": full disk; "
		}
		hold, rejoined := between(r.rng, 4*time.Second, 8*time.Second), false
		r.during(span, func() {
			each(victims, func(n *Node) { fullDisk.hinder([]*Node{n}, func() { time.Sleep(hold) }) })
			rejoined = r.rejoined("NODE-3", span.Detail, r.Nodes...)
		})
		if !rejoined {
			break
		}
		time.Sleep(2 * time.Second)
	}
	r.finish()
	for _, n := range r.Nodes {
		for _, words := range n.unaskedExits() {
			r.check("NODE-3", n.Name+" stops only for its full disk, and says so", fullDiskWords.MatchString(words) && !crashWords.MatchString(words), words)
		}
	}
}

// fillDisk takes all the room, and whatever the node frees. A node that stops is started again meanwhile.
func (n *Node) fillDisk() (end func()) {
	ballast, err := os.Create(filepath.Join(n.Home, "ballast"))
	must(err)
	n.note("full", "")
	var size int64
	fill := func() {
		for step := int64(64 << 20); step >= 4096; {
			if syscall.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
				size += step
			} else {
				step /= 4
			}
		}
	}
	fill()
	var filler crew
	filler.begin(context.Background())
	filler.Go(func() {
		for rest(filler.ctx, 100*time.Millisecond) {
			fill()
		}
	})
	return func() {
		filler.stop()
		must(errors.Join(ballast.Close(), os.Remove(ballast.Name())))
		n.note("room", "")
	}
}
