package posted

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/api"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/core/state"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/sequencer/backlog"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
)

// restored is a ledger that stands at its tip. Its roll calls wait for the test, and the next block is of another history.
type restored struct {
	tipAt
	rollCalls chan ledgerclient.Fresh
	blocks    chan ledgerclient.Block
}

func (restored) Statuses(context.Context) []ledgerclient.NodeStatus {
	return []ledgerclient.NodeStatus{{Status: &api.LedgerGetStatusResponse{Voting: true}}}
}

func (l restored) FreshHeight(ctx context.Context) (ledgerclient.Fresh, error) {
	select {
	case fresh := <-l.rollCalls:
		return fresh, nil
	case <-ctx.Done():
		return ledgerclient.Fresh{}, ctx.Err()
	}
}

func (l restored) Follow(ctx context.Context, _ uint64, use func(ledgerclient.Block) error) error {
	select {
	case block := <-l.blocks:
		return use(block)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestACheckpointOfBlocksThatTheLedgerHasLostIsNotUsed(t *testing.T) {
	const tip, saved = 5, 9
	g, stop := validatortest.Genesis(validatortest.Keys(1)), func(err error) { t.Error(err) }
	up := restored{height: tip, rollCalls: make(chan ledgerclient.Fresh), blocks: make(chan ledgerclient.Block)}
	options := Options{Genesis: g, Ledger: up, Replica: backlog.NewReplica(stop),
		Path: filepath.Join(t.TempDir(), "checkpoint"), Stop: stop, Log: slog.New(slog.DiscardHandler)}
	base, err := ledger.New(g)
	for err == nil && base.Height() < saved {
		_, err = base.Apply(nil)
	}
	require.NoError(t, err)
	earlier := New(options)
	require.NoError(t, earlier.Adopt(t.Context(), follow.Start{Ledger: base, Cells: state.New(), Batch: 1}))
	earlier.Wait()

	v := New(options)
	_, err = v.Resume(t.Context())
	require.NoError(t, err)
	require.False(t, v.Synced())
	require.Nil(t, v.Ran(), "keys and sequence numbers would be read from it")

	stopped := make(chan error, 1)
	go func() { stopped <- v.Run(t.Context()) }()
	answer := func(fresh ledgerclient.Fresh) { // the second is taken once the first has been judged
		up.rollCalls <- fresh
		up.rollCalls <- fresh
	}
	answer(ledgerclient.Fresh{Height: tip})
	require.NoError(t, v.Lost(), "too few validators have answered")
	answer(ledgerclient.Fresh{Height: tip, Proven: true})
	require.ErrorContains(t, v.Lost(), "checkpoint is of block 9")

	up.blocks <- ledgerclient.Block{Height: saved + 1}
	err = <-stopped
	require.ErrorIs(t, err, ledgerclient.ErrStateMismatch)
	require.ErrorContains(t, err, "quayside act")
}

// answering is a ledger whose nodes have these heights, or are down at 0.
type answering struct {
	tipAt
	heights []uint64
	hash    merkle.Hash
}

func (l *answering) Statuses(context.Context) (nodes []ledgerclient.NodeStatus) {
	for _, height := range l.heights {
		nodes = append(nodes, ledgerclient.NodeStatus{Status: &api.LedgerGetStatusResponse{Height: height, StateHash: l.hash[:]}})
		if height == 0 {
			nodes[len(nodes)-1] = ledgerclient.NodeStatus{Err: ledgerclient.ErrUnreachable}
		}
	}
	return nodes
}

func TestAHeadIsOrphanedWhileTheLedgerNodesThatAnswerLackIt(t *testing.T) {
	up, head := new(answering), &Head{Height: 9, quorum: 4}
	v := New(Options{Genesis: validatortest.Genesis(validatortest.Keys(5)), Ledger: up})
	v.head.Store(head)
	v.ran.Store(head)
	for _, step := range []struct {
		name     string
		heights  []uint64
		forked   bool
		orphaned bool
	}{
		{"all are down", []uint64{0, 0, 0, 0, 0}, false, false},
		{"one is restored", []uint64{8, 0, 0, 0, 0}, false, true},
		{"it stops again", []uint64{0, 0, 0, 0, 0}, false, true},
		{"another history reaches its height", []uint64{9, 9, 9, 0, 0}, true, true},
		{"and passes it", []uint64{10, 10, 10, 10, 10}, true, true},
		{"a true disk turns up", []uint64{8, 8, 8, 9, 0}, false, false},
		{"a quorum contradicts it", []uint64{8, 8, 8, 9, 8}, false, true},
	} {
		if up.heights, up.hash = step.heights, head.hash; step.forked {
			up.hash[0]++
		}
		v.lookForHead(t.Context(), head)
		require.Equal(t, step.orphaned, v.Lost() != nil, step.name)
	}
	v.head.Store(&Head{Height: 10})
	require.NoError(t, v.Lost(), "a later block has followed it")
}

func TestAHeadIsOrphanedBeforeARestoredLedgerGoesOn(t *testing.T) { // SQ116
	g := validatortest.Genesis(validatortest.Keys(5))
	lastRound := ledgerclient.LossNotice(g.BlockTime()) - ledgerclient.LossInterval - lastRollCall // that is sure to end in time
	head := &Head{Height: 9, quorum: 4, Seen: time.Now().Add(-lastRound)}
	v := New(Options{Genesis: g, Ledger: &answering{heights: []uint64{3, 3, 3, 3, 3}}})
	v.head.Store(head)
	v.ran.Store(head)
	v.lookForHead(t.Context(), head)
	require.Error(t, v.Lost())
}
