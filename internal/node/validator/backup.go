package validator

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"path"
	"slices"
	"strconv"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/ledgerclient"
	"github.com/tidewell/quayside/internal/node/validator/oldblocks"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// tarEndBytes follow the last file. Package tar does not miss them.
const tarEndBytes = 1024

// Contents describes a backup.
type Contents struct {
	// Chain is zero if it has no checkpoint.
	Chain frame.ChainID `json:"chain_id"`
	Files int           `json:"files"`
	// It has every block from First to Last.
	First uint64 `json:"first_block"`
	Last  uint64 `json:"last_block"`

	parent oldblocks.Link // of First
	eras   []byte
}

// CheckBackup checks a tar file of a node's blocks and checkpoint: that each file is what its name says, that every chunk
// which a block names is there, and that the blocks reach the checkpoint.
func CheckBackup(backup io.Reader) (c Contents, _ error) {
	found := inventory{seed: maphash.MakeSeed()}
	counted := &io.LimitedReader{R: backup, N: math.MaxInt64}
	var packed bool
	err := eachFile(counted, func(entry *tar.Header, file io.Reader) error {
		defer func() { counted.N = math.MaxInt64 }()
		packed = packed || c.Files == 0 && beginsPacked(entry)
		c.Files++
		return found.add(path.Clean(entry.Name), file, entry.Size)
	})
	switch {
	case err != nil:
		return c, err
	case c.Files == 0:
		return c, errors.New("it holds no file")
	case math.MaxInt64-counted.N < tarEndBytes:
		return c, errors.New("it is not a whole tar archive: it is cut short")
	}
	if _, err := io.Copy(padding{}, backup); err != nil {
		return c, err
	} else if packed && found.eras == nil {
		return c, errors.New("it is not a whole backup: its last files have been lost or zeroed")
	}
	slices.SortFunc(found.blocks, func(a, b heldBlock) int { return cmp.Compare(a.height, b.height) })
	for _, b := range found.blocks {
		if c.Last == 0 || b.height > c.Last+1 {
			c.First, c.parent = b.height, b.parent
		}
		c.Last = b.height
	}
	if c.Last < found.saved {
		return c, fmt.Errorf("its blocks end at %d, and its checkpoint is of block %d", c.Last, found.saved)
	}
	if packed && c.First > max(found.saved, 1) {
		return c, fmt.Errorf("it lacks blocks before %d, and its checkpoint is of block %d", c.First, found.saved)
	}
	c.Chain, c.eras = found.chain, found.eras
	return c, found.checkChunks()
}

// beginsPacked reports whether a first file is as [Backup.Write] makes it, which ends with the list of eras. The program tar names an owner.
func beginsPacked(first *tar.Header) bool {
	return first.Name == "./"+root.checkpoint() && first.Format == tar.FormatUSTAR && first.Uname == ""
}

// padding takes what follows the end of a tar archive. Zeros mark that end, so a zeroed sector passes for it.
type padding struct{}

func (padding) Write(p []byte) (int, error) {
	if bytes.Count(p, []byte{0}) < len(p) {
		return 0, errors.New("it is not a whole tar archive: a part of it has been zeroed")
	}
	return len(p), nil
}

// SkimBackup returns only a backup's chain and last block. It reads no file but the checkpoint.
func SkimBackup(backup io.Reader) (c Contents, _ error) {
	var found inventory
	err := eachFile(backup, func(entry *tar.Header, file io.Reader) error {
		height, _ := blockNamed(entry.Name)
		c.Last = max(c.Last, height)
		if name := path.Clean(entry.Name); name == root.checkpoint() {
			_ = found.add(name, file, entry.Size) // a damaged backup is of no chain
		}
		return nil
	})
	c.Chain = found.chain
	return c, err
}

func eachFile(backup io.Reader, use func(entry *tar.Header, file io.Reader) error) error {
	for r := tar.NewReader(backup); ; {
		entry, err := r.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("it is not a whole tar archive: %w", err)
		case entry.Typeflag != tar.TypeReg || path.Ext(entry.Name) == ".tmp": // a write that a crash cut off
			continue
		}
		if err := use(entry, r); err != nil {
			return fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
}

func blockNamed(name string) (height uint64, isBlock bool) {
	height, err := strconv.ParseUint(path.Base(name), 10, 63)
	if err != nil || path.Base(path.Dir(name)) == catalogDir {
		return 0, false
	}
	return height, true
}

// inventory is what an archive holds, in any order. It keeps hashes of paths, since a long chain has tens of millions.
type inventory struct {
	seed   maphash.Seed
	chunks []uint64
	named  []namedChunk
	blocks []heldBlock
	saved  uint64 // the checkpoint's height
	chain  frame.ChainID
	eras   []byte
}

type heldBlock struct {
	height uint64
	parent oldblocks.Link
}

type namedChunk struct{ path, number, height uint64 }

func (v *inventory) add(name string, file io.Reader, size int64) error {
	height, isBlock := blockNamed(name)
	switch chunks := path.Join(name, "../.."); {
	case isBlock:
		return v.addBlock(name, height, file, size)
	case path.Base(chunks) == chunksDir:
		v.chunks = append(v.chunks, maphash.String(v.seed, name))
		return data.NewFiles(chunks).CheckCopy(name, file, size)
	case name == root.erasFile():
		body, err := erasFormat.ReadCopy(file, size)
		v.eras = append([]byte{}, body...)
		return err
	case name == storage(path.Dir(name)).checkpoint():
		body, err := checkpointFormat.ReadCopy(file, size)
		copy(v.chain[:], body)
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
	decoded, err := record.decode(int64(height))
	if err != nil {
		return err
	}
	v.blocks = append(v.blocks, heldBlock{height, oldblocks.ParentOf(decoded)})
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
