package data

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
)

const (
	localTrip, distantTrip = time.Millisecond, 60 * time.Millisecond
	cutEvery               = 50 * time.Millisecond
)

// wire joins one sequencer to the validators' stores, in a test's own time.
type wire struct {
	stores        []*world
	site          int
	sites         []int // of the validators
	down          *atomic.Int32
	sent, sentFar atomic.Int32
	leads         atomic.Bool
	feeder        *Feeder
	stop          context.CancelFunc
}

func (w *wire) Nodes() int { return len(w.stores) }

func (w *wire) travel(node int) error {
	time.Sleep(map[bool]time.Duration{true: localTrip, false: distantTrip}[w.sites[node] == w.site])
	if int(w.down.Load()) == node {
		return errors.New("it is down")
	}
	return nil
}

func (w *wire) Offer(_ context.Context, node int, labels []ledger.Label) ([]ledgerclient.Answer, error) {
	if err := w.travel(node); err != nil {
		return nil, err
	}
	return w.stores[node].Offer(labels, time.Now()), nil
}

func (w *wire) Upload(_ context.Context, node int, label ledger.Label, d *ledger.Data) (ledgerclient.Answer, error) {
	if err := w.travel(node); err != nil {
		return ledgerclient.Answer{}, err
	}
	w.sent.Add(1)
	if w.sites[node] != w.site {
		w.sentFar.Add(1)
	}
	return ledgerclient.Answer{Code: ledgerclient.Held}, w.stores[node].Put(label, d)
}

// feeding is three sequencers and seven validators.
type feeding struct {
	t        *testing.T
	stores   []*world
	wires    []*wire
	down     atomic.Int32
	postings []Posting
	last     chunk
}

func startFeeding(t *testing.T, sequencerSites, validatorSites []int) *feeding {
	f := &feeding{t: t}
	f.down.Store(-1)
	for range validatorSites {
		w := newWorld(t)
		if len(f.stores) > 0 {
			w.state = f.stores[0].state
			w.restart()
		}
		f.stores = append(f.stores, w)
	}
	var feeders sync.WaitGroup
	t.Cleanup(feeders.Wait)
	for place, site := range sequencerSites {
		w := &wire{stores: f.stores, site: site, sites: validatorSites, down: &f.down}
		w.feeder = NewFeeder(w, 2*time.Second, Nearest(place, len(sequencerSites)))
		w.feeder.Leads = w.leads.Load
		var ctx context.Context
		ctx, w.stop = context.WithCancel(t.Context())
		feeders.Go(func() { w.feeder.Run(ctx) })
		f.wires = append(f.wires, w)
	}
	return f
}

// cut posts so many chunks, and returns the uploads that each sequencer made, and how many of all crossed between sites.
func (f *feeding) cut(count int) (sent []int, far int) {
	for range count {
		f.last = f.stores[0].after(f.last, 0, 0)
		f.postings = append(f.postings, Posting{f.last.Label, f.last.data, time.Now()})
		for _, w := range f.wires {
			w.feeder.Post(f.postings)
		}
		time.Sleep(cutEvery)
	}
	time.Sleep(time.Second)
	for _, w := range f.wires {
		sent, far = append(sent, int(w.sent.Swap(0))), far+int(w.sentFar.Swap(0))
	}
	return sent, far
}

func (f *feeding) holders() (count int) {
	for _, w := range f.stores {
		if chunks, _ := w.Waiting(); chunks == len(f.postings) {
			count++
		}
	}
	return count
}

func TestSequencersShareTheValidatorsAndCoverForEachOther(t *testing.T) {
	for name, c := range map[string]struct{ sequencers, validators []int }{
		"one site":    {[]int{0, 0, 0}, []int{0, 0, 0, 0, 0, 0, 0}},
		"three sites": {[]int{0, 1, 2}, []int{0, 0, 0, 1, 1, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startFeeding(t, c.sequencers, c.validators)
				f.cut(2) // in which they learn the distances
				time.Sleep(adoptBlocks * 2 * time.Second)
				sent, far := f.cut(5)
				require.Equal(t, []int{15, 10, 10}, sent)
				require.Zero(t, far)

				f.wires[0].stop()
				sent, _ = f.cut(5)
				require.Equal(t, 7, f.holders())
				require.Equal(t, 35, sent[1]+sent[2], "each validator is sent each chunk once")

				f.down.Store(3)
				f.cut(2)
				require.Equal(t, 6, f.holders())
				require.NoError(t, f.wires[1].feeder.Problem())
				f.down.Store(-1)
				f.cut(0)
				require.Equal(t, 7, f.holders())
			})
		})
	}
}

func TestAFollowerCoversForADeadPeerBeforeTheLeaderDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFeeding(t, []int{0, 0, 0}, []int{0, 0, 0, 0, 0, 0, 0})
		f.wires[1].leads.Store(true)
		f.cut(2)
		time.Sleep(adoptBlocks * 2 * time.Second)
		f.wires[0].stop()
		f.last = f.stores[0].after(f.last, 0, 0)
		f.postings = append(f.postings, Posting{f.last.Label, f.last.data, time.Now()})
		for _, w := range f.wires[1:] { // the leader has it first
			w.feeder.Post(f.postings)
			time.Sleep(10 * localTrip)
		}
		sent, _ := f.cut(0)
		require.Equal(t, []int{0, 2, 5}, sent)
	})
}

func TestTheLeaderSendsNoMoreCopiesThanItsPeers(t *testing.T) {
	trips := slices.Repeat([]time.Duration{localTrip}, 7)
	for leader := range 3 {
		copies, feeders := []int{0, 0, 0}, make([]int, len(trips))
		copies[leader] = 2 // through Raft
		for place := range copies {
			for node := range trips {
				if Sparing(place, 3, func() int { return leader })(node, trips) {
					copies[place]++
					feeders[node]++
				}
			}
		}
		require.Equal(t, []int{3, 3, 3}, copies)
		require.Equal(t, []int{1, 1, 1, 1, 1, 1, 1}, feeders)
	}
}
