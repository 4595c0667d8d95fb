package intake

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

const (
	// echoTime is how long the gate repeats a refusal that the leader would give to anyone.
	echoTime = 250 * time.Millisecond
	// A leader that has answered nothing for quietTime may be gone. Lanes then hold
	// electionRoom times as much, since what waits in them needs memory and no processor.
	quietTime    = 150 * time.Millisecond
	electionRoom = 4
)

// leaderNews is what a gate gathers from the leader's answers.
type leaderNews struct {
	closed    atomic.Pointer[closure]
	roomUntil atomic.Int64
}

type closure struct {
	verdict job.Verdict
	until   time.Time
}

func (l *leaderNews) answered(answers []job.Answer, now time.Time) {
	if at := slices.IndexFunc(answers, func(a job.Answer) bool { return a.Verdict == job.NoLedger || a.Verdict == job.Paused }); at >= 0 {
		l.closed.Store(&closure{answers[at].Verdict, now.Add(echoTime)})
	}
}

// refusal saves a signature check and a round of consensus for each request while the ledger takes nothing.
func (l *leaderNews) refusal(now time.Time) job.Verdict {
	c := l.closed.Load()
	if c == nil || !now.Before(c.until) {
		return job.NoRefusal
	}
	return c.verdict
}

// room returns how many times its limit a lane may hold, given how long the leader has been silent.
func (l *leaderNews) room(now time.Time, silence time.Duration) int64 {
	if silence > quietTime {
		l.roomUntil.Store(now.Add(job.AnswerWithin).UnixNano())
	}
	if now.UnixNano() < l.roomUntil.Load() {
		return electionRoom
	}
	return 1
}
