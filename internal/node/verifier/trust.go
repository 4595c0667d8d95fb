package verifier

import (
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

// recallTrust needs history to be open. With no file, only a whole history shows that the node has run every block.
func (n *node) recallTrust(final uint64) error {
	switch batch, err := n.readTrust(); {
	case errors.Is(err, os.ErrNotExist) && n.history.View().Start().Height == 0:
		return n.trustThrough(0)
	case errors.Is(err, os.ErrNotExist), isDamage(err):
		return n.trustThrough(final)
	default:
		n.trusted.Store(batch)
		return err
	}
}
