package verifier

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A node that starts from a snapshot takes the roots up to it on trust, until a refill has
// computed them. That is owed whether or not history has room for their blocks.

// trustFormat holds the last batch whose root is taken on trust, or 0.
var trustFormat = disk.Format{Name: "on trust", Version: 1}

func (n *node) trustPath() string { return filepath.Join(n.data, "on-trust") }

func (n *node) trustThrough(batch uint64) error {
	if err := trustFormat.WriteBytes(n.trustPath(), binary.LittleEndian.AppendUint64(nil, batch)); err != nil {
		return err
	}
	n.trusted.Store(batch)
	return nil
}

// trustNote says which roots are taken on trust, or returns "" if none is.
func (n *node) trustNote() string {
	batch := n.trusted.Load()
	if batch == 0 {
		return ""
	}
	note := fmt.Sprintf("the final roots through batch %d are %s", batch, disputelog.OnTrust)
	switch progress := n.refilled.Load(); {
	case progress == nil:
		return note
	case progress.problem != nil:
		return note + ", and cannot be checked for now"
	default:
		return fmt.Sprintf("%s, and their check is at block %d", note, progress.height)
	}
}

func (n *node) readTrust() (uint64, error) {
	note, err := trustFormat.ReadBytes(n.trustPath())
	if err != nil {
		return 0, err
	} else if len(note) != 8 {
		return 0, fmt.Errorf("%s: %w: it has %d bytes", n.trustPath(), disk.ErrDamaged, len(note))
	}
	return binary.LittleEndian.Uint64(note), nil
}

// recallTrust needs history to be open. With no file, only history can show that the node has computed every root.
func (n *node) recallTrust(final uint64) error {
	batch, err := n.readTrust()
	if !errors.Is(err, os.ErrNotExist) && !isDamage(err) {
		n.trusted.Store(batch)
		return err
	}
	compared, err := n.checkStored(final)
	if err != nil {
		return err
	} else if compared == final {
		return n.trustThrough(0)
	}
	return n.trustThrough(final)
}

// checkStored compares the final and the true root of each batch that history has, up to final, and counts those batches.
// The first releases stored both, but dropped their alarm at the next true root.
func (n *node) checkStored(final uint64) (compared uint64, _ error) {
	const pageBatches = 1000
	recorded := n.history.View()
	for first := uint64(1); first <= final; first += pageBatches {
		// What cannot be read stays uncounted, so the refill checks it.
		page, _ := recorded.Batches(first, min(first+pageBatches-1, final), false, pageBatches)
		for _, b := range page {
			if b.TrueRoot == "" {
				continue
			}
			compared++
			if b.FinalRoot != b.TrueRoot && b.Number >= b.PeriodLast {
				if err := n.diverge(cmp.Or(b.PeriodFirst, b.Number)); err != nil {
					return 0, err
				}
			}
		}
	}
	return compared, nil
}
