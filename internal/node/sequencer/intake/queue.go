package intake

import (
	"sync"
	"time"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

const (
	// Pressure begins once a transaction would wait queueWait for the leader, and is full at twice that,
	// which leaves slack before [job.AnswerWithin]. It never begins below queueFloor transactions.
	queueWait  = 500 * time.Millisecond
	queueFloor = 1 << 13
	// A leader that is new, or cold, or has stalled, works its queue off by itself. So for graceTime of
	// pressure the limits are graceWait and graceFull. They come down over the last graceFade of that,
	// and grace comes back while there is no pressure, at 1/graceCost of the speed.
	graceWait, graceFull = 1300 * time.Millisecond, 1450 * time.Millisecond
	graceTime, graceFade = 20 * time.Second, 5 * time.Second
	graceCost            = 2
	// Grace is there to spare refusals. While there are some all the same, it goes so many times as fast.
	graceWasted = 20
	// A leader that was prompt and falls silent may be changing, so the wait may be longer by its silence, up to mostExcused.
	mostExcused = time.Second

	// The leader's pace is measured over spells of paceSpell. While it answers within promptAnswer, it may only be
	// short of work, so the estimate does not fall. It then tends to assumedPace, at which one stream's burst fits.
	paceSpell    = 250 * time.Millisecond
	promptAnswer = 200 * time.Millisecond
	assumedPace  = 1 << 17
	// Between sites, an idle leader's answer takes up to farthest. So promptness is counted from the shortest wait of late.
	// That is forgotten by distanceCreep in each spell, but not under pressure, when the waits are a queue's.
	farthest, distanceCreep = 300 * time.Millisecond, 5 * time.Millisecond
	// The share of a difference by which a spell moves the estimate. A busy leader's pace swings tenfold within a block time, so
	// it is followed slowly. It jumps up to what is answered promptly, and down if answers are later than they should ever be.
	paceJump, paceFollow, paceDrift = 1.0 / 2, 1.0 / 12, 1.0 / 128
)

// queue foresees how long a transaction would wait for the leader: what is ahead of it, over how fast the leader answers.
//
// A leader that is offered more than it can order has no full backlog to show for that. Its queue would
// grow until every request ended unknown and was sent again, and it would spend itself on the repeats.
type queue struct {
	mu sync.Mutex
	// These count transactions. The leader takes jobs in order, so one that is
	// unanswered and before frontier is waiting for a missing number, and holds up nobody.
	passed, frontier int64
	heard            time.Time     // the last answer, or the first question since
	wait             time.Duration // for the last answer, less the distance
	distance         time.Duration

	pace    float64 // transactions a second
	spell   time.Duration
	inSpell int64
	spells  int // so far

	graceUsed time.Duration
	looked    time.Time // at the pressure

	excused      time.Duration // a silence that has ended
	excusedUntil time.Time
}

// place is where a job ends in the queue, and when it joined.
type place struct {
	end int64
	at  time.Time
}

func newQueue() *queue { return &queue{pace: assumedPace, distance: farthest} }

func (q *queue) join(count int, now time.Time) place {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.passed == q.frontier {
		q.spell, q.heard = q.spell+min(now.Sub(q.heard), paceSpell), now
	}
	q.passed += int64(count)
	return place{q.passed, now}
}

func (q *queue) answered(p place, now time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if p.end <= q.frontier {
		return
	}
	silence := max(now.Sub(q.heard), 0)
	if excuse := q.excuseFor(silence); excuse > q.excuse(now) {
		q.excused, q.excusedUntil = excuse, now.Add(2*mostExcused)
	}
	q.spell, q.inSpell = q.spell+min(silence, paceSpell), q.inSpell+p.end-q.frontier
	q.distance = min(q.distance, now.Sub(p.at))
	q.frontier, q.heard, q.wait = p.end, now, now.Sub(p.at)-q.distance
	if q.wait+q.distance-q.excuse(now) > job.AnswerWithin { // more of that would only bring repeats
		q.graceUsed = graceTime
	}
	if q.spell < paceSpell {
		return
	}
	change, wait := float64(q.inSpell)/q.spell.Seconds()-q.pace, q.wait-q.excuse(now)
	_, full := q.limits()
	switch {
	case change > 0 && q.wait < promptAnswer, change < 0 && wait.Seconds() > full:
		q.pace += paceJump * change
	case change > 0: // the first few spells know better than assumedPace
		q.pace += max(paceFollow, 1/float64(q.spells+2)) * change
	case wait > promptAnswer:
		q.pace += paceFollow * change
	default:
		q.pace += paceDrift * (assumedPace - q.pace)
	}
	if q.graceUsed == 0 {
		q.distance = min(q.distance+distanceCreep, farthest)
	}
	q.spell, q.inSpell, q.spells = 0, 0, q.spells+1
}

func (q *queue) excuseFor(silence time.Duration) time.Duration {
	if silence < quietTime || q.wait > promptAnswer {
		return 0
	}
	return min(silence, mostExcused)
}

func (q *queue) excuse(now time.Time) time.Duration {
	if now.Before(q.excusedUntil) {
		return q.excused
	}
	return 0
}

// silence returns how long the leader has left jobs with no answer at all.
func (q *queue) silence(now time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.passed == q.frontier {
		return 0
	}
	return now.Sub(q.heard)
}

// pressure is 0 or less while the wait is short, and 1 or more when nothing should join it.
// Coming is how many transactions are admitted and not yet passed on.
func (q *queue) pressure(coming int64, now time.Time) float64 {
	silence := q.silence(now)
	q.mu.Lock()
	defer q.mu.Unlock()
	ahead, excused := float64(q.passed-q.frontier+coming), max(q.excuse(now), q.excuseFor(silence))
	pace := max(q.pace, queueFloor/queueWait.Seconds())
	standing := (ahead-q.pace*excused.Seconds())/(pace*queueWait.Seconds()) - 1

	from, _ := q.limits()
	q.spendGrace(standing > 0, ahead/pace > from+excused.Seconds(), now)
	from, full := q.limits()
	return min(standing, (ahead/pace-from)/(full-from))
}

// spendGrace counts the time since its last call.
func (q *queue) spendGrace(pressed, refusing bool, now time.Time) {
	passed := now.Sub(q.looked)
	if passed <= 0 {
		return
	}
	q.looked = now
	switch {
	case pressed && refusing:
		q.graceUsed = min(q.graceUsed+graceWasted*min(passed, paceSpell), graceTime)
	case pressed:
		q.graceUsed = min(q.graceUsed+min(passed, paceSpell), graceTime)
	default:
		q.graceUsed = max(q.graceUsed-passed/graceCost, 0)
	}
}

// limits returns the waits, in seconds, at which pressure begins and is full.
func (q *queue) limits() (from, full float64) {
	grace := min(1, float64(graceTime-q.graceUsed)/float64(graceFade))
	raise := func(usual, most time.Duration) float64 { return usual.Seconds() + grace*(most-usual).Seconds() }
	return raise(queueWait, graceWait), raise(2*queueWait, graceFull)
}
