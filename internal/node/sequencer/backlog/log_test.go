package backlog

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidewell/quayside/internal/core/frame"
	"github.com/tidewell/quayside/internal/core/ledger"
)

func frameOf(signatures uint16, fill byte) []byte {
	return append(frame.Header{Length: 4, Signatures: signatures, Work: 9}.Append(nil), fill, fill, fill, fill)
}

func apply(t *testing.T, l *Log, session, serial uint64, write func(*Entry)) bool {
	t.Helper()
	entry := NewEntry(nil, session, serial)
	write(&entry)
	applied, err := l.Apply(entry)
	if err != nil {
		t.Fatal(err)
	}
	return applied
}

func TestEntryAfterAHoleIsIgnored(t *testing.T) {
	var l Log
	for _, tc := range []struct {
		session, serial uint64
		applied         bool
	}{{5, 0, true}, {5, 1, true}, {5, 3, false}, {6, 0, true}, {5, 2, false}, {5, 1, false}, {6, 1, true}} {
		before := l.Tickets
		if got := apply(t, &l, tc.session, tc.serial, func(e *Entry) { e.Frame(frameOf(1, 0)) }); got != tc.applied || got != (l.Tickets > before) {
			t.Errorf("%+v: applied = %v, tickets %d to %d", tc, got, before, l.Tickets)
		}
	}
	if l.ID != 5 {
		t.Errorf("id = %d, want the first session's", l.ID)
	}
}

func TestPostedNeedsTheHash(t *testing.T) {
	var l Log
	apply(t, &l, 1, 0, func(e *Entry) {
		e.Frame(frameOf(3, 1))
		e.Inbox(7)
		e.Frame(frameOf(2, 2))
		e.Cut()
	})
	first, second := l.Chunks[0], l.Chunks[1]
	apply(t, &l, 1, 1, func(e *Entry) { e.Posted(Link{1, second.Hash}, 10) })
	if l.Posted() != (Mark{}) || l.Made(Link{1, second.Hash}) {
		t.Fatalf("another hash gave mark %v", l.Posted())
	}
	stranger := Link{9, [32]byte{9}}
	apply(t, &l, 1, 2, func(e *Entry) {
		e.Posted(first.Link, 10)
		e.Adopt(stranger, 77)
	})
	moved := l.Chunks[0].Body
	if l.Posted() != (Mark{3, 10}) || l.ID != 77 || l.Made(stranger) || l.Made(Link{Number: 5}) ||
		moved.Number != 10 || moved.Prev != stranger.Hash || moved.Inbox != 7 || !reflect.DeepEqual(moved.Frames, second.Body.Frames) {
		t.Fatalf("after adopting: %+v, with %+v", l, moved)
	}
}

// A node that restarts from a snapshot at every step must cut the same chunks
// as one that never does, and earlier copies of the log must not change.
func TestSnapshotsAndCopies(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	steady, restarted := new(Log), new(Log)
	sameStamp := func(a, b Step) bool { return a.Stamp == b.Stamp }
	for serial := range uint64(3000) {
		entry := NewEntry(nil, 1, serial)
		switch action := random.IntN(12); {
		case action < 2:
			entry.Cut()
		case action == 2:
			entry.Inbox(serial)
		case action == 3 && len(steady.Chunks) > 0:
			entry.Posted(steady.Chunks[random.IntN(len(steady.Chunks))].Link, serial)
		case action == 4 && serial%10 == 0:
			entry.Adopt(Link{steady.Head.Number + 3, [32]byte{byte(serial)}}, serial+1)
		case action == 5 && serial > 1500:
			entry.Stamp(Stamp{ledger.Stamp{Basis: serial, Lead: 1 + serial%10}, serial / 7, serial%3 == 0})
		default:
			entry.Frame(frameOf(uint16(1+random.IntN(256)), byte(serial)))
		}
		earlier := *steady
		before := earlier.Snapshot()
		restarted, _ = Restore(restarted.Snapshot())
		for _, l := range []*Log{steady, restarted} {
			if applied, err := l.Apply(entry); !applied || err != nil {
				t.Fatal(serial, err)
			}
		}
		a, _ := steady.tip()
		b, _ := restarted.tip()
		if a != b || !slices.EqualFunc(steady.steps, restarted.steps, sameStamp) || steady.Stamp != restarted.Stamp ||
			steady.Size != restarted.Size || !bytes.Equal(steady.Snapshot(), restarted.Snapshot()) || !bytes.Equal(before, earlier.Snapshot()) {
			t.Fatalf("the logs differ at entry %d", serial)
		}
	}
}

func TestNewerVersionsAreRefused(t *testing.T) {
	if _, err := new(Log).Apply([]byte{entryVersion + 1}); err == nil || err == ErrGarbled { //nolint:errorlint // it must say more than that
		t.Errorf("entry: %v", err)
	}
	if _, err := Restore([]byte{snapshotVersion + 1}); err == nil || err == ErrGarbled { //nolint:errorlint // as above
		t.Errorf("snapshot: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	entry := NewEntry(nil, 1, 0)
	entry.Frame(frameOf(1, 1))
	entry.Stamp(Stamp{Basis: 1, Lead: 3, First: true})
	entry.Inbox(1)
	entry.Posted(Link{}, 1)
	entry.Adopt(Link{Number: 1}, 1)
	f.Add([]byte(entry))
	f.Add(new(Log).Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Restore(data)
		var l Log
		if _, err := l.Apply(data); err != nil {
			return
		}
		if again, err := Restore(l.Snapshot()); err != nil || !bytes.Equal(again.Snapshot(), l.Snapshot()) {
			t.Fatal("a log does not survive its snapshot", err)
		}
	})
}

func TestRoomOpensOverABlockTime(t *testing.T) {
	for signatures, want := range map[int]float64{burstSignatures: 0.5, 2 * burstSignatures: 0.75, 10 * burstSignatures: 0.95} {
		blocks := func(n int) Size { return Size{n, ledger.Load{Frames: n, Signatures: n * signatures, Work: uint64(n)}} }
		r := NewReplica(nil)
		r.publish(&Log{Size: blocks(4)})
		r.publish(&Log{Size: blocks(3), Head: Link{Number: 1}})
		if soon, later := r.Pressure(blocks(1), time.Hour), r.Pressure(blocks(1), time.Nanosecond); soon < want-0.01 || soon > want+1e-9 || later != 0.5 {
			t.Errorf("after a block of %d the pressure is %v, and a block time later %v; want %v and 0.5", signatures, soon, later, want)
		}
	}
}
