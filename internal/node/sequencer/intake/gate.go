// Package intake decides which requests are worth ordering.
//
// Checks go from cheap to dear: the form of each transaction, the sender's
// share, the key, and last the signature. So a refusal under overload costs a
// small part of what an acceptance does.
//
// Signatures are checked in batches across requests, which is ten times cheaper
// than one by one, but only while all of a batch hold. So connections are kept
// in three lanes, each with its own queue and cores: those that have proved
// honest, those that are new, and those that have just sent a bad signature.
// Anybody can fill the lane of new ones, so that is shared out by client address.
// A fourth lane takes those who would suffer for a neighbour, and who show a pass.
package intake

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/node/sequencer/spread"
	"github.com/tidewell/quayside/internal/sys/clock"
)

// Bytes that each lane may hold, from the gate until the answer.
const (
	// Half of provenBytes is a second of a third of 200,000 transactions.
	// With fewer cores it shrinks to coreBytes each, or a full lane would take many seconds.
	provenBytes = 32 << 20
	coreBytes   = 4 << 20
	// Counting what is checked and with the leader, that lane may hold capacityBytes for each transaction
	// of a block, if that is more. Pressure then begins at a seventh of a block, whatever the caps.
	capacityBytes = 64
	newBytes      = 16 << 20
	namedBytes    = 4 << 20
	suspectBytes  = 2 << 20
	// What a transaction and a request weigh, beyond their own bytes.
	txWeight      = 160
	requestWeight = 512
	usualWeight   = txWeight + 75
)

// streamsQueue is how full one stream can make the queue for signature checks. Pressure begins at twice that.
const streamsQueue = 0.25

const probeEvery = 50 * time.Millisecond

// Signer is what the posted state says of a key.
type Signer struct {
	Key     [32]byte
	Refusal job.Verdict // job.NoRefusal if the key may sign
}

// Node is the rest of the sequencer, as the gate needs it.
type Node interface {
	// Closed returns why every transaction is refused now, or job.NoRefusal.
	Closed() job.Verdict
	// Pressure is how full the backlog is, as in [backlog.Size.Pressure].
	Pressure() float64
	// Block is the room in the next block, or zero if that is not known.
	Block() backlog.Size
	// Signers looks up the key of each of txs.
	Signers(txs []job.Tx, signers []Signer)
	// Route has a job ordered. It does not block, and the job always ends settled.
	Route(*job.Job)
	// Reserve is as in [spread.New].
	Reserve() float64
}

// Request has the answers to a client's transactions, once Done is closed.
type Request struct {
	Answers []job.Answer
	Flaws   map[int]error // why each malformed transaction is
	LogID   uint64
	Done    chan struct{}

	job             job.Job // the transactions that are still in the running
	places          []int   // where each of them is in the request
	signers         []Signer
	checkEnded      chan struct{} // nil unless it has joined a lane
	source          *source
	lane            *lane
	host            string // its place in the lane's queue, in a lane that is shared out
	weight          int64
	load            int64 // of the transactions that entered the lane
	spare           int64 // the part of its weight that is for [job.Tx.Spare] ones
	checked, forged int   // signatures
	abandoned       atomic.Bool
}

// Abandon says that nobody waits for the answers. If its signatures are not checked yet, they never will be.
func (r *Request) Abandon() { r.abandoned.Store(true) }

// Gate admits requests.
type Gate struct {
	Spread *spread.Spread
	Clock  clock.Clock // by which requests arrive
	// Notaries is nil on a sequencer, whose own word is good.
	Notaries Notaries

	node                          Node
	chain                         frame.ChainID
	sources, holders              sources // by remote address, and by the key of a pass
	shares                        *shares
	proven, named, fresh, suspect *lane
	leader                        leaderNews
	advice, reconnections         advice
	queue                         *queue
	checked, rechecked            atomic.Uint64
	asked                         atomic.Int64 // the weight of the unanswered questions
	waryUntil                     atomic.Int64 // see [waryTime]
	rechecking                    sync.Map     // each [Rechecker.cores], by key
}

// New returns the gate of a chain.
func New(node Node, chain frame.ChainID) *Gate {
	g := &Gate{Spread: spread.New(node.Reserve), node: node, chain: chain, shares: newShares(node.Block), queue: newQueue()}
	prefix, cores := frame.AppendMessage(nil, chain, frame.DomainSequenced, nil), runtime.GOMAXPROCS(0)
	g.advice.spacing = time.Second / time.Duration(refusalsPerCore*cores)
	g.reconnections.spacing = time.Second / time.Duration(reconnectionsPerCore*cores)
	g.proven = newLane(g, prefix, min(provenBytes, coreBytes*int64(max(2, cores))), cores)
	g.fresh = newLane(g, prefix, newBytes, max(1, cores/4))
	g.named = newLane(g, prefix, namedBytes, max(1, cores/4))
	g.suspect = newLane(g, prefix, suspectBytes, 1)
	return g
}

// Pace fits the senders' shares to the chain's time between blocks. Call it before any request.
func (g *Gate) Pace(blockTime time.Duration) {
	g.shares.haste = max(1, float64(usualBlockTime)/float64(blockTime))
}

// Run checks signatures until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	if g.Notaries != nil {
		g.proven.workers = max(g.proven.workers, askingWorkers)
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, l := range []*lane{g.proven, g.named, g.fresh, g.suspect} {
		for range l.workers {
			workers.Go(func() { l.work(ctx) })
		}
	}
	workers.Go(func() { g.probe(ctx) })
	workers.Go(func() { g.Spread.Run(ctx) })
	g.shares.fade(ctx)
}

// Pressure is how close the node is to refusing everyone, from 0 to 1.
func (g *Gate) Pressure() float64 { return min(1, max(0, g.pressure(g.proven, 1, time.Now()))) }

// pressure is for a sender in a lane, against which that part of the lane's crowd counts.
func (g *Gate) pressure(l *lane, part float64, now time.Time) float64 {
	limit := l.limit
	if l == g.proven {
		limit = max(limit, capacityBytes*int64(g.shares.capacity()))
	}
	limit *= g.leader.room(now, g.queue.silence(now))
	full := max(float64(l.held.Load())/float64(limit), l.queued())
	if l.shared() { // light senders may use as much room again
		full = max(part*full, full-1)
	}
	load := g.proven.load.Load() + int64(part*float64(g.crowdOf(l).load.Load()))
	if l == g.suspect { // little of theirs will reach the backlog, so it holds back nobody else
		load += l.load.Load()
	}
	return max(g.node.Pressure()+g.shares.pressureOf(load), 2*full-1, g.queue.pressure(g.proven.unchecked.Load()/usualWeight, now))
}

// crowdOf returns the shared lane in which a sender's neighbours wait.
func (g *Gate) crowdOf(l *lane) *lane {
	if l.shared() {
		return l
	}
	return g.fresh
}

// probe asks the leader a question whenever the queue looks long, until ctx ends. The answer shows how much of
// it is only waiting for missing numbers. Otherwise those could keep everyone out, and nobody would find out.
func (g *Gate) probe(ctx context.Context) {
	for clock.Sleep(ctx, probeEvery) {
		if g.LeaderIsSlow() {
			at, question := g.queue.join(1, time.Now()), &job.Job{Txs: make([]job.Tx, 1), Answers: make([]job.Answer, 1)}
			question.Arrived, question.Done = g.Clock.Given(at.at), func(bool) { g.queue.answered(at, time.Now()) }
			g.node.Route(question)
		}
	}
}

// Unchecked returns how full the fullest queue for signature checks is, leaving out the suspects'. Pressure begins at a half.
func (g *Gate) Unchecked() float64 {
	return max(g.proven.queued(), g.named.queued(), g.fresh.queued())
}

// LeaderIsSlow reports whether there is pressure because the leader is offered more than it can order.
func (g *Gate) LeaderIsSlow() bool { return g.queue.pressure(0, time.Now()) > 0 }

// Checked returns how many signatures the gate has checked.
func (g *Gate) Checked() uint64 { return g.checked.Load() }

// Admit starts a request that came over the connection from address, with a pass or "". It does
// not block, and keeps the order of one connection's requests as far as it can.
func (g *Gate) Admit(address, pass string, transactions [][]byte) *Request {
	r := &Request{
		Answers: make([]job.Answer, len(transactions)), Done: make(chan struct{}),
		source: g.connection(address),
	}
	now := time.Now()
	closed, echo := g.node.Closed(), g.leader.refusal(now)
	r.job.Arrived = g.Clock.Given(now)
	if closed != job.NoRefusal || echo != job.NoRefusal && (echo != job.NoLedger || !slices.ContainsFunc(transactions, onlyCancels)) {
		return r.refuse(cmp.Or(closed, echo))
	}
	if r.parse(transactions, g.node.Block()); echo != job.NoRefusal {
		r.keepLeadingCancels(echo)
	}
	r.lane = g.laneOf(r.source, r.job.Txs, g.fresh)
	if g.needsPass(r.lane) {
		if holder := g.holderOf(pass, r.job.Txs); holder != nil {
			r.source, r.lane = holder, g.laneOf(holder, r.job.Txs, g.named)
		}
	}
	if r.lane.shared() {
		r.host = r.source.host
	}
	part := g.crowdOf(r.lane).hosts.part(r.source.host)
	full, pressure := r.lane.refusal(), g.pressure(r.lane, part, now)
	r.apportion(g.shares.ration(r.source, pressure, totalLoad(r.job.Txs), now), part, full)
	r.load = totalLoad(r.job.Txs)
	r.lane.held.Add(r.weight)
	r.lane.hosts.hold(r.host, r.weight)
	r.lane.load.Add(r.load)
	r.lane.spare.Add(r.spare)
	r.checkEnded = make(chan struct{})
	if len(r.job.Txs) == 0 || !r.lane.enqueue(r) {
		r.checkEnded = nil
		r.sift(func(int) job.Verdict { return full })
		r.finish()
	}
	return r
}

// Follow returns when the request after r on its stream should be admitted. A stream that has been held up sends all its
// arrears at once. They must not fill the queue, since the refusals would hold it up again, and so on for ever.
// Nor may the next overtake r, as it could in the faster lane once the connection is proven.
func (g *Gate) Follow(ctx context.Context, r *Request) {
	if r.checkEnded == nil || r.lane == g.proven && r.lane.queued() < streamsQueue {
		return
	}
	select {
	case <-r.checkEnded:
	case <-ctx.Done():
	}
}

// laneOf returns the lane that a sender's record has earned, or unproven.
func (g *Gate) laneOf(s *source, txs []job.Tx, unproven *lane) *lane {
	switch {
	case s.suspect(txs):
		return g.suspect
	case s.proven():
		return g.proven
	}
	return unproven
}

// parse keeps the transactions that are well formed.
func (r *Request) parse(transactions [][]byte, block backlog.Size) {
	r.job.Txs, r.places = make([]job.Tx, 0, len(transactions)), make([]int, 0, len(transactions))
	for i, data := range transactions {
		tx, err := frame.ParseTx(data)
		if err != nil {
			if r.Flaws == nil {
				r.Flaws = map[int]error{}
			}
			r.Answers[i].Verdict, r.Flaws[i] = job.Malformed, err
			continue
		}
		r.job.Txs = append(r.job.Txs, job.Tx{Bytes: data, Key: tx.Key, Sequence: tx.Sequence, Edition: tx.Edition, Load: loadOf(&tx, block)})
		r.places = append(r.places, i)
	}
}

// sift answers and removes each remaining transaction for which refusal returns one.
func (r *Request) sift(refusal func(i int) job.Verdict) {
	kept := 0
	for i := range r.job.Txs {
		if verdict := refusal(i); verdict != job.NoRefusal {
			r.Answers[r.places[i]].Verdict = verdict
			continue
		}
		if kept != i {
			r.job.Txs[kept], r.places[kept] = r.job.Txs[i], r.places[i]
			if r.signers != nil {
				r.signers[kept] = r.signers[i]
			}
		}
		kept++
	}
	r.job.Txs = r.job.Txs[:kept]
}

// pass sends on what is left of a request whose signatures have been checked.
func (g *Gate) pass(r *Request) {
	defer close(r.checkEnded)
	if len(r.job.Txs) == 0 {
		r.finish()
		return
	}
	g.shares.charge(r.source.salt, r.job.Txs, nil)
	r.job.Answers = make([]job.Answer, len(r.job.Txs))
	at := g.queue.join(len(r.job.Txs), time.Now())
	r.job.Done = func(bool) {
		now := time.Now()
		r.source.good.Add(g.shares.charge(0, r.job.Txs, r.job.Answers))
		g.shares.served(r.source, &r.job)
		g.leader.answered(r.job.Answers, now)
		g.queue.answered(at, now)
		r.finish()
	}
	g.node.Route(&r.job)
}

func (r *Request) finish() {
	for i, answer := range r.job.Answers {
		r.Answers[r.places[i]] = answer
	}
	r.LogID, r.job, r.places, r.signers = r.job.LogID, job.Job{}, nil, nil
	r.lane.held.Add(-r.weight)
	r.lane.hosts.hold(r.host, -r.weight)
	r.lane.load.Add(-r.load)
	r.lane.spare.Add(-r.spare)
	close(r.Done)
}

func (r *Request) refuse(verdict job.Verdict) *Request {
	for i := range r.Answers {
		r.Answers[i].Verdict = verdict
	}
	close(r.Done)
	return r
}
