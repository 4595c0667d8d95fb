package vouch

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/core/sig"
	"github.com/tidewell/quayside/internal/node/sequencer/forward"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A notary that is further away would hold a gateway's workers for too long.
	farthest = 10 * time.Millisecond
	// signatureTime is about what one takes in a batch of moderate size, on a slow core.
	signatureTime = 5 * time.Microsecond
	// fewestWorth signatures are not worth a message, unless the leader is busy.
	fewestWorth = 16
	// The leader's notary is asked only if it would answer this much sooner than any other.
	leadersHandicap = 25 * time.Millisecond
	// A batch goes to a second notary once the first has taken leastWait more than it should. After longestWait in all, it goes with no vouchers.
	leastWait, longestWait = 10 * time.Millisecond, 200 * time.Millisecond

	redialAfter = 250 * time.Millisecond
)

// Panel is a gateway's part: its links to the notaries. A notary's loss costs only a short wait, since asking has no effect.
type Panel struct {
	leader func() (name string, busy bool)
	links  []*link
}

// NewPanel returns one that has no link yet. Leader names that sequencer, and says whether it has no cores to spare.
func NewPanel(sequencers []string, leader func() (name string, busy bool)) *Panel {
	p := &Panel{leader: leader}
	for _, name := range sequencers {
		p.links = append(p.links, &link{name: name})
	}
	return p
}

// Run keeps the links until ctx ends.
func (p *Panel) Run(ctx context.Context, dial func(name string) (net.Conn, error)) {
	var links sync.WaitGroup
	for _, l := range p.links {
		links.Go(func() {
			for again := true; again; again = clock.Sleep(ctx, redialAfter) {
				if conn, err := dial(l.name); err == nil {
					l.run(ctx, conn)
				}
			}
		})
	}
	links.Wait()
}

// choose returns the notary that should answer soonest, leaving out one, or else nil.
func (p *Panel) choose(except *link) (best *link, its outlook) {
	leader, _ := p.leader()
	now, least := time.Now(), time.Duration(0)
	for _, l := range p.links {
		o, usable := l.outlook(now)
		cost := o.wait
		if l.name == leader {
			cost += leadersHandicap
		}
		if usable && l != except && (best == nil || cost < least) {
			best, its, least = l, o, cost
		}
	}
	return best, its
}

// Worth reports whether to ask for that many signatures. While the leader is idle, it checks a few sooner than a notary could be asked.
func (p *Panel) Worth(signatures int) bool {
	l, its := p.choose(nil)
	_, busy := p.leader()
	return l != nil && (busy || signatures >= max(fewestWorth, int(its.distance/signatureTime)))
}

// Crowded reports whether every notary keeps a batch waiting.
func (p *Panel) Crowded() bool {
	l, its := p.choose(nil)
	return l != nil && its.wait > leadersHandicap
}

// Vouch sets the voucher of each job that it can, and reports whether a notary found a forgery.
// No job may be empty, and hints has one for each of their transactions.
func (p *Panel) Vouch(jobs []*job.Job, hints []sig.Hint) (forgery bool) {
	message, taken, txs := encodeBatch(jobs, hints)
	answers, giveUp := make(chan []byte, 2), time.After(longestWait)
	var (
		first   *link
		second  <-chan time.Time
		waiting int
	)
	ask := func() {
		l, its := p.choose(first)
		if second = nil; l == nil {
			return
		}
		if first == nil {
			first, second = l, time.After(min(leastWait+2*its.wait+2*signatureTime*time.Duration(txs), longestWait/2))
		}
		waiting++
		l.send(question{message: message, jobs: taken, txs: txs, answer: answers})
	}
	for ask(); waiting > 0; {
		select {
		case answer := <-answers:
			if waiting--; answer[0] == held {
				attach(jobs[:taken], answer[1:])
			}
			if answer[0] != behind {
				return answer[0] == forged
			} else if second != nil {
				ask()
			}
		case <-second:
			ask()
		case <-giveUp:
			return false
		}
	}
	return false
}

func attach(jobs []*job.Job, vouchers []byte) {
	for i, j := range jobs {
		if voucher := vouchers[i*forward.VoucherSize:][:forward.VoucherSize]; sealName(voucher) != (sealName{}) {
			j.Voucher = voucher
		}
	}
}
