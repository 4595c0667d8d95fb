//go:build !guest

package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
)

func (v View) keyring(account uint32) *keyring {
	return &read[keyringCell](v, keyringIndex(account))[account%notesPerCell]
}

func (v View) keyNote(key uint64) *keyNote {
	return &read[keyNoteCell](v, keyNoteIndex(key%MaxKeys))[key%notesPerCell]
}

// isRevoked is [Host.isRevoked].
func (v View) isRevoked(index uint64, key *keyCell) bool {
	ring := v.keyring(key.account)
	return key.revoked || index < uint64(ring.keysFrom) && v.keyNote(index).keptIn != ring.round
}

func (v View) key(index uint64) Key {
	c := read[keyCell](v, keyRegion|index)
	key := c.view(index)
	key.Revoked = v.isRevoked(index, c)
	return key
}

// RevokedAfter returns the keys that were revoked in a later block, newest first. The state has only days, and one for all of
// a keyring's keys, so it returns some earlier ones too. It knows of none from before edition 3. It reads every key.
func (v View) RevokedAfter(height uint64) (keys []uint64) {
	if v.Edition() < frame.EndStateEdition {
		return nil
	}
	day := read[terms](v, termsIndex).day(height)
	for next := v.KeyCount(); next > 0; next-- {
		index := next - 1
		key := read[keyCell](v, keyRegion|index)
		if key.revoked && v.keyNote(index).revokedOn > day || !key.revoked && v.isRevoked(index, key) && v.keyring(key.account).day >= day {
			keys = append(keys, index)
		}
	}
	return keys
}

// LimitedAfter is [View.RevokedAfter] for the working keys whose grants have changed.
func (v View) LimitedAfter(height uint64) (keys []uint64) {
	if v.Edition() < frame.EndStateEdition {
		return nil
	}
	day := read[terms](v, termsIndex).day(height)
	for next := v.KeyCount(); next > 0; next-- {
		if index := next - 1; v.keyNote(index).limitedOn > day && !v.key(index).Revoked {
			keys = append(keys, index)
		}
	}
	return keys
}
