package wal

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk/disktest"
)

// terms returns the term of each entry, by its index.
func terms(l *Log) map[uint64]uint64 {
	found := map[uint64]uint64{}
	for index, last := l.bounds(); index != 0 && index <= last; index++ {
		var entry raft.Log
		check(l.GetLog(index, &entry))
		found[index] = entry.Term
	}
	return found
}

// The power fails at each step of a story. What was confirmed stays, and what was confirmed gone stays gone.
func TestAPowerLossUndoesNothingThatWasConfirmed(t *testing.T) {
	story := []struct {
		do          func(*Log) error
		first, last uint64 // that the log must hold, from before the step until the next is done
		clean       bool   // once it is done, the log holds nothing past last
	}{
		{func(l *Log) error { return l.StoreLogs(entries(1, 12, 1)) }, 1, 12, true},
		{func(l *Log) error { return l.Append(entries(13, 12, 1)) }, 1, 12, false},
		{func(l *Log) error { return l.StoreLogs(entries(25, 12, 1)) }, 1, 36, true},
		{func(l *Log) error { return l.DeleteRange(25, 36) }, 1, 24, true},
		{func(l *Log) error { return l.DeleteRange(15, 24) }, 1, 14, true},
		{func(l *Log) error { return l.StoreLogs(entries(15, 12, 2)) }, 1, 26, true},
		{func(l *Log) error { return l.DeleteRange(1, 12) }, 13, 26, true},
	}
	for steps := range 40 {
		for seed := range uint64(4) {
			root := t.TempDir()
			d, dir := disktest.Mount(t, root), filepath.Join(root, "log")
			l := must(Open(dir, smallSegment))
			d.PowerOffAfter(steps)
			done := 0
			for done < len(story) && story[done].do(l) == nil {
				done++
			}
			d.PowerOff()
			_ = l.Close() // the disk is off
			luck := rand.New(rand.NewPCG(seed, 0))
			if seed == 0 {
				luck = nil
			}
			d.PowerOn(luck)
			l = must(Open(dir, smallSegment))
			found := terms(l)
			check(l.Close())
			if done == 0 {
				continue
			}
			was, next := story[done-1], story[min(done, len(story)-1)]
			for index := max(was.first, next.first); index <= min(was.last, next.last); index++ {
				require.Contains(t, found, index, "after %d steps, seed %d", steps, seed)
			}
			if was.clean {
				require.NotContains(t, found, max(was.last, next.last)+1, "after %d steps, seed %d", steps, seed)
			}
			require.True(t, steps < 39 || done == len(story), "the story has more steps than were tried")
		}
	}
}

// A node that restarts confirms whatever its log holds, so all of that must then be on disk.
func TestWhatOpensIsOnDisk(t *testing.T) {
	for name, end := range map[string]func(*disktest.Disk, *Log){
		"killed before its sync": func(*disktest.Disk, *Log) {},
		"its sync failed": func(d *disktest.Disk, l *Log) {
			d.FailNextSync(l.dir)
			require.Error(t, l.Sync())
		},
	} {
		for _, before := range []int{0, 2} {
			dir := t.TempDir()
			d := disktest.Mount(t, dir)
			l := must(Open(dir, smallSegment))
			check(l.StoreLogs(entries(1, before, 1)))
			check(l.Append(entries(uint64(before)+1, 3, 1)))
			end(d, l)
			check(l.Close())
			l = must(Open(dir, smallSegment))
			want := terms(l)
			require.Len(t, want, before+3)
			check(l.Close())
			d.PowerOff()
			d.PowerOn(nil)
			l = must(Open(dir, smallSegment))
			require.Equal(t, want, terms(l), name)
			check(l.Close())
		}
	}
}

// A process is killed between removing a file and syncing the folder. The next writes other entries in their place.
func TestAFileThatWasRemovedBeforeAKillStaysGone(t *testing.T) {
	dir := t.TempDir()
	d := disktest.Mount(t, dir)
	l := must(Open(dir, smallSegment))
	check(l.StoreLogs(entries(1, 12, 1)))
	check(l.StoreLogs(entries(13, 12, 1)))
	d.PowerOffAfter(1)
	require.Error(t, l.DeleteRange(13, 24))
	check(l.Close())
	d.PowerOffAfter(1 << 20)
	check(must(Open(dir, smallSegment)).Close())
	d.PowerOff()
	d.PowerOn(nil)
	l = must(Open(dir, smallSegment))
	defer l.Close()
	require.Len(t, terms(l), 12)
}

func TestZerosAheadOfTheRecordsAreNeverTakenForDamage(t *testing.T) {
	const segmentBytes = 2*fillBytes + fillBytes/2
	luck, dir := rand.New(rand.NewPCG(1, 0)), t.TempDir()
	d, synced := disktest.Mount(t, dir), uint64(0)
	for len(files(dir)) < 4 {
		l := must(Open(dir, segmentBytes))
		next := must(l.LastIndex()) + 1
		require.Greater(t, next, synced)
		for range luck.IntN(100) {
			check(l.Append([]*raft.Log{{Index: next, Term: 1, Data: make([]byte, luck.IntN(fillBytes/8))}}))
			if luck.IntN(2) == 0 {
				check(l.Sync())
				synced = next
			}
			next++
		}
		d.PowerOff()
		_ = l.Close() // the disk is off
		d.PowerOn(luck)
	}
}
