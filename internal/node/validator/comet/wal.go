package comet

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// CometBFT logs every consensus message, block parts included, so that it can
// rebuild its round and its lock after a crash. Only the messages since the last
// block matter, but left alone it keeps a gigabyte of them. It appends to the
// file at the log's path, and every few seconds renames that to path.NNN.

// resetWAL leaves at path one clean file with what was logged after the block at height.
//
// That also mends two states in which CometBFT would start with a log that it can
// never replay: a torn tail from an earlier height, and a crash between saving a
// block and marking its end. Messages lost to damage make this an old disk,
// which the guard allows for.
func resetWAL(path string, height int64, check func(parts [][]byte) error, log *slog.Logger) error {
	rotated, err := rotatedWALs(path)
	if err != nil {
		return err
	}
	tail := walTail{height: height}
	for _, name := range append(slices.Clone(rotated), path) {
		if err := tail.scan(name); consensus.IsDataCorruptionError(err) {
			log.Warn("the consensus log is torn or damaged; using it up to there", "file", name, "cause", err)
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	err = disk.Replace(path, 0o600, func(w io.Writer) error {
		mark := &consensus.TimedWALMessage{Time: time.Now(), Msg: consensus.EndHeightMessage{Height: height}}
		encoder := consensus.NewWALEncoder(w)
		for _, message := range slices.Insert(withoutFalseBlocks(tail.kept, check), 0, mark) {
			if err := encoder.Encode(message); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return removeAll(rotated)
}

// walField returns where consensus keeps its log, which CometBFT does not export.
func walField(state *consensus.State) *consensus.WAL {
	return (*consensus.WAL)(reflect.ValueOf(state).Elem().FieldByName("wal").Addr().UnsafePointer())
}

func walOf(state *consensus.State) consensus.WAL { return *walField(state) }

// openWAL gives consensus, before it starts, a log that deletes nothing by itself. The one that
// it would open drops its oldest files at a gigabyte, though they may hold the open height's lock.
func openWAL(state *consensus.State, path string) error {
	wal, err := consensus.NewWAL(path, autofile.GroupTotalSizeLimit(0))
	if err != nil {
		return err
	}
	wal.SetLogger(state.Logger)
	if err := wal.Start(); err != nil {
		return err
	}
	*walField(state) = wal
	return nil
}

// closeWAL is for a start that has failed. CometBFT then leaves its log's goroutines at work in the folder.
func closeWAL(wal consensus.WAL) {
	_ = wal.Stop() // it fails only if it has stopped already
	wal.Wait()
}

// walTail collects the unbroken run of messages after the last mark for height.
type walTail struct {
	height  int64
	keeping bool
	kept    []*consensus.TimedWALMessage
}

func (t *walTail) scan(name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := consensus.NewWALDecoder(bufio.NewReader(file))
	for {
		message, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			t.keeping = false
			return err
		}
		if mark, ok := message.Msg.(consensus.EndHeightMessage); ok {
			t.keeping = mark.Height == t.height
			if t.keeping {
				t.kept = nil
			}
		} else if t.keeping {
			t.kept = append(t.kept, message)
		}
	}
}

// rotatedWALs lists the log's closed files, oldest first.
func rotatedWALs(path string) ([]string, error) {
	entries, err := os.ReadDir(filepath.Dir(path))
	var names []string
	for _, entry := range entries {
		if n, ok := strings.CutPrefix(entry.Name(), filepath.Base(path)+"."); ok && strings.Trim(n, "0123456789") == "" {
			names = append(names, path+"."+n)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	return names, err
}

// walTrimmer removes the log's files as they become useless.
type walTrimmer struct {
	path   string
	closed []string
}

// blockEnded is called after each block's end has been marked. The files that were
// closed before the last call hold nothing from that mark on.
func (t *walTrimmer) blockEnded() (err error) {
	if err := removeAll(t.closed); err != nil {
		return err
	}
	t.closed, err = rotatedWALs(t.path)
	return err
}

func removeAll(names []string) error {
	for _, name := range names {
		if err := disk.RemoveAll(name); err != nil {
			return err
		}
	}
	return nil
}
