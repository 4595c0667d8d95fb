package main

// Losses of power. Each home is a file system in an image, and a cut keeps only what had reached the image.

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// prepareImages founds a chain whose nodes each have a file system of their own, if it can.
func (r *Run) prepareImages(f Founding) bool {
	if _, err := exec.LookPath("mkfs.ext4"); err != nil || !r.isolated {
		r.note("it did not run: that needs root, loop devices and mkfs.ext4")
		return false
	}
	r.prepare(f)
	for _, n := range r.Nodes {
		tool("mkfs.ext4", "-q", "-N", "65536", "-J", "size=16", n.image(), strconv.Itoa(n.diskBytes()>>20)+"M")
		must(os.Mkdir(n.disk(), 0o700))
		n.mountImage()
		copyFolder(n.Home, filepath.Join(n.disk(), "home"))
		tool("sync", "-f", n.disk()) // as the guide's install_node does
		n.bindHome()
	}
	return true
}

func playPower(r *Run) {
	if !r.prepareImages(steady) {
		return
	}
	r.launch()
	r.attack(Gang{Lie: "invented-withdrawal", Count: 2, Styles: "slow"})
	r.load(r.options.Rate / 3)
	for _, victims := range shuffled(r.rng, [][]*Node{r.Nodes, r.Nodes, r.Nodes, r.role("ledger", "sequencer"), r.sequencers(), r.ledgers()}) {
		time.Sleep(between(r.rng, 3*time.Second, 8*time.Second))
		each(victims, (*Node).kill)
		each(victims, (*Node).losePower)
		each(victims, (*Node).start)
		if !r.rejoined("NODE-10", "a loss of power at "+strconv.Itoa(len(victims))+" nodes", r.Nodes...) {
			break
		}
	}
	time.Sleep(2 * time.Second)
	r.finish()
}

func (n *Node) image() string { return n.Home + ".image" }

// mountImage has the kernel commit nothing by itself for a long time.
func (n *Node) mountImage() {
	tool("mount", "-o", "loop,commit=600,noinit_itable,noauto_da_alloc", n.image(), n.disk())
}

// losePower drops all that a killed node had not synced.
func (n *Node) losePower() {
	n.note("power cut", "")
	unsynced := filepath.Join(n.disk(), "unsynced")
	must(os.WriteFile(unsynced, []byte("lost"), 0o600))
	tool("cp", "--sparse=always", n.image(), n.image()+".cut")
	must(syscall.Unmount(n.Home, 0))
	must(syscall.Unmount(n.disk(), 0))
	must(os.Rename(n.image()+".cut", n.image()))
	n.mountImage()
	n.bindHome()
	if _, err := os.Stat(unsynced); err == nil {
		abort("%s's disk kept a file that was never synced", n.Name)
	}
}
