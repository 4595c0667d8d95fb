package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hashicorp/raft"
)

const smallSegment = 300

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func entries(first uint64, count int, term uint64) (batch []*raft.Log) {
	for i := range uint64(count) {
		batch = append(batch, &raft.Log{Index: first + i, Term: term, Data: bytes.Repeat([]byte{byte(term)}, int((first+i)%40))})
	}
	return batch
}

func files(dir string) []string { return must(filepath.Glob(filepath.Join(dir, "*.wal"))) }

func TestAgreesWithAList(t *testing.T) {
	random, dir := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	l := must(Open(dir, smallSegment))
	want, next, dropped := map[uint64]*raft.Log{}, uint64(1), uint64(0)
	for term := range uint64(400) {
		first, last := l.bounds()
		at := first + random.Uint64N(last-first+1)
		switch action := random.IntN(10); {
		case action == 0:
			check(l.Close())
			l = must(Open(dir, smallSegment))
		case action == 1 && at > dropped:
			check(l.DeleteRange(at, last))
			next = at
		case action == 2 && at < last:
			check(l.DeleteRange(first, at))
			dropped = max(dropped, at)
		case action == 3 && random.IntN(4) == 0: // a snapshot is installed
			check(l.DeleteRange(first, last))
			next, dropped = next+100, next+99
		default:
			batch := entries(next, 1+random.IntN(5), term)
			check(l.StoreLogs(batch))
			for _, entry := range batch {
				want[entry.Index], next = entry, next+1
			}
		}
		var got raft.Log
		for index := dropped + 1; index < next; index++ {
			if err := l.GetLog(index, &got); err != nil || got.Term != want[index].Term || !bytes.Equal(got.Data, want[index].Data) {
				t.Fatalf("step %d: entry %d = %v, %v", term, index, got, err)
			}
		}
		if err := l.GetLog(next, &got); !errors.Is(err, raft.ErrLogNotFound) {
			t.Fatalf("step %d: past the end: %v", term, err)
		}
	}
	check(l.Close())
}

// Fault R2: any part of the last write may be lost, also one that began a file.
// Synced reads such a copy with no lock, and must not take a new entry's end for an old one's.
func TestACopyOfTheTailOutlivesATruncation(t *testing.T) {
	l := must(Open(t.TempDir(), 1<<20))
	defer l.Close()
	check(l.StoreLogs(entries(1, 5, 1)))
	tail, _ := l.newest()
	want := tail.offset(4)
	check(l.DeleteRange(3, 5))
	check(l.Append([]*raft.Log{{Index: 3, Term: 2}}))
	if got := tail.offset(4); got != want {
		t.Errorf("entry 3 ended at %d, and the copy now says %d", want, got)
	}
}

func TestPowerLossKeepsWhatWasSynced(t *testing.T) {
	for _, synced := range []int{2, 12} {
		dir := t.TempDir()
		l := must(Open(dir, smallSegment))
		check(l.StoreLogs(entries(1, synced, 1)))
		before := len(must(os.ReadFile(files(dir)[0])))
		check(errors.Join(l.StoreLogs(entries(uint64(synced+1), 3, 1)), l.Close()))
		path := files(dir)[len(files(dir))-1]
		if len(files(dir)) > 1 {
			before = 0
		}
		whole := must(os.ReadFile(path))
		for at := before; at < len(whole); at += 3 {
			holed := bytes.Clone(whole)
			clear(holed[at:min(at+20, len(holed))])
			for _, left := range [][]byte{whole[:at], holed} {
				check(os.WriteFile(path, left, 0o600))
				l, err := Open(dir, smallSegment)
				if err != nil {
					t.Fatalf("torn at %d: %v", at, err)
				}
				_, last := l.bounds()
				if last < uint64(synced) {
					t.Fatalf("torn at %d: the log ends at %d", at, last)
				}
				check(errors.Join(l.StoreLogs(entries(last+1, 1, 2)), l.DeleteRange(uint64(synced+1), last+1), l.Close()))
			}
		}
	}
}

func TestUnsyncedAppendsMayBeLostInAnyOrder(t *testing.T) {
	dir := t.TempDir()
	l := must(Open(dir, 1<<20))
	check(errors.Join(l.StoreLogs(entries(1, 2, 1)), l.Append(entries(3, 1, 1)), l.Append(entries(4, 1, 1))))
	if !l.Synced(2) || l.Synced(3) || l.Synced(9) {
		t.Error("appended entries count as synced")
	}
	content := must(os.ReadFile(files(dir)[0]))
	if check(l.Sync()); !l.Synced(9) {
		t.Error("synced entries do not count")
	}
	clear(content[l.segments[0].offset(3):l.segments[0].offset(4)])
	check(errors.Join(l.Close(), os.WriteFile(files(dir)[0], content, 0o600)))
	l = must(Open(dir, 1<<20))
	if _, last := l.bounds(); last != 2 {
		t.Errorf("the log ends at %d, want 2", last)
	}
	check(l.Close())
}

func TestDamageIsNamed(t *testing.T) {
	dir := t.TempDir()
	l := must(Open(dir, smallSegment))
	for index := uint64(1); len(files(dir)) < 2 || index%4 != 0; index++ {
		check(l.StoreLogs(entries(index, 1, 1)))
	}
	_, last := l.bounds()
	newest := l.segments[1]
	for i, path := range files(dir) {
		whole := must(os.ReadFile(path))
		for at := range []int{len(whole), newest.offset(last)}[i] { // the last write could as well be torn
			damaged := bytes.Clone(whole)
			damaged[at] ^= 0x10
			check(os.WriteFile(path, damaged, 0o600))
			if _, err := Open(dir, smallSegment); err == nil || !strings.Contains(err.Error(), path) {
				t.Fatalf("byte %d of %s: %v", at, path, err)
			}
			if i == 0 && at == segmentHead+9 && l.GetLog(1, new(raft.Log)) == nil {
				t.Fatal("an open log read a damaged entry")
			}
		}
		check(os.WriteFile(path, whole, 0o600))
	}
	check(l.Close())
}

func FuzzScan(f *testing.F) {
	f.Add(new(segment).appendRecord([]byte(magic+"\x01\x00\x00\x00"), entries(1, 1, 1)[0], 0))
	f.Fuzz(func(t *testing.T, content []byte) {
		s := segment{first: 1}
		if s.scan(content, true) == nil && len(s.ends) > 0 && s.offset(s.next()) > len(content) {
			t.Fatal("a record passes the end")
		}
	})
}
