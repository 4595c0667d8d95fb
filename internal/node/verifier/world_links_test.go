package verifier

import (
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/sys/net/linktest"
)

// gate holds up whoever passes it while it is shut.
type gate struct {
	mu     sync.Mutex
	opened chan struct{} // nil while it is open
}

// shut also has the gate opened when the test ends, before what was started earlier is stopped.
func (g *gate) shut(t testing.TB) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.opened = make(chan struct{})
	t.Cleanup(g.open)
}

func (g *gate) open() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) pass() {
	g.mu.Lock()
	opened := g.opened
	g.mu.Unlock()
	if opened != nil {
		<-opened
	}
}

// gateAt puts a gate before one of the verifier's stages.
func (p *peer) gateAt(stage string) *gate {
	g, earlier := new(gate), p.adjust
	p.adjust = func(n *node) {
		if earlier != nil {
			earlier(n)
		}
		others := n.Hold
		n.Hold = func(at string, height uint64) {
			if at == stage {
				g.pass()
			} else if others != nil {
				others(at, height)
			}
		}
	}
	return g
}

// link is a proxy to a ledger node. Shutting its gate freezes it, as a paused node would be.
type link struct {
	gate
	address string
	sever   func()
}

func (w *world) link(target string) *link {
	l := new(link)
	proxy := linktest.Start(w.t, target, func(to io.Writer, data []byte, _ bool) (int, error) {
		l.pass()
		return to.Write(data)
	})
	l.address, l.sever = proxy.Address, proxy.Sever
	return l
}

// thinUplink returns a proxy that carries all its callers' bytes to a node at that many a second, and answers at once.
func (w *world) thinUplink(target string, bytesPerSecond int) string {
	wire := make(chan struct{}, 1)
	var owed time.Duration // below 0 after a late waking, or busy cores would make the link thinner still
	return linktest.Start(w.t, target, func(to io.Writer, data []byte, answer bool) (int, error) {
		if answer {
			return to.Write(data)
		}
		for piece := range slices.Chunk(data, 1<<10) {
			wire <- struct{}{}
			due := time.Now().Add(owed + time.Duration(len(piece))*time.Second/time.Duration(bytesPerSecond))
			time.Sleep(time.Until(due))
			owed = time.Until(due)
			<-wire
			if _, err := to.Write(piece); err != nil {
				return 0, err
			}
		}
		return len(data), nil
	}).Address
}
