package comet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/merkle"
)

// diary is an application that notes its calls, and refuses its first proposal.
type diary struct {
	calls []string // with no lock, so that the race detector sees calls that overlap
	done  chan struct{}

	mu       sync.Mutex
	progress Progress
}

func (d *diary) note(format string, args ...any) {
	d.calls = append(d.calls, fmt.Sprintf(format, args...))
}

func (d *diary) Propose(round int32) [][]byte {
	d.note("propose %d", round)
	return [][]byte{fmt.Append(nil, "tx", len(d.calls))}
}

func (d *diary) Check(txs [][]byte) error {
	d.note("check %s", txs[0])
	if len(d.calls) == 2 {
		return errors.New("refused")
	}
	return nil
}

func (d *diary) Save(b Block) error {
	d.note("save %d %s", b.Height, b.Txs[0])
	return nil
}

func (d *diary) Apply(b Decided) error {
	d.note("apply %s after round %d, ours %v", b.Txs[0], b.PriorRound, b.Ours)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progress = Progress{Height: d.progress.Height + 1, Hash: merkle.Hash{byte(len(d.calls))}, At: time.Now()}
	if d.progress.Height == 2 {
		close(d.done)
	}
	return nil
}

func (d *diary) Urgent() bool { return false }

func (d *diary) Progress() Progress {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.progress
}

// runAlone runs the only validator of a chain for two blocks.
func runAlone(t *testing.T, blockTime time.Duration, deadline func(timeout, time.Time) time.Time) []string {
	g, keys := testGenesis(1)
	g.BlockMillis = int(blockTime.Milliseconds())
	ctx, stop := context.WithCancelCause(t.Context())
	d := &diary{done: make(chan struct{})}
	e := must(New(ctx, Config{
		Genesis: g, Era: era.First(g), Key: ed25519.PrivateKey(keys[0]), Network: listen(t, g, keys[0]), Dir: t.TempDir(), App: d, Log: quiet,
		Fail: stop, DiskFailed: func(error) bool { return false },
	}))
	must(e.signer.allow(1, noRound))
	if deadline != nil {
		e.consensus.SetTimeoutTicker(newTicker(consensus.NewTimeoutTicker(), deadline))
	}
	go func() {
		select {
		case <-d.done:
			stop(nil)
		case <-time.After(time.Minute):
			stop(errors.New("it made no two blocks"))
		}
	}()
	require.NoError(t, e.Run(ctx, func() {}))
	require.ErrorIs(t, context.Cause(ctx), context.Canceled)
	return d.calls
}

func TestTheAppIsCalledInOrder(t *testing.T) {
	require.Equal(t, []string{
		"propose 0", "check tx1", "propose 1", "check tx3", "save 1 tx3", "apply tx3 after round 0, ours true",
		"propose 0", "check tx7", "save 2 tx7", "apply tx7 after round 1, ours true",
	}, runAlone(t, 2*time.Second, func(wait timeout, began time.Time) time.Time { return began.Add(wait.Duration) })[:10])
}

func TestAllWaitsGoThroughTheTicker(t *testing.T) {
	calls := runAlone(t, 10*time.Hour, func(wait timeout, began time.Time) time.Time { return began.Add(min(wait.Duration, time.Second)) })
	require.Contains(t, calls, "propose 1", "the wait after the refused round was an hour")
}

func TestACommitBeforeBlock1IsNotPassedOn(t *testing.T) {
	announced := &cmtcons.NewRoundStep{Height: 1, Step: 1}
	valid := func() error {
		return must(consensus.MsgFromProto(announced)).(*consensus.NewRoundStepMessage).ValidateHeight(1)
	}
	require.Error(t, valid(), "CometBFT bears it now, so the relay need not mend it")
	(&lateRelay{opens: 1, admits: admitAll, curtain: &curtain{deliver: func(p2p.Envelope) {}}}).Receive(p2p.Envelope{Message: announced})
	require.NoError(t, valid())
}

func TestEachAssumptionNamesATestAndTheValidatorKnowsNothingOfCometBFT(t *testing.T) {
	var tests []byte
	for _, path := range append(must(filepath.Glob("*_test.go")), must(filepath.Glob("../*.go"))...) {
		if source := must(os.ReadFile(path)); regexp.MustCompile(`_test\.go$`).MatchString(path) {
			tests = append(tests, source...)
		} else {
			require.NotContains(t, string(source), `"github.com/cometbft/`, path)
		}
	}
	names := regexp.MustCompile(`Test\w+`).FindAllString(string(must(os.ReadFile("doc.go"))), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.True(t, regexp.MustCompile(`func `+name+`\(`).Match(tests), name)
	}
}
