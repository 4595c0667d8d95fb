package load

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// rig is a backlog and a tally with a model of the cluster between them, on a clock of its own.
type rig struct {
	*backlog
	tally *tally
	clock time.Duration

	next    map[uint64]uint64 // by key
	tickets map[name]uint64
	log     []Request // accepted, in order
	fed     int
}

func newRig(t *testing.T, seed uint64) *rig {
	t.Helper()
	r := &run{Population: workload.NewPopulation(seed, 50), Rate: 1000, Duration: 2 * time.Second, OpsPerTx: 1}
	generator, err := r.Population.NewGenerator(workload.Config{Mix: workload.Exchange})
	if err != nil {
		t.Fatal(err)
	}
	tally := r.newTally(0)
	return &rig{
		backlog: &backlog{tape: tape{generator: generator}, schedule: schedule{stride: 1, total: tally.requests, perSecond: r.Rate}},
		tally:   tally, next: map[uint64]uint64{}, tickets: map[name]uint64{},
	}
}

func refusal(code api.Refusal_Code) *api.Receipt {
	return &api.Receipt{Status: api.Receipt_REFUSED, Refusal: &api.Refusal{Code: code}}
}

func (r *rig) admit(request Request, full bool) *api.Receipt {
	n := name{request.Key, request.Sequence}
	switch {
	case r.tickets[n] != 0:
	case n.sequence != r.next[n.key]:
		return refusal(api.Refusal_SEQUENCE_GAP)
	case full:
		return refusal(api.Refusal_OVERLOADED)
	default:
		r.next[n.key]++
		r.log = append(r.log, request)
		r.tickets[n] = uint64(len(r.log))
	}
	return &api.Receipt{Status: api.Receipt_ACCEPTED, Ticket: r.tickets[n]}
}

// round sends what is due after 10 ms more. The model refuses and loses answers at those rates.
func (r *rig) round(random *rand.Rand, overload, loss float64) {
	r.clock += 10 * time.Millisecond
	batch := r.batch(r.clock, true)
	r.tally.take(Sent{At: r.clock, Requests: batch})
	response := &api.SubmitResponse{LogId: 1}
	for _, request := range batch {
		response.Receipts = append(response.Receipts, r.admit(request, random.Float64() < overload))
	}
	if random.Float64() < loss {
		response = nil
	}
	r.tally.take(Answered{At: r.clock, Requests: batch, Response: response})
	r.settle(batch, response.GetReceipts())
	r.tally.take(GaveUp{At: r.clock, Requests: r.rewind()})
}

// block returns the feed's message for all that was accepted since the last.
func (r *rig) block(height uint64) *api.WatchOutcomesResponse {
	m := &api.WatchOutcomesResponse{First: uint64(r.fed), Next: uint64(len(r.log)), Height: height, PostedHeight: height}
	for _, request := range r.log[r.fed:] {
		id := frame.ID(frame.ChainID{}, frame.DomainSequenced, request.Bytes[:len(request.Bytes)-frame.SignatureSize])
		m.Keys, m.Sequences, m.Ids = append(m.Keys, request.Key), append(m.Sequences, request.Sequence), append(m.Ids, id[:]...)
		m.Routes, m.Effects = append(m.Routes, byte(api.Route_ROUTE_SEQUENCED)), append(m.Effects, 0)
		m.OperationCounts, m.Outcomes = append(m.OperationCounts, 1), append(m.Outcomes, 0)
	}
	r.fed = len(r.log)
	return m
}

func TestEveryRequestEndsPostedOrRefused(t *testing.T) {
	for seed := range uint64(40) {
		r, random := newRig(t, seed), rand.New(rand.NewPCG(seed, 0))
		overload, loss := float64(seed%4)*0.1, float64(seed%5)*0.1
		for height := uint64(1); !r.done() || r.tally.open > 0; height++ {
			if height > 1000 {
				t.Fatalf("seed %d: %d requests never ended", seed, r.tally.open)
			}
			for range 7 {
				r.round(random, overload, loss)
			}
			r.tally.take(Replayed{At: r.clock, Outcomes: r.block(height)})
		}
		result := r.tally.result()
		if err := result.Err(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		if (result.GivenUp > 0) != (overload > 0) {
			t.Errorf("seed %d: %d requests were given up at an overload of %v", seed, result.GivenUp, overload)
		}
		if overload == 0 && (len(r.log) != 2000 || result.OKShare != 1) {
			t.Errorf("seed %d: %d of 2,000 requests were posted, %v ok", seed, len(r.log), result.OKShare)
		}
	}
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	type feed = api.WatchOutcomesResponse
	markAll := func(r *rig, height uint64) {
		r.tally.take(Marked{Mark: &api.PostedMark{Ticket: uint64(len(r.log)), Height: height}})
	}
	for want, damage := range map[string]func(*rig) *feed{
		"not the transaction that was sent": func(r *rig) *feed { m := r.block(5); m.Ids[0]++; return m },
		"log changed":                       func(r *rig) *feed { r.tally.take(Marked{Mark: &api.PostedMark{LogId: 2}}); return r.block(5) },
		"was not applied":                   func(r *rig) *feed { m := r.block(5); m.Effects[0] = 1; return m },
		"went from transaction 0 to 1":      func(r *rig) *feed { r.fed++; return r.block(5) },
		"columns of different lengths":      func(r *rig) *feed { m := r.block(5); m.Outcomes = nil; return m },
		"posted before, refused or never":   func(r *rig) *feed { r.log = append(r.log, r.log[0]); return r.block(5) },
		"is posted after ticket":            func(r *rig) *feed { r.log[0], r.log[1] = r.log[1], r.log[0]; return r.block(5) },
		"by block 4, and is in block 5":     func(r *rig) *feed { markAll(r, 4); return r.block(5) },
		"and is in no block":                func(r *rig) *feed { markAll(r, 5); r.log = r.log[1:]; return r.block(5) },
		"ended neither posted nor refused":  func(r *rig) *feed { r.log = r.log[1:]; return r.block(5) },
	} {
		r := newRig(t, 1)
		for !r.done() {
			r.round(rand.New(rand.NewPCG(1, 0)), 0, 0)
		}
		r.tally.take(Replayed{Outcomes: damage(r)})
		if err := r.tally.result().Err(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWaitsRunFromWhenARequestWasDue(t *testing.T) {
	r := newRig(t, 1)
	for r.clock = 10 * time.Second; !r.done(); { // the sender stood still for 10 s
		r.round(rand.New(rand.NewPCG(1, 0)), 0, 0)
	}
	r.tally.take(Marked{At: 12 * time.Second, Mark: &api.PostedMark{Ticket: 2000, Height: 1}})
	r.tally.take(Replayed{At: 13 * time.Second, Outcomes: r.block(1)})
	result := r.tally.result()
	for what, got := range map[float64]float64{9990: result.AcceptedP99Ms, 11980: result.PostedP99Ms, 12980: result.ReplayedP99Ms} {
		if got < what-1 || got > what+1 {
			t.Errorf("a p99 is %v ms, want %v", got, what)
		}
	}
	if result.OpsPerS > 200 {
		t.Errorf("2,000 operations that took 10 s count as %v a second", result.OpsPerS)
	}
}

func TestARequestNeverServedIsTheSlowest(t *testing.T) {
	var h histogram
	for range 99 {
		h.add(0, time.Millisecond-1)
	}
	if got := h.millis(0.99, 100, time.Minute); got != 1 {
		t.Errorf("with 1 of 100 unserved, p99 = %v ms, want 1", got)
	}
	if got := h.millis(0.99, 101, time.Minute); got != 60_000 {
		t.Errorf("with 2 of 101 unserved, p99 = %v ms, want 60000", got)
	}
}

func TestAStallIsPlacedWhenItsRequestsWereDue(t *testing.T) {
	var h histogram
	for second := range 30 {
		due := time.Duration(second) * time.Second
		h.add(due, due+time.Duration(30-second)*time.Millisecond)
	}
	h.add(20500*time.Millisecond, 23*time.Second)
	got := h.seconds.slowest()
	if len(got) != slowSeconds || got[0] != (SlowSecond{0, 30}) || got[slowSeconds-1] != (SlowSecond{20, 2500}) {
		t.Errorf("the slowest seconds are %v, want the first nine and second 20", got)
	}
}

func TestANewLogIDIsCounted(t *testing.T) {
	r := newRig(t, 1)
	for _, id := range []uint64{1, 0, 2, 1} {
		r.tally.take(Marked{Mark: &api.PostedMark{LogId: id}})
	}
	if got := r.tally.result().LogIDs; got != 2 {
		t.Errorf("it counted %d ids", got)
	}
}

func TestTheSeriesHasEachSecondsWaits(t *testing.T) {
	var line timeline
	for ms := range 5000 {
		line.add(1500*time.Millisecond, time.Duration(ms+1)*time.Millisecond)
	}
	for share, want := range map[float64]float64{0.0004: 2, 0.01: 50, 0.5: 2500, 0.99: 4950, 1: 5000} {
		if got := line.second(1).millis(share); got < want || got > want*1.033+0.1 {
			t.Errorf("%v of the waits are within %v ms, want %v", share, got, want)
		}
	}
	if empty := line.second(0); empty.count != 0 || empty.millis(0.99) != 0 {
		t.Errorf("a second with no requests has %d, and a p99 of %v", empty.count, empty.millis(0.99))
	}
}

func TestSigningAheadChangesNoTransaction(t *testing.T) {
	live, ahead := newRig(t, 3), newRig(t, 3)
	ahead.tape.record(t.Context(), 30_000, reelBytes*3/2)
	if len(ahead.tape.reels) < 2 {
		t.Fatalf("%d reels were recorded", len(ahead.tape.reels))
	}
	for range 30_000 {
		var want, got Request
		live.tape.next(&want)
		ahead.tape.next(&got)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	if len(ahead.tape.reels) > 0 {
		t.Error("the tape took more than its memory")
	}
}

func TestShardsOfHotTrafficAddUp(t *testing.T) {
	var all, hottest int64
	for shard := range 4 {
		c := Config{Skew: workload.Hot, Rate: 1000, Duration: 10 * time.Second, OpsPerTx: 1, Shard: shard, Shards: 4}
		ordinary, hot := c.schedules()
		all, hottest = all+ordinary.total+hot.total, hottest+hot.total
	}
	if all != 40_000 || hottest != 16_000 {
		t.Errorf("the hot account sends %d of %d, want 16,000 of 40,000", hottest, all)
	}
}

// BenchmarkTally times what the tally does for one request: sent, answered and replayed.
func BenchmarkTally(b *testing.B) {
	const block = 500_000
	r := &run{Population: workload.NewPopulation(1, 3_000_000), Rate: block, Duration: time.Hour, OpsPerTx: 1}
	generator, _ := r.Population.NewGenerator(workload.Config{Mix: workload.Exchange})
	rig := &rig{backlog: &backlog{tape: tape{generator: generator}}, tally: r.newTally(0)}
	for height := uint64(1); b.Loop(); height++ {
		b.StopTimer()
		rig.log, rig.fed = make([]Request, block), 0
		response := &api.SubmitResponse{}
		for i := range rig.log {
			rig.tape.next(&rig.log[i])
			response.Receipts = append(response.Receipts, &api.Receipt{Status: api.Receipt_ACCEPTED, Ticket: rig.log[i].serial + 1})
		}
		m := rig.block(height)
		m.First, m.Next = rig.tally.next, rig.tally.next+block
		b.StartTimer()
		rig.tally.take(Sent{Requests: rig.log})
		rig.tally.take(Answered{Requests: rig.log, Response: response})
		rig.tally.take(Replayed{Outcomes: m})
	}
	if rig.tally.Violations > 0 || rig.tally.open > 0 {
		b.Fatal(rig.tally.Examples, rig.tally.open)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*block), "ns/request")
}
