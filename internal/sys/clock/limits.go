package clock

import "time"

// Clock is what a node measures its short limits by. The zero value is the wall clock.
type Clock struct {
	// Source is set by a test, so that a busy machine uses up no limit.
	Source interface {
		Now() time.Time
		Alarm(at time.Time) <-chan time.Time
	}
}

// Now returns the clock's time.
func (c Clock) Now() time.Time { return c.Given(time.Now()) }

// Given is Now for a caller that has just read the wall clock.
func (c Clock) Given(wall time.Time) time.Time {
	if c.Source != nil {
		return c.Source.Now()
	}
	return wall
}

// Alarm returns a channel that is ready at a time, or never if that is zero.
func (c Clock) Alarm(at time.Time) <-chan time.Time {
	switch {
	case at.IsZero():
		return nil
	case c.Source != nil:
		return c.Source.Alarm(at)
	}
	return time.After(time.Until(at))
}
