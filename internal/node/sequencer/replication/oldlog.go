package replication

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hashicorp/raft"

	"github.com/tidewell/quayside/internal/core/merkle"
	"github.com/tidewell/quayside/internal/sys/clock"
	"github.com/tidewell/quayside/internal/sys/disk"
)

// Releases before 0.2.0 counted terms from 1 in every branch of the group's history, so Raft cannot tell two of their logs apart,
// and may prefer an abandoned one. So no two such old logs ever meet in Raft. Before they speak it, the members
// keep the one that has all the unposted frames of the others, and set the rest aside. Logs are never merged, since
// that would post what senders gave up long ago.

// countedTerms is above every term of those releases.
const countedTerms = 1 << 32

var (
	errOldLog     = fmt.Errorf("%w: a release before 0.2.0 wrote it, and a peer has the one that goes on", ErrStrayLog)
	errOldRelease = errors.New("it runs a release before 0.2.0, and must be upgraded")
)

// checkRelease fails unless a peer says that its release is not such a one.
func (m *Member) checkRelease(ctx context.Context, name string) error {
	_, err := m.ask(ctx, name, nil)
	return err
}

// old reports whether such a release wrote the entry at p. Every log has the same first entry.
func (p Position) old() bool { return p.Index > 1 && p.Term < countedTerms }

// Unposted is what a log holds beyond the ledger.
type Unposted struct {
	After  merkle.Hash // the ledger's last chunk
	Fits   bool        // the log has that chunk, so it is not from before it
	Frames [][]byte
}

// Replay applies all of a member's log to a new state machine, whether it was committed or not.
type Replay func(raft.FSM) error

// OldLog is what a member tells its peers of an old log.
type OldLog struct {
	After  merkle.Hash
	Fits   bool
	Frames int
	Digest merkle.Hash
	Keeps  bool // it has found that it holds all that the others do
}

func digestOf(frames [][]byte) merkle.Hash {
	digest := sha256.New()
	for _, frame := range frames { // each begins with its length
		digest.Write(frame)
	}
	return merkle.Hash(digest.Sum(nil))
}

// supersedes reports whether the member called self keeps its log rather than a peer's. Of equal ones, the first by name is kept.
func (u Unposted) supersedes(self string, peer Report) bool {
	other := peer.Old
	switch {
	case !u.Fits || other == nil || other.After != u.After:
		return false
	case !other.Fits:
		return true
	case other.Frames < 0 || other.Frames > len(u.Frames) || other.Frames == len(u.Frames) && peer.Name < self:
		return false
	}
	return other.Digest == digestOf(u.Frames[:other.Frames])
}

// settleOldLog returns once the member's log is not old, or is the only one that the group has.
func (m *Member) settleOldLog(ctx context.Context) error {
	_, end, err := m.store.standing()
	if err != nil {
		return m.store.damaged(err)
	}
	if !end.old() {
		return nil
	}
	for ; ctx.Err() == nil; clock.Sleep(ctx, surveyRetry) {
		reports, silent := m.Survey(ctx)
		if slices.ContainsFunc(reports, func(r Report) bool { return r.End.Term >= countedTerms || r.Old != nil && r.Old.Keeps }) {
			return m.disown(errOldLog)
		}
		rivals := slices.DeleteFunc(reports, func(r Report) bool { return !r.End.old() })
		if len(rivals)+len(silent) == 0 {
			m.oldLog.Store(&OldLog{Keeps: true})
			return nil
		}
		m.doubt.Store(new("this node's log is from a release before 0.2.0, " + m.compareOldLogs(ctx, rivals, silent)))
	}
	return ctx.Err()
}

// compareOldLogs tells the peers what this member's log holds, and says what it waits for.
func (m *Member) compareOldLogs(ctx context.Context, rivals []Report, silent []string) string {
	if len(silent) > 0 {
		return "so it waits to compare logs with " + strings.Join(silent, " and ")
	}
	own := m.oldLog.Load()
	if own == nil || !own.Keeps && slices.ContainsFunc(rivals, func(r Report) bool { return r.Old != nil && r.Old.After != own.After }) {
		var err error
		if m.unposted, err = m.Unposted(ctx, m.replay); err != nil {
			return "and it cannot compare that with the ledger yet: " + err.Error()
		}
		own = &OldLog{After: m.unposted.After, Fits: m.unposted.Fits, Frames: len(m.unposted.Frames), Digest: digestOf(m.unposted.Frames)}
	}
	told := *own
	told.Keeps = own.Keeps || !slices.ContainsFunc(rivals, func(r Report) bool { return !m.unposted.supersedes(m.Network.Self(), r) })
	m.oldLog.Store(&told)
	if told.Keeps {
		return "and it waits for its peers to set theirs aside"
	}
	return fmt.Sprintf("with %d unposted frames, and no log is known to hold all that the others do. If this lasts, the logs are from different histories: "+
		"choose the one that was last in service, and on each other sequencer stop the node, move data/raft away and start it", told.Frames)
}

// replay implements [Replay].
func (m *Member) replay(machine raft.FSM) error {
	from := m.store.snapshots.position().Index
	if from > 0 {
		_, state, err := m.store.snapshots.Open("")
		if err != nil {
			return err
		}
		if err := machine.Restore(state); err != nil {
			return err
		}
	}
	last, err := m.store.LastIndex()
	for index := from + 1; index <= last && err == nil; index++ {
		var entry raft.Log
		if err = m.store.GetLog(index, &entry); err == nil && entry.Type == raft.LogCommand {
			machine.Apply(&entry)
		}
	}
	return err
}

// setAside keeps a closed log beside its folder, for the operator to delete.
func setAside(dir string) error {
	for n := 1; ; n++ {
		to := fmt.Sprintf("%s.old-%d", dir, n)
		if _, err := os.Lstat(to); err != nil {
			return errors.Join(disk.Rename(dir, to), disk.SyncDir(filepath.Dir(dir)))
		}
	}
}
