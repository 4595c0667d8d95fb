package volumes

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/verifier/history/segmentlog"
	"github.com/tidewell/quayside/internal/sys/archive"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Fault is a file that the archive has lost or damaged.
type Fault struct {
	Ref   Ref
	File  archive.File
	Cause string
}

// faultsFormat is how another process tells the node what it has found.
var faultsFormat = disk.Format{Name: "faults", Version: 1}

func (l *Library) faultsPath() string { return filepath.Join(l.Dir, "faults") }

// allFiles has only the last, if the node could not be opened.
func (n *node) allFiles() []archive.File {
	if n.files == nil {
		return []archive.File{n.File}
	} else if n.Level > 0 {
		return append(n.files, spareOf(n.Ref))
	}
	return n.files
}

// Survey looks for the files that lead to the first archived block after a height, so that [Library.Mend] hears of a loss
// before a reader does. It returns the height to go on from, which after the last block is 0.
func (l *Library) Survey(ctx context.Context, after uint64) (next uint64, _ error) {
	s := l.state.Load()
	rest := s.settled().Within(segmentlog.Span{From: segmentlog.Position{Height: after}, To: segmentlog.Position{Height: segmentlog.Everything.Through}})
	if len(rest) == 0 {
		return 0, nil
	}
	err := l.each(ctx, s.Refs, firstBlockOf(rest[0]), func(n *node, _ error) error {
		next = n.To.Height
		for _, f := range n.allFiles() {
			if err := l.Archive.Probe(ctx, f); archive.Lost(err) {
				l.suspect(n.Ref, f)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return after, err
	}
	return next, nil
}

func firstBlockOf(span segmentlog.Span) segmentlog.Spans {
	return segmentlog.Spans{{From: span.From, To: segmentlog.Position{Height: span.From.Height + 1}}}
}

// Check reads every byte of every file, and tells progress each height that it has reached.
func (l *Library) Check(ctx context.Context, progress func(height uint64)) (faults []Fault, _ error) {
	if l.unread != nil {
		return nil, fmt.Errorf("nothing was checked, since the node's list of its archive is lost: %w; restart the node, which makes that again", l.unread)
	}
	s := l.state.Load()
	err := l.each(ctx, s.Refs, s.spans, func(n *node, unopened error) error {
		progress(n.From.Height)
		for _, f := range n.allFiles() {
			if err := l.Archive.Check(ctx, f); archive.Lost(err) {
				faults, unopened = append(faults, Fault{n.Ref, f, err.Error()}), nil
			} else if err != nil {
				return err
			}
		}
		return unopened
	})
	return faults, err
}

// Report leaves faults for the node, which may be running, to mend.
func (l *Library) Report(faults []Fault) error {
	return faultsFormat.Write(l.faultsPath(), func(w io.Writer) error { return gob.NewEncoder(w).Encode(faults) })
}

func (l *Library) takeReport() error {
	var faults []Fault
	err := faultsFormat.Read(l.faultsPath(), func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(&faults) })
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, f := range faults {
		l.suspect(f.Ref, f.File)
	}
	return errors.Join(err, disk.Remove(l.faultsPath()))
}
