package clock

import (
	"fmt"
	"strings"
	"time"
)

// Day is 24 hours.
const Day = 24 * time.Hour

// Span is a length of time, as people read it.
type Span time.Duration

// Blocks returns how long so many blocks take.
func Blocks(count uint64, each time.Duration) Span { return Span(time.Duration(count) * each) }

// String gives up to an hour in whole seconds, such as "10m2s", and more in its two largest units, such as "6 days 23 hours".
func (s Span) String() string {
	d := (time.Duration(s) + time.Second - 1).Truncate(time.Second)
	if d < time.Hour {
		return d.String()
	}
	if minutes := d.Round(time.Minute); minutes < Day {
		return strings.TrimSpace(counted(minutes/time.Hour, "hour") + counted(minutes%time.Hour/time.Minute, "minute"))
	}
	hours := d.Round(time.Hour)
	return strings.TrimSpace(counted(hours/Day, "day") + counted(hours%Day/time.Hour, "hour"))
}

func counted(n time.Duration, unit string) string {
	switch n {
	case 0:
		return ""
	case 1:
		return " 1 " + unit
	}
	return fmt.Sprintf(" %d %ss", n, unit)
}

// FromNow is String for a wait. From an hour up, it adds the date on which that ends.
func (s Span) FromNow() string {
	if time.Duration(s) < time.Hour {
		return s.String()
	}
	return fmt.Sprintf("%v (%s)", s, time.Now().Add(time.Duration(s)).Format("Mon 2 Jan 2006, 15:04 MST"))
}
