package validator

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"path"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// CheckBackup checks a tar archive of a node's blocks and checkpoint: that each file is what its name says, that every chunk
// which a block names is there, and that the blocks reach the checkpoint. It returns how many files there are.
// A node checks an old file only when it is read, so it can lack one, or hold a damaged one, for long.
func CheckBackup(archive io.Reader) (files int, _ error) {
	found := inventory{seed: maphash.MakeSeed()}
	for r := tar.NewReader(archive); ; {
		entry, err := r.Next()
		switch {
		case errors.Is(err, io.EOF) && files == 0:
			return 0, errors.New("it holds no file")
		case errors.Is(err, io.EOF) && found.last < found.saved:
			return 0, fmt.Errorf("its blocks end at %d, and its checkpoint is of block %d", found.last, found.saved)
		case errors.Is(err, io.EOF):
			return files, found.checkChunks()
		case err != nil:
			return 0, fmt.Errorf("it is not a whole tar archive: %w", err)
		case entry.Typeflag != tar.TypeReg || path.Ext(entry.Name) == ".tmp": // a write that a crash cut off
			continue
		}
		if err := found.add(path.Clean(entry.Name), r, entry.Size); err != nil {
			return 0, fmt.Errorf("%s: %w", entry.Name, err)
		}
		files++
	}
}

// inventory is what an archive holds, in any order. It keeps hashes of paths, since a long chain has tens of millions.
type inventory struct {
	seed   maphash.Seed
	chunks []uint64
	named  []namedChunk
	// last is the highest block, and saved is the checkpoint's.
	last, saved uint64
}

type namedChunk struct{ path, number, height uint64 }

func (v *inventory) add(name string, file io.Reader, size int64) error {
	height, notBlock := strconv.ParseUint(path.Base(name), 10, 63)
	switch chunks := path.Join(name, "../.."); {
	case notBlock == nil && path.Base(path.Dir(name)) != catalogDir:
		return v.addBlock(name, height, file, size)
	case path.Base(chunks) == chunksDir:
		v.chunks = append(v.chunks, maphash.String(v.seed, name))
		return data.NewFiles(chunks).CheckCopy(name, file, size)
	case name == storage(path.Dir(name)).checkpoint():
		body, err := checkpointFormat.ReadCopy(file, size)
		v.saved = ledgerclient.CheckpointHeight(body[min(binary.Size(checkpointHead{}), len(body)):])
		return err
	}
	return disk.CheckSum(file, size)
}

func (v *inventory) addBlock(name string, height uint64, file io.Reader, size int64) error {
	body, err := blockFormat.ReadCopy(file, size)
	if err != nil {
		return err
	}
	record, err := readStored(bytes.NewReader(body))
	if err != nil || record.size > len(body) {
		return fmt.Errorf("%w: it holds no block", disk.ErrDamaged)
	}
	if _, err := record.decode(int64(height)); err != nil {
		return err
	}
	v.last = max(v.last, height)
	chunks := data.NewFiles(path.Join(name, "../..", chunksDir))
	for _, label := range record.labels {
		v.named = append(v.named, namedChunk{maphash.String(v.seed, chunks.Path(label.Number, label.Hash)), label.Number, height})
	}
	return nil
}

func (v *inventory) checkChunks() error {
	slices.Sort(v.chunks)
	for _, chunk := range v.named {
		if _, found := slices.BinarySearch(v.chunks, chunk.path); !found {
			return fmt.Errorf("it lacks chunk %d, which block %d names", chunk.number, chunk.height)
		}
	}
	return nil
}
