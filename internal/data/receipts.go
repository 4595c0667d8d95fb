package data

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewell/quayside/internal/core/ledger"
)

// maxReported bounds the receipts that are kept of one peer. It is more than its room could hold.
const maxReported = 2 * ledger.MaxPooledChunks

// Note is how a validator tells its peers of a receipt. It has the label, so that they can fetch the chunk.
type Note struct {
	Label   ledger.Label
	Receipt ledger.Receipt
}

// NoteSize is the length of an encoded [Note].
const NoteSize = ledger.LabelSize + ledger.ReceiptSize

// Append appends the note's encoding to dst.
func (n Note) Append(dst []byte) []byte { return n.Receipt.Append(n.Label.Append(dst)) }

// ReadNotes decodes a run of notes, and checks nothing.
func ReadNotes(encoded []byte) (notes []Note, _ error) {
	if len(encoded)%NoteSize != 0 {
		return nil, fmt.Errorf("%d bytes are not a whole number of receipts", len(encoded))
	}
	for note := range slices.Chunk(encoded, NoteSize) {
		label, receipt := [ledger.LabelSize]byte(note), [ledger.ReceiptSize]byte(note[ledger.LabelSize:])
		notes = append(notes, Note{ledger.ReadLabel(label), ledger.ReadReceipt(receipt)})
	}
	return notes, nil
}

type receipt struct {
	ledger.Receipt
	retryAt time.Time // before this, its signer is not asked for the chunk again
}

func (e *entry) count() (receipts int) {
	for _, r := range e.receipts {
		if r != nil {
			receipts++
		}
	}
	return receipts
}

func (s *Store) setReceipt(e *entry, validator uint8, r *receipt) {
	if e.receipts[validator] != nil {
		s.reported[validator]--
	}
	if r != nil {
		s.reported[validator]++
	}
	e.receipts[validator] = r
	if e.count() < s.era.Validators.Quorum() {
		e.quorumAt = time.Time{}
	} else if e.quorumAt.IsZero() {
		e.quorumAt = time.Now()
	}
}

// renew promises to keep a chunk that is on the disk.
func (s *Store) renew(e *entry) {
	defer s.Receipted.Notify()
	if e.promisedAt != nil && s.height < *e.promisedAt+renewAfter {
		return
	}
	e.promisedAt = new(s.height)
	if s.self >= 0 {
		seat := uint8(s.self)
		s.setReceipt(e, seat, &receipt{Receipt: e.label.Receipt(s.key, s.era.SigningID, seat, s.height)})
	}
}

// receiptOf returns nil also for a place that the era does not have.
func (e *entry) receiptOf(validator int) *receipt {
	if validator < 0 || validator >= len(e.receipts) {
		return nil
	}
	return e.receipts[validator]
}

// current reports whether a receipt can be of use in the next block or soon after.
func (s *Store) current(r ledger.Receipt) bool {
	return r.GoodFor(s.height+1) || r.Height > s.height && r.Height-s.height <= ledger.ReceiptBlocks
}

func (s *Store) dropOldReceipts(e *entry) {
	for validator, r := range e.receipts {
		if r != nil && !s.current(r.Receipt) {
			s.setReceipt(e, uint8(validator), nil)
		}
	}
}

// Notes returns this validator's receipts for the chunks that wait, by number, and the height that it has.
func (s *Store) Notes() (notes []Note, height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, e := range s.entries {
		if own := e.receiptOf(s.self); own != nil && !e.needed && e.label.Signer == s.cursor.Operator {
			notes = append(notes, Note{e.label, own.Receipt})
		}
	}
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Compare(a.Label.Number, b.Label.Number) })
	return notes, s.height
}

// Hear takes a note from the validator whose receipt it has. One that is of no use here is dropped,
// since peers repeat theirs after each block. Its signature is checked only if this validator comes to propose it.
func (s *Store) Hear(note Note) {
	s.mu.Lock()
	useful, known := s.useful(note), s.knows(note.Label)
	s.mu.Unlock()
	if !useful || !known && s.rules.CheckLabel(note.Label) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.useful(note) {
		return
	}
	e := s.entry(note.Label)
	s.setReceipt(e, note.Receipt.Validator, &receipt{Receipt: note.Receipt})
	if e.data == nil {
		if e.fetchAt.IsZero() {
			e.fetchAt = time.Now().Add(s.fetchAfter())
		}
		s.Heard.Notify()
	}
}

// knows reports whether the label has been checked before.
func (s *Store) knows(label ledger.Label) bool {
	e := s.entries[label.Summary]
	return e != nil && e.label == label
}

func (s *Store) useful(note Note) bool {
	from := note.Receipt.Validator
	if int(from) >= len(s.reported) || int(from) == s.self || !s.current(note.Receipt) || s.cursor.Admits(note.Label) != nil {
		return false
	}
	if e := s.entries[note.Label.Summary]; e != nil && e.receipts[from] != nil {
		return note.Receipt.Height > e.receipts[from].Height || e.label.Signer != note.Label.Signer
	}
	return s.reported[from] < maxReported
}
