package replication

import "time"

const (
	growthSpan = 4 * time.Second
	// mostEntryRate is beyond any disk's. A log that grows faster is catching up.
	mostEntryRate = 8000
)

// growth measures how fast a log gets entries.
type growth struct {
	last   uint64
	at     time.Time
	recent float64
}

// rate is given the last index, and returns the entries a second over about the last growthSpan.
func (g *growth) rate(last uint64, now time.Time) float64 {
	passed := now.Sub(g.at).Seconds()
	latest := min(float64(last-min(last, g.last))/passed, mostEntryRate)
	g.recent += (latest - g.recent) * min(1, passed/growthSpan.Seconds())
	g.last, g.at = last, now
	return g.recent
}
