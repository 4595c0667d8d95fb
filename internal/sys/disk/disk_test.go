package disk

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

var notes = Format{Name: "notes", Version: 1}

func written(t *testing.T, f Format) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := f.WriteBytes(path, []byte("cargo")); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAnyChangedOrMissingByteIsNoticed(t *testing.T) {
	path := written(t, notes)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 4
		for _, content := range [][]byte{changed, whole[:i]} {
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := notes.ReadBytes(path); !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrVersion) {
				t.Fatalf("reading %x: %v", content, err)
			}
			if _, err := notes.ReadUncached(new([]byte), path); !errors.Is(err, ErrDamaged) {
				t.Fatalf("reading %x past the cache: %v", content, err)
			}
		}
	}
}

func TestAFileOfAnySizeIsReadPastTheCacheIntoAnyBuffer(t *testing.T) {
	const frame = headerBytes + checksumBytes
	path, buffer := filepath.Join(t.TempDir(), "file"), make([]byte, 10)[3:]
	for _, size := range []int{0, 1, 3<<20 + 7, sectorBytes - frame - 1, sectorBytes - frame, sectorBytes - frame + 1} {
		want := bytes.Repeat([]byte("cargo"), size)[:size]
		if err := notes.WriteBytes(path, want); err != nil {
			t.Fatal(err)
		}
		if body, err := notes.ReadUncached(&buffer, path); err != nil || !bytes.Equal(body, want) {
			t.Errorf("of %d bytes it read %d: %v", size, len(body), err)
		}
		buffer = buffer[1:1]
	}
	if _, err := notes.ReadUncached(&buffer, path+"2"); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("got %v, want %v", err, os.ErrNotExist)
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	if _, err := notes.ReadBytes(written(t, Format{Name: "notes", Version: 2})); !errors.Is(err, ErrVersion) {
		t.Errorf("got %v, want %v", err, ErrVersion)
	}
}

func TestFailedWriteKeepsTheOldFile(t *testing.T) {
	path := written(t, notes)
	if err := notes.Write(path, func(io.Writer) error { return io.ErrShortWrite }); !errors.Is(err, io.ErrShortWrite) {
		t.Errorf("Write = %v, want %v", err, io.ErrShortWrite)
	}
	if body, err := notes.ReadBytes(path); err != nil || string(body) != "cargo" {
		t.Errorf("ReadBytes = %q, %v", body, err)
	}
}

func TestAFileThatIsZeroedFromAnyByteIsDamagedAndNotALaterReleases(t *testing.T) {
	path := written(t, notes)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for from := range len(whole) - checksumBytes {
		if err := os.WriteFile(path, append(whole[:from:from], make([]byte, len(whole)-from)...), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := notes.ReadBytes(path); !errors.Is(err, ErrDamaged) {
			t.Errorf("from byte %d: got %v, want %v", from, err, ErrDamaged)
		}
	}
}

// A ledger node reads each small chunk three times to archive it.
func BenchmarkReadASmallFile(b *testing.B) {
	path := filepath.Join(b.TempDir(), "file")
	err := notes.WriteBytes(path, make([]byte, 1<<10))
	b.ReportAllocs()
	for b.Loop() {
		err = errors.Join(err, notes.Read(path, func(*bufio.Reader) error { return nil }))
	}
	if err != nil {
		b.Fatal(err)
	}
}

func TestAnUnreadableSectorIsDamage(t *testing.T) { // GM102
	path := written(t, notes)
	for cause, damage := range map[error]bool{syscall.EIO: true, syscall.EMFILE: false} {
		failure := &os.PathError{Op: "read", Path: path, Err: cause}
		for _, err := range []error{
			notes.Read(path, func(*bufio.Reader) error { return failure }),
			notes.ReadParts(path, func(*io.SectionReader) error { return failure }),
		} {
			if errors.Is(err, ErrDamaged) != damage || !errors.Is(err, cause) {
				t.Errorf("%v is reported as %v", cause, err)
			}
		}
	}
}
