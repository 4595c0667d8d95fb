package replica

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidewell/quayside/internal/core/ledger"
	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A week has 20,160 undecided batches, each with a root and a record that never change. So a
// checkpoint holds only the latest, and names the pages that the others were written to, once.

// pageBatches is how many a checkpoint holds at most.
const pageBatches = 256

var pageFormat = disk.Format{Name: "batches", Version: 1}

type page struct {
	Truth   disputelog.Truth
	Records ledger.Records
}

// pagePath names a page by the batch that follows it.
func (r *Replica) pagePath(end uint64) string {
	return filepath.Join(r.Data, fmt.Sprintf("batches-%d", end))
}

// pageOut takes out of c what is in the pages of the checkpoint before it, and writes one more if it is due.
func (r *Replica) pageOut(c *Checkpoint, pages []uint64) error {
	c.Pages = slices.DeleteFunc(slices.Clone(pages), func(end uint64) bool { return end <= c.Truth.First })
	from := slices.Max(append([]uint64{c.Truth.First}, c.Pages...))
	c.Truth, c.Records = c.Truth.From(from), c.Records.From(from)
	if !c.sealed || c.Batch < from+pageBatches {
		return nil
	}
	full := page{c.Truth.Before(c.Batch), c.Records.Before(c.Batch)}
	c.Truth, c.Records, c.Pages = c.Truth.From(c.Batch), c.Records.From(c.Batch), append(c.Pages, c.Batch)
	return pageFormat.Write(r.pagePath(c.Batch), func(w io.Writer) error { return gob.NewEncoder(w).Encode(full) })
}

// pageIn undoes pageOut.
func (r *Replica) pageIn(c *Checkpoint) error {
	var all page
	for _, end := range c.Pages {
		var next page
		err := pageFormat.Read(r.pagePath(end), func(r *bufio.Reader) error { return gob.NewDecoder(r).Decode(&next) })
		if errors.Is(err, os.ErrNotExist) {
			return errMissing(r.pagePath(end))
		} else if err != nil {
			return err
		}
		all = page{all.Truth.Join(next.Truth), all.Records.Join(next.Records)}
	}
	c.Truth, c.Records = all.Truth.Join(c.Truth), all.Records.Join(c.Records)
	return nil
}

// removeUnneeded deletes the checkpoints other than c, and the pages that it does not name.
func (r *Replica) removeUnneeded(c *Checkpoint) error {
	needed := map[string]bool{r.CheckpointPath(c.Batch): true}
	for _, end := range c.Pages {
		needed[r.pagePath(end)] = true
	}
	entries, err := os.ReadDir(r.Data)
	for _, entry := range entries {
		path := filepath.Join(r.Data, entry.Name())
		if kind, _, _ := strings.Cut(entry.Name(), "-"); (kind == "checkpoint" || kind == "batches") && !needed[path] {
			err = errors.Join(err, disk.Remove(path))
		}
	}
	return err
}

func errMissing(path string) error { return fmt.Errorf("%s: %w: it is missing", path, disk.ErrDamaged) }
