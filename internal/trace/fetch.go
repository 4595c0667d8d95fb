package trace

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/machine"
	"github.com/tidewell/quayside/internal/replay"
)

const (
	// gatherTime lets the moves that one block made due join the same pass.
	gatherTime = 5 * time.Millisecond
	// maxFetch bounds the witnesses of one pass. Outside the cache, two passes' are in memory at most.
	maxFetch = 128
)

// request is a caller that waits for a frame's run.
type request struct {
	index uint32
	run   *machine.Run
	done  chan error // nil means that run is set, and that the caller holds a core
}

// acquire returns a frame's run and takes one of t.cores, unless it fails.
func (t *Trace) acquire(key runKey) (*machine.Run, error) {
	t.mu.Lock()
	if run := t.runs.get(key); run != nil {
		t.mu.Unlock()
		t.cores <- struct{}{}
		return run, nil
	}
	r := &request{index: key.index, done: make(chan error, 1)}
	t.waiting[key.batch] = append(t.waiting[key.batch], r)
	if !t.fetching {
		t.fetching = true
		go t.fetch()
	}
	t.mu.Unlock()
	err := <-r.done
	return r.run, err
}

// fetch serves requests until there are none. It sweeps upwards through the
// batches, since the engine pays for the distance between one and the next.
func (t *Trace) fetch() {
	time.Sleep(gatherTime)
	for from := uint64(0); ; {
		batch, requests := t.next(from)
		if requests == nil {
			return
		}
		err := t.load(batch, requests)
		// The next pass overlaps this one's emulation, and goes no further
		// ahead, so witnesses cannot pile up faster than they are used.
		t.handing.Lock()
		go func() {
			defer t.handing.Unlock()
			t.handOut(requests, err)
		}()
		from = batch + 1
	}
}

// handOut wakes each caller as a core comes free. Those without a run get err.
func (t *Trace) handOut(requests []*request, err error) {
	for _, r := range requests {
		if r.run == nil {
			r.done <- err
			continue
		}
		t.cores <- struct{}{}
		r.done <- nil
	}
}

// next takes the oldest requests for the first batch at or after from, or else for the lowest.
func (t *Trace) next(from uint64) (batch uint64, requests []*request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	batches := slices.Sorted(maps.Keys(t.waiting))
	if len(batches) == 0 {
		t.fetching = false
		return 0, nil
	}
	at, _ := slices.BinarySearch(batches, from)
	batch = batches[at%len(batches)]
	requests = t.waiting[batch]
	if len(requests) > maxFetch {
		requests, t.waiting[batch] = requests[:maxFetch], slices.Clone(requests[maxFetch:])
	} else {
		delete(t.waiting, batch)
	}
	for _, r := range requests { // an earlier pass may have fetched it since
		r.run = t.runs.get(runKey{batch, r.index})
	}
	return batch, requests
}

// load gives each request its run, or returns why it could not.
func (t *Trace) load(batch uint64, requests []*request) error {
	wanted := map[uint32][]*request{}
	for _, r := range requests {
		if r.run == nil {
			wanted[r.index] = append(wanted[r.index], r)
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
		run, err := t.newRun(index, &witnesses[i])
		if err != nil {
			return err
		}
		for _, r := range wanted[index] {
			r.run = run
		}
		t.mu.Lock()
		t.runs.add(runKey{batch, index}, run)
		t.mu.Unlock()
	}
	return nil
}

func (t *Trace) newRun(index uint32, w *replay.Witness) (*machine.Run, error) {
	return machine.NewRun(machine.Frame{
		Batch: machine.Batch{Chain: t.chain, Frames: w.Frames, Count: w.Count},
		Index: index, Placed: w.Frame, Path: w.Path, State: w.State,
	})
}
