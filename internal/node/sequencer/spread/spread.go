// Package spread has a busy node pass some of its clients to nodes that have room.
//
// Each node measures how *busy* its cores are, and hears how busy the idlest is. Say a gateway is at 1.0
// and another at 0.4. Every second the first draws 30% of its connections, which is half the gap, and
// tells those to try another node. It still serves what they have sent. A client goes to the next in
// its own shuffled list, and is passed on again if that is busy too.
//
// Nobody moves while all are equally busy, since a new connection would only add to an overload.
// Nor does a connection that would leave its new node the busier: its lighter neighbours go instead.
package spread

import (
	"context"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/sys/clock"
)

const (
	// A node passes clients on once it is over busyFrom, and leastGap busier than another.
	busyFrom, leastGap = 0.8, 0.2
	// swamped is the most that a node measures: every core is running, and a goroutine waits for every two.
	swamped = 1.5

	sampleEvery = 10 * time.Millisecond
	// Busyness is a mean over about samplesKept, and lots are drawn again after samplesPerRound.
	samplesKept, samplesPerRound = 50, 100

	// A call costs a node as much as callTxs transactions in a stream.
	callTxs = 16
	// Connections share counters, so a light one can be taken for a heavy one, and stay.
	counters = 1 << 12
)

// Spread is one node's part.
type Spread struct {
	reserve func() float64
	heard   sync.Map
	secret  uint64
	random  *rand.Rand
	busy    atomic.Uint64 // a float's bits
	round   atomic.Pointer[round]
	costs   [counters]atomic.Uint64 // halved with each round
}

// round says which connections are passed on for a second.
type round struct {
	seed     uint64
	chance   float64
	mostCost uint64
	costs    [counters]uint64
}

// New returns a node's part. Reserve is added to how busy it is, to keep cores for work that no other node can do.
func New(reserve func() float64) *Spread {
	return &Spread{reserve: reserve, secret: rand.Uint64(), random: rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// Busy returns how many goroutines have lately been running or ready to, for each core.
// Unlike processor time, that also rises when other programs take the cores.
func (s *Spread) Busy() float64 { return math.Float64frombits(s.busy.Load()) }

// Room returns how far the node is from swamped.
func (s *Spread) Room() float64 { return max(0, swamped-s.Busy()-s.reserve()) }

// Run measures the node until ctx ends.
func (s *Spread) Run(ctx context.Context) {
	sample := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	for n := 1; clock.Sleep(ctx, sampleEvery); n++ {
		metrics.Read(sample)
		others := max(0, float64(sample[0].Value.Uint64()+sample[1].Value.Uint64())-1)
		now := min(others/float64(sample[2].Value.Uint64()), swamped, max(1, s.Busy()/busyFrom)) // a burst does not make up for an idle spell
		s.busy.Store(math.Float64bits(s.Busy() + (now-s.Busy())/samplesKept))
		if n%samplesPerRound == 0 {
			s.draw(s.Busy())
		}
	}
}

func (s *Spread) draw(measured float64) {
	r, total := &round{seed: s.random.Uint64()}, uint64(0)
	for i := range s.costs {
		cost := s.costs[i].Load()
		s.costs[i].Add(cost/2 - cost)
		r.costs[i], total = cost, total+cost
	}
	own, room := measured+s.reserve(), s.MostRoom()
	gap := own - (swamped - room)
	if own < busyFrom || min(gap, room) < leastGap {
		s.round.Store(nil)
		return
	}
	r.chance = gap / own / 2
	r.mostCost = uint64(float64(total) * min(1, (gap-leastGap/2)/measured))
	s.round.Store(r)
}

// Served counts a request of the connection from an address, and reports whether its next should go to another node.
func (s *Spread) Served(address string, txs int) (passOn bool) {
	counter := hash(s.secret, address) % counters
	s.costs[counter].Add(uint64(callTxs + txs))
	r := s.round.Load()
	return r != nil && r.costs[counter] <= r.mostCost && float64(hash(r.seed, address)) < r.chance*math.MaxUint64
}

// hash has a seed that a test can fix.
func hash(seed uint64, address string) uint64 {
	return rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(address)))).Uint64()
}

// Hear notes the most room that another node knows of, until that is forgotten.
func (s *Spread) Hear(from any, room float64) { s.heard.Store(from, room) }

// Forget is for a node whose link has ended.
func (s *Spread) Forget(from any) { s.heard.Delete(from) }

// MostRoom returns the greatest that the node has heard of, or 0.
func (s *Spread) MostRoom() (most float64) {
	for _, room := range s.heard.Range {
		most = max(most, room.(float64))
	}
	return most
}
