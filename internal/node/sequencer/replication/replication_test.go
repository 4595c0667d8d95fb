package replication

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/replication/pledge"
	"github.com/tidewell/quayside/internal/sys/disk"
	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

var quiet = raftLogger(slog.New(slog.DiscardHandler))

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func filled(t *testing.T, dir string, stop func(error), first, last uint64) *store {
	s := must(openStore(dir, 100, stop))
	t.Cleanup(func() { _ = s.Close() })
	for index := first; index <= last; index++ {
		check(s.StoreLog(&raft.Log{Index: index, Term: 1}))
	}
	return s
}

// Fault R3: the node dies after each write of a snapshot's install.
func TestCrashDuringInstall(t *testing.T) {
	for _, snapshot := range []Position{{Term: 1, Index: 50}, {Term: 2, Index: 8}} {
		for writes := range 4 {
			dir := t.TempDir()
			s := filled(t, dir, nil, 1, 10)
			sink := must(s.snapshots.Create(1, snapshot.Index, snapshot.Term, raft.Configuration{}, 1, nil))
			must(sink.Write([]byte("state")))
			want := Position{1, 10}
			if writes > 0 {
				check(sink.Close())
				want = snapshot
			}
			if writes > 1 {
				check(s.DeleteRange([]uint64{5, 1}[writes-2], 10))
			}
			s = filled(t, dir, nil, 1, 0)
			if _, end, err := s.standing(); end != want || err != nil {
				t.Fatalf("%v after %d writes: the log ends at %v, %v", snapshot, writes, end, err)
			}
			if err := s.Log.StoreLog(&raft.Log{Index: want.Index + 1, Term: 2}); err != nil {
				t.Fatalf("%v after %d writes: %v", snapshot, writes, err)
			}
		}
	}
}

func TestACopyMayLackAFileThatItsSnapshotCovers(t *testing.T) { // SQ14
	for covered, want := range map[uint64]error{25: nil, 1: disk.ErrDamaged} {
		dir := t.TempDir()
		check(filled(t, dir, nil, 1, 30).snapshots.save(raft.SnapshotMeta{Version: 1, Index: covered, Term: 1}))
		check(disk.Remove(must(filepath.Glob(filepath.Join(dir, "log", "*.wal")))[1]))
		s, err := openStore(dir, 100, nil)
		if !errors.Is(err, want) || err == nil && must(s.LastIndex()) != 30 {
			t.Fatalf("with a snapshot of entry %d: %v", covered, err)
		} else if err == nil {
			check(s.Close())
		}
	}
}

func TestLostSnapshotIsNamed(t *testing.T) {
	dir := t.TempDir()
	filled(t, dir, nil, 20, 30)
	if _, err := openStore(dir, 100, nil); err == nil || !strings.Contains(err.Error(), "entries 1 to 19") {
		t.Fatal(err)
	}
}

// releasedSnapshot writes a snapshot as earlier releases did, and returns the path of its description.
func releasedSnapshot(dir string) (meta raft.SnapshotMeta, path string) {
	old := must(raft.NewFileSnapshotStoreWithLogger(dir, 1, quiet))
	_, peers := raft.NewInmemTransport("s0")
	sink := must(old.Create(1, 8, 1, raft.Configuration{Servers: []raft.Server{{ID: "s0", Address: "s0"}}}, 1, peers))
	must(sink.Write([]byte("state")))
	check(sink.Close())
	return *must(old.List())[0], filepath.Join(dir, "snapshots", sink.ID(), "meta.json")
}

func TestAReleasedSnapshotIsMigrated(t *testing.T) {
	dir := t.TempDir()
	want, _ := releasedSnapshot(dir)
	for range 2 {
		got, state, err := filled(t, dir, nil, 1, 0).snapshots.Open("")
		require.NoError(t, err)
		require.Equal(t, want, *got)
		require.Equal(t, "state", string(must(io.ReadAll(state))))
		require.NoDirExists(t, filepath.Join(dir, "snapshots"))
	}
}

// A released snapshot's description has no checksum. Each flipped bit must be refused, or change only
// the peers, which a member compares with its configuration, or nothing that Raft reads.
func TestEveryFlipInASnapshotsDescriptionIsFound(t *testing.T) {
	dir := t.TempDir()
	want, path := releasedSnapshot(dir)
	sound, old := must(os.ReadFile(path)), must(raft.NewFileSnapshotStoreWithLogger(dir, 1, quiet))
	for bit := range 8 * len(sound) {
		flipped := slices.Clone(sound)
		flipped[bit/8] ^= 1 << (bit % 8)
		check(os.WriteFile(path, flipped, 0o600))
		got, _, err := readReleased(old, want.ID, Position{want.Term, want.Index})
		if err != nil {
			continue
		}
		if got.Peers, got.Configuration = want.Peers, want.Configuration; !reflect.DeepEqual(*got, want) {
			t.Fatalf("%s passed as %+v", flipped, got)
		}
	}
	check(os.WriteFile(path, sound[1:], 0o600))
	_, err := openStore(dir, 100, nil)
	require.ErrorIs(t, err, disk.ErrDamaged)
}

// The power fails at each step of a snapshot and the compaction behind it, and perhaps a process is killed there first.
func TestASnapshotOutlastsTheEntriesThatItReplaces(t *testing.T) {
	for steps := range 16 {
		for _, killed := range []bool{false, true} {
			dir := t.TempDir()
			d := disktest.Mount(t, dir)
			s := filled(t, dir, nil, 1, 10)
			d.PowerOffAfter(steps)
			sink := must(s.snapshots.Create(1, 50, 2, raft.Configuration{}, 1, nil))
			must(sink.Write([]byte("state")))
			confirmed := sink.Close() == nil && s.Log.DeleteRange(1, 10) == nil
			if killed {
				d.PowerOffAfter(1 << 20)
				_, end, err := filled(t, dir, nil, 1, 0).standing()
				require.NoError(t, err)
				confirmed = end.Index == 50
			}
			d.PowerOff()
			d.PowerOn(nil)
			_, end, err := filled(t, dir, nil, 1, 0).standing()
			require.NoError(t, err)
			require.True(t, end == Position{2, 50} || !confirmed && end == Position{1, 10}, "after %d steps the log ends at %v", steps, end)
		}
	}
}

func TestFullDiskStopsTheNode(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("this system has no /dev/full")
	}
	dir, stopped := t.TempDir(), make(chan error, 2)
	s := filled(t, dir, func(err error) { stopped <- err }, 1, 1)
	check(os.Symlink("/dev/full", filepath.Join(dir, "ballot.tmp")))
	go func() {
		defer close(stopped)
		_ = s.SetUint64([]byte(termKey), 2)
		stopped <- errors.New("Raft went on after a failed write")
	}()
	if err := <-stopped; !errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), dir) {
		t.Errorf("stopped with %v", err)
	}
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

// A follower's acknowledgement commits an entry, so Raft may not see it while the leader's own copy is unsynced.
func TestAcknowledgementWaitsForTheLeadersDisk(t *testing.T) {
	s := filled(t, t.TempDir(), nil, 1, 1)
	s.leading = func() bool { return true }
	entries := []*raft.Log{{Index: 2, Term: 1}}
	check(s.StoreLogs(entries))
	follower := must(raft.NewTCPTransportWithLogger("127.0.0.1:0", nil, 1, time.Minute, quiet))
	defer follower.Close()
	link := &transport{NetworkTransport: must(raft.NewTCPTransportWithLogger("127.0.0.1:0", nil, 1, time.Minute, quiet)),
		member: &Member{store: s, streams: &streams{open: t.Context()}}}
	defer link.Close()
	returned := make(chan error, 1)
	go func() {
		returned <- link.AppendEntries("f", follower.LocalAddr(), &raft.AppendEntriesRequest{Term: 1, Entries: entries}, new(raft.AppendEntriesResponse))
	}()
	rpc := <-follower.Consumer()
	rpc.Respond(&raft.AppendEntriesResponse{Term: 1, Success: true}, nil)
	select {
	case err := <-returned:
		t.Fatalf("it returned %v before the sync", err)
	case <-time.After(200 * time.Millisecond):
	}
	check(errors.Join(s.sync(), <-returned))
}

// This pins the keys that abstainThrough writes to those that Raft reads.
func TestAbstainingBindsRaft(t *testing.T) {
	s := filled(t, t.TempDir(), nil, 1, 0)
	check(s.abstainThrough(7))
	_, own := raft.NewInmemTransportWithTimeout("voter", time.Hour)
	_, other := raft.NewInmemTransportWithTimeout("candidate", time.Hour) // a vote waits for a sync
	other.Connect("voter", own)
	config := raft.DefaultConfig()
	config.LocalID, config.Logger = "voter", quiet
	r := must(raft.NewRaft(config, &raft.MockFSM{}, s, s, s.snapshots, own))
	defer func() { check(r.Shutdown().Error()) }()

	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte("candidate"), Addr: []byte("candidate")}
	var appended raft.AppendEntriesResponse
	check(other.AppendEntries("voter", "voter", &raft.AppendEntriesRequest{RPCHeader: header, Term: 6}, &appended))
	if appended.Success {
		t.Error("it obeyed the leader of an older term")
	}
	for term := uint64(6); term <= 8; term++ {
		var vote raft.RequestVoteResponse
		check(other.RequestVote("voter", "voter", &raft.RequestVoteRequest{RPCHeader: header, Term: term}, &vote))
		if vote.Granted != (term == 8) {
			t.Errorf("in term %d, granted = %v", term, vote.Granted)
		}
	}
}

// A pledge that was delayed cannot land after its maker has been told that none is held.
func TestALatePledgeIsNotHeld(t *testing.T) {
	var c contact
	_, late := c.visit()
	_, leave := c.visit()
	leave(pledge.Pledge{To: "prompt"})
	late(pledge.Pledge{To: "late"})
	if held, _ := c.visit(); held.To != "prompt" {
		t.Fatal("it holds", held)
	}
}

func TestAnAppendIsBoundedInBytes(t *testing.T) {
	entry := &raft.Log{Data: make([]byte, appendBytes/4)}
	for count, want := range map[int]int{0: 0, 3: 3, 4: 4, entriesPerAppend: 4} {
		if got := len(fitting(slices.Repeat([]*raft.Log{entry}, count))); got != want {
			t.Errorf("of %d entries it sends %d, want %d", count, got, want)
		}
	}
}
