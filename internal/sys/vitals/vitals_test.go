package vitals

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/sys/disk"
)

func TestALogKeepsEveryLineInOrderWhileItIsRead(t *testing.T) {
	var got, want bytes.Buffer
	l := NewLog(&got)
	for i := range 10_000 {
		fmt.Fprintln(io.MultiWriter(l, &want), "line", i)
	}
	l.Close(t.Context())
	require.Equal(t, want.String(), got.String())
}

func TestABlockedLogDropsWholeLinesAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		l, before := NewLog(writer), DroppedLines()
		const lines, kept = 3000, queueBytes / 1024
		line := strings.Repeat("x", 1023) + "\n"
		for range lines {
			fmt.Fprint(l, line)
		}
		require.EqualValues(t, lines-kept, DroppedLines()-before)
		require.Empty(t, Troubles().Log)
		time.Sleep(stallAfter)
		require.Contains(t, Troubles().Log, "its log is blocked: nothing has read it for 4s")

		got := make([]byte, queueBytes)
		_, err := io.ReadFull(reader, got)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat(line, kept), string(got))
		synctest.Wait()
		require.Empty(t, Troubles().Log)
		l.Close(t.Context())
	})
}

func TestALogWhoseReaderHasGoneSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		l, before := NewLog(writer), DroppedLines()
		defer l.Close(t.Context())
		require.NoError(t, reader.Close())
		fmt.Fprintln(l, "lost")
		synctest.Wait()
		require.Contains(t, Troubles().Log, "its log cannot be written")
		require.EqualValues(t, 1, DroppedLines()-before)
	})
}

func TestABlockedLogDoesNotHoldUpTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		defer reader.Close()
		l, began := NewLog(writer), time.Now()
		fmt.Fprintln(l, "last words")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		l.Close(ctx)
		require.Equal(t, time.Second, time.Since(began))
	})
}

// frozenDisk opens nothing until it thaws.
type frozenDisk struct {
	disk.FS
	thawed chan struct{}
}

func (d frozenDisk) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	<-d.thawed
	return os.OpenFile(path, flag, mode)
}

func TestAFrozenDiskIsNamedThoughTheNodeWritesNothing(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		frozen := frozenDisk{thawed: make(chan struct{})}
		defer disk.Mount(dir, frozen)()
		Watch(t.Context(), dir, func(err error) { t.Error(err) })
		time.Sleep(checkEvery + stallAfter)
		require.Equal(t, "its disk is frozen or hung: a write has waited 4s", Troubles().Disk)
		close(frozen.thawed)
		synctest.Wait()
		require.Empty(t, Troubles().Disk)
	})
}

func TestAProcessThatStaysOutOfFilesStops(t *testing.T) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	limit := func(files uint64) {
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	}
	dir := t.TempDir()
	defer limit(usual.Cur)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancelCause(t.Context())
		Watch(ctx, dir, stop)
		require.Empty(t, Troubles().Files)
		for range 3 { // bursts pass
			limit(3)
			time.Sleep((starvedChecks-1)*checkEvery + time.Millisecond)
			require.Contains(t, Troubles().Files, "running out of open files")
			limit(usual.Cur)
			time.Sleep(checkEvery)
		}
		require.NoError(t, ctx.Err())
		limit(3)
		<-ctx.Done()
		starved, err := Starved(context.Cause(ctx))
		require.True(t, starved)
		require.ErrorContains(t, err, "it is out of open files")
	})
}
