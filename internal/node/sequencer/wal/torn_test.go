package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"
)

// A withdrawal's address is any 32 bytes, so a user can put what looks like a later, synced record inside an entry.
func TestATornEntryIsDroppedWhateverItHolds(t *testing.T) {
	dir := t.TempDir()
	l := must(Open(dir, 1<<20))
	check(l.StoreLogs(entries(1, 2, 1)))
	data := new(segment).appendRecord(nil, &raft.Log{Index: 4}, 1<<31)
	check(l.Append([]*raft.Log{{Index: 3, Term: 1, Data: append(data, make([]byte, 64)...)}}))
	check(l.Close())
	check(os.Truncate(files(dir)[0], int64(l.segments[0].offset(4)-1)))
	l, err := Open(dir, 1<<20)
	require.NoError(t, err)
	require.Equal(t, uint64(2), must(l.LastIndex()))
	check(l.Close())
}

func TestAFileOfVersion1IsReadAndContinued(t *testing.T) {
	dir := t.TempDir()
	content := new(segment).appendRecord([]byte(magic+"\x01\x00\x00\x00"), entries(1, 1, 1)[0], 0)
	check(os.WriteFile(filepath.Join(dir, "00000000000000000001.wal"), content, 0o600))
	for next := uint64(2); len(files(dir)) < 3; next++ {
		l := must(Open(dir, smallSegment))
		require.Equal(t, next-1, must(l.LastIndex()))
		require.NoError(t, l.GetLog(1, new(raft.Log)))
		check(l.StoreLogs(entries(next, 1, 1)))
		check(l.Close())
	}
}
