package volumes

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// fileBytes bounds the local disk that writing takes. A volume fits in one file, and the largest directory in a hundred.
const fileBytes = 1 << 30

// scratch is a local file that is of no use after a crash.
type scratch struct {
	*bufio.Writer
	file disk.File
}

func (l *Library) scratchDir() string { return filepath.Join(l.Dir, "scratch") }

func (l *Library) newScratch(ctx context.Context) (*scratch, error) {
	if l.Room != nil { // all that is written there is bound for the archive
		if err := l.Room(ctx); err != nil {
			return nil, err
		}
	}
	if err := disk.MkdirAll(l.scratchDir()); err != nil {
		return nil, err
	}
	path := filepath.Join(l.scratchDir(), fmt.Sprint(l.scratches.Add(1)))
	file, err := disk.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
	return &scratch{bufio.NewWriterSize(file, 64<<10), file}, err
}

// content writes out the file's first bytes.
func (s *scratch) content(size int64) func(io.Writer) error {
	return func(w io.Writer) error {
		if err := s.Flush(); err != nil {
			return err
		}
		_, err := io.CopyN(w, io.NewSectionReader(s.file, 0, size), size)
		return err
	}
}

func (s *scratch) discard() {
	_ = errors.Join(s.file.Close(), disk.Remove(s.file.Name())) // the next start removes what is left
}

// writer writes one volume or directory. It does nothing after its first failure, which finish returns.
type writer struct {
	ctx     context.Context
	library *Library
	ref     Ref
	footer  footer
	err     error

	file *scratch
	size int64

	table, chunks treeWriter
	leaf          []uint64
	buffer        []byte
}

func (l *Library) newWriter(ctx context.Context, span segmentlog.Span, level int) *writer {
	return &writer{ctx: ctx, library: l, ref: Ref{Span: span, Level: level}}
}

func (w *writer) close() {
	if w.file != nil {
		w.file.discard()
	}
	w.file, w.size = nil, 0
}

func (w *writer) put(data []byte) piece {
	if w.size >= w.library.fileBytes {
		w.endFile()
	}
	if w.err == nil && w.file == nil {
		file, err := w.library.newScratch(w.ctx)
		if w.err = err; err == nil {
			w.file = file
		}
	}
	if w.err != nil {
		return piece{}
	}
	p := piece{len(w.footer.files), w.size, int64(len(data)), sha256.Sum256(data)}
	w.size += p.size
	_, w.err = w.file.Write(data)
	return p
}

func (w *writer) endFile() {
	defer w.close()
	if w.err != nil {
		return
	}
	const folderBlocks = 100_000
	first, last := w.ref.From.Height+1, w.ref.To.Height
	name := fmt.Sprintf("%s%d/%d-%d-%d-%d", w.library.Prefix, first/folderBlocks, first, last, w.ref.Level, len(w.footer.files))
	w.ref.File, w.err = w.library.store(w.ctx, name, w.file.content(w.size))
	w.footer.files = append(w.footer.files, w.ref.File)
}

// addEntry takes the table's entries in order.
func (w *writer) addEntry(entry uint64) error {
	if n := len(w.leaf); n > 0 && w.leaf[n-1] == entry {
		return nil
	} else if n == leafEntries {
		w.endLeaf()
	}
	w.leaf = append(w.leaf, entry)
	return w.err
}

func (w *writer) endLeaf() {
	w.buffer = appendLeaf(w.buffer[:0], w.leaf)
	w.table.add(w, 0, link{keys{last: w.leaf[len(w.leaf)-1]}, w.put(w.buffer)})
	w.leaf = w.leaf[:0]
	if w.err == nil {
		w.err = w.library.giveWay(w.ctx)
	}
}

func (w *writer) finish() (Ref, error) {
	if len(w.leaf) > 0 {
		w.endLeaf()
	}
	w.footer.table, w.footer.chunks = w.table.finish(w), w.chunks.finish(w)
	if w.size >= w.library.fileBytes { // the footer lists all files but its own
		w.endFile()
	}
	encoded := w.footer.encode()
	last := w.put(encoded)
	w.ref.FooterBytes, w.ref.FooterSum = last.size, last.sum
	w.endFile()
	if w.err == nil && w.ref.Level > 0 {
		spare, err := w.library.storeBytes(w.ctx, spareOf(w.ref).Name, encoded)
		w.ref.SpareHash, w.err = spare.Hash, err
	}
	return w.ref, w.err
}

// treeWriter has the unfinished branch at each depth.
type treeWriter [][]link

func (t *treeWriter) add(w *writer, depth int, l link) {
	if depth == len(*t) {
		*t = append(*t, nil)
	}
	(*t)[depth] = append((*t)[depth], l)
	if len((*t)[depth]) == w.library.branchLinks {
		t.endBranch(w, depth)
	}
}

func (t *treeWriter) endBranch(w *writer, depth int) {
	if branch := (*t)[depth]; len(branch) > 0 {
		(*t)[depth] = nil
		t.add(w, depth+1, link{branch[len(branch)-1].keys, w.put(appendList(nil, branch, appendLink))})
	}
}

func (t *treeWriter) finish(w *writer) tree {
	if len(*t) == 0 {
		return tree{}
	}
	for depth := 0; depth+1 < len(*t); depth++ { // which may grow
		t.endBranch(w, depth)
	}
	return tree{len(*t) - 1, (*t)[len(*t)-1]}
}
