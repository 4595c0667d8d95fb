package trace

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewell/quayside/internal/core/machine"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/follow/replay"
)

const (
	// gatherTime lets the moves that one block made due join the same sweep.
	gatherTime = 5 * time.Millisecond
	// maxFetch bounds the witnesses of one pass. Outside the cache, those of two
	// passes are in memory at most, and the heaviest known takes 20 MB.
	maxFetch = 32
)

// request is a job that waits for a pass over a batch, and then for a core.
type request struct {
	job       *Job
	key       runKey
	wantsRoot bool // the one before that frame, and no run or core
	root      merkle.Hash
	run       *machine.Run
	fetched   bool       // its run came from a pass, and not from the cache
	done      chan error // unless it wants a root, nil means that the caller holds a core, and that run is set or needs no pass
}

// needsSurvey says that it costs as much as a hundred other requests.
func (r *request) needsSurvey() bool { return r.wantsRoot && r.key.index%replay.StretchFrames == 0 }

func byPlace(a, b *request) int { return cmp.Compare(a.key.index, b.key.index) }

func byUrgency(a, b *request) int {
	return cmp.Or(a.job.due.Compare(b.job.due), cmp.Compare(a.job.number, b.job.number))
}

// await queues a request and waits for its turn. If that succeeds, call finish.
func (t *Trace) await(r *request) error {
	r.done = make(chan error, 1)
	t.mu.Lock()
	t.busy++
	if t.busy == 1 {
		t.source.Hold(true)
	}
	if r.run == nil && !r.wantsRoot {
		r.run = t.runs.get(r.key)
	}
	if r.run != nil || !r.wantsRoot && t.source.HasWitness(r.key.batch, r.key.index) {
		t.ready = append(t.ready, r)
		t.dispatch()
	} else if !t.stay.takes(r) {
		t.waiting = append(t.waiting, r)
		if !t.fetching {
			t.fetching = true
			go t.fetch()
		}
	}
	t.mu.Unlock()
	err := <-r.done
	if err != nil {
		t.finish(0)
	}
	return err
}

// finish ends a request that held that many cores.
func (t *Trace) finish(cores int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.freeCores += cores
	t.dispatch()
	t.busy--
	if t.busy == 0 {
		t.source.Hold(false)
	}
}

// dispatch gives each free core to the most urgent request that has its run.
func (t *Trace) dispatch() {
	t.ready = dropAbandoned(t.ready)
	for ; t.freeCores > 0 && len(t.ready) > 0; t.freeCores-- {
		first := slices.MinFunc(t.ready, byUrgency)
		t.ready = slices.DeleteFunc(t.ready, func(r *request) bool { return r == first })
		first.done <- nil
	}
	t.dispatched.Broadcast()
}

func dropAbandoned(requests []*request) []*request {
	return slices.DeleteFunc(requests, func(r *request) bool {
		err := r.job.ctx.Err()
		if err != nil {
			r.done <- err
		}
		return err != nil
	})
}

// fetch serves the waiting requests until there are none.
func (t *Trace) fetch() {
	time.Sleep(gatherTime)
	for batch, requests := t.next(); requests != nil; batch, requests = t.next() {
		for slices.SortStableFunc(requests, byPlace); len(requests) > 0; { // so that the probe crosses the batch once
			count := 1
			for count < len(requests) && requests[count].wantsRoot == requests[0].wantsRoot {
				count++
			}
			t.serve(batch, requests[:count])
			requests = requests[count:]
		}
	}
}

func (t *Trace) serve(batch uint64, requests []*request) {
	began := time.Now()
	err := t.load(batch, requests)
	coming := t.beginStay(batch, requests)
	t.handOut(requests, err)
	if sequels := t.endStay(coming, time.Since(began)/stayShare); len(sequels) > 0 {
		t.handOut(sequels, t.load(batch, sequels))
	}
}

// next takes the requests for the next pass. That overlaps the last one's
// emulation and goes no further ahead, so witnesses cannot pile up.
func (t *Trace) next() (batch uint64, requests []*request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.unusedWitnesses() > maxFetch {
		t.dispatched.Wait()
	}
	t.waiting = dropAbandoned(t.waiting)
	if len(t.waiting) == 0 {
		t.sweptTo, t.fetching = 0, false
		return 0, nil
	}
	slices.SortFunc(t.waiting, byUrgency)
	pressing := t.waiting[:countPressing(t.waiting, time.Now())]
	batch = nextBatch(pressing, t.sweptTo)
	// If they need several passes, each goes on from where the last stopped.
	slices.SortStableFunc(pressing, byPlace)
	// Other witnesses are on the way and cost little, which a survey does not.
	surveys := slices.ContainsFunc(pressing, func(r *request) bool { return r.needsSurvey() && r.key.batch == batch })
	t.waiting = slices.DeleteFunc(t.waiting, func(r *request) bool {
		taken := r.key.batch == batch && len(requests) < maxFetch && (surveys || !r.needsSurvey())
		if taken {
			requests = append(requests, r)
		}
		if taken && !r.wantsRoot { // an earlier pass may have fetched it since
			r.run = t.runs.get(r.key)
		}
		return taken
	})
	t.sweptTo = batch
	if len(requests) < maxFetch { // or else the batch may have more
		t.sweptTo++
	}
	return batch, requests
}

func (t *Trace) unusedWitnesses() (count int) {
	for _, r := range t.ready {
		if r.fetched {
			count++
		}
	}
	return count
}

// countPressing takes requests that are sorted by urgency. The engine pays
// for the distance between one batch and the next, so the cheapest order is a
// sweep upwards, and the order of deadlines can cost several times as much. So
// it sweeps, but stops only for requests with at most twice the time left that
// the most urgent has. With time to spare that is all of them, and with none it is that one.
func countPressing(requests []*request, now time.Time) int {
	first := requests[0].job.due
	horizon := first.Add(max(first.Sub(now), 0))
	return sort.Search(len(requests), func(i int) bool { return requests[i].job.due.After(horizon) })
}

func nextBatch(requests []*request, from uint64) uint64 {
	// For a batch before from, the subtraction wraps around to a large distance.
	return slices.MinFunc(requests, func(a, b *request) int { return cmp.Compare(a.key.batch-from, b.key.batch-from) }).key.batch
}

// handOut queues for a core each request that has its run. The others are over, with err.
func (t *Trace) handOut(requests []*request, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range requests {
		if r.run != nil {
			t.ready = append(t.ready, r)
		} else {
			r.done <- err
		}
	}
	t.dispatch()
}

// load gives each request what it wants, or returns why it could not. They are all of one kind.
func (t *Trace) load(batch uint64, requests []*request) error {
	if requests[0].wantsRoot {
		return t.loadRoots(batch, requests)
	}
	wanted := map[uint32][]*request{}
	for _, r := range requests {
		if r.run == nil {
			wanted[r.key.index] = append(wanted[r.key.index], r)
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	indexes := slices.Sorted(maps.Keys(wanted))
	witnesses, err := t.source.Witnesses(batch, indexes)
	if err != nil {
		return err
	}
	for i, index := range indexes {
		run, err := t.newRun(batch, index, &witnesses[i])
		if err != nil {
			return err
		}
		for _, r := range wanted[index] {
			r.run, r.fetched = run, true
		}
		t.mu.Lock()
		t.runs.add(runKey{batch, index}, run)
		t.mu.Unlock()
	}
	return nil
}

func (t *Trace) loadRoots(batch uint64, requests []*request) error {
	indexes := make([]uint32, len(requests))
	for i, r := range requests {
		indexes[i] = r.key.index
	}
	roots, err := t.source.FrameRoots(batch, indexes)
	for i, root := range roots {
		requests[i].root = root
	}
	return err
}

func (t *Trace) newRun(batch uint64, index uint32, w *replay.Witness) (*machine.Run, error) {
	return machine.NewRun(machine.Frame{
		Batch: machine.Batch{Chain: t.signingID(batch), Frames: w.Frames, Count: w.Count},
		Index: index, Placed: w.Frame, Path: w.Path, State: w.State,
	})
}
