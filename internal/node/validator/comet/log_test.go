package comet

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPeerCannotFillTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text strings.Builder
		log := spare(slog.New(slog.NewTextHandler(&text, nil)))
		for range 10 * warningsAtOnce {
			log.Warn("a bad vote")
		}
		require.Equal(t, warningsAtOnce, strings.Count(text.String(), "\n"))
		time.Sleep(time.Second)
		log.Warn("something else")
		require.Contains(t, text.String(), "something else")
	})
}
