package cli

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tidewell/quayside/client"
)

// date is a moment as a person types it. Day and month in either order could be misread, so only the year may come first.
type date struct{ at time.Time }

// UnmarshalText is called by the parser.
func (d *date) UnmarshalText(text []byte) error {
	typed := strings.Replace(strings.TrimSpace(string(text)), " ", "T", 1)
	for _, layout := range []string{"2006-01", time.DateOnly, "2006-01-02T15:04", "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", time.RFC3339} {
		at, err := time.Parse(layout, typed)
		if err == nil && at.Year() >= 2000 && at.Year() < 3000 {
			d.at = at.UTC()
			return nil
		}
	}
	return fmt.Errorf("%.40q is no date; write it as 2027-03, 2027-03-31 or 2027-03-31T17:00+01:00", text)
}

// parseSpan is [time.ParseDuration], which also takes days, as in 7d.
func parseSpan(text string) (time.Duration, error) {
	days, ok := strings.CutSuffix(text, "d")
	if !ok || strings.Trim(days, "0123456789.") != "" {
		return time.ParseDuration(text)
	}
	span, err := time.ParseDuration(days + "h")
	return min(span, math.MaxInt64/24) * 24, err
}

type spanFlags struct {
	Since  date `placeholder:"DATE" help:"From this time on, as in 2027-03, 2027-03-31 or 2027-03-31T17:00+01:00. With no offset, it is UTC."`
	Before date `placeholder:"DATE" help:"Only before this time."`
}

// Validate is called by the parser.
func (f spanFlags) Validate() error {
	if !f.Before.at.IsZero() && !f.Since.at.Before(f.Before.at) {
		return errors.New("--before must be later than --since; for one day, give the next as --before")
	}
	return nil
}

func (f spanFlags) span() client.Span { return client.Span{Since: f.Since.at, Before: f.Before.at} }

func formatTime(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
