package rules

import "encoding/binary"

// An account can have any number of keys, and a key any number of grants, while an operation's work is bounded. So to end them all,
// the rules only draw a line. Say an account has keys 7, 20 and 31, and keeps 20 when the table has 40. Its keyring then says
// "round 1, below 40", and key 20's note "kept in round 1". Keys 7 and 31 are revoked, though their cells have not changed.

// keyring is what an account's last revoke_other_keys left. Most accounts never write theirs.
type keyring struct {
	round    uint64 // counts them
	keysFrom uint32 // a key below this works only if it was kept in this round
	day      uint32 // of this round
	// Fingerprints of the last two public keys that were barred, newest first, and a top bit if it has had a key without the fee.
	marks uint64

	plainNext uint64 // 1 + the number of its last reference that had no aliases; the annex has no room for it
}

const (
	waivedMark = 1 << 63
	barBits    = 31
	barMask    = 1<<barBits - 1
)

// fingerprint is never 0.
func fingerprint(public *[32]byte) uint64 {
	return uint64(binary.LittleEndian.Uint32(public[:]))%barMask + 1
}

func (r *keyring) bars(public *[32]byte) bool {
	return r.marks&barMask == fingerprint(public) || r.marks>>barBits&barMask == fingerprint(public)
}

func (r *keyring) bar(public *[32]byte) {
	if !r.bars(public) {
		r.marks = r.marks&waivedMark | r.marks&barMask<<barBits | fingerprint(public)
	}
}

// keyNote is more of a key.
type keyNote struct {
	keptIn     uint64 // a round of its keyring
	revokedOn  uint32 // 1 + the day, if it was revoked singly under edition 3 or later
	lastSerial uint32 // the highest of its noted grants
	grantsFrom uint32 // unless this is 0, a grant counts only if it is noted, with at least this serial
	limitedOn  uint32 // 1 + the day on which its grants last changed, under edition 3 or later
	forced     bool   // a revoke_grants for it has come through the inbox
	Unused     [7]byte
}

const notesPerCell = 2

type (
	keyringCell [notesPerCell]keyring
	keyNoteCell [notesPerCell]keyNote
)

func keyringIndex(account uint32) uint64 { return keyringRegion + uint64(account/notesPerCell) }
func keyNoteIndex(key uint64) uint64     { return keyNoteRegion + key/notesPerCell }

// These return a part of a cell for one step.

func (h *Host) keyring(account uint32) *keyring {
	return &get[keyringCell](h, keyringIndex(account))[account%notesPerCell]
}

func (h *Host) editKeyring(account uint32) *keyring {
	return &edit[keyringCell](h, keyringIndex(account))[account%notesPerCell]
}

func (h *Host) keyNote(key uint64) *keyNote {
	return &get[keyNoteCell](h, keyNoteIndex(key))[key%notesPerCell]
}

func (h *Host) editKeyNote(key uint64) *keyNote {
	return &edit[keyNoteCell](h, keyNoteIndex(key))[key%notesPerCell]
}

// isRevoked reports whether a key has been, singly or with others. It does not end the step.
func (h *Host) isRevoked(index uint64, key *keyCell) bool {
	if key.revoked {
		return true
	}
	ring := h.keyring(key.account)
	return index < uint64(ring.keysFrom) && h.keyNote(index).keptIn != ring.round
}

// counts reports whether one of the key's grants has come since its last revoke_grants.
func (n *keyNote) counts(g *grantCell) bool {
	return n.grantsFrom == 0 || g.noted && g.serial >= n.grantsFrom
}
