package segmentlog

import (
	"errors"
	"slices"

	"github.com/tidewell/quayside/internal/sys/disk"
)

// ErrNoRoom means that the log could take a block only by dropping some that its archive lacks.
var ErrNoRoom = errors.New("the disk has no room for more history")

// sparedSegments are the open one and the one that is being sealed. No lack of room costs a log those.
const sparedSegments = 2

// Room is how much of its disk a log leaves to others, whatever its budget.
type Room struct {
	// Reserve is the free bytes under which a log with no archive drops its oldest part.
	Reserve int64
	// Floor is the free bytes under which a log with an archive drops what that has, and then takes no more blocks.
	Floor int64
	// Yield makes it also keep the Reserve free, by dropping what the archive lacks.
	Yield bool
}

// LeaveFree sets the log's room. Any goroutine may call it.
func (l *Log) LeaveFree(room Room) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.closed.Load() {
		return nil
	}
	l.room.Store(&room)
	return l.trim()
}

// Trimmed reports whether the log has dropped its oldest part for room since it was opened.
func (l *Log) Trimmed() bool { return l.trimmed.Load() }

// OutOfRoom reports whether the log refuses blocks with [ErrNoRoom].
func (l *Log) OutOfRoom() bool { return l.outOfRoom.Load() }

func (l *Log) freeIsUnder(bytes int64) bool {
	free, err := disk.FreeBytes(l.dir)
	return err == nil && free < bytes
}

// isCramped asks for more of a log that has stopped, or each file that others delete would split its gap.
func (l *Log) isCramped() bool {
	room := l.room.Load()
	if l.OutOfRoom() {
		return l.freeIsUnder(room.Floor + room.Reserve/4)
	}
	return l.freeIsUnder(room.Floor)
}

// trim drops segments while there is no room: first those that the archive has, and then the oldest, if it may.
func (l *Log) trim() error {
	for v := l.View(); len(v.all) > sparedSegments; v = l.View() {
		room, cramped, over := l.room.Load(), l.isCramped(), v.Bytes() > l.budget
		if !cramped && !over {
			break
		}
		sound := v.archived.sound().Without(v.archived.Unseen)
		i := slices.IndexFunc(v.all[:len(v.all)-sparedSegments], func(s segment) bool { return sound.Covers(s.span()) })
		if i < 0 {
			full := l.freeIsUnder(room.Reserve)
			if v.archived.Archive != nil && (!full || !room.Yield) {
				l.outOfRoom.Store(cramped)
				return nil
			} else if !full && !over {
				break
			}
			l.trimmed.Store(true)
		}
		if err := l.drop(v.all[max(i, 0)]); err != nil {
			return err
		}
	}
	l.outOfRoom.Store(false)
	return nil
}

// hasRoomForMore reports whether blocks older than every segment would be kept, if they were filled in.
func (l *Log) hasRoomForMore(v *View) bool {
	room, withinBudget := l.room.Load(), !l.Trimmed() && v.Bytes() <= l.budget/4*3
	return (withinBudget || v.archived.Archive != nil) && !l.freeIsUnder(max(2*room.Reserve, room.Floor))
}
