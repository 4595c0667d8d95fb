// Package archive keeps large files that never change, in a folder or an S3-compatible store that nobody need trust.
//
//	file, err := a.Put(ctx, "history/7", write) // it has been read back: save file, and then remove the source
//	...
//	_, err = a.Reader(ctx, file).ReadAt(page, offset) // these very bytes, or an error
//
// A [File] holds the hash that every read is checked against. The hash is also part of the stored name, so nodes
// can share an archive, and a chain can go back and reuse a name, with no file ever replacing another.
//
// Every call returns once its context ends, or the store has made no progress for [Archive.Patience], even if a folder's disk hangs.
// No error of the store's matches one of package os or disk, so a node cannot take it for a failure of its own disk.
package archive

import (
	"bufio"
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewell/quayside/internal/sys/disk"
)

const (
	defaultPatience = 10 * time.Second
	// maxCalls bounds the open files or connections, and the threads that a hung disk can hold.
	maxCalls = 64
	// cachedPages of hashes take 4 MiB, and cover 2 GiB of files.
	cachedPages = 256
	// checkBytes of a file are read at a time to check it, and pieceBytes count as progress.
	checkBytes, pieceBytes = 4 << 20, 256 << 10
)

// What can be wrong with an archive. After the last two, putting the file again mends it.
var (
	ErrSlow = errors.New("the archive is too slow")
	ErrDown = errors.New("the archive cannot be used")
	// ErrPassing is an [ErrDown] that says nothing of the files, as a store's "slow down" or a connection that is cut.
	ErrPassing = fmt.Errorf("%w for now", ErrDown)
	ErrMissing = errors.New("the archive lacks a file")
	ErrDamaged = errors.New("the archive has a damaged file")
)

// Lost reports whether err says that a file is missing or damaged, which waiting will not mend.
func Lost(err error) bool { return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged) }

// Failed reports whether err is the archive's fault.
func Failed(err error) bool { return Lost(err) || errors.Is(err, ErrSlow) || errors.Is(err, ErrDown) }

// store holds bytes by key. A missing key gives [fs.ErrNotExist], and a range past the end too few bytes.
type store interface {
	put(ctx context.Context, key string, content io.Reader, size int64, md5 []byte) error
	get(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error)
	// sync makes sure that what can be read at key would survive a power loss.
	sync(key string) error
	// remove succeeds if there is no such key.
	remove(ctx context.Context, key string) error
	// list tells found of the last element of each key that lies directly in dir.
	list(ctx context.Context, dir string, found func(name string, size int64)) error
}

// Archive is safe for concurrent use.
type Archive struct {
	// Patience is how long the store may make no progress. Change these three only before the first call.
	Patience time.Duration
	// Persistence is how long a call is repeated after an [ErrPassing].
	Persistence time.Duration
	// UnreadableAfter is how long a store that is otherwise well must fail to read a file before that is damage. With 0 it never is.
	UnreadableAfter time.Duration

	store    store
	remote   bool
	location string
	calls    chan struct{}
	pages    *lru.Cache[Hash, []byte]
	failing  *lru.Cache[string, time.Time] // by key, since when
}

func newArchive(s store, location string) *Archive {
	pages, _ := lru.New[Hash, []byte](cachedPages) // it fails only for no size
	failing, _ := lru.New[string, time.Time](maxFailing)
	_, remote := s.(*bucket)
	return &Archive{
		Patience: defaultPatience, Persistence: nodePersistence, UnreadableAfter: defaultUnreadableAfter,
		store: s, remote: remote, location: location, calls: make(chan struct{}, maxCalls), pages: pages, failing: failing,
	}
}

// String returns the folder or the URL.
func (a *Archive) String() string { return a.location }

// Put stores what write produces, under a name such as "blocks/3/7", and returns once it has read all of it back.
// It may call write several times, for the same bytes. If the archive has that file whole already, it stores nothing.
func (a *Archive) Put(ctx context.Context, name string, write func(io.Writer) error) (File, error) {
	f, hashes, err := seal(name, write)
	if err != nil {
		return f, err
	}
	if err := a.Check(ctx, f); err == nil {
		return f, a.Sync(ctx, f)
	} else if !Lost(err) {
		return f, err
	}
	sum := md5.New() // a bucket under Object Lock takes nothing without it
	if a.remote {
		if err := write(sum); err != nil {
			return f, err
		}
		_, _ = sum.Write(hashes) // a hash cannot fail
	}
	if _, err := persist(ctx, a, func() (struct{}, error) { return struct{}{}, a.upload(ctx, f, write, hashes, sum.Sum(nil)) }); err != nil {
		return f, err
	}
	if err := a.Check(ctx, f); err != nil {
		return f, fmt.Errorf("reading back what was just stored: %w", err)
	}
	return f, nil
}

// Describe returns the file that [Archive.Put] would store.
func Describe(name string, write func(io.Writer) error) (File, error) {
	f, _, err := seal(name, write)
	return f, err
}

func seal(name string, write func(io.Writer) error) (_ File, hashes []byte, _ error) {
	if !fs.ValidPath(name) {
		return File{}, nil, fmt.Errorf("%q cannot name a file of an archive", name)
	}
	var tree hasher
	if err := write(&tree); err != nil {
		return File{}, nil, err
	}
	hashes, root := tree.finish()
	return File{Name: name, Size: tree.size, Hash: root}, hashes, nil
}

func (a *Archive) upload(ctx context.Context, f File, write func(io.Writer) error, hashes, sum []byte) error {
	content, pipe := io.Pipe()
	written := make(chan error, 1)
	go func() {
		w := bufio.NewWriterSize(pipe, pieceBytes)
		err := write(w)
		if err == nil {
			_, _ = w.Write(hashes) // the flush reports a failure
			err = w.Flush()
		}
		_ = pipe.CloseWithError(err)
		written <- err
	}()
	_, err := call(ctx, a, f.Key(), func(ctx context.Context, dog watchdog) (struct{}, error) {
		size := f.Size + int64(len(hashes))
		return struct{}{}, a.store.put(ctx, f.Key(), &sending{watch(content, dog.progress), size, dog}, size, sum)
	})
	_ = content.Close()
	if own := <-written; own != nil && !errors.Is(own, io.ErrClosedPipe) {
		return own
	}
	return err
}

// Check reads all of a file, past any cache.
func (a *Archive) Check(ctx context.Context, f File) error {
	var tree hasher
	for tree.size < f.Size {
		piece, err := a.get(ctx, f, tree.size, min(checkBytes, f.Size-tree.size))
		if err != nil {
			return err
		}
		_, _ = tree.Write(piece) // a hash cannot fail
	}
	hashes, root := tree.finish()
	stored, err := a.get(ctx, f, f.Size, int64(len(hashes)))
	if err == nil && (root != f.Hash || !bytes.Equal(stored, hashes)) {
		return fault(ErrDamaged, f.Key(), "it does not have the hash in its name")
	}
	return err
}

// Sync makes a file that was found, and not put, survive a power loss. A killed writer or a plain copy may have left it unsaved.
func (a *Archive) Sync(ctx context.Context, f File) error {
	_, err := call(ctx, a, f.Key(), func(context.Context, watchdog) (struct{}, error) { return struct{}{}, a.store.sync(f.Key()) })
	return err
}

// Remove is only for a file whose content the archive has in another.
func (a *Archive) Remove(ctx context.Context, f File) error {
	_, err := persist(ctx, a, func() (struct{}, error) {
		return call(ctx, a, f.Key(), func(ctx context.Context, _ watchdog) (struct{}, error) {
			return struct{}{}, a.store.remove(ctx, f.Key())
		})
	})
	return err
}

// List returns the files whose names lie directly in dir, by name, but for any that are cut short. That is the archive's word: reads
// will match the hashes that it gives, but only the caller can judge whether the content is true.
func (a *Archive) List(ctx context.Context, dir string) ([]File, error) {
	return a.list(ctx, dir, false)
}

// ListAll is [Archive.List] with the files that are cut short too, for a caller that is about to give up what is not there.
func (a *Archive) ListAll(ctx context.Context, dir string) ([]File, error) {
	return a.list(ctx, dir, true)
}

func (a *Archive) list(ctx context.Context, dir string, short bool) ([]File, error) {
	return persist(ctx, a, func() ([]File, error) { return a.listOnce(ctx, dir, short) })
}

func (a *Archive) listOnce(ctx context.Context, dir string, short bool) ([]File, error) {
	return call(ctx, a, dir, func(ctx context.Context, dog watchdog) (files []File, _ error) {
		err := a.store.list(ctx, dir, func(name string, size int64) {
			dog.progress()
			if f, ok := ParseKey(path.Join(dir, name)); ok && (short || size >= rootOffset(f.Size)+sha256.Size) {
				files = append(files, f)
			}
		})
		slices.SortStableFunc(files, func(a, b File) int { return strings.Compare(a.Name, b.Name) })
		return files, err
	})
}

// Probe reads only a file's last bytes, which finds one that is missing or cut short.
func (a *Archive) Probe(ctx context.Context, f File) error {
	root, err := a.get(ctx, f, rootOffset(f.Size), sha256.Size)
	if err == nil && Hash(root) != f.Hash {
		return fault(ErrDamaged, f.Key(), "it does not end with the hash in its name")
	}
	return err
}

// ReadPiece reads bytes whose SHA-256 the caller knows. That takes one request, even for a file's first read.
func (a *Archive) ReadPiece(ctx context.Context, f File, offset, size int64, want Hash) ([]byte, error) {
	piece, err := a.get(ctx, f, offset, size)
	if err == nil && sha256.Sum256(piece) != want {
		return nil, fault(ErrDamaged, f.Key(), fmt.Sprintf("the bytes from %d are not what was stored", offset))
	}
	return piece, err
}

// get returns stored bytes, unchecked.
func (a *Archive) get(ctx context.Context, f File, offset, size int64) ([]byte, error) {
	key := f.Key()
	return persist(ctx, a, func() ([]byte, error) {
		got, err := a.getOnce(ctx, key, offset, size)
		return got, a.judge(ctx, key, err, func() error {
			_, err := a.getOnce(ctx, key, offset, size)
			return err
		})
	})
}

func (a *Archive) getOnce(ctx context.Context, key string, offset, size int64) ([]byte, error) {
	return call(ctx, a, key, func(ctx context.Context, dog watchdog) ([]byte, error) {
		body, err := a.store.get(ctx, key, offset, size)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		got := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
		if _, err := got.ReadFrom(watch(io.LimitReader(body, size), dog.progress)); err != nil {
			return nil, disk.Unreadable(err)
		}
		if int64(got.Len()) < size {
			return nil, errShort
		}
		return got.Bytes(), nil
	})
}
