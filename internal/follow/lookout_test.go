package follow_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/follow"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/ledgerclient/storytest"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

// keeper is a node that keeps one file, beside a ledger of six blocks.
type keeper struct {
	t      *testing.T
	ledger *storytest.Node
	config follow.LookoutConfig
	others []string // more addresses of the ledger
}

func newKeeper(t *testing.T, signs bool) *keeper {
	k := &keeper{t: t, ledger: storytest.New(t, validatortest.Genesis(storytest.Keys[:4]))}
	k.config = follow.LookoutConfig{Home: t.TempDir(), Signs: signs, Log: slog.New(slog.DiscardHandler)}
	k.ledger.Grow(6)
	require.NoError(t, os.Mkdir(k.path(), 0o755))
	return k
}

func (k *keeper) path(names ...string) string {
	return filepath.Join(k.config.Home, home.DataDir, filepath.Join(names...))
}

func (k *keeper) open() *follow.Lookout {
	up, err := ledgerclient.New(k.ledger.Genesis, append([]string{k.ledger.Address}, k.others...))
	require.NoError(k.t, err)
	k.t.Cleanup(up.Close)
	l, err := follow.OpenLookout(k.t.Context(), k.ledger.Genesis, up, k.config)
	require.NoError(k.t, err)
	return l
}

// signingIDOf returns the id if it is current.
func signingIDOf(l *follow.Lookout) frame.ChainID {
	if id, current := l.SigningID(); current {
		return id
	}
	return frame.ChainID{}
}

var errFarEnough = errors.New("far enough")

// live follows from a height until step fails, or the lookout ends the node.
func (k *keeper) live(l *follow.Lookout, from uint64, step func(height uint64) error) error {
	ctx, stop := context.WithCancelCause(k.t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		stop(l.Run(ctx))
	}()
	stop(l.Follow(ctx, from, func(b ledgerclient.Block) error { return step(b.Height) }))
	<-ended
	return context.Cause(ctx)
}

func until(last uint64) func(uint64) error {
	return func(height uint64) error {
		if height == last {
			return errFarEnough
		}
		return nil
	}
}

// readSix lives once, and leaves a file.
func (k *keeper) readSix() {
	require.ErrorIs(k.t, k.live(k.open(), 1, until(6)), errFarEnough)
	require.NoError(k.t, os.WriteFile(k.path("state"), []byte("of six blocks"), 0o644))
}

func (k *keeper) act(kind era.Kind, cut uint64) {
	k.ledger.Act(kind, cut, storytest.Keys[:4]...)
	k.ledger.Grow(3)
}

func (k *keeper) wantShown(height uint64) {
	require.Eventually(k.t, func() bool {
		for _, encoded := range k.ledger.Shown() {
			if shown, err := era.First(k.ledger.Genesis).Header(encoded); err == nil && shown.Height == height {
				return true
			}
		}
		return false
	}, time.Minute, 5*time.Millisecond)
}

func TestOnlyDataThatARestoreHasVoidedIsSetAside(t *testing.T) {
	for name, c := range map[string]struct {
		kind        era.Kind
		cut         uint64
		signs, lost bool
	}{
		"past the cut":                    {kind: era.Restore, cut: 5, lost: true},
		"at the cut":                      {kind: era.Restore, cut: 6},
		"at the cut, with signatures":     {kind: era.Restore, cut: 6, signs: true, lost: true},
		"no loss, though with signatures": {kind: era.Resume, cut: 6, signs: true},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeeper(t, c.signs)
			k.readSix()
			k.act(c.kind, c.cut)
			l := k.open()
			err := k.live(l, 7, until(8))
			if c.lost {
				require.ErrorIs(t, err, follow.ErrRestored)
				require.Zero(t, signingIDOf(l), "it never names the new id beside the old data")
				require.NoError(t, l.SetAside())
				l = k.open()
				err = k.live(l, 1, until(8))
				require.NoFileExists(t, k.path("state"))
				require.FileExists(t, k.path("lost-1", "state"))
				require.Contains(t, l.Alert(), k.path("lost-1"))
			} else {
				require.FileExists(t, k.path("state"))
				require.Empty(t, l.Alert())
			}
			require.ErrorIs(t, err, errFarEnough)
			require.Equal(t, k.ledger.Era.SigningID, signingIDOf(l))
			require.ErrorIs(t, k.live(k.open(), 8, until(8)), errFarEnough, "and it goes on after a restart")
		})
	}
}

func TestARunningNodeNoticesARestore(t *testing.T) {
	k := newKeeper(t, false)
	require.ErrorIs(t, k.live(k.open(), 1, func(height uint64) error {
		if height == 6 {
			k.act(era.Restore, 2)
		}
		return nil
	}), follow.ErrRestored)
}

func TestAStartFinishesASettingAsideThatACrashCutShort(t *testing.T) {
	k := newKeeper(t, false)
	k.readSix()
	k.act(era.Restore, 3)
	l := k.open()
	require.ErrorIs(t, k.live(l, 7, until(0)), follow.ErrRestored)
	require.NoError(t, l.SetAside())
	// The crash came before the lookout's own file changed, and before one move.
	require.NoError(t, os.Rename(k.path("lost-1", "last-header"), k.path("last-header")))
	require.NoError(t, os.WriteFile(k.path("state"), []byte("not yet moved"), 0o644))

	require.Equal(t, k.ledger.Era.SigningID, signingIDOf(k.open()))
	require.NoFileExists(t, k.path("state"))
	require.FileExists(t, k.path("lost-1", "state"))
	require.FileExists(t, k.path("lost-1", "state.2"))
}

func TestDataWithNoSavedHeaderIsJudgedByItsHeight(t *testing.T) {
	for reached, want := range map[uint64]error{4: errFarEnough, 5: follow.ErrRestored} {
		k := newKeeper(t, false)
		require.NoError(t, os.WriteFile(k.path("last-header"), []byte("damaged"), 0o644))
		k.act(era.Restore, 4)
		l := k.open()
		l.Reached(reached, k.ledger.Era.Chain)
		require.ErrorIs(t, k.live(l, 3, until(6)), want)
	}
}

func TestANewNodeAfterARestoreRaisesNoAlert(t *testing.T) {
	for _, signs := range []bool{false, true} {
		k := newKeeper(t, signs)
		k.act(era.Restore, 4)
		l := k.open()
		require.ErrorIs(t, k.live(l, 1, until(7)), errFarEnough)
		require.Equal(t, k.ledger.Era.SigningID, signingIDOf(l))
		require.Empty(t, l.Alert())
	}
}

func TestALedgerThatWentBackUndeclaredIsShownItsHeaderAndNotFollowed(t *testing.T) {
	for name, goBack := range map[string]func(*keeper){
		"shorter":              func(k *keeper) { k.ledger.RollBack(3) },
		"longer again":         func(k *keeper) { k.ledger.RollBack(3); k.ledger.Grow(9) },
		"by an act of no loss": func(k *keeper) { k.act(era.Resume, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k := newKeeper(t, false)
			k.readSix()
			goBack(k)
			k.ledger.Shown()
			ended, l := make(chan error), k.open()
			go func() { ended <- k.live(l, 7, until(7)) }()
			k.wantShown(6)
			k.wantShown(6) // and again, for a validator that starts late
			if name != "shorter" {
				require.Contains(t, l.Trouble(), "no longer has block 6")
			}
			k.act(era.Restore, map[string]uint64{"shorter": 3, "longer again": 12, "by an act of no loss": 7}[name])
			require.ErrorIs(t, <-ended, follow.ErrRestored)
		})
	}
}

// The ledger made other blocks before it was stopped, and the act keeps those.
func TestDataOfAForkBelowTheCutIsSetAside(t *testing.T) {
	k := newKeeper(t, false)
	k.readSix()
	k.ledger.RollBack(3)
	k.ledger.Grow(9)
	k.act(era.Restore, 12)
	for range 2 { // the second time it knows of the act from the start
		ended := make(chan error)
		go func() { ended <- k.live(k.open(), 7, until(7)) }()
		select {
		case err := <-ended:
			require.ErrorIs(t, err, follow.ErrRestored)
		case <-time.After(time.Minute):
			t.Fatal("it waits for an act that has come")
		}
	}
}

func TestANewNodeStartsFromTheHandoversThatItsHomePins(t *testing.T) {
	k := newKeeper(t, false)
	k.ledger.ReplaceAll()
	require.NoError(t, (&network.Network{Genesis: k.ledger.Genesis, Handovers: k.ledger.Handovers}).SaveHandovers(k.config.Home))
	require.Equal(t, k.ledger.Era.Validators, k.open().Validators())

	require.NoError(t, os.Remove(filepath.Join(k.config.Home, home.HandoversFile)))
	require.Equal(t, k.ledger.Era.Validators, k.open().Validators(), "it has saved them")
}

// A snapshot takes a node past its header, so no block contradicts that. Nor is the node ever idle.
func TestTheHeaderOfAnEarlierLifeIsShownThoughBlocksCome(t *testing.T) { // RESTORE-1
	k := newKeeper(t, false)
	k.readSix()
	k.ledger.RollBack(3)
	k.ledger.Grow(9)
	k.ledger.Shown()
	l := k.open()
	require.ErrorIs(t, l.Follow(t.Context(), 10, func(b ledgerclient.Block) error { return until(12)(b.Height) }), errFarEnough)
	require.True(t, l.Suspects(12), "no validator has been told")
	ended := make(chan error)
	go func() { ended <- k.live(l, 13, until(13)) }()
	k.wantShown(6)
	k.ledger.Grow(1)
	require.ErrorIs(t, <-ended, errFarEnough)
}

func TestALedgerIsSuspectUntilItIsWithinABlockOfTheHeader(t *testing.T) { // RESTORE-1
	k := newKeeper(t, true)
	require.False(t, k.open().Suspects(0), "a new node remembers nothing")
	k.readSix()
	l := k.open()
	require.ErrorIs(t, k.live(l, 1, func(uint64) error {
		require.Eventually(t, func() bool { return !l.Suspects(5) }, time.Minute, time.Millisecond)
		return errFarEnough
	}), errFarEnough)
	require.True(t, l.Suspects(4))
}

// watch runs a lookout that follows nothing, until the test ends.
func (k *keeper) watch(l *follow.Lookout) {
	var running sync.WaitGroup
	k.t.Cleanup(running.Wait)
	running.Go(func() { _ = l.Run(k.t.Context()) })
}

func TestPostingDoesNotWaitForAnArchiveThatHangsOverTheHeader(t *testing.T) { // RESTORE-1, ARCH-3
	t.Parallel()
	k := newKeeper(t, true)
	k.readSix()
	k.ledger.FailHeaders(func() error {
		<-t.Context().Done()
		return t.Context().Err()
	})
	l := k.open()
	k.watch(l)
	require.Eventually(t, func() bool { return !l.Suspects(6) }, 20*time.Second, time.Millisecond)
}

func TestAHeaderThatValidatorsCouldNotJudgeIsShownAgain(t *testing.T) { // RESTORE-1
	t.Parallel()
	k := newKeeper(t, false)
	k.readSix()
	k.ledger.RollBack(3)
	k.ledger.Grow(9)
	k.ledger.FailHeaders(func() error { return errors.New("the archive is away") })
	k.others = []string{k.ledger.Listen(t)}
	l := k.open()
	require.ErrorIs(t, l.Follow(t.Context(), 10, func(b ledgerclient.Block) error { return until(12)(b.Height) }), errFarEnough)
	k.ledger.Shown()
	k.watch(l)
	for range 3 { // one round can account for two
		k.wantShown(6)
	}
}
