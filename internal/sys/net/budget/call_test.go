package budget

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// reader takes an answer at so many bytes a second, until it is given a deadline.
type reader struct {
	http.ResponseWriter
	rate time.Duration
	cut  atomic.Bool
}

func (r *reader) Write(p []byte) (int, error) {
	if time.Sleep(time.Duration(len(p)) * time.Second / r.rate); r.cut.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	return len(p), nil
}

func (r *reader) SetWriteDeadline(time.Time) error {
	r.cut.Store(true)
	return nil
}

func TestALongAnswerWaitsForASlowLineAndNotForATrickle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := func(rate time.Duration) (int, error) {
			limits := Limits{Connections: 1, Bytes: 1 << 30}
			c := &conn{budget: New(limits, limits, limits), calls: map[*call]struct{}{}}
			c.budget.pools[Stranger].join(c, "stranger")
			return (&call{conn: c, ResponseWriter: &reader{ResponseWriter: httptest.NewRecorder(), rate: rate}}).Write(make([]byte, 5<<20))
		}
		wrote, err := answer(100_000)
		require.NoError(t, err)
		require.Equal(t, 5<<20, wrote)
		_, err = answer(10_000)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
