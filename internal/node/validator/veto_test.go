package validator_test

import (
	"io"
	"slices"
	"testing"

	"github.com/tidewell/quayside/internal/sys/net/linktest"
)

// Two faulty validators that can keep an honest one from voting are in every quorum. They can then refuse each block that has a challenger's move.

// linksBetween returns those of two groups of nodes, which have yet to start.
func (w *world) linksBetween(some, others []int) (links []*linktest.Link) {
	for i, n := range w.Nodes {
		for p := range n.Config.Peers {
			peer := p
			if p >= i { // a node does not list itself
				peer++
			}
			if slices.Contains(some, i) && slices.Contains(others, peer) || slices.Contains(others, i) && slices.Contains(some, peer) {
				link := linktest.Start(w.t, n.Config.Peers[p].Address, func(to io.Writer, data []byte, _ bool) (int, error) { return to.Write(data) })
				n.Config.Peers[p].Address, links = link.Address, append(links, link)
			}
		}
	}
	return links
}

func TestTwoThatWereCutOffVoteAgainThoughTwoOthersShunThem(t *testing.T) { // LE260
	t.Parallel()
	w := newWorld(t, 7)
	honest, faulty := w.linksBetween([]int{5, 6}, []int{0, 1, 2}), w.linksBetween([]int{5, 6}, []int{3, 4})
	w.StartAll()
	w.goesOn() // so none is in doubt
	for _, link := range slices.Concat(honest, faulty) {
		link.Refuse()
	}
	w.eventually("the two are cut off", func() bool { return w.status(5).GetValidatorsHeard() == 2 && w.status(6).GetValidatorsHeard() == 2 })
	cut := w.status(2).GetHeight()
	w.asBlocksPass(2, "five make many blocks", func() bool { return w.status(2).GetHeight() > cut+36 })
	for _, link := range honest {
		link.Admit()
	}
	for _, i := range []int{5, 6} {
		w.eventually("it votes again", func() bool {
			s := w.status(i)
			return s.GetValidatorsHeard() == 5 && s.GetHeight() > cut+36 && s.GetVoting()
		})
	}
	w.Stop(3)
	w.Stop(4)
	w.goesOn()
}

func TestThoseThatHaveRebootedVoteAgainThoughTwoOthersShunThem(t *testing.T) { // LE263
	t.Parallel()
	for name, c := range map[string]struct {
		rebooted []int
		emptied  bool
	}{"one": {[]int{0}, false}, "two at once, with empty disks": {[]int{0, 1}, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 7)
			faulty := w.linksBetween(c.rebooted, []int{5, 6})
			w.StartAll()
			w.goesOn()
			for _, i := range c.rebooted {
				if w.reboot(i); c.emptied {
					w.Wipe(i)
				}
			}
			for _, link := range faulty {
				link.Refuse()
			}
			w.restart(c.rebooted...)
			for _, i := range c.rebooted {
				w.asBlocksPass(2, "it votes again", func() bool { return w.status(i).GetVoting() })
			}
			w.Stop(5)
			w.Stop(6)
			w.goesOn()
		})
	}
}
