package released

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/tidewell/quayside/client"
)

const (
	archiveSuffix = ".tar.zst"
	memoryFile    = "memory.json"
	// archiveWindow spans all the homes, so that what they share is stored once.
	archiveWindow = 64 << 20
)

// memory is what the release had told its clients.
type memory struct {
	Blocks      map[uint64]string // by height: the hash, or "Gone"
	Archived    map[uint64]string // some hashes from the second ledger node, if that has an archive
	Answers     []answer
	Proofs      []*client.BalanceProof
	Unposted    []string // the ids of payments that were only accepted
	LogID       uint64
	Withdrawals uint64 // the last of them is not final
	Sold        uint64 // how many of them the desk made and sold
	CrowdKeeps  uint64 // cents, after payments in turns that no verifier has replayed

	DuelBatch uint64
	DuelRoot  string // the true one
	DuelMoves int    // the next is the verifier's
}

type answer struct {
	Method, Request string
	Response        any
}

func pack(dir, archive string, was *memory) error {
	if err := os.WriteFile(filepath.Join(dir, memoryFile), []byte(text(was)), 0o644); err != nil {
		return err
	}
	var packed bytes.Buffer
	compressed, err := zstd.NewWriter(&packed, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(archiveWindow))
	if err != nil {
		return err
	}
	files := tar.NewWriter(compressed)
	if err := errors.Join(files.AddFS(os.DirFS(dir)), files.Close(), compressed.Close()); err != nil {
		return err
	}
	return os.WriteFile(archive, packed.Bytes(), 0o644)
}

func unpack(t *testing.T, archive, dir string) (was *memory) {
	t.Helper()
	check := (&cluster{t: t}).check
	packed, err := os.ReadFile(archive)
	check(err)
	compressed, err := zstd.NewReader(bytes.NewReader(packed))
	check(err)
	defer compressed.Close()
	for files := tar.NewReader(compressed); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		check(err)
		data, err := io.ReadAll(files)
		check(err)
		switch path := filepath.Join(dir, header.Name); {
		case header.Typeflag == tar.TypeDir:
			check(os.Mkdir(path, 0o755))
		case header.Name == memoryFile:
			check(json.Unmarshal(data, &was))
		default:
			check(os.WriteFile(path, data, header.FileInfo().Mode()))
		}
	}
	return was
}
