package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewell/quayside/internal/core/merkle"
)

// A stored file is its content, and then the levels of a hash tree:
//
//	content | SHA-256 of each page of the content | SHA-256 of each page of those | ... | one hash, the root
//
// Two levels of pages cover 4 GiB, so a first read anywhere takes three requests, and later ones nearby take one.
// The key is name.size.root.v1.
const (
	pageBytes = 16 << 10
	keySuffix = "v1"
	// sizeBits bounds the size that a key may state, so that no sum of offsets overflows.
	sizeBits = 48
)

// Hash is a SHA-256.
type Hash = merkle.Hash

// File is all that its owner must keep of a file, to find it and to check it.
type File struct {
	Name string
	Size int64 // of the content
	Hash Hash
}

// Key returns the file's path in the archive.
func (f File) Key() string {
	return f.Name + "." + strconv.FormatInt(f.Size, 10) + "." + hex.EncodeToString(f.Hash[:]) + "." + keySuffix
}

// ParseKey is the reverse of [File.Key].
func ParseKey(key string) (f File, ok bool) {
	parts := strings.Split(key, ".")
	name := len(parts) - 3
	if name < 1 {
		return f, false
	}
	size, err := strconv.ParseUint(parts[name], 10, sizeBits)
	f.Name, f.Size = strings.Join(parts[:name], "."), int64(size)
	ok = err == nil && f.Hash.UnmarshalText([]byte(parts[name+1])) == nil && f.Key() == key
	return f, ok
}

func pagesIn(size int64) int64 { return max(1, (size+pageBytes-1)/pageBytes) }

// rootOffset returns how far the root lies from the start of a level of that size.
func rootOffset(size int64) int64 {
	if size <= pageBytes {
		return size
	}
	return size + rootOffset(pagesIn(size)*sha256.Size)
}

// hasher makes the tree of what is written to it.
type hasher struct {
	size         int64
	page, hashes []byte
}

func (h *hasher) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if len(h.page) == pageBytes {
			h.endPage()
		}
		n := min(len(rest), pageBytes-len(h.page))
		h.page, rest = append(h.page, rest[:n]...), rest[n:]
	}
	h.size += int64(len(p))
	return len(p), nil
}

func (h *hasher) endPage() {
	sum := sha256.Sum256(h.page)
	h.page, h.hashes = h.page[:0], append(h.hashes, sum[:]...)
}

// finish returns all that is stored after the content.
func (h *hasher) finish() (levels []byte, root Hash) {
	h.endPage()
	if len(h.hashes) == sha256.Size {
		return h.hashes, Hash(h.hashes)
	}
	var next hasher
	_, _ = next.Write(h.hashes) // a hash cannot fail
	above, root := next.finish()
	return append(h.hashes, above...), root
}

// Reader returns a file's content. Each read is one request for the whole pages that it touches, so read much at a time.
// It holds nothing open, and gives no byte that the file's hash does not prove.
func (a *Archive) Reader(ctx context.Context, f File) *io.SectionReader {
	return io.NewSectionReader(level{ctx: ctx, archive: a, file: f, size: f.Size}, 0, f.Size)
}

// level is a file's content, or a level of its tree.
type level struct {
	ctx         context.Context
	archive     *Archive
	file        File
	start, size int64
}

// ReadAt is asked only for what lies within the level.
func (l level) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	pages, err := l.pages(offset/pageBytes, pagesIn(offset+int64(len(p))))
	if err != nil {
		return 0, err
	}
	return copy(p, pages[offset%pageBytes:]), nil
}

// pages fetches and checks those from first up to end.
func (l level) pages(first, end int64) ([]byte, error) {
	pages, err := l.archive.get(l.ctx, l.file, l.start+first*pageBytes, min(end*pageBytes, l.size)-first*pageBytes)
	if err != nil {
		return nil, err
	}
	number := first
	for page := range slices.Chunk(pages, pageBytes) {
		want, err := l.hashOf(number)
		if err != nil {
			return nil, err
		}
		if sha256.Sum256(page) != want {
			return nil, fault(ErrDamaged, l.file.Key(), fmt.Sprintf("the page at byte %d is not what was stored", l.start+number*pageBytes))
		}
		number++
	}
	return pages, nil
}

// hashOf returns the proven hash of one of the level's pages.
func (l level) hashOf(page int64) (Hash, error) {
	if l.size <= pageBytes {
		return l.file.Hash, nil
	}
	above, offset := l, page*sha256.Size
	above.start, above.size = l.start+l.size, pagesIn(l.size)*sha256.Size
	number := offset / pageBytes
	id, err := above.hashOf(number)
	if err != nil {
		return Hash{}, err
	}
	hashes, cached := l.archive.pages.Get(id)
	if !cached || int64(len(hashes)) != min(pageBytes, above.size-number*pageBytes) { // a listed key can state a false size
		if hashes, err = above.pages(number, number+1); err != nil {
			return Hash{}, err
		}
		l.archive.pages.Add(id, hashes)
	}
	return Hash(hashes[offset%pageBytes:]), nil
}
