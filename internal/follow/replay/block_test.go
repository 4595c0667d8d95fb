package replay

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/exchange"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/lab/workload"
)

// newKeyBlocks opens an account in its first block. That account signs two frames in the
// second, of which only the last pays for a young key, and one in the last, when its key is old.
func newKeyBlocks(t *testing.T, edition uint32) (*Engine, [][]frame.Placed) {
	const accounts = 8
	population, store, setup := workload.NewPopulation(1, accounts+1), state.New(), workload.Setup()
	setup.Edition = edition
	_, err := exchange.Open(store, setup, func(yield func(exchange.OpeningAccount) bool) {
		opened := 0
		for account := range population.Opening() {
			if opened++; opened <= accounts {
				yield(account)
			}
		}
	})
	check(t, err)
	e, err := Create(Config{Dir: t.TempDir()}, store, Checkpoint{Root: store.Root()})
	check(t, err)
	t.Cleanup(func() { e.Close() })

	script, nothing := workload.Script{Population: population}, frame.Op{Kind: frame.CancelAll}
	first := script.Tx(accounts, nothing)
	blocks := [][]frame.Placed{
		{script.Frame(exchange.KeyWork, script.Tx(0, frame.Op{Kind: frame.OpenAccount, PublicKey: population.PublicKey(accounts)}))},
		{script.Frame(1, first), script.Frame(1+exchange.YoungKeyWork, first)},
		{script.Frame(1, script.Tx(accounts, nothing))},
	}
	if edition >= clockEdition { // it is young for one more
		blocks = slices.Insert(blocks, 2, []frame.Placed{{Bytes: blocks[2][0].Bytes}})
	}
	for _, frames := range blocks {
		frames[0].First = true
	}
	return e, blocks
}

func TestOnlyFramesThatPayHoldUpTheirBlock(t *testing.T) {
	e, frames := newKeyBlocks(t, clockEdition-1)
	blocks := []*Block{e.Prepare(1, frames[0]), e.Prepare(2, frames[1]), e.Prepare(3, frames[2])}
	check(t, e.Apply(blocks[0], nil, nil))
	check(t, e.Apply(blocks[1], nil, nil))
	require.Equal(t, []verdict{unchecked, authentic}, []verdict{blocks[1].verdict(0), blocks[1].verdict(1)})
	<-blocks[2].checked
	require.Equal(t, authentic, blocks[2].verdict(0), "it was checked beside the block before")
}

func TestAKeyGrowsOldWithinBlocksGivenAsOne(t *testing.T) {
	for edition := uint32(clockEdition - 1); edition <= exchange.Edition; edition++ {
		e, frames := newKeyBlocks(t, edition)
		first, rest := e.Prepare(1, frames[0]), e.Prepare(uint64(len(frames)), slices.Concat(frames[1:]...))
		var did exchange.Recorder
		check(t, e.Apply(first, &did, nil))
		check(t, e.Apply(rest, &did, nil))
		require.Equal(t, slices.Repeat([]exchange.Outcome{exchange.OK}, 3), did.Outcomes)
		require.Equal(t, exchange.NotAuthentic, did.Frames[1].Verdict)
	}
}

func TestAWaveRunsBeforeItsBlockIsChecked(t *testing.T) {
	b, ended := newBlock(1, make([]frame.Placed, 4)), make(chan struct{})
	b.give(0, authentic)
	b.give(1, rejected)
	b.await(0, 2, ended)
	close(ended)
	b.await(0, 4, ended)
	require.Equal(t, 2, b.firstUnchecked(0, 4))
}

func TestBlocksRunAheadOfTheirPublishing(t *testing.T) {
	const batches = 6
	s := shared()
	e := s.create(t, small(t.TempDir()))
	ran := make(chan *Block, 2*batchBlocks)
	go func() {
		defer close(ran)
		for i, frames := range s.blocks[:batches*batchBlocks] {
			b := e.Prepare(uint64(i+1), frames)
			e.Run(b, uint64(1+i/batchBlocks), nil)
			ran <- b
		}
	}()
	for b := range ran {
		check(t, e.Publish(b, nil))
		e.Read(func(height uint64, _ *state.Store) { require.Equal(t, b.Height, height) })
		if batch := b.Height / batchBlocks; b.Height%batchBlocks == 0 {
			require.Equal(t, s.root(batch), must(e.Seal(batch)))
			check(t, e.Checkpoint(batch, blobOf(batch)))
		}
	}
	for batch := range uint64(batches) {
		check(t, s.dispute(e, batch+1))
	}

	early := e.Prepare(1000, nil)
	e.Run(early, batches+2, nil)
	require.ErrorContains(t, e.Publish(early, nil), "the open batch is 7")
}

func TestOnlySoManyBlocksWaitToRun(t *testing.T) {
	e := shared().create(t, small(t.TempDir()))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var waiting []*Block
	for e.AwaitRoom(ended) == nil {
		waiting = append(waiting, e.Prepare(uint64(len(waiting)+1), nil))
	}
	require.Len(t, waiting, MaxAhead)
	room := make(chan error)
	go func() { room <- e.AwaitRoom(t.Context()) }()
	check(t, e.Apply(waiting[0], nil, nil))
	check(t, <-room)
}
