package intake

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
)

// offering is what became of ten seconds' transactions, at a gate that admits whatever meets less than full pressure.
type offering struct {
	served, refused int
	longest         time.Duration
	most            float64 // pressure
}

// offer steps a queue by milliseconds. The leader answers in order, 20 ms late at best, at a pace that depends on the time.
func offer(perMs int, pace func(ms int) int) (o offering) {
	q := newQueue()
	var line []place
	for ms, credit := 0, 0; ms < 10_000; ms++ {
		now := time.Unix(1000, 0).Add(time.Duration(ms) * time.Millisecond)
		pressure := q.pressure(0, now)
		if o.most = math.Max(o.most, pressure); pressure >= 1 {
			o.refused += perMs
		} else {
			line = append(line, q.join(perMs, now))
		}
		credit = min(credit, perMs) + pace(ms)
		for ; len(line) > 0 && pace(ms) > 0 && credit >= perMs && now.Sub(line[0].at) >= 20*time.Millisecond; line = line[1:] {
			q.answered(line[0], now)
			credit, o.served, o.longest = credit-perMs, o.served+perMs, max(o.longest, now.Sub(line[0].at))
		}
	}
	return o
}

func TestALeaderThatIsOfferedTooMuchStaysBusyAndAnswersInTime(t *testing.T) {
	for name, pace := range map[string]func(int) int{
		"steady":     func(int) int { return 130 },
		"in bursts":  func(ms int) int { return 260 * (ms / 200 % 2) },
		"each block": func(ms int) int { return []int{40, 160, 160, 160}[ms/500%4] },
	} {
		for _, perMs := range []int{160, 250, 500, 5000} {
			if o := offer(perMs, pace); o.longest > job.AnswerWithin-100*time.Millisecond || o.served < 1_200_000 {
				t.Errorf("%s, offered %d a millisecond: %+v", name, perMs, o)
			}
		}
	}
}

func TestALeaderThatKeepsUpOnTheWholeCausesNoPressure(t *testing.T) {
	for name, pace := range map[string]func(int) int{
		"a slow quarter of each block": func(ms int) int { return []int{350, 350, 350, 50}[ms/500%4] },
		"an election of a second": func(ms int) int {
			if ms/1000 == 4 {
				return 0
			}
			return 400
		},
	} {
		if o := offer(250, pace); o.most > 0 {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestALeaderThatIsColdOrNewCausesNoPressure(t *testing.T) {
	for name, c := range map[string]struct {
		perMs int
		pace  func(ms int) int
	}{
		"a stall as the load begins":     {250, func(ms int) int { return 300 * min(ms/450, 1) }},
		"slow for its first two seconds": {250, func(ms int) int { return []int{170, 300}[min(ms/2000, 1)] }},
		"a long link that speeds up":     {100, func(ms int) int { return []int{10, 30, 50, 55, 55, 55, 55, 55, 60, 150}[min(ms/200, 9)] }},
		"an election at 90% of its pace": {225, func(ms int) int { return []int{250, 250, 250, 0, 250}[min(ms/1000, 4)] }},
	} {
		if o := offer(c.perMs, c.pace); o.most > 0 || o.longest > job.AnswerWithin {
			t.Errorf("%s: %+v", name, o)
		}
	}
}

func TestGraceRunsOutUnderLastingOverloadAndComesBack(t *testing.T) {
	q, now := newQueue(), time.Unix(1000, 0)
	pressureAfter := func(spell time.Duration, coming int64) (pressure float64) {
		for end := now.Add(spell); now.Before(end); now = now.Add(probeEvery) {
			pressure = q.pressure(coming, now)
		}
		return pressure
	}
	const aSecondsWork = assumedPace
	first, last := pressureAfter(graceTime-graceFade, aSecondsWork), pressureAfter(graceFade+time.Second, aSecondsWork)
	pressureAfter(graceCost*graceTime, 0)
	if again := pressureAfter(time.Second, aSecondsWork); first > 0 || last != 1 || again > 0 {
		t.Errorf("the pressure was %v, then %v, and after a rest %v", first, last, again)
	}
}

func TestTheGateRefusesOnlyWhatWouldWaitTooLongForTheLeader(t *testing.T) {
	for _, leaderAnswers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			g := startLed(t, func(j *job.Job) {
				if leaderAnswers { // so all that it holds is waiting for missing numbers
					j.Fill(job.Accepted)
					j.Done(true)
				}
			})
			g.queue.join(3*assumedPace, time.Now())
			go g.probe(t.Context())
			time.Sleep(2 * probeEvery)
			if refused := count(g.Admit("a", "", signed(2, 1)), job.Overloaded) == 1; refused == leaderAnswers || g.LeaderIsSlow() != refused {
				t.Errorf("the leader answers: %v, and the pressure is %v", leaderAnswers, g.Pressure())
			}
		})
	}
}

func TestASlowLeadersPaceIsLearnedFromBursts(t *testing.T) {
	q, now := newQueue(), time.Unix(1000, 0)
	var longest time.Duration
	for range 3 { // clients send all that is let in, wait for it, and rest
		var line []place
		for q.pressure(0, now) < 1 {
			line = append(line, q.join(300, now))
		}
		for _, p := range line {
			now = now.Add(10 * time.Millisecond)
			q.answered(p, now)
			longest = now.Sub(p.at)
		}
		now = now.Add(200 * time.Millisecond)
	}
	if longest > 3*queueWait {
		t.Errorf("the third burst still waited %v", longest)
	}
}

// When a site is lost, its clients bring what they have saved up to another.
func TestADistantLeaderIsNotTakenForASlowOne(t *testing.T) {
	const perMs, distance = 13, 220 * time.Millisecond
	q, now := newQueue(), time.Unix(1000, 0)
	var line []place
	for range 30_000 {
		now = now.Add(time.Millisecond)
		for line = append(line, q.join(perMs, now)); now.Sub(line[0].at) >= distance; line = line[1:] {
			q.answered(line[0], now)
		}
	}
	if pressure := q.pressure(5000*perMs, now); pressure > 0 {
		t.Errorf("five seconds' requests meet a pressure of %v, with a pace of %.0f", pressure, q.pace)
	}
}

// It is offered nearly twice what it can order. Heavy senders are refused as soon as there is any pressure.
func TestAnOverloadThatGraceCannotAbsorbSoonGetsAShortQueue(t *testing.T) {
	const offered, ordered, each = 18, 10, 20
	q, began := newQueue(), time.Unix(1000, 0)
	var line []place
	var longest time.Duration
	for now := began; now.Sub(began) < 20*time.Second; now = now.Add(time.Millisecond) {
		for range offered {
			if q.pressure(0, now) < 0.2 {
				line = append(line, q.join(each, now))
			}
		}
		for i := 0; i < ordered && len(line) > 0; i, line = i+1, line[1:] {
			if q.answered(line[0], now); now.Sub(began) > 5*time.Second {
				longest = max(longest, now.Sub(line[0].at))
			}
		}
		require.NotEmpty(t, line, "the leader is idle")
	}
	require.Less(t, longest, 3*queueWait/2)
}
