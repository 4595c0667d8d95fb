package reads

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewell/quayside/internal/node/verifier/disputelog"
	"github.com/tidewell/quayside/internal/node/verifier/replica"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// A node that starts from a snapshot takes the roots up to it on trust, until a refill has
// computed them. That is owed whether or not history has room for their blocks.

// trustFormat holds the last batch whose root is taken on trust, or 0.
var trustFormat = disk.Format{Name: "on trust", Version: 1}

func (h *Historian) trustPath() string { return filepath.Join(h.Data, "on-trust") }

func (h *Historian) trustThrough(batch uint64) error {
	if err := trustFormat.WriteBytes(h.trustPath(), binary.LittleEndian.AppendUint64(nil, batch)); err != nil {
		return err
	}
	h.trusted.Store(batch)
	return nil
}

// TrustNothing notes that the node has computed every root so far.
func (h *Historian) TrustNothing() error { return h.trustThrough(0) }

// OnTrust reports whether any root is taken on trust.
func (h *Historian) OnTrust() bool { return h.trusted.Load() > 0 }

// trustNote says which roots are taken on trust, or returns "" if none is.
func (h *Historian) trustNote() string {
	batch := h.trusted.Load()
	if batch == 0 {
		return ""
	}
	if final := h.Ledger.Get().Final.Batch; final < batch && h.Ready() == nil {
		return fmt.Sprintf("the state of batch %d is %s: it is not final yet, so this node proves no balance and judges no root of batches %d to %d",
			batch, disputelog.OnTrust, final+1, batch)
	}
	return fmt.Sprintf("the final roots through batch %d are %s%s", batch, disputelog.OnTrust, h.checkNote("their"))
}

func (h *Historian) checkNote(whose string) string {
	switch progress := h.refilled.Load(); {
	case progress == nil:
		return ""
	case progress.problem != nil:
		return ", and cannot be checked for now"
	default:
		return fmt.Sprintf(", and %s check is at block %d", whose, progress.height)
	}
}

func (h *Historian) readTrust() (uint64, error) {
	note, err := trustFormat.ReadBytes(h.trustPath())
	if err != nil {
		return 0, err
	} else if len(note) != 8 {
		return 0, fmt.Errorf("%s: %w: it has %d bytes", h.trustPath(), disk.ErrDamaged, len(note))
	}
	return binary.LittleEndian.Uint64(note), nil
}

// recallTrust needs history to be open. With no file, only history can show that the node has computed every root.
func (h *Historian) recallTrust(final uint64) error {
	batch, err := h.readTrust()
	if !errors.Is(err, os.ErrNotExist) && !replica.IsDamage(err) {
		h.trusted.Store(batch)
		return err
	}
	compared, err := h.checkStored(final)
	if err != nil {
		return err
	} else if compared == final {
		return h.trustThrough(0)
	}
	return h.trustThrough(final)
}

// checkStored compares the final and the true root of each batch that history has, up to final, and counts those batches.
// The first releases stored both, but dropped their alarm at the next true root.
func (h *Historian) checkStored(final uint64) (compared uint64, _ error) {
	const pageBatches = 1000
	recorded := h.History.View()
	for first := uint64(1); first <= final; first += pageBatches {
		// What cannot be read stays uncounted, so the refill checks it.
		page, _ := recorded.Batches(first, min(first+pageBatches-1, final), false, pageBatches)
		for _, b := range page {
			if b.TrueRoot == "" {
				continue
			}
			compared++
			if b.FinalRoot != b.TrueRoot && b.Number >= b.PeriodLast {
				if err := h.Diverge(cmp.Or(b.PeriodFirst, b.Number)); err != nil {
					return 0, err
				}
			}
		}
	}
	return compared, nil
}
