package leader

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tidewell/quayside/internal/node/sequencer/job"
	"github.com/tidewell/quayside/internal/sys/knownbug"
)

func TestAHoldLastsUntilCancelsHaveHadTheirChance(t *testing.T) { // SQ108
	type step struct {
		second               int
		height, added, ahead uint64
		unreached, holds     bool
	}
	for name, steps := range map[string][]step{
		"a short gap": {{second: 10, height: 5}},
		"a halt, of which the leader was open for the most": {{second: 2, height: 1}, {second: 11, height: 1}, {second: 16, height: 2, holds: true}},
		"missed blocks come before the ledger makes any": {
			{second: 30, height: 1, holds: true}, {second: 30, height: 3, holds: true},
			{second: 38, height: 6, holds: true}, {second: 42, height: 7, holds: true}, {second: 44, height: 8},
		},
		"the inbox takes longer than the grace": {
			{second: 30, height: 15, added: 900, ahead: 128, holds: true}, {second: 40, height: 20, added: 950, ahead: 768, holds: true},
			{second: 42, height: 21, added: 1000, ahead: 896, holds: true}, {second: 44, height: 22, added: 1050, ahead: 950},
		},
		"the leader was open, and out of reach": {
			{second: 6, height: 3, unreached: true}, {second: 12, height: 6, unreached: true, holds: true},
			{second: 22, height: 11, holds: true}, {second: 30, height: 15, holds: true}, {second: 32, height: 16},
		},
	} {
		start := time.Now()
		o := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: start}
		var last moment
		for _, s := range steps {
			m := moment{now: start.Add(time.Duration(s.second) * time.Second), reached: !s.unreached, quoted: true, height: s.height, added: s.added, ahead: s.ahead}
			if m.seen = last.seen; m.height > last.height {
				m.seen = m.now
			}
			last = m
			require.Equal(t, s.holds, o.holds(m), "%s: %+v", name, s)
		}
	}
}

func TestALawfulWaitOfTheLedgersIsNoOutageIfTheLeaderStayedOpen(t *testing.T) { // CN11
	for _, c := range []struct {
		open, block int // seconds
		holds       bool
	}{{open: 20, block: 20}, {open: 24, block: 25, holds: true}, {open: 8, block: 20, holds: true}} {
		start := time.Now()
		at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
		o := outage{patience: 10 * time.Second, lenience: 14 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: start}
		for second := range c.open {
			require.False(t, o.holds(moment{now: at(second), seen: start, reached: true, quoted: true, height: 1}))
		}
		require.Equal(t, c.holds, o.holds(moment{now: at(c.block), seen: at(c.block), reached: true, quoted: true, height: 2}), "%+v", c)
	}
}

func TestASilenceIsAnOutageFromItsStartAndIsHeldAtItsEnd(t *testing.T) { // SQ200
	type step struct {
		second, lost int
		job, holds   bool
	}
	for name, steps := range map[string][]step{
		"the gateways come back": {{second: 4}, {second: 5, lost: 1}, {second: 12, holds: true}, {second: 22}},
		"they come back soon":    {{second: 5, lost: 1}, {second: 10}, {second: 15, job: true}},
		"they stay away": {
			{second: 5, lost: 1}, {second: 30, lost: 1}, {second: 40, lost: 1, job: true, holds: true},
			{second: 50, lost: 1}, {second: 60, lost: 1, job: true},
		},
		"clients go round them":               {{second: 5, lost: 1, job: true}, {second: 14, lost: 1}, {second: 20, lost: 1, job: true}},
		"a job came before it was noticed":    {{second: 3, job: true}, {second: 5, lost: 1}, {second: 12, job: true}},
		"another loss follows":                {{second: 5, lost: 1, job: true}, {second: 10, lost: 6}, {second: 20, job: true, holds: true}},
		"they were lost under another leader": {{second: 1, lost: -100}, {second: 2, lost: -100, job: true}},
	} {
		start, lost := time.Now(), time.Time{}
		at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
		leading := session{Lost: func() time.Time { return lost }, lastJob: start}
		o := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: start}
		for _, s := range steps {
			if lost = (time.Time{}); s.lost != 0 {
				lost = at(s.lost)
			}
			now := at(s.second)
			m := moment{now: now, seen: now, reached: true, silent: leading.silentSince(s.job, now), quoted: true, height: uint64(s.second / 2)}
			require.Equal(t, s.holds, o.holds(m), "%s: %+v", name, s)
		}
	}
}

// term is a leader's time in office, with a turn each second and no job.
type term struct{ from, to int }

// holdsAfter reports whether the last turn is held, if clients' usual way was gone between two seconds.
func holdsAfter(gone, back int, terms ...term) (holds bool) {
	const lostAfter = 3
	start := time.Now().Add(-time.Hour).Truncate(time.Second)
	at := func(second int) time.Time { return start.Add(time.Duration(second) * time.Second) }
	logged := start
	for _, term := range terms {
		var lost time.Time
		leading := session{Lost: func() time.Time { return lost }, lastJob: surelyOpen(logged, lostAfter*time.Second)}
		o := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: time.Second, lastOpen: logged, logged: logged}
		for second := term.from; second <= term.to; second++ {
			if lost = (time.Time{}); second > gone+lostAfter && second < back {
				lost = at(gone)
			}
			now := at(second)
			silent := leading.silentSince(false, now)
			holds = o.holds(moment{now: now, seen: now, reached: true, silent: silent, quoted: true, height: uint64(second)})
			if o.notes(now, !holds && silent.IsZero()) {
				logged = o.lastOpen
			}
		}
	}
	return holds
}

func TestAChangeOfLeaderHidesNoneOfASilence(t *testing.T) { // SQ521
	for change := 5; change < 16; change++ {
		require.True(t, holdsAfter(5, 16, term{0, change}, term{change + 1, 16}), "after second %d", change)
		require.False(t, holdsAfter(7, 16, term{0, change}, term{change + 1, 16}), "after second %d", change)
	}
}

// holdsWithClocks reports whether a hold follows a gap between two leaders whose clocks are so far ahead of the ledger's dates.
func holdsWithClocks(gap, first, second time.Duration) bool {
	start := time.Unix(1e9, 0)
	before := outage{patience: 10 * time.Second, lastOpen: start.Add(first)}
	logged, now := before.forLog(first).UnixMilli(), start.Add(gap+second)
	after := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: fromLog(logged, second)}
	return after.holds(moment{now: now, seen: now, reached: true, quoted: true, height: 20})
}

func TestAWrongClockHidesNoOutage(t *testing.T) { // SQ760
	for first := -time.Minute; first <= time.Minute; first += time.Second {
		for second := -time.Minute; second <= time.Minute; second += time.Second {
			for _, gap := range []time.Duration{13 * time.Second, 27 * time.Second, 50 * time.Second} {
				require.True(t, holdsWithClocks(gap, first, second), "%v between clocks that are %v and %v ahead", gap, first, second)
			}
		}
	}
	require.False(t, holdsWithClocks(5*time.Second, 0, 0))
	require.False(t, holdsWithClocks(5*time.Second, 2*time.Second, -2*time.Second), "clocks are never quite right")
}

func TestACutOfClientsAloneIsHeldToo(t *testing.T) {
	const symptom = "no hold follows"
	knownbug.Expect(t, knownbug.Bug{ID: "SQ200", Symptom: symptom}, func(t *testing.T) {
		const never = 100 // is a gateway or a knock missed
		require.True(t, holdsAfter(never, never, term{0, 30}), symptom)
	})
}

func TestAKeyThatStartsAgainAfterAGapGetsItsWait(t *testing.T) { // SQ110
	var p parking
	now, early := time.Now(), &job.Tx{Key: 1, Sequence: 1}
	p.miss(slot{1, 0}, now)
	p.miss(slot{1, 0}, now.Add(abandonedAfter/2))
	require.False(t, p.mayCome(early, 0, now.Add(abandonedAfter)), "it has gone on without the number")
	require.True(t, p.mayCome(early, 0, now.Add(2*abandonedAfter)))
}

func TestAShortOutageIsHeldToo(t *testing.T) {
	const symptom = "no hold follows"
	knownbug.Expect(t, knownbug.Bug{ID: "PR5", Symptom: symptom}, func(t *testing.T) {
		start := time.Unix(1e9, 0)
		back := start.Add(9 * time.Second)
		o := outage{patience: 10 * time.Second, grace: 10 * time.Second, blockTime: 2 * time.Second, lastOpen: start}
		require.True(t, o.holds(moment{now: back, seen: back, reached: true, quoted: true, height: 4}), symptom)
	})
}
