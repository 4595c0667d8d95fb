//go:build !guest

package rules

import (
	. "github.com/tidewell/quayside/internal/core/exchange/events"
	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/state"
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
	key.Owner = key.Owner && !key.Revoked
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
		if v.revokedSince(day, next-1) {
			keys = append(keys, next-1)
		}
	}
	return keys
}

func (v View) revokedSince(day uint32, index uint64) bool {
	key := read[keyCell](v, keyRegion|index)
	return key.revoked && v.keyNote(index).revokedOn > day || !key.revoked && v.isRevoked(index, key) && v.keyring(key.account).day >= day
}

func (v View) limitedSince(day uint32, index uint64) bool {
	return v.keyNote(index).limitedOn > day && !v.key(index).Revoked
}

// LimitedAfter is [View.RevokedAfter] for the working keys whose grants have changed, or that have been made owners.
func (v View) LimitedAfter(height uint64) (keys []uint64) {
	if v.Edition() < frame.EndStateEdition {
		return nil
	}
	day := read[terms](v, termsIndex).day(height)
	for next := v.KeyCount(); next > 0; next-- {
		if v.limitedSince(day, next-1) {
			keys = append(keys, next-1)
		}
	}
	return keys
}

// EndedKey is a key that was revoked, or else made an owner, or whose grants were changed.
type EndedKey struct {
	Index, Account uint64
	Revoked, Owner bool
}

// EndedIn is [View.RevokedAfter] and [View.LimitedAfter] for the one block that led to this state, with some of its day's besides.
// It reads only the keys that the block's changes touch, and no more than limit of those that it touched through their keyrings.
func (v View) EndedIn(height uint64, changes []state.Journal, limit int) (ended []EndedKey) {
	if v.Edition() < frame.EndStateEdition {
		return nil
	}
	day, keys := read[terms](v, termsIndex).day(height), v.KeyCount()
	look := func(index uint64) {
		if revoked := v.revokedSince(day, index); index < keys && (revoked || v.limitedSince(day, index)) {
			key := v.key(index)
			ended = append(ended, EndedKey{index, key.Account, revoked, key.Owner})
		}
	}
	for _, journal := range changes {
		for cell := range journal.Cells(state.Index(keyringRegion), state.Index(recentRegion)) {
			for n := range uint64(notesPerCell) {
				if at := uint64(cell); at >= keyNoteRegion {
					look((at-keyNoteRegion)*notesPerCell + n)
				} else if account := (at-keyringRegion)*notesPerCell + n; v.keyring(uint32(account)).round > 0 && v.keyring(uint32(account)).day >= day {
					for _, key := range v.Keys(account, limit) {
						look(key.Index)
						limit--
					}
				}
			}
		}
	}
	return ended
}
