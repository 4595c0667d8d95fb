package validator

import (
	"fmt"
	"slices"

	"github.com/tidewell/quayside/internal/data"
	"github.com/tidewell/quayside/internal/node/validator/comet"
)

// receiptPost tells each peer of this validator's receipts, and hears of theirs.
type receiptPost struct {
	chunks *data.Store
	seat   int              // in the era of the links' engine, which at its ends is not the store's
	tamper func(*data.Note) // may be nil
}

// Tell repeats every receipt after each block, since a peer drops those that it cannot yet place.
func (r receiptPost) Tell(send func([]byte) bool, await func(<-chan struct{}) bool) {
	told, toldAt := map[data.Note]bool{}, uint64(0)
	for {
		changed := r.chunks.Receipted.Next()
		notes, height := r.chunks.Notes()
		if height != toldAt {
			clear(told)
			toldAt = height
		}
		notes = slices.DeleteFunc(notes, func(n data.Note) bool { return told[n] || int(n.Receipt.Validator) != r.seat })
		for some := range slices.Chunk(notes, comet.MaxSideBytes/data.NoteSize) {
			var message []byte
			for _, note := range some {
				if r.tamper != nil {
					r.tamper(&note)
				}
				message = note.Append(message)
			}
			sent := send(message)
			for _, note := range some {
				told[note] = sent
			}
		}
		if !await(changed) {
			return
		}
	}
}

func (r receiptPost) Hear(peer uint8, message []byte) error {
	notes, err := data.ReadNotes(message)
	if err != nil {
		return err
	}
	for _, note := range notes {
		if note.Receipt.Validator != peer {
			return fmt.Errorf("validator %d sent a receipt of validator %d", peer, note.Receipt.Validator)
		}
		r.chunks.Hear(note)
	}
	return nil
}
