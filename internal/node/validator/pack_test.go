package validator_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/core/era"
	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator"
	"github.com/tidewell/quayside/internal/node/validator/validatortest"
	"github.com/tidewell/quayside/internal/ops/act"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/home"
	"github.com/tidewell/quayside/internal/user/network"
)

func (w *world) backup(a *archive.Archive) validator.Backup {
	return validator.Backup{Genesis: w.Genesis, Ledger: w.Client(), Archive: a, Span: testSpan, Progress: func(uint64) {}}
}

// The node's own archive outlasts the restore, with the lost blocks in it.
func TestABackupOfARunningLedgerRestoresIt(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	old := w.age(&c)
	w.awaitArchived(0)
	var whole, recent bytes.Buffer
	require.Equal(t, uint64(1), must(w.backup(nil).Write(t.Context(), &whole)).First)
	copies := must(archive.Open(archive.Config{}, t.TempDir()))
	made := must(w.backup(copies).Write(t.Context(), &recent))
	require.Greater(t, made.First, old.Height)

	found := must(validator.CheckBackup(bytes.NewReader(recent.Bytes())))
	damage(volumesWith(copies.String(), old.Height)[0])
	require.ErrorIs(t, w.backup(copies).CheckArchive(t.Context(), found), archive.ErrDamaged)
	again := w.backup(copies)
	again.Recheck = true
	must(again.Write(t.Context(), io.Discard))
	require.NoError(t, w.backup(copies).CheckArchive(t.Context(), found))

	w.age(&c)
	w.awaitArchived(0)
	for _, restore := range []struct {
		backup   []byte
		location string
	}{{recent.Bytes(), ""}, {recent.Bytes(), copies.String()}, {whole.Bytes(), "new"}} {
		w.Wipe(0)
		w.Nodes[0].Config.Archive.Location = restore.location
		must(validator.Unpack(w.Nodes[0].Home, bytes.NewReader(restore.backup)))
		w.Act(era.Restore, nil)
		w.StartAll()
		w.readAfresh()
		w.awaitArchiveProblem(0, "")
		w.advance(2)
		w.awaitArchived(0)
		w.replaysFromGenesis(0)
	}

	w.Nodes[0].Config.Archive.Location, w.Nodes[0].Config.KeepBlocks = "", 1
	w.Stop(0)
	w.StartAll()
	_, err := w.backup(nil).Write(t.Context(), io.Discard)
	require.ErrorContains(t, err, "it lacks blocks from 1 on")
}

// The archive has a history that an act passed over, and the one that followed. No disk remembers that act.
func TestARestoreKeepsTheLaterBlocksThatTheArchiveHas(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 1)
	n := w.Nodes[0]
	w.StartAll()
	var early bytes.Buffer
	must(w.backup(nil).Write(t.Context(), &early))
	w.age(&chunker{id: w.state.ID()})
	w.awaitArchived(0)
	w.Wipe(0)
	must(validator.Unpack(n.Home, bytes.NewReader(early.Bytes())))
	w.Act(era.Resume, nil) // which keeps what the test signs good
	w.StartAll()
	w.readAfresh()
	w.followUntil("the act's batch", func(ledgerclient.Block, *ledger.Effects) bool { return w.state.Sealed() == 1 })
	w.makeFinal(w.state.Sealed())
	kept := w.age(&chunker{id: w.state.ID()})
	w.awaitArchived(0)
	archived := w.status(0).ArchivedHeight

	w.Wipe(0)
	check(os.Remove(filepath.Join(n.Home, home.HandoversFile)))
	check(network.WriteTOML(filepath.Join(n.Home, home.ConfigFile), n.Config))
	signed := must(act.One(t.Context(), n.Home, filepath.Join(t.TempDir(), "act.json"), act.Options{Backup: "-", Input: &early, Hooks: n.Hooks}))
	require.Equal(t, archived, signed.Act.Cut.Height)
	w.StartAll()
	w.readAfresh()
	w.awaitArchiveProblem(0, "")
	w.advance(2)
	require.Equal(t, kept.Record.Block.Hash(), must(w.up.Block(t.Context(), kept.Height)).Record.Block.Hash())
}

func TestOneArchiveAloneRestoresALedgerWhoseValidatorsHaveChanged(t *testing.T) {
	t.Parallel()
	w, keys := newArchivingWorld(t, 3), validatortest.Keys(3)
	w.StartAll()
	c := chunker{id: w.state.ID()}
	w.decreeChange(keys, keys[:2])
	w.makeFinal(w.sealBatch(&c))
	old := w.age(&c)
	w.awaitArchived(0)
	w.StopAll()
	check(os.RemoveAll(w.archiveOf(1)))
	file := filepath.Join(t.TempDir(), "act.json")
	for i, n := range w.Nodes[:2] {
		w.Wipe(i)
		check(os.Remove(filepath.Join(n.Home, home.HandoversFile)))
		check(network.WriteTOML(filepath.Join(n.Home, home.ConfigFile), n.Config))
		require.Greater(t, must(act.One(t.Context(), n.Home, file, act.Options{Lossy: true, Hooks: n.Hooks})).Act.Cut.Height, old.Height)
	}
	w.restart(0, 1)
	w.awaitArchiveProblem(1, "")
	w.up, w.state = w.Client(1), must(ledger.New(w.Genesis))
	w.agree(0, 1)
}

func TestCheckingAnArchiveFindsDamageThatNoReadHas(t *testing.T) {
	t.Parallel()
	w := newArchivingWorld(t, 2)
	check(os.WriteFile(w.archiveOf(0), nil, 0o600)) // which keeps the blocks on the disk
	w.StartAll()
	old := w.age(&chunker{id: w.state.ID()})
	damage(w.chunkFiles(0)[0]) // so it is fetched again before it moves
	check(os.Remove(w.archiveOf(0)))
	w.awaitArchived(0, 1)
	n := w.Nodes[0]
	faults := func(mend bool) []validator.ArchiveFault {
		return must(validator.CheckArchive(t.Context(), n.Home, n.Config, n.Hooks, mend, func(uint64) {})).Faults
	}
	require.Empty(t, faults(false))
	damage(volumesWith(w.archiveOf(0), old.Height)[0])
	for _, mend := range []bool{false, true} {
		found := faults(mend)
		require.Len(t, found, 1)
		require.Equal(t, old.Height/testSpan*testSpan, found[0].From)
		require.Equal(t, mend, found[0].Mended)
	}
	require.Empty(t, faults(false))
	w.replaysFromGenesis(0)

	w.StopAll()
	damage(filepath.Join(w.Data(0), "blocks/archived/0"))
	_, err := validator.CheckArchive(t.Context(), n.Home, n.Config, n.Hooks, false, func(uint64) {})
	require.ErrorContains(t, err, "nothing was checked") // ER103
}

func TestARestoreGivesUpNoBlockThatTheArchiveMayYetShow(t *testing.T) { // ER100
	t.Parallel()
	w := newArchivingWorld(t, 1)
	n := w.Nodes[0]
	w.StartAll()
	var early bytes.Buffer
	cut := must(w.backup(nil).Write(t.Context(), &early)).Last
	for c := (&chunker{id: w.state.ID()}); w.status(0).ArchivedHeight < cut+2*testSpan; w.awaitArchived(0) {
		w.age(c)
	}
	archived := w.status(0).ArchivedHeight
	w.Wipe(0)
	check(network.WriteTOML(filepath.Join(n.Home, home.ConfigFile), n.Config))
	restore := func(giveUp bool) (act.Outcome, error) {
		o := act.Options{Backup: "-", Input: bytes.NewReader(early.Bytes()), GiveUpArchive: giveUp, Hooks: n.Hooks}
		return act.One(t.Context(), n.Home, filepath.Join(t.TempDir(), "act.json"), o)
	}
	folder, whole := w.archiveOf(0), t.TempDir()
	check(os.CopyFS(whole, os.DirFS(folder)))
	next := volumesWith(folder, cut+1)[0]
	for name, spoil := range map[string]func(){
		"a bare mount point": func() { check(errors.Join(os.RemoveAll(folder), os.Mkdir(folder, 0o700))) },
		"a missing volume":   func() { check(os.Remove(next)) },
		"a short volume":     func() { check(os.Truncate(next, 100)) },
		"a short last one":   func() { check(os.Truncate(volumesWith(folder, archived)[0], 100)) },
	} {
		spoil()
		_, err := restore(false)
		require.ErrorContains(t, err, "--give-up-archive", name)
		require.Less(t, must(restore(true)).Act.Cut.Height, archived, name)
		check(errors.Join(os.RemoveAll(w.Data(0)), os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(whole))))
	}
	require.GreaterOrEqual(t, must(restore(false)).Act.Cut.Height, archived)
}

func TestNoZerosInABackupPassForItsEnd(t *testing.T) { // ER101
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	w.advance(5)
	var whole bytes.Buffer
	must(w.backup(nil).Write(t.Context(), &whole))
	w.Wipe(0)
	require.Equal(t, w.Genesis.ID(), must(validator.CheckBackup(bytes.NewReader(whole.Bytes()))).Chain)
	for from := max(0, whole.Len()-16<<10); from < whole.Len(); from += 512 {
		for _, size := range []int{1024, whole.Len()} {
			bad := bytes.Clone(whole.Bytes())
			if clear(bad[from:min(from+size, len(bad))]); bytes.Equal(bad, whole.Bytes()) {
				continue
			}
			_, err := validator.CheckBackup(bytes.NewReader(bad))
			require.Error(t, err, "%d zeros from byte %d", size, from)
			_, err = validator.Unpack(w.Nodes[0].Home, bytes.NewReader(bad))
			require.Error(t, err, "%d zeros from byte %d", size, from)
		}
	}
}

func TestABackupThatIsUnpackedByHandAsksForAnAct(t *testing.T) { // ER108
	t.Parallel()
	w := newArchivingWorld(t, 1)
	w.StartAll()
	w.advance(5)
	var backup bytes.Buffer
	last := must(w.backup(nil).Write(t.Context(), &backup)).Last
	w.Wipe(0)
	check(os.MkdirAll(filepath.Join(w.Data(0), "consensus"), 0o700)) // as a start that never voted leaves it
	unpack := exec.Command("tar", "-C", w.Data(0), "-x")
	unpack.Stdin = &backup
	check(unpack.Run())
	stopped := w.Open(0)
	defer stopped.Close()
	require.ErrorContains(t, stopped.Lossless(last), "its data is from a backup")
}
